// How a cluster is reached: by HTTP, by the batched protocol, and by the program's commands.

package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Calls pile up at a paused worker, to be answered when it wakes, but only this many.
	maxCallsPerWorker = 500
	silenceMax        = 40 * time.Second
)

// Request is a call before it is spelled in either protocol.
type Request struct {
	verb, subject string
	body          any
	id            string
	firstSent     int64
}

// Target is a cluster's workers, as one token's holder sees them.
type Target struct {
	urls      []string
	ca, token string
	transport *http.Transport
	workers   []link
}

type link struct {
	inFlight   atomic.Int32
	connection atomic.Pointer[Connection]
	isDialing  atomic.Bool
}

func newTarget(urls []string, ca, token string) *Target {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		MaxIdleConnsPerHost: maxCallsPerWorker, IdleConnTimeout: 5 * time.Second,
		ResponseHeaderTimeout: silenceMax, TLSHandshakeTimeout: silenceMax,
	}
	if ca != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(must(os.ReadFile(ca)))
	}
	return &Target{urls, ca, token, transport, make([]link, len(urls))}
}

func (t *Target) anyWorker() int {
	worker := rand.IntN(len(t.urls))
	for range t.urls {
		if t.workers[worker].inFlight.Load() < maxCallsPerWorker {
			break
		}
		worker = (worker + 1) % len(t.urls)
	}
	return worker
}

// send makes a call just once, by either protocol.
func (t *Target) send(worker int, r Request) Call {
	t.workers[worker].inFlight.Add(1)
	defer t.workers[worker].inFlight.Add(-1)
	call, timeoutMs := Call{Kind: r.verb, Worker: worker, Start: now()}, pick(20, 500, 3000, 3000, 20000)
	_, isOperation := operations[r.verb]
	if connection := t.connection(worker); connection != nil && isOperation && !oneIn(3) {
		call.Batched = true
		if frame := connection.exchange(r, timeoutMs); frame != nil {
			call.readAnswer(frame)
		}
	} else {
		request := t.spell(worker, r)
		request.Header.Set("Leaseflow-Timeout-Ms", fmt.Sprint(timeoutMs))
		t.exchange(request, silenceMax, &call)
	}
	call.End = now()
	return call
}

func (t *Target) spell(worker int, r Request) *http.Request {
	method, path := "POST", map[string]string{
		"run": "workflows/" + r.subject, "dry-run": "dry-runs/" + r.subject, "get": "keys/" + url.PathEscape(r.subject),
		"lookup": "outcomes/" + r.id, "cancel": "outcomes/" + r.id + "/cancel",
		"receive": "topics/" + r.subject + "/receive", "ack": "topics/" + r.subject + "/ack",
	}[r.verb]
	if r.verb == "get" || r.verb == "lookup" {
		method = "GET"
	}
	request := t.request(method, t.urls[worker]+"/v1/"+path, r.body)
	if r.id != "" {
		request.Header.Set("Leaseflow-First-Sent", fmt.Sprint(unixMs(r.firstSent)))
	}
	if r.id != "" && r.verb == "run" {
		request.Header.Set("Idempotency-Key", r.id)
	}
	return request
}

func (t *Target) request(method, url string, body any) *http.Request {
	var reader io.Reader
	if body != nil {
		reader = bytes.NewReader(must(json.Marshal(body)))
	}
	request := must(http.NewRequest(method, url, reader))
	request.GetBody = nil // or Go would send it again on finding an idle connection dead
	if t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return request
}

func (t *Target) exchange(request *http.Request, limit time.Duration, call *Call) {
	if response, err := (&http.Client{Transport: t.transport, Timeout: limit}).Do(request); err == nil {
		if text, err := io.ReadAll(response.Body); err == nil {
			call.Code, call.Body = response.StatusCode, string(text)
			call.Replayed = response.Header.Get("Idempotent-Replayed") == "true"
		}
		response.Body.Close()
	}
}

// fetch reads a page of any node.
func (t *Target) fetch(url string) (string, bool) {
	var call Call
	t.exchange(t.request("GET", url, nil), 300*time.Millisecond, &call)
	return call.Body, call.Code == 200
}

// connection is the batched one to a worker. If there is none, one is opened for later calls.
func (t *Target) connection(worker int) *Connection {
	link := &t.workers[worker]
	if connection := link.connection.Load(); connection != nil && !connection.isBroken() {
		return connection
	}
	if !link.isDialing.Swap(true) {
		go func() {
			request := t.request("GET", t.urls[worker]+"/v1/batch", nil)
			request.Header.Set("Connection", "upgrade")
			request.Header.Set("Upgrade", "leaseflow-batch/4")
			if response, err := t.transport.RoundTrip(request); err == nil && response.StatusCode == 101 {
				link.connection.Store(newConnection(response.Body.(io.ReadWriteCloser)))
			} else if err == nil {
				response.Body.Close()
			}
			time.Sleep(50 * time.Millisecond)
			link.isDialing.Store(false)
		}()
	}
	return nil
}

// leaseflow runs the program, with none of our own environment's settings.
func leaseflow(settings []string, args ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.Command(*program, args...)
	isSetting := func(variable string) bool { return strings.HasPrefix(variable, "LEASEFLOW_") }
	command.Env, command.Stderr = append(slices.DeleteFunc(os.Environ(), isSetting), settings...), &stderr
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("leaseflow %v: %w: %s", args, err, &stderr)
	}
	return string(out), err
}

// command runs a client's command through any one worker.
func (t *Target) command(args ...string) (string, error) {
	settings := []string{"LEASEFLOW_URL=" + pick(t.urls...)}
	if t.token != "" {
		settings = append(settings, "LEASEFLOW_CA="+t.ca, "LEASEFLOW_TOKEN="+t.token)
	}
	return leaseflow(settings, append(args, "--timeout-ms", "8000")...)
}

// insistOn repeats a command until it succeeds.
func (t *Target) insistOn(args ...string) (out string) {
	var err error
	await(2*time.Minute, func() bool { out, err = t.command(args...); return err == nil })
	return must(out, err)
}

func (t *Target) export() map[string]string { return parseExport(t.insistOn("export")) }

func parseExport(text string) map[string]string {
	values := map[string]string{}
	for _, line := range parseLines[struct {
		Key   string
		Value json.RawMessage
	}](text) {
		values[line.Key] = string(line.Value)
	}
	return values
}

// deadLetters gives the id that each is about.
func (t *Target) deadLetters() (ids []string) {
	for _, letter := range parseLines[struct{ ID string }](t.insistOn("dead-letters")) {
		ids = append(ids, letter.ID)
	}
	return ids
}

func parseLines[T any](text string) (all []T) {
	for lines := json.NewDecoder(strings.NewReader(text)); lines.More(); {
		var line T
		try(lines.Decode(&line))
		all = append(all, line)
	}
	return all
}

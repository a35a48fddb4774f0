// A real cluster for each test that needs one, and what can be put in front of a worker.

package leaseflow_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"leaseflow"
)

// Only a test that is going to fail waits this long.
const patience = time.Minute

var ctx = context.Background()

type node struct {
	Role, URL string
	PID       int
}

func (n node) signal(signal syscall.Signal) { _ = syscall.Kill(n.PID, signal) }

type cluster struct {
	t               *testing.T
	dir             string
	identity, urls  []string
	workers, stores []node
}

func program(args ...string) (string, error) {
	path := os.Getenv("LEASEFLOW_BIN")
	if path == "" {
		path = "../../target/release/leaseflow"
	}
	printed, err := exec.Command(path, args...).Output()
	if failure := (*exec.ExitError)(nil); errors.As(err, &failure) {
		err = errors.New(string(failure.Stderr))
	}
	return strings.TrimSpace(string(printed)), err
}

// startCluster starts three workers and three store nodes, which serve the SDKs' test workflows.
func startCluster(t *testing.T, flags ...string) *cluster {
	c := &cluster{t: t}
	for port := 28_000; ; port += 20 {
		c.dir = t.TempDir()
		up := []string{"cluster", "up", "--dir", c.dir, "--workers", "3", "--base-port", strconv.Itoa(port)}
		if _, err := program(append(up, flags...)...); err == nil {
			break
		} else if !strings.Contains(err.Error(), "in use") || port > 29_000 {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { _, _ = program("cluster", "down", "--dir", c.dir) })
	text, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
	ok(t, err)
	var described struct{ Nodes []node }
	ok(t, json.Unmarshal(text, &described))
	for _, n := range described.Nodes {
		if n.Role == "worker" {
			c.workers, c.urls = append(c.workers, n), append(c.urls, n.URL)
		} else {
			c.stores = append(c.stores, n)
		}
	}
	if strings.HasPrefix(c.urls[0], "https") {
		c.identity = []string{"--tls-dir", filepath.Join(c.dir, "certs/nodes/operator")}
	}
	c.operate("deploy", "../typescript/test/workflows.ts")
	return c
}

func (c *cluster) operate(args ...string) string {
	printed, err := program(append(append(args, "--url", c.urls[0]), c.identity...)...)
	ok(c.t, err)
	return printed
}

func connect(t *testing.T, config leaseflow.Config) *leaseflow.Client {
	config.Timeout = patience
	client, err := leaseflow.New(config)
	ok(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func at(urls ...string) leaseflow.Config { return leaseflow.Config{URLs: urls} }

// eachWay runs a test in the batched protocol, and again in plain HTTP.
func eachWay(t *testing.T, test func(t *testing.T, config leaseflow.Config)) {
	t.Run("batched", func(t *testing.T) { test(t, leaseflow.Config{}) })
	t.Run("plain", func(t *testing.T) { test(t, leaseflow.Config{DisableBatching: true}) })
}

type tunnel struct {
	url                   string
	connections, upgrades atomic.Int32

	mutex sync.Mutex
	sent  []byte
}

// Write notes what a client has sent.
func (t *tunnel) Write(sent []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sent = append(t.sent, sent...)
	return len(sent), nil
}

// newTunnel passes bytes to a worker and back. What the worker sends after the nth upgrade
// goes to meddle.
func newTunnel(t *testing.T, worker string, meddle func(nth int32, sent []byte, client net.Conn)) *tunnel {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	ok(t, err)
	t.Cleanup(func() { listener.Close() })
	seen := &tunnel{url: "http://" + listener.Addr().String()}
	pass := func(client net.Conn) {
		defer client.Close()
		onward, err := net.Dial("tcp", strings.TrimPrefix(worker, "http://"))
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(onward, io.TeeReader(client, seen))
			onward.Close()
		}()
		for buffer, nth := make([]byte, 1<<16), int32(0); err == nil; {
			var length int
			length, err = onward.Read(buffer)
			if nth > 0 && meddle != nil {
				meddle(nth, buffer[:length], client)
				continue
			} else if bytes.HasPrefix(buffer[:length], []byte("HTTP/1.1 101")) {
				nth = seen.upgrades.Add(1)
			}
			_, _ = client.Write(buffer[:length])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			seen.connections.Add(1)
			go pass(client)
		}
	}()
	return seen
}

// newProxy passes on only plain HTTP. Once the worker has answered a run, meddle may answer in
// its place, and reports whether it did.
func newProxy(t *testing.T, worker string, meddle func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(worker)
	ok(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Upgrade")
		answer := httptest.NewRecorder()
		proxy.ServeHTTP(answer, r)
		if r.Method != "POST" || !meddle(w, r) {
			w.WriteHeader(answer.Code)
			_, _ = answer.Body.WriteTo(w)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

type object = map[string]any

func increment(client *leaseflow.Client, key string, options ...leaseflow.RunOption) (int, error) {
	var counts [1]int
	err := client.Run(ctx, "increment", object{"keys": []string{key}}, &counts, options...)
	return counts[0], err
}

func named(name string) leaseflow.RunOption { return leaseflow.WithID(leaseflow.ID{Name: name}) }

// atOnce makes count calls together, and waits for them all.
func atOnce(t *testing.T, count int, call func(index int) error) {
	t.Helper()
	results := make(chan error)
	for index := 0; index < count; index++ {
		go func(index int) { results <- call(index) }(index)
	}
	for index := 0; index < count; index++ {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %#v, and want %#v", got, want)
	}
}

// counts checks that incrementing key gives want.
func counts(t *testing.T, want int, client *leaseflow.Client, key string, options ...leaseflow.RunOption) {
	t.Helper()
	count, err := increment(client, key, options...)
	ok(t, err)
	equal(t, count, want)
}

func as[E error](t *testing.T, err error) (found E) {
	t.Helper()
	if !errors.As(fmt.Errorf("wrapped: %w", err), &found) {
		t.Fatalf("got %v, and want a %T", err, found)
	}
	return found
}

func refusal(t *testing.T, err error) string {
	t.Helper()
	return as[*leaseflow.RefusedError](t, err).Code
}

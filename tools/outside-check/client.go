package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Calls pile up at a paused worker, to be answered when it wakes, but only this many.
const maxCallsPerWorker = 500

// Client sends calls and records them.
type Client struct {
	urls     []string
	inFlight []atomic.Int32
	http     http.Client
	commits  atomic.Int64

	mu      sync.Mutex
	history History
}

func newClient(urls []string) *Client {
	// Go resends a request on a dead idle connection only if it can rewind the body, which `send` prevents.
	transport := &http.Transport{MaxIdleConnsPerHost: maxCallsPerWorker, IdleConnTimeout: 5 * time.Second}
	return &Client{
		urls:     urls,
		inFlight: make([]atomic.Int32, len(urls)),
		http:     http.Client{Transport: transport, Timeout: 40 * time.Second},
	}
}

func (c *Client) record(job *Job, hasID bool) *Job {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history.Jobs = append(c.history.Jobs, job)
	job.Number = len(c.history.Jobs)
	if hasID {
		job.ID = fmt.Sprint("job-", job.Number)
	}
	return job
}

func (c *Client) anyWorker() int {
	worker := rand.IntN(len(c.urls))
	for range c.urls {
		if c.inFlight[worker].Load() < maxCallsPerWorker {
			break
		}
		worker = (worker + 1) % len(c.urls)
	}
	return worker
}

func (c *Client) send(worker int, method, path, id string, body any) Call {
	c.inFlight[worker].Add(1)
	defer c.inFlight[worker].Add(-1)
	var reader io.Reader
	if body != nil {
		reader = strings.NewReader(string(must(json.Marshal(body))))
	}
	request := must(http.NewRequest(method, c.urls[worker]+path, reader))
	request.GetBody = nil
	request.Header.Set("Leaseflow-Timeout-Ms", pick("20", "500", "3000", "3000", "20000"))
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	call := Call{Worker: worker, Start: now()}
	if response, err := c.http.Do(request); err == nil {
		if text, err := io.ReadAll(response.Body); err == nil {
			call.Code, call.Body = response.StatusCode, string(text)
			call.Replayed = response.Header.Get("Idempotent-Replayed") == "true"
		}
		response.Body.Close()
	}
	call.End = now()
	return call
}

// call makes one call about a job, and says whether that gave its outcome.
func (c *Client) call(job *Job, kind string, worker int) bool {
	var call Call
	switch kind {
	case "run":
		call = c.send(worker, "POST", "/v1/workflows/job", job.ID, job)
	case "reuse":
		call = c.send(worker, "POST", "/v1/workflows/job", job.ID, Job{Number: -1, Steps: job.Steps})
	case "get":
		call = c.send(worker, "GET", "/v1/keys/"+url.PathEscape(job.Steps[0].Key), "", nil)
	case "cancel":
		call = c.send(worker, "POST", "/v1/outcomes/"+job.ID+"/cancel", "", nil)
	case "lookup":
		call = c.send(worker, "GET", "/v1/outcomes/"+job.ID, "", nil)
	}
	call.Kind = kind
	if kind == "run" && call.Code == 200 {
		c.commits.Add(1)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	job.Calls = append(job.Calls, call)
	return call.isFinal()
}

// insist repeats a call until it gives an outcome, for two minutes at most.
func (c *Client) insist(job *Job, kind string) bool {
	deadline := time.Now().Add(2 * time.Minute)
	for pause := 20 * time.Millisecond; time.Now().Before(deadline); pause = min(2*pause, time.Second) {
		if c.call(job, kind, c.anyWorker()) {
			return true
		}
		time.Sleep(pause)
	}
	return false
}

// consume receives events until told to stop, and leaves some to be offered again.
func (c *Client) consume(stop *atomic.Bool) {
	for !stop.Load() {
		terms := map[string]int{"max": 50, "waitMs": 200, "leaseMs": 1500}
		got := c.send(c.anyWorker(), "POST", "/v1/topics/posts/receive", "", terms)
		if got.Code != 200 {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		var batch struct {
			Events []struct {
				ID    string
				Value int
			}
		}
		try(json.Unmarshal([]byte(got.Body), &batch))
		var ids []string
		for _, event := range batch.Events {
			ids = append(ids, event.ID)
		}
		var acked int64
		dropped := oneIn(10)
		if ids != nil && !dropped {
			ack := c.send(c.anyWorker(), "POST", "/v1/topics/posts/ack", "", map[string]any{"ids": ids})
			if ack.Code == 200 {
				acked = ack.End
			}
		}
		c.mu.Lock()
		for _, event := range batch.Events {
			c.history.Deliveries = append(c.history.Deliveries, Delivery{event.ID, event.Value, got.Start, acked, dropped})
		}
		c.mu.Unlock()
	}
}

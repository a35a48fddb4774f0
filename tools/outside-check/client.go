package main

import (
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Client sends calls and records them.
type Client struct {
	*Target
	*Recorder
}

// Recorder is shared by the clients of one cluster.
type Recorder struct {
	commits atomic.Int64
	mu      sync.Mutex
	history History
}

func (r *Recorder) note(change func(h *History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

func (r *Recorder) record(job *Job, hasID bool) *Job {
	r.note(func(h *History) {
		h.Jobs = append(h.Jobs, job)
		job.Number, job.FirstSent = len(h.Jobs), now()
	})
	if hasID {
		job.ID = fmt.Sprint("job-", job.Number)
	}
	return job
}

// call makes one call about a job.
func (c Client) call(job *Job, kind string, worker int) Call {
	request, calls := Request{verb: kind, subject: "job", id: job.ID, firstSent: job.FirstSent}, &job.Calls
	switch kind {
	case "run", "dry-run":
		request.body = job
	case "reuse":
		request.verb, request.body = "run", Job{Number: -1, Steps: job.Steps}
	case "get":
		request.subject = job.Steps[0].Key
	case "cancel-timer":
		request.verb, request.id, calls = "cancel", job.timerID(), &job.TimerCancels
	}
	call := c.send(worker, request)
	call.Kind = kind
	if kind == "run" && call.Code == 200 {
		c.commits.Add(1)
	}
	c.note(func(*History) { *calls = append(*calls, call) })
	return call
}

// insist repeats a call until it gives an outcome or the id has expired, for two minutes at most.
func (c Client) insist(job *Job, kind string) (call Call) {
	deadline := time.Now().Add(2 * time.Minute)
	for pause := 20 * time.Millisecond; time.Now().Before(deadline); pause = min(2*pause, time.Second) {
		if call = c.call(job, kind, c.anyWorker()); call.isFinal() || call.isExpired() {
			break
		}
		time.Sleep(pause)
	}
	return call
}

// consume receives some events, and may leave them to be offered again.
func (c Client) consume() {
	terms := map[string]int{"max": 50, "waitMs": 200, "leaseMs": 1500}
	got := c.send(c.anyWorker(), Request{verb: "receive", subject: "posts", body: terms})
	if got.Code != 200 {
		time.Sleep(50 * time.Millisecond)
		return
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
		ack := c.send(c.anyWorker(), Request{verb: "ack", subject: "posts", body: map[string]any{"ids": ids}})
		if ack.Code == 200 {
			acked = ack.End
		}
	}
	c.note(func(h *History) {
		for _, event := range batch.Events {
			h.Deliveries = append(h.Deliveries, Delivery{event.ID, event.Value, got.Start, acked, dropped})
		}
	})
}

// settle exports every key once no event has come, and no timer has rung, for longer than either waits to be
// tried again. Consumers must be running.
func (c Client) settle() (export map[string]string) {
	last := -1
	await(2*time.Minute, func() bool {
		export = c.export()
		progress := len(export)
		c.note(func(h *History) { progress += len(h.Deliveries) })
		if progress == last {
			return true
		}
		last = progress
		time.Sleep(6 * time.Second)
		return false
	})
	return export
}

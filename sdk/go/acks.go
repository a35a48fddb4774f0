// What one loop has to tell a worker about its events, until a worker has confirmed that.
//
// Each call is retried by itself, beside the loop, since it may need a part of the store that is out.

package leaseflow

import (
	"context"
	"encoding/json"
	"sync"
	"time"
)

const (
	// Events that a loop goes past within ackGather share one acknowledgement.
	ackGather = 25 * time.Millisecond
	// ackWait is how long a loop waits for an acknowledgement before it receives again.
	ackWait = time.Second
	// With so many calls unconfirmed, it waits until one is through. One delivery may make 60.
	unconfirmedMax = 128
	// partingAckTimeout is how long Consume may outlast its context.
	partingAckTimeout = time.Second
)

// report is one call: an acknowledgement, a retry or a release.
type report struct {
	*request
	acknowledged []string
	isWaitedFor  bool
}

type acks struct {
	client *Client
	topic  string
	life   context.Context
	end    context.CancelFunc
	// ended has a token if a call has ended since the loop last looked.
	ended chan struct{}

	mutex       sync.Mutex
	passed      []string
	retries     map[time.Duration][]Event
	timer       *time.Timer
	unconfirmed map[*report]bool
	// refusal is an error that will not pass.
	refusal error
}

func newAcks(ctx context.Context, client *Client, topic string) *acks {
	a := &acks{client: client, topic: topic, ended: make(chan struct{}, 1)}
	a.retries, a.unconfirmed = map[time.Duration][]Event{}, map[*report]bool{}
	a.life, a.end = context.WithCancel(ctx)
	return a
}

func (a *acks) add(id string) {
	a.gather(func() { a.passed = append(a.passed, id) })
}

func (a *acks) retry(event Event, delay time.Duration) {
	a.gather(func() { a.retries[delay] = append(a.retries[delay], event) })
}

func (a *acks) release(events []Event, receipt uint64) {
	if len(events) == 0 {
		return
	}
	ids := make([]string, len(events))
	for i, event := range events {
		ids[i] = event.ID
	}
	body, _ := json.Marshal(map[string]any{"ids": ids, "receipt": receipt})
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.begin(&report{request: &request{verb: verbRelease, subject: a.topic, body: body}})
}

// gather makes a change that is then flushed soon.
func (a *acks) gather(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if change(); a.timer == nil {
		a.timer = time.AfterFunc(ackGather, a.flush)
	}
}

func (a *acks) flush() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.timer != nil {
		a.timer.Stop()
	}
	if len(a.passed) > 0 {
		a.begin(&report{request: ackRequest(a.topic, a.passed), acknowledged: a.passed})
	}
	for delay, events := range a.retries {
		a.begin(&report{request: leaseRequest(a.topic, delay, events)})
		delete(a.retries, delay)
	}
	a.timer, a.passed = nil, nil
}

// begin needs the mutex.
func (a *acks) begin(r *report) {
	a.unconfirmed[r] = true
	go a.insist(r)
}

// send returns when the loop may receive again, with the ids that it must then pass over, or with
// an error that will not pass.
func (a *acks) send() (map[string]bool, error) {
	a.flush()
	patience := time.NewTimer(ackWait)
	defer patience.Stop()
	for isPatient := true; ; {
		if handled, err := a.look(isPatient); handled != nil || err != nil {
			return handled, err
		}
		select {
		case <-patience.C:
			isPatient = false
		case <-a.life.Done():
			return nil, a.life.Err()
		case <-a.ended:
		}
	}
}

// look gives nothing while the loop must wait.
func (a *acks) look(isPatient bool) (map[string]bool, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.refusal != nil || len(a.unconfirmed) >= unconfirmedMax {
		return nil, a.refusal
	}
	handled := map[string]bool{}
	for r := range a.unconfirmed {
		if isPatient && !r.isWaitedFor {
			return nil, nil
		}
		r.isWaitedFor = true
		for _, id := range r.acknowledged {
			handled[id] = true
		}
	}
	return handled, nil
}

// sendLast tries each call once more. If that is lost, its events are only offered again.
func (a *acks) sendLast(ctx context.Context) {
	a.end()
	a.flush()
	var sending sync.WaitGroup
	a.mutex.Lock()
	for r := range a.unconfirmed {
		sending.Add(1)
		go func(own request) {
			defer sending.Done()
			a.client.tellBeforeLeaving(ctx, &own)
		}(*r.request)
	}
	a.mutex.Unlock()
	sending.Wait()
}

func (a *acks) insist(r *report) {
	// A request notes how its attempts went, and sendLast may send this one at the same time.
	own := *r.request
	for ; a.life.Err() == nil; sleep(a.life, receiveWait) {
		_, err := a.client.settle(a.life, &own)
		// Events that are not released come again when their leases end.
		if err != nil && (a.life.Err() != nil || willPass(err) && r.verb != verbRelease) {
			continue
		}
		a.mutex.Lock()
		if delete(a.unconfirmed, r); err != nil && r.verb != verbRelease {
			a.refusal = err
		}
		a.mutex.Unlock()
		select {
		case a.ended <- struct{}{}:
		default:
		}
		return
	}
}

func (c *Client) tellBeforeLeaving(ctx context.Context, r *request) {
	if _, err := c.settle(ctx, r); err != nil && ctx.Err() != nil {
		parting, cancel := context.WithTimeout(context.Background(), partingAckTimeout)
		defer cancel()
		_, _ = c.settle(parting, r)
	}
}

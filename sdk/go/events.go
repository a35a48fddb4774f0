// A loop over a topic's events. Lease bounds one event, however many the loop has taken.
//
// The loop takes about a second's work, under a lease that is longer than Lease by the time that it
// lets events wait. It gives an event out only within that time, so each has Lease left.
// It releases the events that it has not reached by then, for any consumer to take.

package leaseflow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

const (
	// receiveWait is within the time that a worker is given to answer.
	receiveWait  = 500 * time.Millisecond
	eventsMax    = 10_000
	leaseDefault = 30 * time.Second
	leaseMax     = 12 * time.Hour
	// A loop takes what it can handle in deliveryWork.
	deliveryWork = time.Second
	// A few quick events say little about the next thousand.
	deliveryGrowthMax = 8
	// How long after it was asked for an event may be given out. A slow cluster needs more.
	eventWaitMin = 1500 * time.Millisecond
	eventWaitMax = time.Minute
	// leaseMargin is for the acknowledgement to arrive, and for the error of the store's clock.
	leaseMargin = 500 * time.Millisecond
)

// Event is one delivery of what a workflow emitted.
type Event struct {
	// ID is the same each time that this event is delivered.
	ID    string          `json:"id"`
	Value json.RawMessage `json:"value"`
	// Attempt is 1 at its first delivery, and one more each time that it comes again.
	Attempt int `json:"attempt"`
	// EmittedAtMs is when the request that emitted it came. It is 0 for a dead letter, and for an
	// event from before cluster version 26.
	EmittedAtMs int64 `json:"emittedAtMs"`
	// Traceparent is that request's, if it had one.
	Traceparent string `json:"traceparent"`
}

// ReceiveOptions says how many events to lease, and for how long.
type ReceiveOptions struct {
	// Max is the most events to take at once. The default is 100 for Receive. For Consume, which
	// takes about a second's work, it is 10,000.
	Max int
	// Lease is how long until one that is not acknowledged is offered again. For Consume, it is how
	// long one event may take. The default is 30 s.
	Lease time.Duration
}

type retryIn time.Duration

func (r retryIn) Error() string { return fmt.Sprint("retry in ", time.Duration(r)) }

// RetryIn is for a function of Consume to return. Its event is then offered again after delay,
// which may be up to 12 hours, and the loop goes on.
func RetryIn(delay time.Duration) error {
	if delay < 0 || delay > leaseMax {
		return &RefusedError{Code: "bad_request", Message: "a retry's delay must be from 0 to 12 hours"}
	}
	return retryIn(delay)
}

// Consume hands a topic's events to handle as they come, through any outage, and acknowledges
// each one for which it gives nil. It goes on until ctx ends, a call is refused for good, or
// handle gives an error other than RetryIn, and gives that error. The event in hand is then
// offered again.
func (c *Client) Consume(ctx context.Context, topic string, options ReceiveOptions, handle func(context.Context, Event) error) error {
	most, lease := or(options.Max, eventsMax), or(options.Lease, leaseDefault)
	if most < 1 || most > eventsMax || lease < time.Millisecond || lease > leaseMax {
		return &RefusedError{Code: "bad_request", Message: "Max must be from 1 to 10,000, and Lease from 1 ms to 12 hours"}
	}
	acks := newAcks(ctx, c, topic)
	defer acks.sendLast(ctx)
	for size, wait := 1, eventWaitMin; ctx.Err() == nil; {
		handled, err := acks.send()
		d := delivery{asked: time.Now(), wait: wait, handled: handled}
		if err == nil {
			d.answer, err = c.receive(ctx, topic, size, lesser(lease+wait+leaseMargin, leaseMax))
		}
		if err != nil && ctx.Err() == nil && !willPass(err) {
			return err
		} else if err != nil {
			sleep(ctx, receiveWait)
		} else if len(d.Events) > 0 {
			took := d.age()
			given, failure := d.handleEach(ctx, acks, handle)
			if failure != nil {
				return failure
			}
			fitting := int(time.Duration(given) * deliveryWork / greater(d.age()-took, time.Millisecond))
			size = greater(1, lesser(lesser(fitting, most), greater(size, given*deliveryGrowthMax)))
			wait = lesser(greater(2*took+deliveryWork, eventWaitMin), eventWaitMax)
		}
	}
	return ctx.Err()
}

type delivery struct {
	answer
	asked time.Time
	wait  time.Duration
	// handled has the ids whose acknowledgement this delivery may have overtaken.
	handled map[string]bool
}

// age takes both clocks. The steady one stops while a machine sleeps, and the other may be set back.
func (d *delivery) age() time.Duration {
	now := time.Now()
	return greater(now.Sub(d.asked), now.Round(0).Sub(d.asked))
}

// handleEach gives how many events it has gone past, and releases those that it has not reached.
func (d *delivery) handleEach(ctx context.Context, acks *acks, handle func(context.Context, Event) error) (given int, _ error) {
	var waiting []Event
	for _, event := range d.Events {
		if !d.handled[event.ID] {
			waiting = append(waiting, event)
		}
	}
	defer func() { acks.release(waiting, d.Receipt) }()
	for ; len(waiting) > 0 && ctx.Err() == nil && d.age() < d.wait; given++ {
		event := waiting[0]
		waiting = waiting[1:]
		var delay retryIn
		if failure := handle(ctx, event); failure == nil {
			acks.add(event.ID)
		} else if errors.As(failure, &delay) {
			acks.retry(event, time.Duration(delay))
		} else {
			return given, failure
		}
	}
	return given, nil
}

func willPass(err error) bool {
	var refused *RefusedError
	var unknown *UnknownError
	return errors.As(err, &unknown) || errors.As(err, &refused) && isPassing(refused.Code)
}

// Receive leases some events. If there are none, it first waits for up to half a second.
func (c *Client) Receive(ctx context.Context, topic string, options ReceiveOptions) ([]Event, error) {
	a, err := c.receive(ctx, topic, or(options.Max, 100), or(options.Lease, leaseDefault))
	return a.Events, err
}

func (c *Client) receive(ctx context.Context, topic string, most int, lease time.Duration) (answer, error) {
	body, _ := json.Marshal(map[string]int64{
		"max":     int64(most),
		"leaseMs": lease.Milliseconds(),
		"waitMs":  receiveWait.Milliseconds(),
	})
	return c.settle(ctx, &request{verb: verbReceive, subject: topic, body: body})
}

// Lease makes the leases of events that were received end after lease, counted from now. It gives
// the ids of those that are lost, as to another consumer.
func (c *Client) Lease(ctx context.Context, topic string, lease time.Duration, events ...Event) (lost []string, err error) {
	a, err := c.settle(ctx, leaseRequest(topic, lease, events))
	return a.Lost, err
}

// Ack removes events for good. A repeat or an unknown id is no error.
func (c *Client) Ack(ctx context.Context, topic string, ids ...string) error {
	_, err := c.settle(ctx, ackRequest(topic, ids))
	return err
}

func leaseRequest(topic string, lease time.Duration, events []Event) *request {
	held := make([]map[string]any, len(events))
	for i, event := range events {
		held[i] = map[string]any{"id": event.ID, "attempt": event.Attempt}
	}
	body, _ := json.Marshal(map[string]any{"events": held, "leaseMs": lease.Milliseconds()})
	return &request{verb: verbLease, subject: topic, body: body}
}

func ackRequest(topic string, ids []string) *request {
	body, _ := json.Marshal(map[string][]string{"ids": append([]string{}, ids...)})
	return &request{verb: verbAck, subject: topic, body: body}
}

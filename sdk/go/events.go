package leaseflow

import (
	"context"
	"encoding/json"
	"errors"
	"time"
)

// receiveWait is within the time that a worker is given to answer.
const receiveWait = 500 * time.Millisecond

// Event is one delivery of what a workflow emitted.
type Event struct {
	// ID is the same each time that this event is delivered.
	ID    string          `json:"id"`
	Value json.RawMessage `json:"value"`
}

// ReceiveOptions says how many events to lease, and for how long.
type ReceiveOptions struct {
	// Max is the most events to take at once. The default is 100.
	Max int
	// Lease is how long until one that is not acknowledged is offered again. The default is 30 s.
	Lease time.Duration
}

// Consume hands a topic's events to handle as they come, through any outage, and acknowledges
// each one for which it gives nil. It goes on until ctx ends, a call is refused for good, or
// handle gives an error, and gives that error. The event in hand is then offered again.
func (c *Client) Consume(ctx context.Context, topic string, options ReceiveOptions, handle func(context.Context, Event) error) error {
	acks := newAcks(ctx, c, topic)
	defer acks.sendLast(ctx)
	for ctx.Err() == nil {
		var events []Event
		err := acks.send()
		if err == nil {
			events, err = c.Receive(ctx, topic, options)
		}
		handled := acks.unconfirmedIDs()
		for _, event := range events {
			if ctx.Err() != nil {
				break
			} else if handled[event.ID] {
				continue
			} else if failure := handle(ctx, event); failure != nil {
				return failure
			}
			acks.unsent = append(acks.unsent, event.ID)
		}
		if err != nil && ctx.Err() == nil && !willPass(err) {
			return err
		} else if err != nil {
			sleep(ctx, receiveWait)
		}
	}
	return ctx.Err()
}

func willPass(err error) bool {
	var refused *RefusedError
	var unknown *UnknownError
	return errors.As(err, &unknown) || errors.As(err, &refused) && isPassing(refused.Code)
}

// Receive leases some events. If there are none, it first waits for up to half a second.
func (c *Client) Receive(ctx context.Context, topic string, options ReceiveOptions) ([]Event, error) {
	body, _ := json.Marshal(map[string]int64{
		"max":     int64(or(options.Max, 100)),
		"leaseMs": or(options.Lease, 30*time.Second).Milliseconds(),
		"waitMs":  receiveWait.Milliseconds(),
	})
	a, err := c.settle(ctx, &request{verb: verbReceive, subject: topic, body: body})
	return a.Events, err
}

// Ack removes events for good. A repeat or an unknown id is no error.
func (c *Client) Ack(ctx context.Context, topic string, ids ...string) error {
	body, _ := json.Marshal(map[string][]string{"ids": append([]string{}, ids...)})
	_, err := c.settle(ctx, &request{verb: verbAck, subject: topic, body: body})
	return err
}

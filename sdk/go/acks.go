// The events that one loop has handled, until a worker has confirmed that.
//
// Each batch is retried by itself, beside the loop, since it may need a part of the store that is out.

package leaseflow

import (
	"context"
	"sync"
	"time"
)

const (
	// ackWait is how long a loop waits for an acknowledgement before it receives again.
	ackWait = time.Second
	// With so many batches unconfirmed, it waits until one is through.
	unconfirmedMax = 16
	// partingAckTimeout is how long Consume may outlast its context.
	partingAckTimeout = time.Second
)

type ackBatch struct {
	ids []string
	err error
}

// acks is for the loop's own goroutine.
type acks struct {
	client      *Client
	topic       string
	life        context.Context
	end         context.CancelFunc
	unsent      []string
	unconfirmed map[*ackBatch]bool
	ended       chan *ackBatch
}

func newAcks(ctx context.Context, client *Client, topic string) *acks {
	a := &acks{client: client, topic: topic, unconfirmed: map[*ackBatch]bool{}, ended: make(chan *ackBatch, unconfirmedMax)}
	a.life, a.end = context.WithCancel(ctx)
	return a
}

// send returns when the loop may receive again, or with an error that will not pass.
func (a *acks) send() error {
	latest := a.closeBatch()
	if latest != nil {
		go a.insist(latest)
	}
	patience := time.NewTimer(ackWait)
	defer patience.Stop()
	for a.unconfirmed[latest] || len(a.ended) > 0 || len(a.unconfirmed) >= unconfirmedMax {
		select {
		case <-patience.C:
			latest = nil
		case <-a.life.Done():
			return a.life.Err()
		case batch := <-a.ended:
			if batch.err != nil {
				return batch.err
			}
			delete(a.unconfirmed, batch)
		}
	}
	return nil
}

// sendLast tries each batch once more. If that is lost, its events are only offered again.
func (a *acks) sendLast(ctx context.Context) {
	a.end()
	a.closeBatch()
	var sending sync.WaitGroup
	for batch := range a.unconfirmed {
		sending.Add(1)
		go func(ids []string) {
			defer sending.Done()
			_ = a.client.ackBeforeLeaving(ctx, a.topic, ids)
		}(batch.ids)
	}
	sending.Wait()
}

// unconfirmedIDs is as of the last send. A receive since then may have overtaken their acknowledgement.
func (a *acks) unconfirmedIDs() map[string]bool {
	ids := map[string]bool{}
	for batch := range a.unconfirmed {
		for _, id := range batch.ids {
			ids[id] = true
		}
	}
	return ids
}

func (a *acks) closeBatch() *ackBatch {
	if len(a.unsent) == 0 {
		return nil
	}
	batch := &ackBatch{ids: a.unsent}
	a.unsent, a.unconfirmed[batch] = nil, true
	return batch
}

func (a *acks) insist(batch *ackBatch) {
	for a.life.Err() == nil {
		if batch.err = a.client.Ack(a.life, a.topic, batch.ids...); !willPass(batch.err) {
			a.ended <- batch
			return
		}
		sleep(a.life, receiveWait)
	}
}

func (c *Client) ackBeforeLeaving(ctx context.Context, topic string, ids []string) error {
	if err := c.Ack(ctx, topic, ids...); err == nil || ctx.Err() == nil {
		return err
	}
	parting, cancel := context.WithTimeout(context.Background(), partingAckTimeout)
	defer cancel()
	return c.Ack(parting, topic, ids...)
}

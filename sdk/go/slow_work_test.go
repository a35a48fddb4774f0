// Loops that share a topic, and whose events take long.

package leaseflow_test

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"testing"
	"time"

	"leaseflow"
)

// share gives the events that each of four loops has paid. An event's value is how long that takes.
func share(t *testing.T, client *leaseflow.Client, topic string, lease time.Duration, pausesMs []int) (paid [4][]leaseflow.Event) {
	working, finish := context.WithTimeout(ctx, 2*patience)
	defer finish()
	var loops sync.WaitGroup
	var mutex sync.Mutex
	ids := map[string]bool{}
	for i := range paid {
		loops.Add(1)
		go func(own *[]leaseflow.Event) {
			defer loops.Done()
			_ = client.Consume(working, topic, leaseflow.ReceiveOptions{Lease: lease}, func(_ context.Context, event leaseflow.Event) error {
				var pauseMs time.Duration
				err := json.Unmarshal(event.Value, &pauseMs)
				time.Sleep(pauseMs * time.Millisecond)
				mutex.Lock()
				defer mutex.Unlock()
				if *own, ids[event.ID] = append(*own, event), true; len(ids) == len(pausesMs) {
					finish()
				}
				return err
			})
		}(&paid[i])
	}
	ok(t, client.Run(ctx, "announce", object{"topic": topic, "values": pausesMs}, nil))
	loops.Wait()
	equal(t, len(ids), len(pausesMs))
	return paid
}

func repeated(value, count int) (values []int) {
	for len(values) < count {
		values = append(values, value)
	}
	return values
}

func TestLoopsWithSlowWork(t *testing.T) {
	client := connect(t, leaseflow.Config{URLs: startCluster(t).urls})

	t.Run("four default loops share 100 payouts, and make each once", func(t *testing.T) {
		total := 0
		for _, own := range share(t, client, "payouts", 0, repeated(500, 100)) {
			total += len(own)
			equal(t, len(own) >= 10, true)
		}
		equal(t, total, 100)
	})

	t.Run("they share events that turn slow, and count no attempt for that", func(t *testing.T) {
		var attempts []int
		for _, own := range share(t, client, "turning", 4*time.Second, append(repeated(0, 200), repeated(400, 56)...)) {
			hasSlowOne := false
			for _, event := range own {
				attempts, hasSlowOne = append(attempts, event.Attempt), hasSlowOne || string(event.Value) != "0"
			}
			equal(t, hasSlowOne, true)
		}
		equal(t, attempts, repeated(1, 256))
	})

	t.Run("an event that is put off comes again after its delay", func(t *testing.T) {
		began, traceparent := time.Now(), "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
		ok(t, client.Run(ctx, "announce", object{"topic": "busy", "values": []int{1}}, nil, leaseflow.WithTraceparent(traceparent)))
		var given []leaseflow.Event
		equal(t, client.Consume(ctx, "busy", leaseflow.ReceiveOptions{Lease: time.Hour}, func(_ context.Context, event leaseflow.Event) error {
			if given = append(given, event); event.Attempt == 1 {
				return leaseflow.RetryIn(3 * time.Second)
			}
			return io.EOF
		}), io.EOF)
		equal(t, []any{len(given), time.Since(began) > 2700*time.Millisecond}, []any{2, true})
		equal(t, []any{given[1].Traceparent, given[1].EmittedAtMs >= began.UnixMilli()}, []any{traceparent, true})
		lost, err := client.Lease(ctx, "busy", 0, given...)
		equal(t, []any{lost, err}, []any{[]string{given[0].ID}, nil})
	})
}

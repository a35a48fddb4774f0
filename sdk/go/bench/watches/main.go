// Watches shows how soon one worker's watches are told of writes that enter at the other workers.
//
// LEASEFLOW_URL must name the workers of a cluster that serves workflows.ts. Each write is timed from
// when it is sent until a watcher has it, or a later one.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand"
	"os"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"leaseflow"
)

var (
	watchCount = flag.Int("watches", 50_000, "watches, all at the first worker")
	keyCount   = flag.Int("keys", 50_000, "keys that they are dealt to")
	rate       = flag.Int("rate", 1000, "writes a second, to any key but the first")
	hotRate    = flag.Int("hot-rate", 1000, "writes a second to the first key")
	length     = flag.Duration("for", 20*time.Second, "how long to write")
	prefix     = leaseflow.NewID().Name
)

// timedPerKey is about how many of a key's watchers are timed. To time a crowd would slow it.
const timedPerKey = 100

// tally has when each key was written, and the waits of each kind, all in µs.
type tally struct {
	sync.Mutex
	written map[int][]int64
	waits   map[string][]int64
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func connect(url string) *leaseflow.Client {
	client, err := leaseflow.New(leaseflow.Config{URLs: []string{url}})
	check(err)
	return client
}

func (t *tally) watch(client *leaseflow.Client, key int, isTimed bool, has *atomic.Int64, started func()) {
	kind, last, told := "told of a change", int64(-1), 0
	if key == 0 {
		kind = "told of a change to the hot key"
	}
	check(client.Watch(context.Background(), "stamped", fmt.Sprint(prefix, key), func(result json.RawMessage) error {
		var us int64
		if check(json.Unmarshal(result, &us)); us <= last {
			return fmt.Errorf("key %d went back", key)
		} else if last < 0 {
			started()
		}
		last = us
		if has.Store(us); !isTimed {
			return nil
		}
		t.Lock()
		defer t.Unlock()
		for ; told < len(t.written[key]) && t.written[key][told] <= us; told++ {
			t.waits[kind] = append(t.waits[kind], time.Now().UnixMicro()-t.written[key][told])
		}
		return nil
	}))
}

func (t *tally) write(client *leaseflow.Client, key int) {
	t.Lock()
	us := time.Now().UnixMicro()
	t.written[key] = append(t.written[key], us)
	t.Unlock()
	check(client.Run(context.Background(), "stamp", map[string]any{"key": fmt.Sprint(prefix, key), "us": us}, nil))
	t.Lock()
	defer t.Unlock()
	t.waits["committed"] = append(t.waits["committed"], time.Now().UnixMicro()-us)
}

func (t *tally) generate(clients []*leaseflow.Client, rate int, key func() int) {
	for began, sent := time.Now(), 0.0; time.Since(began) < *length; time.Sleep(time.Millisecond) {
		for ; sent < time.Since(began).Seconds()*float64(rate); sent++ {
			go t.write(clients[rand.Intn(len(clients))], key())
		}
	}
}

func main() {
	flag.Parse()
	var clients []*leaseflow.Client
	for _, url := range strings.Split(os.Getenv("LEASEFLOW_URL"), ",") {
		clients = append(clients, connect(url))
	}
	t := &tally{written: map[int][]int64{}, waits: map[string][]int64{}}
	has, began := make([]atomic.Int64, *watchCount), time.Now()
	var starting sync.WaitGroup
	starting.Add(*watchCount)
	for watcher := range has {
		isTimed := rand.Intn(*watchCount) < timedPerKey**keyCount
		go t.watch(clients[0], watcher%*keyCount, isTimed, &has[watcher], starting.Done)
	}
	starting.Wait()
	fmt.Printf("%d watches began in %.1f s\n", *watchCount, time.Since(began).Seconds())
	go t.generate(clients[1:], *hotRate, func() int { return 0 })
	t.generate(clients[1:], *rate, func() int { return 1 + rand.Intn(*keyCount-1) })
	time.Sleep(2 * time.Second)

	t.Lock()
	for watcher := range has {
		if written := t.written[watcher%*keyCount]; len(written) > 0 && has[watcher].Load() < written[len(written)-1] {
			log.Fatalf("watcher %d has missed the last value", watcher)
		}
	}
	for kind, waits := range t.waits {
		sort.Slice(waits, func(i, j int) bool { return waits[i] < waits[j] })
		at := func(percent int) float64 { return float64(waits[(len(waits)-1)*percent/100]) / 1000 }
		fmt.Printf("%d %s: p50 %.1f ms, p99 %.1f ms, at worst %.1f ms\n", len(waits), kind, at(50), at(99), at(100))
	}
}

// Adds to a key through the Go SDK, and prints how many calls committed, were refused and were cancelled.
// Usage: tally KEY THREADS SECONDS CALLS. Each thread goes on for so long, and for at least so many calls.
package main

import (
	"context"
	"errors"
	"fmt"
	"leaseflow"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

var committed, refused, cancelled atomic.Int64

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// add gives the count that its call belongs to.
func add(client *leaseflow.Client, key string) *atomic.Int64 {
	var result int
	var unknown *leaseflow.UnknownError
	err := client.Run(context.Background(), "add", map[string]string{"key": key}, &result)
	if err == nil {
		return &committed
	} else if !errors.As(err, &unknown) {
		return &refused
	}
	patient, stop := context.WithTimeout(context.Background(), time.Minute)
	defer stop()
	if must(client.Cancel(patient, unknown.ID)).Aborted == nil {
		return &committed
	}
	return &cancelled
}

func main() {
	number := func(place int) int { return must(strconv.Atoi(os.Args[place])) }
	key, threads, seconds, calls := os.Args[1], number(2), number(3), number(4)
	client := must(leaseflow.New(leaseflow.Config{Timeout: 1500 * time.Millisecond}))
	end := time.Now().Add(time.Duration(seconds) * time.Second)
	var all sync.WaitGroup
	for range threads {
		all.Add(1)
		go func() {
			defer all.Done()
			for made := 0; made < calls || time.Now().Before(end); made++ {
				add(client, key).Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		}()
	}
	all.Wait()
	fmt.Println(committed.Load(), refused.Load(), cancelled.Load())
}

package main

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

func try(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T { try(err); return value }

func pick[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func oneIn(n int) bool { return rand.IntN(n) == 0 }

func spawn(group *sync.WaitGroup, work func()) {
	group.Add(1)
	go func() { defer group.Done(); work() }()
}

// repeat does each piece of work again and again, until it is told to stop. That waits for them.
func repeat(works ...func()) (stop func()) {
	var group sync.WaitGroup
	var isStopped atomic.Bool
	for _, work := range works {
		spawn(&group, func() {
			for !isStopped.Load() {
				work()
			}
		})
	}
	return func() { isStopped.Store(true); group.Wait() }
}

func inParallel(count int, work func(i int)) {
	var group sync.WaitGroup
	var next atomic.Int64
	for range 128 {
		spawn(&group, func() {
			for i := int(next.Add(1)); i <= count; i = int(next.Add(1)) {
				work(i - 1)
			}
		})
	}
	group.Wait()
}

func await(limit time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(limit); !isDone(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

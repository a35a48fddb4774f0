// Bench shows how many of Kestrel's settles one process carries. ../../bench runs it.
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand"
	"os"
	"sort"
	"strconv"
	"sync"
	"syscall"
	"time"

	"leaseflow"
)

const warmUp = 2 * time.Second

type ride struct {
	ID     string   `json:"id"`
	Riders []string `json:"riders"`
	Driver string   `json:"driver"`
	City   string   `json:"city"`
	Fare   int      `json:"fare"`
	Promo  string   `json:"promo,omitempty"`
}

func newRide(id string, random *rand.Rand) ride {
	below := func(count int) string { return strconv.Itoa(random.Intn(count)) }
	// About Zipf 1.0, over 600 cities.
	city := strconv.Itoa(int(math.Pow(601, random.Float64())) - 1)
	r := ride{ID: id, Riders: []string{below(200_000)}, Driver: below(20_000), City: city, Fare: 500 + random.Intn(2500)}
	if random.Intn(10) == 0 {
		for more := random.Intn(3); more >= 0; more-- {
			r.Riders = append(r.Riders, below(200_000))
		}
	}
	if random.Intn(2) == 0 {
		r.Promo = city
	}
	return r
}

func settle(client *leaseflow.Client, random *rand.Rand) error {
	id := leaseflow.NewID()
	var result struct{ Discount, Fee int }
	return client.Run(context.Background(), "settle", newRide(id.Name, random), &result, leaseflow.WithID(id))
}

func readBalance(client *leaseflow.Client, random *rand.Rand) error {
	var cents int
	return client.Run(context.Background(), "balance", map[string]string{"rider": strconv.Itoa(random.Intn(1000))}, &cents)
}

func setting(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	client, err := leaseflow.New(leaseflow.Config{})
	if err != nil {
		log.Fatal(err)
	}
	call := settle
	if os.Getenv("QUERIES") != "" {
		call = readBalance
	}
	length := time.Duration(setting("SECONDS_TIMED", 5)) * time.Second
	from := time.Now().Add(warmUp)
	var callers sync.WaitGroup
	var mutex sync.Mutex
	var committed int
	var timed []time.Duration
	for caller := setting("IN_FLIGHT", 1024); caller > 0; caller-- {
		callers.Add(1)
		go func() {
			defer callers.Done()
			random := rand.New(rand.NewSource(time.Now().UnixNano()))
			for time.Since(from) < length {
				start := time.Now()
				if err := call(client, random); err != nil {
					log.Fatal(err)
				}
				mutex.Lock()
				committed++
				if since := time.Since(from); since > 0 && since < length {
					timed = append(timed, time.Since(start))
				}
				mutex.Unlock()
			}
		}()
	}
	time.Sleep(time.Until(from))
	cpuBefore := cpuTime()
	callers.Wait()
	cpu := (cpuTime() - cpuBefore) / time.Duration(len(timed))

	sort.Slice(timed, func(i, j int) bool { return timed[i] < timed[j] })
	at := func(percent int) float64 { return timed[len(timed)*percent/100].Seconds() * 1000 }
	fmt.Printf("%d committed: %.0f a second, p50 %.1f ms, p99 %.1f ms, %d µs of CPU each\n",
		committed, float64(len(timed))/length.Seconds(), at(50), at(99), cpu.Microseconds())
}

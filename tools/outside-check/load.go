package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	accounts       = 20000
	hotAccounts    = 8
	openingBalance = 100
	maxJobsAtOnce  = 4000
)

// Load makes jobs. A key's prefix says how it is used:
//
//	account/  transfers, of which half are between a few hot accounts
//	new/      born in a moving window, where several workers race to create it or find it absent
//	flicker/  deleted and made again, at once or after its tombstone has been dropped
//	counter/  added to, taken from and counted
//	receipt/  written once, by the job that it is named after
type Load struct {
	Client
	jobs    sync.WaitGroup
	running atomic.Int32
	serial  atomic.Int64
}

func (l *Load) steps() (steps []Step, needsID bool) {
	serial := int(l.serial.Add(1))
	key := func(prefix string, n int) string { return fmt.Sprint(prefix, "/", n) }
	account := func() string { return key("account", rand.IntN(pick(hotAccounts, accounts))) }
	// Just born, or untouched for some seconds.
	fresh := func() string { return key("new", max(0, serial/3-rand.IntN(pick(4, 4, 300, 20000)))) }
	flicker := func() string {
		return key("flicker", pick(rand.IntN(5000), 5000+serial/40, 5000+rand.IntN(serial/40+1)))
	}
	add := func(key, verb string, amount int64) {
		if !slices.ContainsFunc(steps, func(s Step) bool { return s.Key == key }) {
			steps = append(steps, Step{key, verb, amount, oneIn(8)})
		}
	}
	switch dice := rand.IntN(100); {
	case dice < 22:
		from, to, amount := account(), account(), rand.Int64N(60)
		if from == to {
			amount = 0
		}
		add(from, "write", -amount)
		add(to, "write", amount)
	case dice < 48:
		for range 1 + rand.IntN(4) {
			add(fresh(), pick("write", "write", "read"), 0)
		}
	case dice < 68:
		needsID = true // a lost answer would leave too many orders to try
		add(flicker(), pick("write", "delete"), 0)
		add(pick(flicker, fresh)(), "read", 0)
	case dice < 78:
		add("counter/fees", "add", 1+rand.Int64N(5))
		if oneIn(1500) {
			add("counter/budget", "add", 3000)
		}
		add("counter/budget", "take", 3)
		add(fresh(), "write", 0)
	case dice < 79 && oneIn(20):
		add(pick("counter/fees", "counter/budget"), "count", 0)
	default:
		receipt := func() string { return key("receipt", serial+accounts/50-rand.IntN(pick(20, 20000))) }
		for range pick(1, 1, 2, 5) {
			add(pick(account, fresh, flicker, receipt)(), "read", 0)
		}
	}
	return steps, needsID
}

func (l *Load) oneJob(spins int) {
	steps, needsID := l.steps()
	readsOnly := !slices.ContainsFunc(steps, func(s Step) bool { return s.Verb != "read" && s.Verb != "count" })
	if readsOnly {
		kind := "run"
		if len(steps) == 1 && steps[0].Verb == "read" {
			kind = "get"
		}
		l.call(l.record(&Job{Steps: steps, Spins: spins}, false), kind, l.anyWorker())
		return
	}
	job := &Job{Aborts: oneIn(15), Posts: oneIn(8), Picky: oneIn(25), Fragile: oneIn(40), Spins: spins, IsDry: oneIn(30)}
	job.Picky = job.Picky && !job.Fragile
	l.record(job, !job.IsDry && (needsID || !oneIn(4)))
	job.Steps = append(steps, job.receipt())
	var last Call
	switch {
	case job.IsDry:
		l.call(job, "dry-run", l.anyWorker())
	case job.ID == "":
		last = l.call(job, "run", l.anyWorker())
	default:
		last = l.runWithID(job)
	}
	if hasNamedTimer := job.Posts && job.Number%2 == 1; last.Code == 200 && hasNamedTimer && oneIn(2) {
		// At once, or just as it is due.
		time.Sleep(time.Duration(pick(0, job.Number%3000+rand.IntN(100)-50)) * time.Millisecond)
		l.insist(job, "cancel-timer")
	}
}

func (l *Load) runWithID(job *Job) Call {
	if *window != 0 && oneIn(200) {
		job.FirstSent, job.IsBarred = -int64(*window+time.Minute), true
	} else if *window != 0 && oneIn(10) {
		job.FirstSent -= int64(*window*3/4 + rand.N(*window/2)) // about to expire, or just expired
	}
	worker := l.anyWorker()
	var rival sync.WaitGroup
	defer rival.Wait()
	if oneIn(3) {
		spawn(&rival, func() {
			time.Sleep(time.Duration(rand.IntN(pick(1, 4000))) * time.Microsecond)
			other := (worker + 1 + rand.IntN(len(l.urls)-1)) % len(l.urls)
			l.call(job, pick("run", "run", "cancel", "lookup"), other)
		})
	}
	last := l.call(job, "run", worker)
	if !last.isFinal() {
		last = l.insist(job, pick("run", "run", "run", "cancel"))
	}
	if last.isFinal() && (oneIn(6) || job.Picky) {
		time.Sleep(time.Duration(rand.IntN(pick(1, 1500))) * time.Millisecond)
		l.call(job, pick("run", "run", "lookup", "cancel", "reuse"), l.anyWorker())
	}
	return last
}

// wave is a calm, and then a burst or some slow jobs. Either makes workers use more threads for a while.
// Now and then it is both, for long enough that work is turned away.
func (l *Load) wave() {
	l.startJobs(*rate, 2*time.Second+rand.N(2*time.Second), 0)
	if oneIn(6) {
		l.startJobs(8**rate, time.Second, 50_000)
	} else if oneIn(2) {
		l.startJobs(8**rate, 200*time.Millisecond, 0)
	} else {
		l.startJobs(*rate, 10*time.Millisecond, 200_000)
	}
}

func (l *Load) startJobs(rate int, length time.Duration, spins int) {
	ticker := time.NewTicker(2 * time.Millisecond)
	defer ticker.Stop()
	for due, end := 0, time.Now().Add(length); time.Now().Before(end); <-ticker.C {
		for due += rate; due >= 500; due -= 500 {
			if l.running.Load() < maxJobsAtOnce {
				l.running.Add(1)
				spawn(&l.jobs, func() { l.oneJob(spins); l.running.Add(-1) })
			}
		}
	}
}

func (l *Load) openAccounts() {
	inParallel(accounts/50, func(batch int) {
		job := new(Job)
		for i := range 50 {
			job.Steps = append(job.Steps, Step{Key: fmt.Sprint("account/", batch*50+i), Verb: "write", Amount: openingBalance})
		}
		l.insist(l.record(job, true), "run")
	})
}

// audit asks again for every id's outcome, and reads every key that any job named.
func (l *Load) audit() {
	jobs := l.history.Jobs
	inParallel(len(jobs), func(i int) {
		// If the outcome was lost, this runs the job again or gives it another, and either shows.
		if jobs[i].ID != "" {
			l.insist(jobs[i], pick("run", "cancel"))
		}
	})
	var reads []Step
	seen := map[string]bool{}
	for _, job := range jobs {
		for _, step := range job.Steps {
			if !seen[step.Key] {
				seen[step.Key] = true
				read := Step{Key: step.Key, Verb: "read"}
				if step.isOnCounter() {
					read.Verb = "count"
				}
				reads = append(reads, read)
			}
		}
	}
	batches := slices.Collect(slices.Chunk(reads, 40))
	inParallel(len(batches), func(i int) { l.insist(l.record(&Job{Steps: batches[i]}, true), "run") })
}

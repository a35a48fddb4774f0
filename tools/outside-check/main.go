// Checks Leaseflow's promises from outside, while nodes fail under load.
package main

import (
	"cmp"
	_ "embed"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

//go:embed workflows.js
var workflows string

var (
	program  = flag.String("leaseflow", "../../target/release/leaseflow", "the program to check")
	dir      = flag.String("dir", "", "a new folder for the clusters, their logs and the history")
	urls     = flag.String("url", "", "the workers of an empty cluster whose faults you inject, with commas between")
	basePort = flag.Int("base-port", 7400, "the first port of the clusters that this starts")
	seconds  = flag.Int("seconds", 180, "how long the load and the faults last")
	rate     = flag.Int("rate", 2000, "jobs a second, between bursts")
	cacheMiB = flag.String("cache-mib", "64", "each node's cache")
	workers  = flag.Int("workers", 4, "with eight for each store node, claims go through gateways")
	stores   = flag.Int("stores", 3, "store nodes, and so replicas: 3 or 5")
	postgres = flag.Bool("postgres", false, "use PostgreSQL as the store")
	shards   = flag.Int("shards", 1, "with -postgres: how many, each a primary and two standbys")
	secured  = flag.Bool("tls", false, "use TLS and tokens")
	window   = flag.Duration("id-window", 0, "forget ids after this long")
	restores = flag.Int("restores", 2, "how many of the backups to restore")
	recheck  = flag.Bool("recheck", false, "check the history in -dir, and run nothing")
	doctored = flag.Bool("doctor", false, "also show that forgeries of the history are caught")
)

func main() {
	flag.Parse()
	if *dir == "" {
		flag.Usage()
		os.Exit(2)
	}
	var history *History
	var problems []string
	if path := filepath.Join(*dir, "history.gob"); *recheck {
		history = loadHistory(path)
	} else {
		try(os.Mkdir(*dir, 0o755))
		writeModules()
		history, problems = run()
		history.save(path) // in case a restore fails
		restoreSome(history)
		history.save(path)
	}
	checker := check(history)
	problems = append(problems, summarize(checker)...)
	for _, problem := range problems {
		fmt.Println("PROBLEM:", problem)
	}
	if len(checker.Counts) > 0 || problems != nil || *doctored && !doctor(checker) {
		os.Exit(1)
	}
}

func run() (*History, []string) {
	if *urls != "" {
		target := newTarget(strings.Split(*urls, ","), os.Getenv("LEASEFLOW_CA"), os.Getenv("LEASEFLOW_TOKEN"))
		return exercise(target, watch, func() {}), nil
	}
	if *postgres {
		*stores, faults = *shards, append(faults, postgresFaults...)
	}
	cluster := startCluster(filepath.Join(*dir, "cluster"), *basePort, *workers, *stores, *secured)
	defer cluster.down()
	history := exercise(cluster.Target, cluster.injectFaults, func() {
		cluster.stop(kill, cluster.nodes()...)
		if !cluster.heal(nil) {
			panic(fmt.Sprint(cluster.problems))
		}
	})
	cluster.signal(0, cluster.nodes()...)
	return history, cluster.problems
}

// exercise loads a cluster until `harm` returns, and after `restart` finds out what became of everything.
func exercise(target *Target, harm func(commits *atomic.Int64), restart func()) *History {
	load := &Load{Client: Client{target, new(Recorder)}}
	load.deploy(false)
	load.openAccounts()
	if load.history.Window = *window; *window != 0 {
		load.insistOn("id-window", fmt.Sprint(window.Seconds(), "s"), "--yes")
	}
	chores := []func(){load.deployBadlyAndMend, load.redoTwiceAtOnce, load.backUp, load.exportAccounts}
	if target.token != "" {
		chores = append(chores, load.trespass)
	}
	for _, url := range target.urls {
		chores = append(chores, load.watchThreads(url))
	}
	stopConsumers := repeat(slices.Repeat([]func(){load.consume}, 6)...)
	stopLoad := repeat(append(chores, load.wave)...)
	fmt.Println("The load has begun, at", time.Now().Format(time.TimeOnly), "which is", now()/1e6, "ms.")
	harm(&load.commits)
	stopLoad()
	load.jobs.Wait()
	restart()
	load.deploy(false) // a bad one that had timed out may have come late
	load.audit()
	load.redoTheRest()
	load.history.Export = load.settle()
	stopConsumers()
	return &load.history
}

// restoreSome prefers the backups that were slower than the one before, since faults have met those.
func restoreSome(h *History) {
	delays, last := map[string]int64{}, int64(0)
	for _, b := range h.Backups {
		delays[b.File], last = b.End-b.Start-last, b.End-b.Start
	}
	slices.SortFunc(h.Backups, func(a, b Backup) int { return cmp.Compare(delays[b.File], delays[a.File]) })
	inParallel(len(h.Backups), func(i int) {
		if i < *restores {
			h.Backups[i].restore(h.Jobs, *basePort+2000*i)
		}
	})
}

// watch prints each second's commits, ten to a line, which shows that somebody else's faults met a load.
func watch(commits *atomic.Int64) {
	var last int64
	for second := range *seconds {
		if second%10 == 0 {
			fmt.Print(time.Now().Format(time.TimeOnly))
		}
		time.Sleep(time.Second)
		total := commits.Load()
		fmt.Printf(" %5d", total-last)
		if last = total; second%10 == 9 || second == *seconds-1 {
			fmt.Println()
		}
	}
}

// injectFaults goes through all the faults in a random order, again and again.
func (c *Cluster) injectFaults(commits *atomic.Int64) {
	end := time.Now().Add(time.Duration(*seconds) * time.Second)
	count := 0
	for round := append(slices.Clone(faults), split); ; round = slices.Clone(faults) {
		rand.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		for _, fault := range round {
			if *postgres && !fault.suitsPostgres {
				continue
			}
			sleepMs(500, 2500)
			start := now()
			fault.inject(c)
			over := now()
			isHealthy := c.heal(commits)
			count++
			fmt.Printf("fault %3d at %6d ms, for %5d, healed in %5d: %s\n", count, start/1e6, (over-start)/1e6, (now()-over)/1e6, fault.name)
			if !isHealthy || time.Now().After(end) {
				return
			}
		}
	}
}

// summarize prints the verdict, and gives what the run should have tried and did not.
func summarize(c *Checker) (gaps []string) {
	codes, tried := map[int]int{}, map[string]int{}
	count := func(what string, happened bool) {
		if tried[what] += 0; happened {
			tried[what]++
		}
	}
	for _, o := range c.outcomes[1:] {
		count("commits", o.Committed)
		count("dry runs", o.IsDry && o.Saw != nil)
		count("failures redone", c.Export[fmt.Sprint("redone/", o.Number)] != "")
		count("timers rung", c.Export[fmt.Sprint("rung/", o.Number)] != "")
		count("timers cancelled", slices.ContainsFunc(o.TimerCancels, func(c Call) bool { return c.Code == 409 }))
		count("ids cancelled", strings.Contains(o.Body, `"cancelled"`))
		for _, call := range o.Calls {
			codes[call.Code]++
			count("batched answers", call.Batched && call.isFinal())
			count("refusals by a schema", call.Code == 400)
			count("answers of overload", call.Code == 503 && strings.Contains(call.Body, `"overloaded"`))
			if c.Window != 0 {
				count("ids forgotten", o.Committed && call.isExpired())
			}
			if o.IsGuest {
				count("tokens refused", o.IsBarred && call.Code == 401)
			}
		}
	}
	for _, b := range c.Backups {
		count("backups restored", b.Export != nil)
	}
	tried["backups"], tried["deploys"] = len(c.Backups), len(c.Deploys)
	tried["rival deploys"], tried["exports of a prefix"] = len(c.Rivals), len(c.Books)
	tried["events delivered"], tried["switches of threads"] = len(c.Deliveries), c.ThreadSwitches
	fmt.Printf("%d jobs; calls by HTTP status %v\n", len(c.Jobs), codes)
	for _, what := range slices.Sorted(maps.Keys(tried)) {
		if fmt.Printf("%9d %s\n", tried[what], what); tried[what] == 0 {
			gaps = append(gaps, "there were no "+what)
		}
	}
	for _, anomaly := range slices.Sorted(maps.Keys(c.Counts)) {
		fmt.Printf("BROKEN promise %s, %d times\n", anomaly, c.Counts[anomaly])
		for _, finding := range c.Findings[anomaly] {
			fmt.Printf("    %.4000s\n", finding)
		}
	}
	if len(c.Counts) == 0 {
		fmt.Println("Every promise held.")
	}
	return gaps
}

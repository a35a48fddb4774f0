// Checks Leaseflow's five promises from outside, over HTTP, while nodes fail under load.
package main

import (
	_ "embed"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

//go:embed workflows.js
var workflows []byte

var (
	binary   = flag.String("leaseflow", "../../target/release/leaseflow", "the program to check")
	dir      = flag.String("dir", "", "a new folder for the cluster, its logs and the history")
	basePort = flag.String("base-port", "7400", "the cluster's first port")
	seconds  = flag.Int("seconds", 180, "how long to inject faults")
	rate     = flag.Int("rate", 2000, "jobs a second")
	cacheMiB = flag.String("cache-mib", "64", "each node's cache")
	postgres = flag.Bool("postgres", false, "use PostgreSQL as the store")
	posts    = flag.Bool("posts", true, "emit events and set timers")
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
		history, problems = run()
		history.save(path)
	}
	checker := check(history)
	summarize(checker)
	for _, problem := range problems {
		fmt.Println("PROBLEM:", problem)
	}
	if len(checker.Counts) > 0 || problems != nil || *doctored && !doctor(checker) {
		os.Exit(1)
	}
}

func run() (*History, []string) {
	try(os.Mkdir(*dir, 0o755))
	cluster := &Cluster{binary: must(filepath.Abs(*binary)), dir: filepath.Join(*dir, "cluster"), isPostgres: *postgres}
	flags := []string{"--base-port", *basePort, "--workers", "4", "--worker-flag=--threads=2", "--worker-flag=--cache-mib=" + *cacheMiB}
	if *postgres {
		flags = append(flags, "--postgres", "1")
	} else {
		flags = append(flags, "--stores", "3", "--store-flag=--threads=2", "--store-flag=--cache-mib="+*cacheMiB)
	}
	cluster.up(flags...)
	defer cluster.down()
	var urls []string
	for _, worker := range cluster.workers {
		urls = append(urls, worker.URL)
	}
	module := filepath.Join(*dir, "workflows.js")
	try(os.WriteFile(module, workflows, 0o644))
	must(cluster.leaseflow("deploy", module, "--url", urls[0]))

	load := &Load{Client: newClient(urls), posts: *posts}
	load.openAccounts()
	var jobs, consumers sync.WaitGroup
	var stopJobs, stopConsumers atomic.Bool
	spawn(&jobs, func() { load.run(*rate, &stopJobs) })
	if *posts {
		for range 6 {
			spawn(&consumers, func() { load.consume(&stopConsumers) })
		}
	}
	injectFaults(cluster, &load.commits)
	stopJobs.Store(true)
	jobs.Wait()

	cluster.stop(kill, cluster.nodes()...)
	if !cluster.heal(nil) {
		panic(fmt.Sprint(cluster.problems))
	}
	load.audit()
	if *posts {
		time.Sleep(15 * time.Second) // for the last timers, and events whose leases must run out
	}
	stopConsumers.Store(true)
	consumers.Wait()
	load.history.Export = cluster.export()
	cluster.signal(0, cluster.nodes()...)
	return &load.history, cluster.problems
}

// injectFaults goes through all the faults in a random order, again and again.
func injectFaults(cluster *Cluster, commits *atomic.Int64) {
	end := time.Now().Add(time.Duration(*seconds) * time.Second)
	count := 0
	for round := append(slices.Clone(faults), split); ; round = slices.Clone(faults) {
		rand.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
		for _, fault := range round {
			if cluster.isPostgres && !fault.suitsPostgres {
				continue
			}
			sleepMs(500, 2500)
			start := now()
			fault.inject(cluster)
			over := now()
			isHealthy := cluster.heal(commits)
			count++
			fmt.Printf("fault %3d at %6d ms, for %5d, healed in %5d: %s\n", count, start/1e6, (over-start)/1e6, (now()-over)/1e6, fault.name)
			if !isHealthy || time.Now().After(end) {
				return
			}
		}
	}
}

func summarize(c *Checker) {
	calls, committed, codes := 0, 0, map[int]int{}
	for _, o := range c.outcomes[1:] {
		for _, call := range o.Calls {
			calls++
			codes[call.Code]++
		}
		if o.Committed {
			committed++
		}
	}
	fmt.Printf("%d jobs, %d committed; %d events delivered; %d calls, by HTTP status %v\n", len(c.Jobs), committed, len(c.Deliveries), calls, codes)
	for _, anomaly := range slices.Sorted(maps.Keys(c.Counts)) {
		fmt.Printf("BROKEN promise %s, %d times\n", anomaly, c.Counts[anomaly])
		for _, finding := range c.Findings[anomaly] {
			fmt.Printf("    %.4000s\n", finding)
		}
	}
	if len(c.Counts) == 0 {
		fmt.Println("All five promises held.")
	}
}

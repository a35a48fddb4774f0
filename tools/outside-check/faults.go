package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	kill    = syscall.SIGKILL
	planned = syscall.SIGTERM
)

// Fault hurts a healthy cluster. Whatever it leaves down is started afterwards.
type Fault struct {
	name          string
	suitsPostgres bool
	inject        func(c *Cluster)
}

func sleepMs(least, most int) {
	time.Sleep(time.Duration(least+rand.IntN(most-least+1)) * time.Millisecond)
}

func (c *Cluster) worker() *Node { return pick(c.workers...) }

func (c *Cluster) whilePaused(during func(), nodes ...*Node) {
	c.signal(syscall.SIGSTOP, nodes...)
	during()
	c.signal(syscall.SIGCONT, nodes...)
}

// A lease lasts 2 s, and a leader waits 500 ms for a silent worker's replay.
func briefly()      { sleepMs(100, 900) }
func beyondALease() { sleepMs(2500, 6000) }
func aWhile()       { sleepMs(0, 2000) }

var faults = []Fault{
	{"kill a worker", true, func(c *Cluster) { c.stop(kill, c.worker()); aWhile() }},
	{"pause a worker briefly", true, func(c *Cluster) { c.whilePaused(briefly, c.worker()) }},
	{"pause a worker beyond its lease", true, func(c *Cluster) { c.whilePaused(beyondALease, c.worker()) }},
	{"restart a worker", true, func(c *Cluster) { c.stop(planned, c.worker()) }},
	{"kill a leader", true, func(c *Cluster) { c.stop(kill, c.leader()); aWhile() }},
	{"kill a leader and a worker", true, func(c *Cluster) { c.stop(kill, c.leader(), c.worker()); aWhile() }},
	{"kill the largest minority, and go on without it", false, func(c *Cluster) {
		for range len(c.stores) / 2 {
			c.stop(kill, c.leader())
		}
		beyondALease()
	}},
	{"kill everything", true, func(c *Cluster) { c.stop(kill, c.nodes()...) }},
	{"kill the store, and no worker", true, func(c *Cluster) { c.stop(kill, c.stores...); aWhile() }},
	{"kill a leader while a worker is paused", true, func(c *Cluster) {
		leader := c.leader()
		c.whilePaused(func() { c.stop(kill, leader); pick(briefly, beyondALease)() }, c.worker())
	}},
	{"pause a leader briefly", false, func(c *Cluster) { c.whilePaused(briefly, c.leader()) }},
	{"pause a leader for long", false, func(c *Cluster) { c.whilePaused(beyondALease, c.leader()) }},
	{"pause a leader and a worker", false, func(c *Cluster) {
		c.whilePaused(pick(briefly, beyondALease), c.leader(), c.worker())
	}},
	{"wake a stale leader and worker while the rest of the store is paused", false, func(c *Cluster) {
		leader := c.leader()
		var others []*Node
		for _, node := range c.stores {
			if node != leader {
				others = append(others, node)
			}
		}
		c.whilePaused(func() { beyondALease(); c.signal(syscall.SIGSTOP, others...) }, leader, c.worker())
		briefly()
		c.signal(syscall.SIGCONT, others...)
	}},
	{"restart a leader", false, func(c *Cluster) { c.stop(planned, c.leader()) }},
	{"restart a leader and kill a worker", false, func(c *Cluster) {
		leader := c.leader()
		c.stop(kill, c.worker())
		c.stop(planned, leader)
	}},
	{"kill a leader, then its successor", false, func(c *Cluster) {
		c.stop(kill, c.leader())
		sleepMs(200, 900)
		next := c.leader()
		c.start()
		c.stop(kill, next, c.worker())
	}},
	{"pause one leader after another", false, func(c *Cluster) {
		for range 4 {
			c.whilePaused(func() { sleepMs(400, 900) }, c.leader())
		}
	}},
	{"empty a leader's disk", false, func(c *Cluster) {
		leader := c.leader()
		c.stop(kill, leader)
		try(os.RemoveAll(leader.Dir))
		maybeReboot(leader)
	}},
	{"give a node its old disk", false, func(c *Cluster) {
		node := c.leader()
		c.stop(kill, node)
		try(exec.Command("cp", "-a", node.Dir, node.Dir+".old").Run())
		c.heal(nil)
		beyondALease()
		c.stop(kill, node, c.worker())
		try(os.RemoveAll(node.Dir))
		try(os.Rename(node.Dir+".old", node.Dir))
		maybeReboot(node)
	}},
}

// split moves keys to new groups while a leader and a worker die. It can be done only once.
var split = Fault{"add groups, and kill a leader and a worker", false, func(c *Cluster) {
	spread := func() error {
		var settings []string
		if *secured {
			settings = []string{"LEASEFLOW_TLS_DIR=" + filepath.Join(c.dir, "certs", "nodes", c.stores[0].Name)}
		}
		groups := fmt.Sprint(2*len(c.stores) + 3)
		_, err := leaseflow(settings, "stores", "spread", "--stores", c.stores[0].PeerAddress, "--record-groups", groups)
		return err
	}
	var first sync.WaitGroup
	spawn(&first, func() { spread() }) // it may be cut short
	sleepMs(300, 1500)
	c.stop(kill, c.leader(), c.worker())
	aWhile()
	c.heal(nil)
	first.Wait()
	if err := spread(); err != nil {
		c.problems = append(c.problems, fmt.Sprint(err))
	}
}}

func maybeReboot(node *Node) {
	if oneIn(2) {
		try(os.RemoveAll(node.MarkerDir))
	}
}

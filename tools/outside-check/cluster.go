package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is an entry of cluster.json.
type Node struct {
	Name, Role, URL, Dir, Log string
	Pid                       int
	Command                   []string
	MarkerDir                 string `json:"marker_dir"`
	PeerAddress               string `json:"peer_address"`
	isDown                    bool   // by our doing
}

// Cluster is a set of real processes on loopback. Only one goroutine uses it.
type Cluster struct {
	*Target
	dir             string
	workers, stores []*Node
	problems        []string
}

// startCluster takes `stores` for the number of shards, on PostgreSQL.
func startCluster(dir string, port, workers, stores int, isSecured bool) *Cluster {
	flags := []string{"cluster", "up", "--dir", dir, "--base-port", fmt.Sprint(port), "--workers", fmt.Sprint(workers),
		"--worker-flag=--threads=2", "--worker-flag=--cache-mib=" + *cacheMiB}
	if *postgres {
		flags = append(flags, "--postgres", fmt.Sprint(stores))
	} else {
		flags = append(flags, "--stores", fmt.Sprint(stores), "--store-flag=--threads=2", "--store-flag=--cache-mib="+*cacheMiB)
	}
	if isSecured {
		flags = append(flags, "--tls")
	}
	must(leaseflow(nil, flags...))
	c := &Cluster{dir: dir}
	var urls []string
	var file struct{ Nodes []*Node }
	try(json.Unmarshal(must(os.ReadFile(filepath.Join(c.dir, "cluster.json"))), &file))
	for _, node := range file.Nodes {
		if node.Role == "worker" {
			c.workers, urls = append(c.workers, node), append(urls, node.URL)
		} else {
			c.stores = append(c.stores, node)
		}
	}
	c.Target = newTarget(urls, "", "")
	if isSecured {
		token := bytes.TrimSpace(must(os.ReadFile(filepath.Join(dir, "admin.token"))))
		c.Target = newTarget(urls, filepath.Join(dir, "certs", "ca.pem"), string(token))
	}
	return c
}

func (c *Cluster) nodes() []*Node { return slices.Concat(c.stores, c.workers) }

func (c *Cluster) down() {
	c.stop(syscall.SIGKILL, c.nodes()...)
	for _, node := range c.stores {
		os.RemoveAll(node.MarkerDir)
	}
}

func (n *Node) isRunning() bool {
	// A zombie's threads may still hold its ports and locks.
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.Pid))
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.Pid))
	return err == nil && (len(threads) > 1 || !bytes.Contains(stat, []byte(") Z ")))
}

func (c *Cluster) signal(signal syscall.Signal, nodes ...*Node) {
	for _, node := range nodes {
		if node.isDown {
			continue
		}
		if !node.isRunning() {
			c.problems = append(c.problems, node.Name+" ended by itself")
			node.isDown = true
		} else if *postgres && node.Role == "store" && signal != 0 {
			node.signalServer(signal)
		} else {
			syscall.Kill(node.Pid, signal)
		}
	}
}

func (c *Cluster) stop(signal syscall.Signal, nodes ...*Node) {
	c.signal(signal, nodes...)
	for _, node := range nodes {
		if !node.isDown && !await(time.Minute, func() bool { return !node.isRunning() }) {
			c.problems = append(c.problems, node.Name+" would not stop")
			syscall.Kill(node.Pid, syscall.SIGKILL)
		}
		node.isDown = true
	}
}

// start brings back every node that is down.
func (c *Cluster) start() { c.startThese(c.nodes()...) }

func (c *Cluster) startThese(nodes ...*Node) {
	for _, node := range nodes {
		if !node.isDown {
			continue
		}
		log := must(os.OpenFile(node.Log, os.O_APPEND|os.O_WRONLY, 0))
		command := exec.Command(node.Command[0], node.Command[1:]...)
		command.Stdout, command.Stderr = log, log
		// As `cluster up` does. The kernel hangs up on a paused member of a group whose shell has exited.
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if *postgres && node.Role == "store" {
			command.Dir, command.SysProcAttr.Credential = node.Dir, node.owner()
		}
		try(command.Start())
		log.Close()
		go command.Wait()
		node.Pid, node.isDown = command.Process.Pid, false
	}
}

// heal starts what is down, and waits until every node is ready and, under load, commits flow.
func (c *Cluster) heal(commits *atomic.Int64) bool {
	c.signal(0, c.nodes()...)
	c.start()
	for _, node := range c.nodes() {
		if *postgres && node.Role == "store" {
			continue
		}
		if !await(time.Minute, func() bool { _, ok := c.fetch(node.URL + "/readyz"); return ok }) {
			c.problems = append(c.problems, node.Name+" was not ready a minute after the fault")
			return false
		}
	}
	if commits != nil {
		enough := commits.Load() + 500
		if !await(time.Minute, func() bool { return commits.Load() > enough }) {
			c.problems = append(c.problems, "commits did not resume")
			return false
		}
	}
	return true
}

var leadsRecords = regexp.MustCompile(`leaseflow_store_leader\{group="records-\d+"\} 1`)

// leader is a running store node that leads a record group, or on PostgreSQL any server.
func (c *Cluster) leader() (found *Node) {
	await(10*time.Second, func() bool {
		found = pick(c.stores...)
		metrics, _ := c.fetch(found.URL + "/metrics")
		return *postgres || leadsRecords.MatchString(metrics)
	})
	return found
}

// The faults of PostgreSQL, in which this is also the failover tool that docs/operations/postgresql.md asks for.

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	serversPerShard = 3
	// A standby receives nothing, and has replayed all that it has.
	isDetached = `select true from pg_stat_activity
		where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval'
		and current_setting('primary_conninfo') = '' and not exists (select from pg_stat_wal_receiver)`
	findLogWriter = "select pid from pg_stat_activity where backend_type = 'walwriter'"
	cancelWaits   = "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'"
)

// Shard is a primary and its standbys.
type Shard []*Node

var postgresFaults = []Fault{
	{"let a standby lag, and fail over", true, func(c *Cluster) {
		shard := c.shard()
		c.stop(kill, pick(shard.standbys()...))
		aWhile()
		c.stop(kill, shard.primary())
		c.startThese(shard.standbys()...)
		c.failOver(aWhile, shard)
	}},
	{"fail over every shard at once, and kill a worker", true, func(c *Cluster) {
		for _, shard := range c.shards() {
			c.stop(kill, shard.primary())
		}
		c.failOver(func() { briefly(); c.stop(kill, c.worker()); aWhile() }, c.shards()...)
	}},
	{"depose a primary that lives on, and cancel its waits", true, func(c *Cluster) {
		shard := c.shard()
		primary := shard.primary()
		stop := repeat(func() { primary.sql(cancelWaits); sleepMs(10, 50) })
		c.failOver(func() { beyondALease(); stop() }, shard)
	}},
	{"fail over while the primary and a worker are paused, and wake both", true, func(c *Cluster) {
		shard := c.shard()
		stale := []*Node{shard.primary(), c.worker()}
		c.signal(syscall.SIGSTOP, stale...)
		c.failOver(func() { beyondALease(); c.signal(syscall.SIGCONT, stale...); aWhile() }, shard)
	}},
	// The server then recovers its log with no restart, so it is the same incarnation.
	{"kill one process of a primary, and a worker", true, func(c *Cluster) {
		syscall.Kill(must(strconv.Atoi(c.shard().primary().insistOn(findLogWriter))), kill)
		briefly()
		c.stop(kill, c.worker())
	}},
	{"pause a primary briefly", true, func(c *Cluster) { c.whilePaused(briefly, c.shard().primary()) }},
	{"pause a primary for long, and kill a worker", true, func(c *Cluster) {
		c.whilePaused(func() { briefly(); c.stop(kill, c.worker()); beyondALease() }, c.shard().primary())
	}},
	{"pause a shard's standbys", true, func(c *Cluster) { c.whilePaused(beyondALease, c.shard().standbys()...) }},
	{"restart one primary after another, while workers start afresh, pause and die", true, func(c *Cluster) {
		for range 3 {
			c.stop(kill, c.shard().primary())
			c.start()
			sleepMs(300, 2500)
			c.stop(kill, c.worker())
			c.whilePaused(briefly, c.worker())
		}
	}},
}

func (c *Cluster) shards() []Shard {
	return slices.Collect(slices.Chunk(Shard(c.stores), serversPerShard))
}

func (c *Cluster) shard() Shard { return pick(c.shards()...) }

func (n *Node) isStandby() bool {
	_, err := os.Stat(filepath.Join(n.Dir, "standby.signal"))
	return err == nil
}

func (s Shard) primary() *Node {
	return s[slices.IndexFunc(s, func(n *Node) bool { return !n.isStandby() })]
}

func (s Shard) standbys() []*Node {
	return slices.DeleteFunc(slices.Clone(s), func(n *Node) bool { return !n.isStandby() })
}

// failOver promotes a standby of each shard. The old primaries are left as they are during `meanwhile`.
func (c *Cluster) failOver(meanwhile func(), shards ...Shard) {
	deposed := make([]*Node, len(shards))
	inParallel(len(shards), func(i int) { deposed[i] = shards[i].primary(); shards[i].promote() })
	meanwhile()
	c.stop(kill, deposed...)
	inParallel(len(shards), func(i int) {
		others := slices.DeleteFunc(slices.Clone(shards[i]), func(n *Node) bool { return n == deposed[i] })
		deposed[i].copyAfresh(others.primary())
	})
}

// promote detaches both standbys before it compares them.
func (s Shard) promote() {
	standbys := s.standbys()
	for _, standby := range standbys {
		standby.follow("")
	}
	var heir *Node
	furthest := -1
	for _, standby := range standbys {
		standby.insistOn(isDetached)
		if position := must(strconv.Atoi(standby.insistOn("select pg_last_wal_replay_lsn() - '0/0'"))); position > furthest {
			heir, furthest = standby, position
		}
	}
	heir.insistOn("select true where pg_promote()")
	for _, standby := range s.standbys() {
		standby.follow(heir.URL)
	}
}

func (n *Node) follow(url string) {
	n.insistOn(fmt.Sprintf("alter system set primary_conninfo = '%s'", url), "select pg_reload_conf()")
}

func (n *Node) copyAfresh(primary *Node) {
	command := n.client("pg_basebackup", "--no-sync", "--checkpoint=fast", "--write-recovery-conf", "-d", primary.URL, "-D", ".")
	for _, entry := range must(os.ReadDir(n.Dir)) {
		try(os.RemoveAll(filepath.Join(n.Dir, entry.Name())))
	}
	if out, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprint(n.Name, ": ", err, ": ", string(out)))
	}
}

// client is one of the programs that come with this server.
func (n *Node) client(name string, args ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(filepath.Dir(n.Command[0]), name), args...)
	command.Dir, command.SysProcAttr = n.Dir, &syscall.SysProcAttr{Credential: n.owner()}
	return command
}

// owner is who runs a server's programs, since they refuse to run as root.
func (n *Node) owner() *syscall.Credential {
	if os.Getuid() != 0 {
		return nil
	}
	folder := must(os.Stat(n.Dir)).Sys().(*syscall.Stat_t)
	return &syscall.Credential{Uid: folder.Uid, Gid: folder.Gid}
}

// sql gives the rows that the statements return, or nothing if one fails.
func (n *Node) sql(statements ...string) string {
	args := []string{"-XAqt", "-v", "ON_ERROR_STOP=1", n.URL}
	for _, statement := range statements {
		args = append(args, "-c", statement)
	}
	out, _ := n.client("psql", args...).Output()
	return strings.TrimSpace(string(out))
}

// insistOn repeats statements until they return a row.
func (n *Node) insistOn(statements ...string) (rows string) {
	if !await(time.Minute, func() bool { rows = n.sql(statements...); return rows != "" }) {
		panic(fmt.Sprint(n.Name, " gave nothing for ", statements))
	}
	return rows
}

// signalServer reaches every process of a server, each of which is a group of its own.
func (n *Node) signalServer(signal syscall.Signal) {
	switch signal {
	case kill:
		syscall.Kill(n.Pid, syscall.SIGQUIT) // its crash, which takes its children too
	case syscall.SIGSTOP:
		syscall.Kill(n.Pid, signal) // first, so that it has no more
		n.signalChildren(signal)
	default:
		n.signalChildren(signal)
		syscall.Kill(n.Pid, signal)
	}
}

func (n *Node) signalChildren(signal syscall.Signal) {
	children, _ := exec.Command("pgrep", "--parent", fmt.Sprint(n.Pid)).Output()
	for _, child := range strings.Fields(string(children)) {
		syscall.Kill(must(strconv.Atoi(child)), signal)
	}
}

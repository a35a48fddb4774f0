// What operators do while the load runs and the faults go on.

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

func module(isBad bool) string {
	return filepath.Join(*dir, fmt.Sprintf("workflows-%v.js", isBad))
}

const rivals = 4

func rivalModule(rival int) string { return filepath.Join(*dir, fmt.Sprintf("rival-%d.js", rival)) }

func writeModules() {
	for rival := range rivals {
		code := fmt.Sprintf("%sexport const rival%d = workflow({ run: () => null });\n", workflows, rival)
		try(os.WriteFile(rivalModule(rival), []byte(code), 0o644))
	}
	for _, isBad := range []bool{false, true} {
		code := strings.Replace(workflows, "isBad = false", fmt.Sprint("isBad = ", isBad), 1)
		try(os.WriteFile(module(isBad), []byte(code), 0o644))
	}
}

func (c Client) deploy(isBad bool) {
	deploy := Deploy{IsBad: isBad, Start: now()}
	must(fmt.Sscanf(c.insistOn("deploy", module(isBad), "--allow-removing"), "deployment %d", &deploy.Number))
	deploy.End = now()
	c.note(func(h *History) { h.Deploys = append(h.Deploys, deploy) })
}

func (c Client) deployBadlyAndMend() {
	sleepMs(1000, 6000)
	c.deploy(true)
	sleepMs(0, 3000)
	c.deploy(false)
	c.raceDeploys()
	c.deploy(false)
}

// raceDeploys sends several at once, each of which would drop a workflow of any other.
func (c Client) raceDeploys() {
	inParallel(rivals, func(workflow int) {
		if out, err := c.command("deploy", rivalModule(workflow)); err == nil {
			rival := Rival{Workflow: workflow}
			must(fmt.Sscanf(out, "deployment %d", &rival.Number))
			c.note(func(h *History) { h.Rivals = append(h.Rivals, rival) })
		}
	})
}

// exportAccounts takes a snapshot of one prefix, unless a fault cuts it short.
func (c Client) exportAccounts() {
	sleepMs(2000, 8000)
	if out, err := c.command("export", "--prefix", "account/"); err == nil {
		export := parseExport(out)
		books := Books{Keys: int64(len(export))}
		for key := range export {
			books.Total += valueIn(export, key).N
		}
		c.note(func(h *History) { h.Books = append(h.Books, books) })
	}
}

func (c Client) listDeadLetters() {
	ids := c.deadLetters()
	c.note(func(h *History) { h.DeadLetters = append(h.DeadLetters, ids) })
}

// redoTwiceAtOnce may be cut short by a fault, or meet the bad deployment again.
func (c Client) redoTwiceAtOnce() {
	sleepMs(3000, 9000)
	c.listDeadLetters()
	var operators sync.WaitGroup
	for range 2 {
		spawn(&operators, func() { c.command("dead-letters", "--redo", "--yes") })
	}
	operators.Wait()
}

// redoTheRest leaves only the dead letters that are older than the id window.
func (c Client) redoTheRest() {
	c.listDeadLetters()
	for range 3 {
		c.command("dead-letters", "--redo", "--yes")
	}
	c.listDeadLetters()
}

// backUp keeps a backup, unless a fault cuts it short.
func (c Client) backUp() {
	sleepMs(500, 5000)
	backup := Backup{Start: now()}
	backup.File = filepath.Join(*dir, fmt.Sprint("backup-", backup.Start/1e6))
	if _, err := c.command("backup", backup.File); err == nil {
		backup.End = now()
		c.note(func(h *History) { h.Backups = append(h.Backups, backup) })
	}
}

// restore loads a backup into a new cluster of another size, and records all that is there.
func (b *Backup) restore(jobs []*Job, port int) {
	cluster := startCluster(b.File+".cluster", port, 2, 1, false)
	defer os.RemoveAll(cluster.dir)
	defer cluster.down()
	c := Client{cluster.Target, new(Recorder)}
	c.insistOn("restore", b.File)
	c.deploy(false)
	stopConsumers := repeat(c.consume, c.consume)
	answers := make([]Call, len(jobs))
	inParallel(len(jobs), func(i int) {
		if job := jobs[i]; job.ID != "" && job.Calls[0].Start < b.End+int64(time.Second) {
			await(time.Minute, func() bool {
				answers[i] = c.send(c.anyWorker(), Request{verb: "lookup", id: job.ID, firstSent: job.FirstSent})
				return answers[i].Code != 0 && answers[i].Code < 429
			})
		}
	})
	b.Export = c.settle()
	stopConsumers()
	b.Lookups, b.Deliveries, b.DeadLetters = answers, c.history.Deliveries, c.deadLetters()
}

// trespass sends jobs with a token that may only read, or with one that is revoked while it is in use.
func (l *Load) trespass() {
	name, scopes := fmt.Sprint("guest-", rand.Uint64()), pick("run", "run", "read")
	token, err := l.command("tokens", "create", name, "--scopes", scopes)
	if err != nil {
		return
	}
	guest := Client{newTarget(l.urls, l.ca, strings.TrimSpace(token)), l.Recorder}
	var sent []*Job
	send := func(isBarred bool) (stop func()) {
		return repeat(func() {
			job := l.record(&Job{Posts: true, IsGuest: true, IsBarred: isBarred}, false)
			job.Steps = []Step{job.receipt()}
			sent = append(sent, job)
			spawn(&l.jobs, func() { guest.call(job, "run", guest.anyWorker()) })
			sleepMs(10, 50)
		})
	}
	stop := send(scopes == "read")
	sleepMs(1000, 2000)
	isRevoked := l.revoke(name)
	stop()
	earlier := slices.Clone(sent)
	stop = send(isRevoked || scopes == "read")
	if isRevoked {
		l.barUncommitted(earlier)
	}
	sleepMs(1000, 3000)
	stop()
}

// revoke says whether the revocation is complete. A try that failed may have taken the token off the list.
func (c Client) revoke(name string) bool {
	return await(time.Minute, func() bool {
		_, err := c.command("tokens", "revoke", name)
		return err == nil || strings.Contains(err.Error(), "no token has that name")
	})
}

// barUncommitted follows a revocation. A job that had not committed by then never may, wherever it waits.
func (c Client) barUncommitted(jobs []*Job) {
	inParallel(len(jobs), func(i int) {
		if c.send(c.anyWorker(), Request{verb: "get", subject: jobs[i].receipt().Key}).Code == 404 {
			c.note(func(*History) { jobs[i].IsBarred = true })
		}
	})
}

// watchThreads counts how often a worker is seen to go from one thread to several, or back.
func (c Client) watchThreads(url string) func() {
	wasOffloaded := false
	return func() {
		sleepMs(200, 300)
		if metrics, ok := c.fetch(url + "/metrics"); ok && strings.Contains(metrics, "\nleaseflow_offloaded 1") != wasOffloaded {
			wasOffloaded = !wasOffloaded
			c.note(func(h *History) { h.ThreadSwitches++ })
		}
	}
}

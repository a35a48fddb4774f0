package main

import (
	"fmt"
	"slices"
	"strings"
)

// checkBackup checks that a restored cluster has just the keys, ids, events and timers of some set of
// commits: all that were acknowledged before the backup began, and with each, all whose writes it saw.
func (c *Checker) checkBackup(b *Backup) {
	has := func(number int) bool {
		if number < 1 || number > len(c.Jobs) { // a value may name a writer that never was
			return false
		}
		receipt := c.Jobs[number-1].receipt().Key
		return b.Export[receipt] != "" || c.outcomes[number].Committed && c.Export[receipt] == "" // as those that open accounts
	}
	type version struct {
		key string
		by  int
	}
	written, replaced, counts := map[version]int64{}, map[version]bool{}, map[string]int64{}
	for _, o := range c.outcomes[1:] {
		if !slices.ContainsFunc(o.Steps, Step.writes) {
			continue
		}
		c.checkRestoredID(b, o, has(o.Number))
		if !has(o.Number) {
			if o.Committed && o.End < b.Start {
				c.report("backup: lacks a commit", "%s: %v", b.File, o.Job)
			}
			continue
		}
		if !o.Committed || o.Start > b.End {
			c.report("backup: has what was not committed", "%s: %v", b.File, o.Job)
			continue
		}
		for i, saw := range o.Saw {
			switch step := o.Steps[i]; {
			case step.Verb == "add":
				counts[step.Key] += step.Amount
			case step.Verb == "take":
				counts[step.Key] -= saw.N
			case saw.By != 0 && !has(saw.By):
				c.report("backup: lacks what a commit saw", "%s: %v", b.File, o.Job)
			case step.writes():
				replaced[version{step.Key, saw.By}] = true
				if step.Verb != "delete" {
					written[version{step.Key, o.Number}] = saw.N + step.Amount
				}
			}
		}
	}
	for v, n := range written {
		if value := valueIn(b.Export, v.key); !replaced[v] && (value.By != v.by || value.N != n) {
			c.report("backup: wrong value", "%s: %s is %+v, not job %d's", b.File, v.key, value, v.by)
		}
	}
	for key, text := range b.Export {
		if strings.HasPrefix(key, "counter/") || isTally(key) {
			continue
		}
		v := version{key, valueIn(b.Export, key).By}
		if _, ok := written[v]; !ok || replaced[v] {
			c.report("backup: wrong value", "%s: %s is %s", b.File, key, text)
		}
	}
	for key, count := range counts {
		if b.Export[key] != fmt.Sprint(count) && (count != 0 || b.Export[key] != "") {
			c.report("backup: wrong count", "%s: %s is %s, not %d", b.File, key, b.Export[key], count)
		}
	}
	c.checkRestoredQueues(b, has)
}

func (c *Checker) checkRestoredID(b *Backup, o Outcome, isIn bool) {
	if o.Number > len(b.Lookups) || b.Lookups[o.Number-1].Kind == "" {
		return
	}
	var isRight bool
	switch lookup := b.Lookups[o.Number-1]; {
	case lookup.isExpired():
		isRight = c.mayExpire(o, lookup, isIn || o.End < b.Start)
	case lookup.Code == 404:
		isRight = !isIn && o.End > b.Start
	case lookup.isFinal():
		isRight = isIn == (lookup.Code == 200) && (o.Body == "" || o.Body == lookup.Body)
	}
	if !isRight {
		c.report("backup: wrong outcome", "%s: %+v for %v", b.File, b.Lookups[o.Number-1], o.Job)
	}
}

func (c *Checker) checkRestoredQueues(b *Backup, has func(int) bool) {
	before, after := summarizeEvents(c.Deliveries), summarizeEvents(b.Deliveries)
	letters := c.countDeadLetters(b.DeadLetters)
	for _, o := range c.outcomes[1:] {
		isDue := o.Posts && has(o.Number)
		old, wasDelivered := before[o.Number]
		if event, came := after[o.Number]; came && (!isDue || old.acked < b.Start || wasDelivered && event.id != old.id) {
			c.report("backup: wrong event", "%s: %+v, once %+v, of %v", b.File, event, old, o.Job)
		} else if !came && isDue && old.handled > b.End {
			c.report("backup: lost event", "%s: %+v of %v", b.File, old, o.Job)
		}
		least, most := o.rings(isDue)
		if isDue && most == 0 && o.TimerCancels[len(o.TimerCancels)-1].End > b.Start {
			most = 1 // the backup may be older than the cancel
		}
		if isDue && least == 0 && o.TimerCancels[0].Start > b.End {
			least = 1
		}
		if rung := valueIn(b.Export, fmt.Sprint("rung/", o.Number)).N; rung < least || rung > most {
			c.report("backup: timer lost, early or repeated", "%s: %v rang %d", b.File, o.Job, rung)
		}
		if o.Failed && o.End < b.Start && letters[o.Number] == 0 && b.Export[fmt.Sprint("redone/", o.Number)] == "" {
			c.report("backup: lost dead letter", "%s: %v", b.File, o.Job)
		}
	}
}

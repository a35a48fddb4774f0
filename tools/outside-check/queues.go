// Events, timers and dead letters, each of which exists if and only if its commit does.

package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// event sums up one job's deliveries.
type event struct {
	id      string
	handled int64 // no acknowledgement was sent before this
	acked   int64 // one was durable by this
}

func summarizeEvents(deliveries []Delivery) map[int]event {
	events := map[int]event{}
	for _, d := range deliveries {
		e, ok := events[d.Job]
		if !ok {
			e = event{d.ID, never, never}
		}
		if !d.Dropped {
			e.handled = min(e.handled, d.Asked)
		}
		if d.Acked != 0 {
			e.acked = min(e.acked, d.Acked)
		}
		events[d.Job] = e
	}
	return events
}

func (c *Checker) checkEvents() {
	events := summarizeEvents(c.Deliveries)
	for _, d := range c.Deliveries {
		switch e := events[d.Job]; {
		case d.Job < 1 || d.Job > len(c.Jobs) || !c.outcomes[d.Job].Posts || !c.outcomes[d.Job].Committed:
			c.report("5: event of no commit", "%+v", d)
		case d.ID != e.id:
			c.report("4: event with two ids", "%+v and %s", d, e.id)
		case d.Asked > e.acked:
			c.report("1: event after its acknowledgement", "%+v, acknowledged at %d", d, e.acked)
		}
	}
	for _, o := range c.outcomes[1:] {
		if e, came := events[o.Number]; o.Posts && o.Committed && (!came || e.handled == never) {
			c.report("1: lost event", "%v", o.Job)
		}
	}
}

// rings says how often a job's timer may run. It is in doubt only if the id expired before a cancel was answered.
func (j *Job) rings(wasSet bool) (least, most int64) {
	switch cancels := j.TimerCancels; {
	case !wasSet:
		return 0, 0
	case cancels == nil || cancels[len(cancels)-1].Code == 200:
		return 1, 1
	case cancels[len(cancels)-1].Code == 409:
		return 0, 0
	}
	return 0, 1
}

func (c *Checker) checkTimers() {
	for _, o := range c.outcomes[1:] {
		least, most := o.rings(o.Posts && o.Committed)
		if rung := c.exported(fmt.Sprint("rung/", o.Number)).N; rung < least || rung > most {
			c.report("4: timer lost, early or repeated", "%v rang %d", o.Job, rung)
		}
		due := o.Start + int64(o.Number%3000)*int64(time.Millisecond)
		for i, cancel := range o.TimerCancels {
			if cancel.Code == 200 && cancel.End < due-clockErrorMax {
				c.report("4: timer early by our clock", "%v", o.Job)
			} else if i == len(o.TimerCancels)-1 && !cancel.isFinal() && !c.mayExpire(o, cancel, false) {
				c.report("5: no final answer", "%v", o.Job)
			}
		}
	}
}

// countDeadLetters checks one listing, and counts its letters for each job and its redos.
func (c *Checker) countDeadLetters(ids []string) map[int]int {
	counts, seen := map[int]int{}, map[string]bool{}
	for _, id := range ids {
		number, _ := strconv.Atoi(id[strings.LastIndex(id, "-")+1:])
		if seen[id] || number < 1 || number > len(c.Jobs) || !c.outcomes[number].mayHaveFailed() {
			c.report("5: wrong dead letter", "%s", id)
		}
		seen[id] = true
		counts[number]++
	}
	return counts
}

func (o Outcome) mayHaveFailed() bool {
	return o.Failed || o.Fragile && o.ID != "" && o.Body == "" && !o.Committed
}

// checkDeadLetters checks that each failure was redone once, or is still listed and too old for that.
func (c *Checker) checkDeadLetters() {
	var left map[int]int
	for _, ids := range c.DeadLetters {
		left = c.countDeadLetters(ids)
	}
	for _, o := range c.outcomes[1:] {
		switch redone := c.exported(fmt.Sprint("redone/", o.Number)).N; {
		case redone > 1 || redone == 1 && !o.mayHaveFailed():
			c.report("4: wrongly redone", "%v, %d times", o.Job, redone)
		case left[o.Number] > 0 && c.Window == 0:
			c.report("1: dead letter after its redo", "%v", o.Job)
		case o.Failed && redone == 0 && left[o.Number] == 0:
			c.report("1: lost dead letter", "%v", o.Job)
		}
	}
}

// isTally says whether a key counts a timer's or a redo's runs.
func isTally(key string) bool {
	return strings.HasPrefix(key, "rung/") || strings.HasPrefix(key, "redone/")
}

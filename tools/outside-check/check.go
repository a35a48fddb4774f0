package main

import (
	"encoding/json"
	"fmt"
	"strings"
)

// Outcome is what the history proves of a job. If it read, it did so between Start and End.
type Outcome struct {
	*Job
	Committed  bool
	Saw        []Value // nil if it is not known to have run
	Start, End int64
}

// Checker judges a history. Findings has examples of each anomaly, and Counts how many there were.
type Checker struct {
	*History
	outcomes []Outcome // by job number
	Findings map[string][]string
	Counts   map[string]int
}

func (c *Checker) report(anomaly, format string, args ...any) {
	if c.Counts[anomaly]++; c.Counts[anomaly] <= 3 {
		c.Findings[anomaly] = append(c.Findings[anomaly], fmt.Sprintf(format, args...))
	}
}

func (j *Job) String() string {
	return fmt.Sprintf("job %d %v %+v", j.Number, j.Steps[:min(6, len(j.Steps))], j.Calls)
}

func check(h *History) *Checker {
	c := &Checker{h, make([]Outcome, len(h.Jobs)+1), map[string][]string{}, map[string]int{}}
	for _, job := range h.Jobs {
		c.outcomes[job.Number] = c.decide(job)
	}
	c.checkOrder()
	c.checkCounters()
	c.checkBooks()
	c.checkPosts()
	return c
}

func (c *Checker) exported(key string) (value Value) {
	if text, ok := c.Export[key]; ok {
		try(json.Unmarshal([]byte(text), &value))
	}
	return value
}

// decide finds a job's outcome, and checks that its answers agree with each other and with its receipt.
func (c *Checker) decide(job *Job) Outcome {
	o := Outcome{Job: job, Start: never, End: never}
	var first *Call
	originals := 0
	for i, call := range job.Calls {
		if call.Kind == "run" || call.Kind == "get" {
			o.Start = min(o.Start, call.Start)
		}
		if !call.isFinal() {
			continue
		}
		o.End = min(o.End, call.End)
		if first == nil {
			first = &job.Calls[i]
		} else if call.Body != first.Body {
			c.report("4: changed outcome", "%v", job)
		}
		if call.Kind == "run" && !call.Replayed {
			originals++
		}
	}
	if originals > 1 {
		c.report("4: two originals", "%v", job)
	}
	wasRefused := false
	for _, call := range job.Calls {
		if call.isFinal() || call.Code == 0 {
			continue
		}
		switch a := call.answer(); {
		case a.Status == "unknown":
		case call.Kind == "lookup" && call.Code == 404:
			if call.Start > o.End {
				c.report("4: forgotten outcome", "%v", job)
			}
		case call.Kind == "reuse" && a.Code == "id_reused":
			if first == nil || string(a.Original) != first.Body {
				c.report("4: changed outcome", "%v", job)
			}
		case a.Status == "refused" && call.Code == 503 && (job.ID == "" || call.Kind == "lookup"):
			wasRefused = job.ID == ""
		default:
			c.report("5: wrongly refused", "%v", job)
		}
	}
	if first != nil {
		c.readAnswer(&o, *first)
	} else if job.ID != "" {
		c.report("5: no final answer", "%v", job)
	}

	if last := job.Steps[len(job.Steps)-1]; last.Verb == "receipt" {
		switch receipt := c.exported(last.Key); {
		case receipt.By == 0 && o.Committed:
			c.report("1: lost commit", "%v", job)
		case receipt.By == 0:
		case receipt.N != 1 || receipt.By != job.Number:
			c.report("4: ran twice", "%v left %+v", job, receipt)
		case wasRefused || first != nil && !o.Committed:
			c.report("5: effects of an abort", "%v left %+v", job, receipt)
		case first == nil:
			o.Committed, o.Saw = true, receipt.Saw
		case fmt.Sprint(receipt.Saw) != fmt.Sprint(o.Saw):
			c.report("4: answer of another run", "%v left %+v", job, receipt)
		}
	}
	return o
}

func (c *Checker) readAnswer(o *Outcome, call Call) {
	a := call.answer()
	switch {
	case call.Kind == "get":
		o.Saw = []Value{a.Value}
	case a.Status == "committed":
		o.Committed, o.Saw = true, a.Result
	case a.Code == "saw":
		_ = json.Unmarshal([]byte(a.Message), &o.Saw)
	case a.Code == "cancelled":
		for _, call := range o.Calls {
			if call.Kind == "cancel" && call.Start < o.End {
				return
			}
		}
	}
	if len(o.Saw) != len(o.Steps) {
		c.report("2: impossible answer", "%v", o.Job)
		o.Saw = nil
	}
}

// checkBooks checks that transfers made and lost no money.
func (c *Checker) checkBooks() {
	var total int64
	for i := range accounts {
		total += c.exported(fmt.Sprint("account/", i)).N
	}
	if total != accounts*openingBalance {
		c.report("2: wrong books", "the accounts hold %d", total)
	}
}

// checkPosts checks that the events and timers are just those of committed jobs.
func (c *Checker) checkPosts() {
	ids, acked, handled := map[int]string{}, map[int]int64{}, map[int]bool{}
	for _, d := range c.Deliveries {
		if d.Job < 1 || d.Job > len(c.Jobs) || !c.outcomes[d.Job].Posts || !c.outcomes[d.Job].Committed {
			c.report("5: event of no commit", "%+v", d)
		} else if id, ok := ids[d.Job]; ok && id != d.ID {
			c.report("4: event with two ids", "%+v and %s", d, id)
		}
		ids[d.Job], handled[d.Job] = d.ID, handled[d.Job] || !d.Dropped
		if d.Acked != 0 && (acked[d.Job] == 0 || d.Acked < acked[d.Job]) {
			acked[d.Job] = d.Acked
		}
	}
	for _, d := range c.Deliveries {
		if at := acked[d.Job]; at != 0 && d.Asked > at {
			c.report("1: event after its acknowledgement", "%+v, acknowledged at %d", d, at)
		}
	}
	for _, o := range c.outcomes[1:] {
		var due int64
		if o.Posts && o.Committed {
			due = 1
			if !handled[o.Number] {
				c.report("1: lost event", "%v", o.Job)
			}
		}
		if o.Posts {
			if rung := c.exported(fmt.Sprint("rung/", o.Number)).N; rung != due {
				c.report("4: timer lost, early or repeated", "%v rang %d", o.Job, rung)
			}
		}
	}
}

func isDeletable(key string) bool { return strings.HasPrefix(key, "flicker/") }

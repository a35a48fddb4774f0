package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// How far the nodes' clocks may be from ours. Only the id window and timers depend on it.
const clockErrorMax = int64(250 * time.Millisecond)

// Outcome is what the history proves of a job. If it read, it did so between Start and End.
type Outcome struct {
	*Job
	Committed  bool
	Failed     bool    // it threw, under an id
	Body       string  // of its final answer, if one came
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
	return fmt.Sprintf("job %d %v first sent %d %+v %+v", j.Number, j.Steps[:min(6, len(j.Steps))], j.FirstSent, j.Calls, j.TimerCancels)
}

func check(h *History) *Checker {
	c := &Checker{h, make([]Outcome, len(h.Jobs)+1), map[string][]string{}, map[string]int{}}
	for _, job := range h.Jobs {
		c.outcomes[job.Number] = c.decide(job)
	}
	c.checkOrder()
	c.checkCounters()
	c.checkBooks()
	c.checkEvents()
	c.checkTimers()
	c.checkDeadLetters()
	c.checkDeploys()
	for i := range h.Backups {
		if h.Backups[i].Export != nil {
			c.checkBackup(&h.Backups[i])
		}
	}
	return c
}

func (c *Checker) exported(key string) Value { return valueIn(c.Export, key) }

func valueIn(export map[string]string, key string) (value Value) {
	if text, ok := export[key]; ok {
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
		mayRun := call.Kind == "run" || call.Kind == "dry-run" || call.Kind == "get"
		if mayRun && (call.isFinal() || call.answer().Status != "refused") {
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
	hasExpired := c.checkRefusals(o, first)
	if first != nil {
		c.readAnswer(&o, *first)
	} else if job.ID != "" && !hasExpired {
		c.report("5: no final answer", "%v", job)
	}
	// No copy that could have run had been sent by the time of its outcome, if it has one.
	wasRefused := o.Start >= o.End
	if wasRefused && o.Saw != nil {
		c.report("5: effects of an abort", "%v", job)
	}
	if job.IsBarred && (first != nil || c.Export[job.receipt().Key] != "") {
		c.report("on tokens and the id window: barred job ran", "%v", job)
	}

	if last := job.Steps[len(job.Steps)-1]; last.Verb == "receipt" {
		switch receipt := c.exported(last.Key); {
		case receipt.By == 0 && o.Committed:
			c.report("1: lost commit", "%v", job)
		case receipt.By == 0:
		case receipt.N != 1 || receipt.By != job.Number:
			c.report("4: ran twice", "%v left %+v", job, receipt)
		case wasRefused || job.IsDry || first != nil && !o.Committed:
			c.report("5: effects of an abort", "%v left %+v", job, receipt)
		case first == nil:
			o.Committed, o.Saw = true, receipt.Saw
		case fmt.Sprint(receipt.Saw) != fmt.Sprint(o.Saw):
			c.report("4: answer of another run", "%v left %+v", job, receipt)
		}
	}
	return o
}

// checkRefusals checks every answer that is not an outcome, and says whether the id has expired.
func (c *Checker) checkRefusals(o Outcome, first *Call) (hasExpired bool) {
	for _, call := range o.Calls {
		if call.isFinal() || call.Code == 0 {
			continue
		}
		switch a, wasDecided := call.answer(), call.Start > o.End; {
		case a.Status == "unknown":
		case call.Kind == "lookup" && call.Code == 404:
			if wasDecided {
				c.report("4: forgotten outcome", "%v", o.Job)
			}
		case call.isExpired():
			if hasExpired = true; !c.mayExpire(o, call, wasDecided) {
				c.report("4: expired too soon", "%v", o.Job)
			}
		case call.Kind == "reuse" && a.Code == "id_reused":
			if first == nil || string(a.Original) != first.Body {
				c.report("4: changed outcome", "%v", o.Job)
			}
		case a.Code == "invalid_arguments" && o.Picky:
			if wasDecided {
				c.report("4: checked again", "%v", o.Job)
			}
		case o.IsGuest && (call.Code == 401 || call.Code == 403):
		case a.Status == "refused" && call.Code == 503 && (o.ID == "" || call.Kind == "lookup"):
		default:
			c.report("5: wrongly refused", "%v", o.Job)
		}
	}
	return hasExpired
}

// mayExpire says whether a window has passed since the id was first sent, and since it was decided.
func (c *Checker) mayExpire(o Outcome, call Call, wasDecided bool) bool {
	since := o.FirstSent
	if wasDecided {
		since = slices.MinFunc(o.Calls, func(a, b Call) int { return cmp.Compare(a.Start, b.Start) }).Start
	}
	return call.isExpired() && c.Window != 0 && call.End > since+int64(c.Window)-clockErrorMax
}

func (c *Checker) readAnswer(o *Outcome, call Call) {
	a := call.answer()
	o.Body = call.Body
	switch {
	case o.IsDry && a.Would == "commit":
		o.Saw = a.Result
	case o.Fragile && a.Code == "exception" && strings.Contains(a.Message, "fragile"):
		o.Failed = o.ID != ""
		return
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
	for _, books := range c.Books {
		if books != (Books{accounts, accounts * openingBalance}) {
			c.report("on exports: not a snapshot", "%+v", books)
		}
	}
}

// checkDeploys checks that what is sent after a deploy has returned is decided by its code. Where numbers
// are missing, a try that timed out has come late, and nobody knows which code it brought, or when.
func (c *Checker) checkDeploys() {
	for _, rival := range c.Rivals {
		if slices.ContainsFunc(c.Rivals, func(r Rival) bool { return r.Number == rival.Number+1 && r.Workflow != rival.Workflow }) {
			c.report("on deploys: a workflow was dropped", "after %+v", rival)
		}
	}
	for _, o := range c.outcomes[1:] {
		ranOnGood := (o.Picky || o.Fragile) && o.Committed
		next, _ := slices.BinarySearchFunc(c.Deploys, o.Start, func(d Deploy, at int64) int { return cmp.Compare(d.End, at) })
		if !ranOnGood && !o.Failed || next == 0 || next == len(c.Deploys) {
			continue
		}
		if deploy := c.Deploys[next-1]; c.Deploys[next].Number == deploy.Number+1 && o.End < c.Deploys[next].Start && deploy.IsBad == ranOnGood {
			c.report("on deploys: old code ran", "%v after %+v", o.Job, deploy)
		}
	}
}

func isDeletable(key string) bool { return strings.HasPrefix(key, "flicker/") }

// Shows that the checker can fail: each forgery changes one thing in a real history that passed.

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// forgery tries to tamper with a job, and says whether it could.
type forgery struct {
	name, anomaly string
	apply         func(h *History, o Outcome, all []Outcome) bool
}

func (o Outcome) did(verb, prefix string) bool {
	return o.Committed && o.Steps[0].Verb == verb && strings.HasPrefix(o.Steps[0].Key, prefix)
}

func (o Outcome) got(prefix string) bool {
	return o.Saw != nil && o.Calls[0].Kind == "get" && strings.HasPrefix(o.Steps[0].Key, prefix)
}

func (o Outcome) key(prefix string) string { return fmt.Sprint(prefix, o.Number) }

func (o Outcome) answers(code int, body any) bool {
	for i := range o.Calls {
		o.Calls[i].Code, o.Calls[i].Body = code, string(must(json.Marshal(body)))
	}
	return true
}

func (o Outcome) sees(first Value) bool {
	if o.Calls[0].Kind == "get" {
		return o.answers(200, answer{Value: first})
	}
	return o.answers(200, answer{Status: "committed", Result: append([]Value{first}, o.Saw[1:]...)})
}

func (o Outcome) later(call Call) bool {
	call.Start, call.End = o.End+1, o.End+2
	o.Calls = append(o.Calls, call)
	return true
}

func (h *History) ends(key, value string) bool {
	if h.Export[key] = value; value == "" {
		delete(h.Export, key)
	}
	return true
}

func (h *History) delivers(d Delivery) bool { h.Deliveries = append(h.Deliveries, d); return true }

var forgeries = []forgery{
	{"a commit vanishes", "1: lost commit", func(h *History, o Outcome, _ []Outcome) bool {
		return o.did("write", "new/") && o.End != never && h.ends(o.key("receipt/"), "")
	}},
	{"a key ends on an old version", "1: lost write", func(h *History, o Outcome, _ []Outcome) bool {
		return o.did("write", "new/") && o.Saw[0].By != 0 && h.ends(o.Steps[0].Key, string(must(json.Marshal(o.Saw[0]))))
	}},
	{"a fee is lost", "1: wrong final count", func(h *History, o Outcome, _ []Outcome) bool {
		return o.did("add", "counter/") && func() bool { o.Steps[0].Amount++; return true }()
	}},
	{"a read misses a new key", "2: cycle", func(_ *History, o Outcome, all []Outcome) bool {
		return o.got("new/") && o.Saw[0].By != 0 && all[o.Saw[0].By].End < o.Start && o.sees(Value{})
	}},
	{"a deleted value comes back", "2: deleted key out of order", func(_ *History, o Outcome, all []Outcome) bool {
		if !o.got("flicker/") || o.Saw[0].By != 0 {
			return false
		}
		i := slices.IndexFunc(all, func(d Outcome) bool {
			return d.did("delete", "") && d.Steps[0].Key == o.Steps[0].Key && d.Saw[0].By != 0 && d.End < o.Start
		})
		return i >= 0 && o.sees(all[i].Saw[0])
	}},
	{"a read sees an abort", "2: read of no commit", func(_ *History, o Outcome, all []Outcome) bool {
		aborted := func(a Outcome) bool { return a.Job != nil && a.Aborts }
		return o.got("new/") && o.sees(Value{By: slices.IndexFunc(all, aborted)})
	}},
	{"a count is stale", "2: miscount", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.did("count", "counter/fees") && o.sees(Value{N: o.Saw[0].N / 2})
	}},
	{"two workers create one key", "3: two writes over one version", func(h *History, o Outcome, _ []Outcome) bool {
		return o.did("write", "new/") && o.Saw[0].By != 0 && o.End != never && o.sees(Value{})
	}},
	{"an id runs twice", "4: ran twice", func(h *History, o Outcome, _ []Outcome) bool {
		return o.did("write", "new/") && h.ends(o.key("receipt/"), fmt.Sprintf(`{"by":%d,"n":2}`, o.Number))
	}},
	{"a commit is later cancelled", "4: changed outcome", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.Committed && o.ID != "" && o.later(Call{Kind: "cancel", Code: 409, Body: `{"code":"cancelled"}`})
	}},
	{"an outcome is forgotten", "4: forgotten outcome", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.Committed && o.ID != "" && o.later(Call{Kind: "lookup", Code: 404})
	}},
	{"a commit is called refused", "5: effects of an abort", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.did("write", "new/") && o.ID == "" && o.answers(503, answer{Status: "refused"})
	}},
	{"an id is refused", "5: wrongly refused", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.ID != "" && o.later(Call{Kind: "run", Code: 503, Body: `{"status":"refused"}`})
	}},
	{"an abort emits", "5: event of no commit", func(h *History, o Outcome, _ []Outcome) bool {
		return o.Posts && !o.Committed && h.delivers(Delivery{ID: "forged", Job: o.Number})
	}},
	{"an event never comes", "1: lost event", func(h *History, o Outcome, _ []Outcome) bool {
		h.Deliveries = slices.DeleteFunc(h.Deliveries, func(d Delivery) bool { return d.Job == o.Number })
		return o.Posts && o.Committed
	}},
	{"an acknowledgement is lost", "1: event after its acknowledgement", func(h *History, _ Outcome, _ []Outcome) bool {
		d := h.Deliveries[slices.IndexFunc(h.Deliveries, func(d Delivery) bool { return d.Acked != 0 })]
		return h.delivers(Delivery{ID: d.ID, Job: d.Job, Asked: d.Acked + 1})
	}},
	{"a timer rings twice", "4: timer lost, early or repeated", func(h *History, o Outcome, _ []Outcome) bool {
		return o.Posts && o.Committed && h.ends(fmt.Sprint("rung/", o.Number), `{"n":2}`)
	}},
	{"an event changes its id", "4: event with two ids", func(h *History, _ Outcome, _ []Outcome) bool {
		return h.delivers(Delivery{ID: "forged", Job: h.Deliveries[0].Job})
	}},
	{"an abort's timer rings", "4: timer lost, early or repeated", func(h *History, o Outcome, _ []Outcome) bool {
		return o.Posts && !o.Committed && h.ends(o.key("rung/"), `{"n":1}`)
	}},
	{"a cancelled timer rings", "4: timer lost, early or repeated", func(h *History, o Outcome, _ []Outcome) bool {
		return o.TimerCancels != nil && o.TimerCancels[0].Code == 409 && h.ends(o.key("rung/"), `{"n":1}`)
	}},
	{"a timer rings at once", "4: timer early by our clock", func(_ *History, o Outcome, _ []Outcome) bool {
		if !o.Posts || !o.Committed || o.Number%3000 < 1000 {
			return false
		}
		o.TimerCancels = []Call{{Code: 200, End: o.Start}}
		return true
	}},
	{"a dry run writes", "5: effects of an abort", func(h *History, o Outcome, _ []Outcome) bool {
		return o.IsDry && h.ends(o.key("receipt/"), fmt.Sprintf(`{"by":%d,"n":1}`, o.Number))
	}},
	{"a dry run emits", "5: event of no commit", func(h *History, o Outcome, _ []Outcome) bool {
		return o.IsDry && o.Posts && h.delivers(Delivery{ID: "forged", Job: o.Number})
	}},
	{"a schema refuses a repeat", "4: checked again", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.Picky && o.Committed && o.ID != "" && o.later(invalid)
	}},
	{"refused arguments commit", "5: effects of an abort", func(_ *History, o Outcome, _ []Outcome) bool {
		if !o.Picky || !o.Committed || o.ID == "" {
			return false
		}
		o.Calls = []Call{invalid}
		return o.later(Call{Kind: "cancel", Code: 200, Body: o.Body})
	}},
	{"a deploy changes nothing", "on deploys: old code ran", func(h *History, _ Outcome, _ []Outcome) bool {
		for i := range h.Deploys {
			h.Deploys[i].IsBad = true
		}
		return true
	}},
	{"two rival deploys both win", "on deploys: a workflow was dropped", func(h *History, _ Outcome, _ []Outcome) bool {
		h.Rivals = []Rival{h.Rivals[0], {h.Rivals[0].Number + 1, h.Rivals[0].Workflow + 1}}
		return true
	}},
	{"an export has half a transfer", "on exports: not a snapshot", func(h *History, _ Outcome, _ []Outcome) bool {
		h.Books = []Books{{h.Books[0].Keys, h.Books[0].Total - 1}}
		return true
	}},
	{"a failure is redone twice", "4: wrongly redone", func(h *History, o Outcome, _ []Outcome) bool {
		return o.Failed && h.ends(o.key("redone/"), `{"n":2}`)
	}},
	{"a failure leaves no letter", "1: lost dead letter", func(h *History, o Outcome, _ []Outcome) bool {
		h.DeadLetters = nil
		return o.Failed && h.ends(o.key("redone/"), "")
	}},
	{"a commit leaves a letter", "5: wrong dead letter", func(h *History, o Outcome, _ []Outcome) bool {
		return o.Committed && o.ID != "" && h.lists(o.ID)
	}},
	{"a failure leaves two letters", "5: wrong dead letter", func(h *History, o Outcome, _ []Outcome) bool {
		return o.Failed && h.lists(o.ID, o.ID)
	}},
	{"a redone letter stays", "1: dead letter after its redo", func(h *History, o Outcome, _ []Outcome) bool {
		h.Window = 0
		return o.Failed && h.lists(o.ID)
	}},
	{"an id expires at once", "4: expired too soon", func(_ *History, o Outcome, _ []Outcome) bool {
		return o.Committed && o.ID != "" && o.End-o.Start < 1e9 && o.later(Call{Kind: "run", Code: 410, Body: `{"status":"refused"}`})
	}},
	{"a revoked token or old id works", "on tokens and the id window: barred job ran", func(_ *History, o Outcome, _ []Outcome) bool {
		o.IsBarred = o.Committed
		return o.Committed
	}},

	{"a backup lacks a commit", "backup: lacks a commit", inBackup(func(b *Backup, o Outcome) bool {
		return o.did("write", "new/") && o.End < b.Start && b.holds(o.key("receipt/"), "")
	})},
	{"a backup has an abort", "backup: has what was not committed", inBackup(func(b *Backup, o Outcome) bool {
		return o.Aborts && b.holds(o.key("receipt/"), `{"n":1}`)
	})},
	{"a backup lacks a cause", "backup: lacks what a commit saw", inBackup(func(b *Backup, o Outcome) bool {
		return o.did("write", "new/") && o.End < b.Start && o.Saw[0].By != 0 && b.holds(fmt.Sprint("receipt/", o.Saw[0].By), "")
	})},
	{"a backup has half a commit", "backup: wrong value", inBackup(func(b *Backup, o Outcome) bool {
		return o.did("write", "new/") && o.End < b.Start && b.holds(o.Steps[0].Key, "")
	})},
	{"a backup has a deleted key", "backup: wrong value", inBackup(func(b *Backup, o Outcome) bool {
		return o.did("delete", "") && o.End < b.Start && o.Saw[0].By != 0 && b.Export[o.Steps[0].Key] == "" &&
			b.holds(o.Steps[0].Key, string(must(json.Marshal(o.Saw[0]))))
	})},
	{"a backup lacks an escrow", "backup: wrong count", inBackup(func(b *Backup, _ Outcome) bool {
		return b.holds("counter/fees", "1")
	})},
	{"a backup lacks an id", "backup: wrong outcome", inBackup(func(b *Backup, o Outcome) bool {
		b.Lookups[o.Number-1] = Call{Kind: "lookup", Code: 404}
		return true
	})},
	{"a backup lacks an event", "backup: lost event", func(h *History, o Outcome, _ []Outcome) bool {
		if !o.Posts || h.Backups[0].Export[o.key("receipt/")] == "" {
			return false
		}
		h.Backups[0].Deliveries = nil
		h.Deliveries = []Delivery{{Job: o.Number, Dropped: true}}
		return true
	}},
	{"a backup has an old event", "backup: wrong event", inBackup(func(b *Backup, o Outcome) bool {
		b.Deliveries = []Delivery{{ID: "forged", Job: o.Number}}
		return o.Posts && o.Committed
	})},
	{"a backup lacks a timer", "backup: timer lost, early or repeated", inBackup(func(b *Backup, o Outcome) bool {
		return o.Posts && o.Committed && o.TimerCancels == nil && b.holds(o.key("rung/"), "")
	})},
	{"a backup lacks a letter", "backup: lost dead letter", inBackup(func(b *Backup, o Outcome) bool {
		b.DeadLetters, b.Start = nil, never
		return o.Failed && b.holds(o.key("redone/"), "")
	})},
}

var invalid = Call{Kind: "run", Code: 400, Body: `{"status":"refused","code":"invalid_arguments"}`}

func inBackup(apply func(b *Backup, o Outcome) bool) func(*History, Outcome, []Outcome) bool {
	return func(h *History, o Outcome, _ []Outcome) bool { return apply(&h.Backups[0], o) }
}

func (b *Backup) holds(key, value string) bool { return (&History{Export: b.Export}).ends(key, value) }

func (h *History) lists(ids ...string) bool { h.DeadLetters = [][]string{ids}; return true }

// doctor says whether every forgery is caught.
func doctor(honest *Checker) bool {
	caughtAll := true
	for _, f := range forgeries {
		h, backup, outcomes := *honest.History, honest.Backups[0], honest.outcomes[1:]
		h.Jobs, h.Deliveries, h.Deploys = slices.Clone(h.Jobs), slices.Clone(h.Deliveries), slices.Clone(h.Deploys)
		h.Export, h.Backups = maps.Clone(h.Export), nil
		if strings.HasPrefix(f.anomaly, "backup") {
			backup.Export, backup.Lookups = maps.Clone(backup.Export), slices.Clone(backup.Lookups)
			h.Backups = []Backup{backup}
		} else {
			outcomes = outcomes[len(outcomes)/4:] // by when counters have grown
		}
		for _, o := range outcomes {
			job := *o.Job
			job.Steps, job.Calls = slices.Clone(job.Steps), slices.Clone(job.Calls)
			o.Job, h.Jobs[job.Number-1] = &job, &job
			if f.apply(&h, o, honest.outcomes) {
				break
			}
		}
		caught := check(&h).Counts[f.anomaly] > 0
		fmt.Printf("%-32s %-44s caught: %v\n", f.name, f.anomaly, caught)
		caughtAll = caughtAll && caught
	}
	return caughtAll
}

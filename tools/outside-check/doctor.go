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

func (o Outcome) receipt() string { return fmt.Sprint("receipt/", o.Number) }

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
		return o.did("write", "new/") && o.End != never && h.ends(o.receipt(), "")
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
		return o.did("write", "new/") && h.ends(o.receipt(), fmt.Sprintf(`{"by":%d,"n":2}`, o.Number))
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
}

var forgeriesOfPosts = []forgery{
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
}

// doctor says whether every forgery is caught.
func doctor(honest *Checker) bool {
	caughtAll, all := true, forgeries
	if len(honest.Deliveries) > 0 {
		all = slices.Concat(all, forgeriesOfPosts)
	}
	for _, f := range all {
		h := &History{slices.Clone(honest.Jobs), slices.Clone(honest.Deliveries), maps.Clone(honest.Export)}
		for _, o := range honest.outcomes[len(h.Jobs)/2:] {
			job := *o.Job
			job.Steps, job.Calls = slices.Clone(job.Steps), slices.Clone(job.Calls)
			o.Job, h.Jobs[job.Number-1] = &job, &job
			if f.apply(h, o, honest.outcomes) {
				break
			}
		}
		caught := check(h).Counts[f.anomaly] > 0
		fmt.Printf("%-30s %-36s caught: %v\n", f.name, f.anomaly, caught)
		caughtAll = caughtAll && caught
	}
	return caughtAll
}

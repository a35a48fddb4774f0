package main

import (
	"cmp"
	"fmt"
	"slices"
)

// checkCounters sweeps through time with the least and the most that each counter can hold.
// Every count must lie between them, and the last must be exact.
func (c *Checker) checkCounters() {
	type moment struct {
		at          int64
		least, most int64 // how these bounds change
	}
	type count struct {
		*Outcome
		least, most int64 // what the counter held, as far as this job could tell
	}
	moments, counts := map[string][]moment{}, map[string][]count{}
	for i := range c.outcomes {
		o := &c.outcomes[i]
		for j, saw := range o.Saw {
			step := o.Steps[j]
			var change int64
			switch {
			case step.Verb == "add":
				change = step.Amount
			case step.Verb == "take" && saw.N == step.Amount:
				change = -saw.N
				counts[step.Key] = append(counts[step.Key], count{o, saw.N, never})
			case step.Verb == "take":
				change = -saw.N
				fallthrough
			case step.Verb == "count":
				counts[step.Key] = append(counts[step.Key], count{o, saw.N, saw.N})
			}
			if o.Committed && change != 0 {
				gain, loss := max(change, 0), min(change, 0)
				moments[step.Key] = append(moments[step.Key], moment{o.Start, loss, gain}, moment{o.End, gain, loss})
			}
		}
	}
	for key, changes := range moments {
		slices.SortFunc(changes, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
		bounds := []moment{{}}
		for _, change := range changes {
			last := bounds[len(bounds)-1]
			bounds = append(bounds, moment{change.at, last.least + change.least, last.most + change.most})
		}
		if total := fmt.Sprint(bounds[len(bounds)-1].most); c.Export[key] != total {
			c.report("1: wrong final count", "%s is %s, not %s", key, c.Export[key], total)
		}
		for _, seen := range counts[key] {
			i, _ := slices.BinarySearchFunc(bounds, seen.Start, func(m moment, at int64) int { return cmp.Compare(m.at, at) })
			fits := false
			for i = max(i-1, 0); !fits && i < len(bounds) && bounds[i].at <= seen.End; i++ {
				fits = bounds[i].least <= seen.most && seen.least <= bounds[i].most
			}
			if !fits {
				c.report("2: miscount", "%s: %v", key, seen.Job)
			}
		}
	}
}

// Strict serializability. Every write reads its key first and names its job, so each key's versions
// form one chain. The chains and real time give a graph of what must precede what, which must have no cycle.
//
// A read that finds a deletable key absent does not say which deletion it follows. It adds no edge, and
// each such key is instead searched for a linearization of its own, as Wing and Gong do.

package main

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// access is one job's use of one key. A version is named by its writer, and absence by 0.
type access struct {
	*Outcome
	saw, left Value
	writes    bool
}

type graph [][]int32

func (g graph) edge(from, to int) { g[from] = append(g[from], int32(to)) }

func (c *Checker) checkOrder() {
	keys := map[string][]access{}
	for i := range c.outcomes {
		o := &c.outcomes[i]
		for j, saw := range o.Saw {
			step := o.Steps[j]
			if step.isOnCounter() {
				continue
			}
			a := access{o, saw, saw, o.Committed && step.writes()}
			if a.writes && step.Verb == "delete" {
				a.left = Value{}
			} else if a.writes {
				a.left = Value{By: o.Number, N: saw.N + step.Amount}
			}
			keys[step.Key] = append(keys[step.Key], a)
		}
	}
	g := make(graph, 2*len(c.outcomes))
	for key, accesses := range keys {
		c.checkChain(key, accesses, g)
		if isDeletable(key) && !isLinearizable(accesses, c.exported(key).By) {
			c.report("2: deleted key out of order", "%s: %s", key, describe(accesses))
		}
	}
	for key := range c.Export {
		if keys[key] == nil && !strings.HasPrefix(key, "counter/") && !isTally(key) {
			c.report("2: impossible answer", "nobody wrote %s", key)
		}
	}
	c.addRealTime(g)
	if cycle := g.cycle(); cycle != nil {
		var jobs []string
		for _, node := range cycle {
			if node < len(c.outcomes) {
				jobs = append(jobs, c.outcomes[node].Job.String())
			}
		}
		c.report("2: cycle", "%d jobs:\n%s", len(jobs), strings.Join(jobs[:min(8, len(jobs))], "\n"))
	}
}

func (c *Checker) checkChain(key string, accesses []access, g graph) {
	written, next := map[int]int64{}, map[int]int{}
	isNamed := func(version Value) bool { return version.By != 0 || !isDeletable(key) }
	for _, a := range accesses {
		if a.writes && a.left.By != 0 {
			written[a.Number] = a.left.N
		}
		if a.writes && isNamed(a.saw) {
			if rival := next[a.saw.By]; rival != 0 {
				c.report("3: two writes over one version", "%s: %v and %v", key, a.Job, c.outcomes[rival].Job)
			}
			next[a.saw.By] = a.Number
		}
	}
	for _, a := range accesses {
		if a.saw.By != 0 {
			if n, ok := written[a.saw.By]; !ok || n != a.saw.N {
				c.report("2: read of no commit", "%s: %v", key, a.Job)
				continue
			}
			g.edge(a.saw.By, a.Number)
		}
		if overwriter := next[a.saw.By]; overwriter != 0 && overwriter != a.Number {
			g.edge(a.Number, overwriter)
		}
	}
	last := c.exported(key)
	if n, ok := written[last.By]; next[last.By] != 0 || last.By != 0 && (!ok || n != last.N) {
		c.report("1: lost write", "%s ended as %+v", key, last)
	}
}

// addRealTime puts each job before all that began after it ended, through a chain of one node for each end.
func (c *Checker) addRealTime(g graph) {
	var ran []*Outcome
	for i := range c.outcomes {
		if c.outcomes[i].Saw != nil {
			ran = append(ran, &c.outcomes[i])
		}
	}
	slices.SortFunc(ran, func(a, b *Outcome) int { return cmp.Compare(a.End, b.End) })
	ends := len(c.outcomes)
	for i, o := range ran {
		g.edge(o.Number, ends+i)
		g.edge(ends+i, ends+i+1)
		if before := sort.Search(len(ran), func(j int) bool { return ran[j].End >= o.Start }); before > 0 {
			g.edge(ends+before-1, o.Number)
		}
	}
}

// cycle peels off nodes that nothing precedes. If any remain, walking back from one finds a cycle.
func (g graph) cycle() []int {
	waiting := make([]int, len(g))
	for _, targets := range g {
		for _, to := range targets {
			waiting[to]++
		}
	}
	var free []int32
	for node, count := range waiting {
		if count == 0 {
			free = append(free, int32(node))
		}
	}
	for i := 0; i < len(free); i++ {
		for _, to := range g[free[i]] {
			if waiting[to]--; waiting[to] == 0 {
				free = append(free, to)
			}
		}
	}
	if len(free) == len(g) {
		return nil
	}
	before, node := make([]int, len(g)), 0
	for from, targets := range g {
		if waiting[from] > 0 {
			for _, to := range targets {
				before[to], node = from, int(to)
			}
		}
	}
	var path []int
	for places := map[int]int{}; ; node = before[node] {
		if place, ok := places[node]; ok {
			slices.Reverse(path[place:])
			return path[place:]
		}
		places[node] = len(path)
		path = append(path, node)
	}
}

// isLinearizable looks for an order of one key's accesses that fits real time, and ends with `last`.
func isLinearizable(accesses []access, last int) bool {
	failed := map[string]bool{}
	var search func(done []byte, version int) bool
	search = func(done []byte, version int) bool {
		var candidates []int
		for progress := true; progress; {
			progress, candidates = false, nil
			firstEnd := int64(never)
			for i, a := range accesses {
				if done[i] == 0 {
					firstEnd = min(firstEnd, a.End)
				}
			}
			for i, a := range accesses {
				if done[i] != 0 || a.Start > firstEnd || a.saw.By != version {
					continue
				}
				if a.left.By == version { // taking a read at once loses no order
					done[i], progress = 1, true
				} else {
					candidates = append(candidates, i)
				}
			}
		}
		if !slices.Contains(done, 0) {
			return version == last
		}
		state := fmt.Sprint(version, " ", string(done))
		if failed[state] {
			return false
		}
		for _, i := range candidates {
			after := slices.Clone(done)
			after[i] = 1
			if search(after, accesses[i].left.By) {
				return true
			}
		}
		failed[state] = true
		return false
	}
	return search(make([]byte, len(accesses)), 0)
}

func describe(accesses []access) (text string) {
	for _, a := range accesses {
		text += fmt.Sprintf("[job %d, %d..%d ms: %d to %d] ", a.Number, a.Start/1e6, a.End/1e6, a.saw.By, a.left.By)
	}
	return text
}

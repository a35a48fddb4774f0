// Where runs end up, learned from the advice that comes with a forwarded one's answer.
//
// Any worker takes any request, so a wrong route costs a hop and nothing else. Advice counts
// only for a URL that the client was given, so the token goes nowhere new.

package leaseflow

import (
	"bytes"
	"strings"
	"sync"
	"time"
)

const (
	routesMax = 1 << 16
	// After this long a run goes its own way again, in case its key has cooled.
	routeLifetime    = 20 * time.Second
	searchedBytesMax = 1024
)

// pattern matches the runs of a workflow that have this value under this member.
type pattern struct{ workflow, member, value string }

type advice struct {
	pattern  pattern
	url      string
	strength uint64
}

type route struct {
	index     int
	strength  uint64
	learnedAt time.Time
}

type routes struct {
	workers []*worker

	mutex    sync.RWMutex
	learned  map[pattern]route
	failedAt map[*worker]time.Time
}

func (r *routes) learn(a *advice) {
	if a.url == "" {
		r.mutex.Lock()
		delete(r.learned, a.pattern)
		r.mutex.Unlock()
	}
	for index, w := range r.workers {
		if w.url != strings.TrimSuffix(a.url, "/") {
			continue
		}
		r.mutex.Lock()
		if r.learned == nil || len(r.learned) >= routesMax {
			r.learned = map[pattern]route{}
		}
		r.learned[a.pattern] = route{index, a.strength, time.Now()}
		r.mutex.Unlock()
	}
}

// forget drops every route to a worker that has failed a request.
func (r *routes) forget(w *worker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failedAt == nil {
		r.failedAt = map[*worker]time.Time{}
	}
	r.failedAt[w] = time.Now()
}

// choose gives the index of the worker that the strongest route names. A run never waits for a
// connection to it, since others may reach a worker that this client cannot.
func (r *routes) choose(run *request) (index int, isKnown bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if run.verb != verbRun || len(r.learned) == 0 {
		return 0, false
	}
	var best route
	eachValue(run.body[:lesser(len(run.body), searchedBytesMax)], func(member, value []byte) {
		found, isFound := r.learned[pattern{run.subject, string(member), string(value)}]
		isFresh := isFound && time.Since(found.learnedAt) < routeLifetime &&
			found.learnedAt.After(r.failedAt[r.workers[found.index]])
		if isFresh && (!isKnown || found.strength > best.strength) {
			best, isKnown = found, true
		}
	})
	if !isKnown {
		return 0, false
	}
	open, _ := r.workers[best.index].connect()
	return best.index, open != nil
}

// eachValue visits the strings and runs of digits in compact JSON, each with the name of the
// last member before it.
func eachValue(text []byte, visit func(member, value []byte)) {
	var member []byte
	for at := 0; at < len(text); at++ {
		start := at
		for at < len(text) && '0' <= text[at] && text[at] <= '9' {
			at++
		}
		if at > start {
			visit(member, text[start:at])
		} else if text[at] == '"' {
			for at++; at < len(text) && text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
			if at >= len(text) {
				return
			} else if bytes.HasPrefix(text[at:], []byte(`":`)) {
				member = text[start+1 : at]
			} else {
				visit(member, text[start+1:at])
			}
		}
	}
}

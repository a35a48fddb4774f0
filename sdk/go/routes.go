// Where runs end up, learned from the advice that comes with a forwarded one's answer.
//
// Any worker takes any request, so a wrong route costs a hop and nothing else. Advice counts
// only for a URL that the client was given, or an address of its host, so the token goes
// nowhere new.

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
	worker    *worker
	strength  uint64
	learnedAt time.Time
}

type routes struct {
	hosts []*host

	mutex   sync.RWMutex
	learned map[pattern]route
}

func (r *routes) learn(a *advice) {
	if a.url == "" {
		r.mutex.Lock()
		delete(r.learned, a.pattern)
		r.mutex.Unlock()
	}
	for index, h := range r.hosts {
		w := h.find(strings.TrimSuffix(a.url, "/"))
		if w == nil {
			continue
		}
		r.mutex.Lock()
		if r.learned == nil || len(r.learned) >= routesMax {
			r.learned = map[pattern]route{}
		}
		r.learned[a.pattern] = route{index, w, a.strength, time.Now()}
		r.mutex.Unlock()
	}
}

// choose gives the strongest route's worker, and the index of its host. A run never waits for a
// connection to it, since others may reach a worker that this client cannot.
func (r *routes) choose(run *request) (routed *worker, index int) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if run.verb != verbRun || len(r.learned) == 0 {
		return nil, 0
	}
	var best route
	eachValue(run.body[:lesser(len(run.body), searchedBytesMax)], func(member, value []byte) {
		found, isFound := r.learned[pattern{run.subject, string(member), string(value)}]
		if isFound && found.isFresh() && (best.worker == nil || found.strength > best.strength) {
			best = found
		}
	})
	if best.worker != nil {
		if open, _ := best.worker.connect(); open != nil {
			return best.worker, best.index
		}
	}
	return nil, 0
}

func (r route) isFresh() bool {
	failedAt := r.worker.failedAt.Load()
	return time.Since(r.learnedAt) < routeLifetime && (failedAt == nil || r.learnedAt.After(*failedAt))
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

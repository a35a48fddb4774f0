// The workers behind one URL: one for each address of its host.
//
// Each is still checked against the URL's name, and only the name server adds one. Nothing is sent
// to an address until it has answered as a worker does. So a wrong address is told from a lost
// answer, and certainly had no effects.

package leaseflow

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	lookupInterval             = 10 * time.Second
	lookupIntervalAfterFailure = time.Second
	// headStart is how long an address has to itself, before the next is greeted beside it.
	headStart = 250 * time.Millisecond
)

type host struct {
	named  *worker
	lookUp func(context.Context, string) ([]string, error)

	mutex sync.Mutex
	// workers has the preferred one first. It is replaced, and never changed.
	workers    []*worker
	lookup     *inquiry
	lookedUpAt time.Time
	// ips is what the last lookup that succeeded gave.
	ips []string
	// rested has the addresses that were known before a rest, until the lookup after it ends.
	rested map[string]bool
}

// inquiry is a greeting or a lookup, which calls share.
type inquiry struct {
	done    chan struct{}
	failure answer
}

func newHost(named *worker) *host {
	h := &host{named: named, lookUp: net.DefaultResolver.LookupHost}
	if named.ip != "" {
		h.workers = []*worker{named}
	}
	return h
}

// hasAnswered reports whether any of its addresses ever has.
func (h *host) hasAnswered() bool { return h.named.hasURLAnswered.Load() }

func (h *host) all() []*worker {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.workers
}

// allOrWaking also reports whether it is waiting to hear if it still has the addresses that it knew.
func (h *host) allOrWaking() ([]*worker, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.workers, len(h.rested) > 0
}

// pick gives the worker that is shift after the preferred one, if it has answered.
func (h *host) pick(shift int) *worker {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lookUpAfter(lookupInterval)
	if len(h.workers) == 0 || !h.workers[shift%len(h.workers)].hasAnswered.Load() {
		return nil
	}
	return h.workers[shift%len(h.workers)]
}

// reach greets one address after another from there, and gives the first to answer, or why none did.
func (h *host) reach(ctx context.Context, shift int, deadline time.Time) (*worker, answer) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	type result struct {
		asked   *worker
		failure answer
	}
	// The lookup counts as the named worker's.
	failures, results, pending := map[*worker]answer{}, make(chan result), 0
	var end time.Time
	begin := func(asked *worker, i *inquiry) {
		failures[asked] = asked.silence(context.DeadlineExceeded, false)
		pending, end = pending+1, time.Now().Add(greetingTimeout)
		go func() {
			if await(ctx, i.done, time.Until(deadline)) {
				select {
				case results <- result{asked, i.failure}:
				case <-ctx.Done():
				}
			}
		}()
	}
	h.mutex.Lock()
	if len(h.workers) == 0 {
		h.lookUpAfter(0)
	}
	if h.lookup != nil {
		begin(h.named, h.lookup)
	}
	h.mutex.Unlock()
	for {
		reached, next := h.survey(shift, failures)
		if reached != nil {
			return reached, answer{}
		} else if next != nil {
			begin(next, next.greet())
		}
		if pending == 0 || ctx.Err() != nil || time.Now().After(end) {
			break
		}
		timer := time.NewTimer(lesser(headStart, time.Until(end)))
		select {
		case r := <-results:
			failures[r.asked], pending = r.failure, pending-1
		case <-timer.C:
		case <-ctx.Done():
		}
		timer.Stop()
	}
	code, places := "unavailable", []string{}
	for _, failure := range failures {
		if failure.Code == "timeout" {
			code = failure.Code
		}
		if failure.Code != "" {
			places = append(places, failure.Message)
		}
	}
	return nil, answer{Status: "refused", Code: code, Message: strings.Join(places, ", or at ")}
}

// survey gives a worker that has answered and had its turn, or else the one whose turn it is.
func (h *host) survey(shift int, asked map[*worker]answer) (reached, next *worker) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for step := range h.workers {
		index := (shift + step) % len(h.workers)
		w := h.workers[index]
		_, wasAsked := asked[w]
		if !wasAsked && next == nil {
			next = w
		}
		if w.hasAnswered.Load() && (wasAsked || w == next) {
			if !h.workers[0].hasAnswered.Load() {
				h.turn(index)
			}
			return w, nil
		}
	}
	return nil, next
}

// moveOnFrom moves the preference only once for requests that fail together.
func (h *host) moveOnFrom(w *worker) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if w != nil {
		w.forgetRoutes()
	}
	if len(h.workers) > 0 {
		if w == h.workers[0] {
			h.turn(1)
		}
		h.lookUpAfter(lookupIntervalAfterFailure)
	}
}

// find gives the worker that knows itself by url, if it is one of these.
func (h *host) find(url string) *worker {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	matching := func() (found []*worker) {
		for _, w := range h.workers {
			if w.url == url || w.ipURL == url {
				found = append(found, w)
			}
		}
		return found
	}
	if url != h.named.url && matching() == nil {
		return nil
	}
	h.lookUpAfter(lookupInterval)
	found := matching()
	for _, w := range found {
		if w.hasAnswered.Load() {
			return w
		}
	}
	if found == nil {
		return nil
	}
	return found[randomBelow(len(found))]
}

func (h *host) closeIdle() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, w := range h.workers {
		w.transport.CloseIdleConnections()
	}
}

// turn and the rest need the mutex.
func (h *host) turn(places int) {
	h.workers = append(append([]*worker{}, h.workers[places:]...), h.workers[:places]...)
}

// lookUpAfter holds up no call while there are addresses, and a lookup that fails leaves them.
func (h *host) lookUpAfter(interval time.Duration) {
	if h.named.ip != "" || h.lookup != nil {
		return
	}
	if age := time.Since(h.lookedUpAt); age > idleTimeout {
		// After so long a rest the name may have moved, so calls wait to hear.
		h.rested = map[string]bool{}
		for _, w := range h.workers {
			if w.sighting.isKnown() {
				h.rested[w.ip] = true
			}
		}
		h.adopt(nil)
	} else if age < interval && len(h.workers) > 0 {
		return
	}
	lookup := &inquiry{done: make(chan struct{})}
	h.lookup = lookup
	go func() {
		defer close(lookup.done)
		ips, err := h.lookUp(h.named.life, h.named.name)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.lookup, h.lookedUpAt = nil, time.Now(); err != nil {
			lookup.failure = h.named.silence(err, false)
		} else {
			h.ips = ips
		}
		h.adopt(h.ips)
		h.rested = nil
	}()
}

// adopt gives a new worker a random place, so each gets its share of the running clients.
func (h *host) adopt(ips []string) {
	unknown := map[string]bool{}
	for _, ip := range ips {
		unknown[ip] = true
	}
	var workers []*worker
	for _, w := range h.workers {
		if unknown[w.ip] {
			workers = append(workers, w)
			delete(unknown, w.ip)
		} else {
			w.forgetRoutes()
			go w.retire()
		}
	}
	for ip := range unknown {
		w := h.named.at(ip)
		w.sighting.wasKnown = h.rested[ip]
		workers = append(workers, w)
		last, place := len(workers)-1, randomBelow(len(workers))
		workers[place], workers[last] = workers[last], workers[place]
	}
	h.workers = workers
}

func randomBelow(count int) int {
	return int(randomFraction() * float64(count))
}

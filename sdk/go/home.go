// Which cluster a client talks to.
//
// Two clusters know nothing of each other's ids, so one id would run in both. A client keeps to the
// first cluster that it calls, and follows its URLs to another only once no address can be its own
// cluster's. A call that is in doubt never follows.

package leaseflow

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An address that is silent for less may only be restarting.
	sightingSilenceMax = 30 * time.Second
	// A balancer may have both clusters behind one address.
	sightingChangeMax = time.Second
	// So such an address is also greeted this often, since that time may pass with nobody asking.
	sightingChangeGreetings = 8
)

var errClusterClosed = errors.New("its cluster is closed")

var errNotBatched = errors.New("it has no batched connection")

// clusterID is empty while it is not known.
type clusterID struct{ atomic.Pointer[string] }

func (c *clusterID) get() string {
	if id := c.Load(); id != nil {
		return *id
	}
	return ""
}

func differ(cluster, other string) bool {
	return cluster != other && cluster != "" && other != ""
}

// sighting is what one address has said of its cluster.
type sighting struct {
	cluster  clusterID
	isClosed atomic.Bool
	// isChecking says that it has named its cluster in plain HTTP, and so checks a call's there.
	isChecking atomic.Bool
	// wasKnown says that it had named a cluster before the client rested. It never changes.
	wasKnown bool

	mutex sync.Mutex
	// isOut says that it has stopped counting as its cluster's.
	isOut         bool
	silentSince   time.Time
	former        string
	formerUntil   time.Time
	greetingsLeft int
}

func (s *sighting) hear(cluster string, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := s.cluster.get(); differ(last, cluster) {
		s.former, s.formerUntil, s.greetingsLeft = last, time.Now().Add(sightingChangeMax), sightingChangeGreetings
		if s.isOut {
			s.former = ""
		}
	}
	s.cluster.Store(&cluster)
	s.isClosed.Store(isClosed)
	s.isOut, s.silentSince = isClosed, time.Time{}
}

// renew notes the answer to a greeting. An older worker names its cluster only in an upgrade.
func (s *sighting) renew() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.greetingsLeft--
	s.isOut, s.silentSince = s.isClosed.Load() || s.cluster.get() == "", time.Time{}
}

// miss notes that a greeting has had no answer. Time alone shows nothing, since nobody may have asked.
func (s *sighting) miss() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.greetingsLeft--
	if s.silentSince.IsZero() {
		s.silentSince = time.Now()
	}
	s.isOut = s.isOut || !s.wasKnown && s.cluster.get() == "" || time.Since(s.silentSince) >= sightingSilenceMax
}

// isKnown reports whether it is worth waiting for, if it falls silent.
func (s *sighting) isKnown() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isOut && (s.wasKnown || s.cluster.get() != "")
}

// mayServe is true of any cluster for an address that has never been asked.
func (s *sighting) mayServe(cluster string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.former == cluster && (s.greetingsLeft > 0 || time.Now().Before(s.formerUntil)) ||
		!differ(s.cluster.get(), cluster) && !s.isOut
}

// passesOver reports whether a call that is not in doubt should try elsewhere. A closed cluster's
// answer would put it in doubt, and so keep it from an open one.
func (c *Client) passesOver(w *worker) (hasOthers bool) {
	if !w.sighting.isClosed.Load() {
		return false
	}
	cluster := w.sighting.cluster.get()
	for _, h := range c.hosts {
		workers := h.all()
		hasOthers = hasOthers || len(workers) == 0
		for _, it := range workers {
			if it.sighting.mayServe(cluster) || differ(cluster, it.sighting.cluster.get()) {
				// Any of them may have opened or closed since.
				it.greet()
				hasOthers = true
			}
		}
	}
	if hasOthers {
		w.greet()
	}
	return hasOthers
}

// noteFailure asks if w's cluster has closed, once another has been met. A run's answer does not say.
func (c *Client) noteFailure(w *worker) {
	for _, h := range c.hosts {
		for _, it := range h.all() {
			if differ(w.sighting.cluster.get(), it.sighting.cluster.get()) {
				w.greet()
				return
			}
		}
	}
}

// clusterAt gives the cluster for a call that is not in doubt, and has come to w.
func (c *Client) clusterAt(w *worker) string {
	own, theirs := c.home.Load(), w.sighting.cluster.Load()
	if theirs == nil || own != nil && *own == *theirs {
		return c.home.get()
	}
	if own != nil {
		remains := false
		for _, h := range c.hosts {
			workers, isWaking := h.allOrWaking()
			remains = remains || isWaking
			for _, it := range workers {
				if it.sighting.mayServe(*own) {
					// A later attempt goes by what it says.
					it.greet()
					remains = true
				}
			}
		}
		if remains {
			return *own
		}
	}
	c.home.CompareAndSwap(own, theirs)
	return c.home.get()
}

// Sending a request to one worker after another, until it has a lasting answer.
//
// Every request here can be repeated safely. Once any copy may have arrived, only an outcome
// settles it: a later refusal speaks for its own copy alone.

package leaseflow

import (
	"context"
	"encoding/json"
	"math"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	// patienceFirst is how long the first worker gets. It doubles, so that slow work still finishes.
	patienceFirst = time.Second
	pauseFirst    = 5 * time.Millisecond
	pauseMax      = 500 * time.Millisecond
	// Overload outlasts a fault, and each retry adds to it.
	overloadPauseFirst = 100 * time.Millisecond
	overloadPauseMax   = 2 * time.Second
	// A request leaves an overloaded worker after this many tries. The client stays, since
	// moving all of its keys is more work for a cluster that has too much.
	overloadTries = 3

	tokensAtRest     = 100
	tokensPerOutcome = 0.1
	// The bucket drifts back to its rest in about this time, so a busy client has saved for a failover.
	tokenMemory = 10 * time.Second
)

// retryBudget is a bucket of tokens, of which each retry after "overloaded" that fails costs one.
type retryBudget struct {
	mutex   sync.Mutex
	beyond  float64 // what it has at rest
	drifted time.Time
}

// add does nothing if that would leave a debt.
func (b *retryBudget) add(change float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.beyond *= math.Max(0, 1-now.Sub(b.drifted).Seconds()/tokenMemory.Seconds())
	b.drifted = now
	if tokensAtRest+b.beyond+change < 0 {
		return false
	}
	b.beyond += change
	return true
}

func (b *retryBudget) take() bool { return b.add(-1) }

func (b *retryBudget) recordOutcome(tookToken bool) {
	if b.add(tokensPerOutcome); tookToken {
		b.add(1)
	}
}

type verb uint64

// The first four are numbered as in the batched protocol. Those after a watch are only in HTTP.
const (
	verbRun verb = iota
	verbGet
	verbOutcome
	verbCancel
	verbWatch
	verbList
	verbReceive
	verbAck
	verbLease
	verbRelease
	verbChanges
	verbHistory
	verbGreet
	verbExchange
)

type request struct {
	verb verb
	// subject is the workflow, the key, the id's name, the query or the topic.
	subject     string
	body        []byte
	id          *ID
	traceparent string
	// seen is the digest of the last result that a watch was given.
	seen string
	// isNewID says that the id was made up for this call, and no copy has been sent.
	isNewID bool
	// cluster is the only one that may take it, if that is known. A call in doubt stays with it.
	cluster string
}

// answer is the body of an HTTP answer, or what that would have been.
type answer struct {
	Status, Code, Message string
	Result, Value         json.RawMessage
	Original              *answer
	Keys                  []string
	Values                []json.RawMessage
	Lines                 []HistoryLine
	Next                  *string
	NextLimit             int
	Events                []Event
	Receipt               uint64
	Lost                  []string
	Digest, Token         string
	advice                *advice
	stream                *stream
}

func (a *answer) outcome(id *ID) *Outcome {
	switch {
	case a != nil && a.Status == "committed":
		return &Outcome{Result: a.Result}
	case a != nil && a.Status == "aborted":
		return &Outcome{Aborted: &AbortedError{Code: a.Code, Message: a.Message, ID: id.Name}}
	}
	return nil
}

func isPassing(code string) bool {
	return code == "overloaded" || code == "unavailable" || code == "timeout"
}

// settle gives an answer that is neither refused nor unknown, or else an empty one and an error.
func (c *Client) settle(ctx context.Context, r *request) (answer, error) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(c.timeout)
	}
	patience, pause, overloads, isInDoubt := patienceFirst, pauseFirst, 0, false
	if r.verb == verbWatch {
		patience = watchWait
	} else if r.verb == verbHistory {
		// It waits for the archive's next cuts.
		patience = time.Until(deadline) / 4 * 3
	} else if needed := time.Duration(c.needed[r.verb].Load()); needed > patience {
		// Some time is kept for another worker.
		patience = lesser(needed, time.Until(deadline)/4*3)
	}
	fail := func(code, message string, cause error) (answer, error) {
		if !isInDoubt {
			return answer{}, &RefusedError{Code: code, Message: message, cause: cause}
		}
		return answer{}, &UnknownError{Code: code, Message: message, ID: *or(r.id, &ID{}), cause: cause}
	}
	routed, routedIndex := c.routes.choose(r)
	failures := map[*host]string{}
	var a answer
	hasMetSilence := false
	for {
		if err := ctx.Err(); err == context.DeadlineExceeded {
			return fail("timeout", "the deadline has passed", err)
		} else if err != nil {
			return fail("interrupted", "the context was cancelled", err)
		} else if c.life.Err() != nil {
			return fail("interrupted", "the client is closed", net.ErrClosed)
		}
		index := int(c.preferred.Load())
		if routed != nil {
			index = routedIndex
		}
		turn := overloads / overloadTries
		index = (index + turn) % len(c.hosts)
		h, shift := c.hosts[index], turn/len(c.hosts)
		w := h.pick(shift)
		if routed != nil && turn == 0 {
			w = routed
		}
		// With no token the last answer stands, for another pause.
		isSent := overloads == 0 || c.budget.take()
		sent := time.Now()
		if isSent {
			if w == nil {
				w, a = h.reach(ctx, shift, deadline)
			}
			if w != nil && !isInDoubt && c.passesOver(w) {
				a = w.silence(errClusterClosed, false)
			} else if w != nil && isInDoubt && w.holdsBack(r) {
				a = w.silence(errNotBatched, false)
			} else if w != nil {
				if !isInDoubt || r.cluster == "" {
					r.cluster = c.clusterAt(w)
				}
				a = w.attempt(ctx, r, patience, deadline)
				r.cluster = or(r.cluster, w.sighting.cluster.get())
			}
			r.isNewID = false
		}
		if a.advice != nil {
			c.routes.learn(a.advice)
		}
		if a.Status != "refused" && a.Status != "unknown" {
			c.budget.recordOutcome(overloads > 0)
			// Finding no events is quick, and says nothing of how long it takes to lease some.
			if a.stream != nil || len(a.Events) > 0 {
				c.needed[r.verb].Store(int64(2 * time.Since(sent)))
			}
			return a, nil
		}
		// This refusal speaks for every copy, since the id belongs to another request.
		if a.Code == "id_reused" {
			return answer{}, &RefusedError{Code: a.Code, Message: a.Message, Original: a.Original.outcome(r.id)}
		}
		isInDoubt = isInDoubt || a.Status == "unknown"
		if a.Status == "refused" && !isPassing(a.Code) {
			return fail(a.Code, a.Message, nil)
		}
		// A caller that has lost interest says nothing about the worker.
		if ctx.Err() == context.Canceled || c.life.Err() != nil {
			continue
		}

		if a.Code == "overloaded" {
			if isSent {
				overloads++
			}
			if pause = lesser(pause, overloadPauseMax); pause < overloadPauseFirst {
				pause = overloadPauseFirst
			}
		} else {
			// Requests that fail together move the preference only once.
			c.preferred.CompareAndSwap(int64(index), int64((index+1)%len(c.hosts)))
			h.moveOnFrom(w)
			if w != nil {
				c.noteFailure(w)
			}
			routed, overloads, pause = nil, 0, lesser(pause, pauseMax)
		}
		failures[h] = a.Message
		jittered := time.Duration(float64(pause) * (1 + randomFraction()) / 2)
		isOutOfTime, hasTriedAll := time.Until(deadline) <= jittered, len(failures) == len(c.hosts)
		var cause error
		if isOutOfTime {
			cause = context.DeadlineExceeded
		}
		// Silence does not show that an address is wrong.
		hasMetSilence = hasMetSilence || a.Code == "timeout"
		if (isOutOfTime || hasTriedAll && !hasMetSilence) && !c.hasAnswered() {
			return fail("bad_address", unreachable(failures), cause)
		} else if isOutOfTime {
			return fail(a.Code, a.Message, cause)
		}
		// A worker that has not been tried is no reason to wait.
		if !hasTriedAll && !h.hasAnswered() {
			continue
		}
		sleep(ctx, jittered)
		pause *= 2
		if a.Code == "timeout" {
			patience = lesser(2*patience, time.Hour)
			if r.verb == verbReceive || r.verb == verbChanges {
				c.needed[r.verb].Store(int64(patience))
			}
		}
	}
}

// hasAnswered reports whether the cluster is known to be there, and so is worth waiting for.
func (c *Client) hasAnswered() bool {
	for _, h := range c.hosts {
		if h.hasAnswered() {
			return true
		}
	}
	return false
}

func unreachable(failures map[*host]string) string {
	var places []string
	for _, message := range failures {
		places = append(places, message)
	}
	return "cannot reach a worker at " + strings.Join(places, ", or at ") +
		"; check the address, and that the worker is running"
}

func sleep(ctx context.Context, duration time.Duration) {
	await(ctx, nil, duration)
}

// await waits until done is closed, which it reports, or the time is up, or ctx ends.
func await(ctx context.Context, done <-chan struct{}, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-done:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}

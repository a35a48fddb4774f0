// What a client reports when its way to the cluster misleads it.

package leaseflow

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// standIn plays a worker of a cluster, and passes no upgrade.
type standIn struct {
	url string

	mutex   sync.Mutex
	cluster string
	runs    []string
	// added is a header of each answer.
	added [2]string
	// loses says whether to drop the answer to a run. It is called with the mutex.
	loses func() bool
}

func startStandIn(t *testing.T, cluster string) *standIn {
	s := &standIn{cluster: cluster}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.Header().Set("Leaseflow-Cluster", s.cluster)
	if s.added[0] != "" {
		w.Header().Set(s.added[0], s.added[1])
	}
	if r.Method == "GET" || differ(r.Header.Get("Leaseflow-Cluster"), s.cluster) {
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"status": "refused", "code": "unavailable", "message": "no"}`)
		return
	}
	if s.runs = append(s.runs, s.cluster); s.loses != nil && s.loses() {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprintf(w, `{"status": "committed", "result": %q}`, s.cluster)
}

func (s *standIn) change(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *standIn) checkRuns(t *testing.T, want ...string) {
	t.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !reflect.DeepEqual(s.runs, want) {
		t.Fatalf("it has run at %v, and not at %v", s.runs, want)
	}
}

func clientOf(t *testing.T, urls ...string) *Client {
	c, err := New(Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// payWithin gives the cluster that has paid, or else "unknown", or a refusal's text.
func payWithin(c *Client, timeout time.Duration) (cluster string) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var unknown *UnknownError
	if err := c.Run(ctx, "pay", nil, &cluster); errors.As(err, &unknown) && unknown.Code != "bad_address" {
		return "unknown"
	} else if err != nil {
		return err.Error()
	}
	return cluster
}

func checkPayment(t *testing.T, c *Client, timeout time.Duration, want string) {
	t.Helper()
	if got := payWithin(c, timeout); got != want {
		t.Fatalf("the payment gave %q, and not %q", got, want)
	}
}

func TestAClusterIsWaitedForThoughTheFirstCallEndedBeforeItsGreeting(t *testing.T) {
	worker := startStandIn(t, "a")
	c := clientOf(t, worker.url)
	var greeting *inquiry
	worker.change(func() {
		payWithin(c, 50*time.Millisecond)
		greeting = c.hosts[0].named.greet()
	})
	<-greeting.done
	worker.change(func() { worker.loses = func() bool { return true } })
	checkPayment(t, c, time.Second, "unknown")
}

func TestURLsOfTwoClustersArePaidAtOneUntilThatHasBeenReplaced(t *testing.T) {
	own, other := startStandIn(t, "a"), startStandIn(t, "b")
	c := clientOf(t, own.url, other.url)
	c.preferred.Store(0)
	checkPayment(t, c, time.Minute, "a")
	own.change(func() { own.loses = func() bool { return true } })
	checkPayment(t, c, time.Second, "unknown")
	checkPayment(t, c, time.Second, "unknown")
	other.checkRuns(t)
	own.change(func() { own.added = [2]string{"Leaseflow-Closed", "true"} })
	for tries := 0; payWithin(c, time.Second) != "b"; tries++ {
		if tries == 60 {
			t.Fatal("it has not followed")
		}
	}
}

func TestOnlyACallThatIsNotInDoubtFollowsAnAddressToAnotherCluster(t *testing.T) {
	worker := startStandIn(t, "a")
	c := clientOf(t, worker.url)
	checkPayment(t, c, time.Minute, "a")
	worker.change(func() {
		worker.loses = func() bool {
			worker.cluster, worker.loses = "b", nil
			return true
		}
	})
	checkPayment(t, c, 2*time.Second, "unknown")
	checkPayment(t, c, time.Minute, "b")
	worker.checkRuns(t, "a", "a", "b")
}

func TestNothingIsSentThroughAProxyThatRemovesBothCopiesOfAName(t *testing.T) {
	worker := startStandIn(t, "a")
	worker.change(func() { worker.added = [2]string{"Leaseflow-Target", "missing"} })
	if got := payWithin(clientOf(t, worker.url), time.Minute); !strings.Contains(got, "refused: bad_address") || !strings.Contains(got, "removes both") {
		t.Fatal(got)
	}
	worker.checkRuns(t)
}

func TestAClientThatHasRestedKeepsItsAddressesIfALookupFails(t *testing.T) {
	c := clientOf(t, strings.Replace(startStandIn(t, "a").url, "127.0.0.1", "workers.test", 1))
	h := c.hosts[0]
	ServeNames(c, func() []string { return []string{"127.0.0.1"} })
	checkPayment(t, c, time.Minute, "a")
	h.mutex.Lock()
	h.lookUp = func(context.Context, string) ([]string, error) { return nil, errors.New("it is out") }
	h.lookedUpAt = time.Now().Add(-2 * idleTimeout)
	h.mutex.Unlock()
	checkPayment(t, c, time.Minute, "a")
}

func TestAClosedClusterIsPassedOverAndCostsOneCallWhenItIsReplaced(t *testing.T) {
	primary, standby := startStandIn(t, "a"), startStandIn(t, "b")
	shut := func(s *standIn) {
		s.change(func() { s.added, s.loses = [2]string{"Leaseflow-Closed", "true"}, func() bool { return true } })
	}
	shut(standby)
	c := clientOf(t, standby.url, primary.url)
	c.preferred.Store(0)
	checkPayment(t, c, 10*time.Second, "a")
	shut(primary)
	standby.change(func() { standby.added, standby.loses = [2]string{}, nil })
	checkPayment(t, c, 2*time.Second, "unknown")
	c.preferred.Store(1)
	checkPayment(t, c, 10*time.Second, "b")
	standby.checkRuns(t, "b")
}

func TestSilenceCountsOnlyUpToTheLastGreetingThatWasMissed(t *testing.T) {
	var s sighting
	s.hear("a", false)
	s.miss()
	s.silentSince = s.silentSince.Add(-31 * time.Second)
	if !s.mayServe("a") {
		t.Fatal("one missed greeting has passed for a long silence")
	}
	if s.miss(); s.mayServe("a") {
		t.Fatal("a long silence has not counted")
	}
}

func TestAClientThatHasRestedWaitsForItsOwnCluster(t *testing.T) {
	own, other := startStandIn(t, "a"), startStandIn(t, "b")
	c := clientOf(t, strings.Replace(own.url, "127.0.0.1", "workers.test", 1), other.url)
	h := c.hosts[0]
	h.lookUp = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }
	c.preferred.Store(0)
	checkPayment(t, c, time.Minute, "a")
	h.mutex.Lock()
	h.lookedUpAt = time.Now().Add(-2 * idleTimeout)
	h.mutex.Unlock()
	own.change(func() { own.added = [2]string{"Leaseflow-Target", "missing"} })
	payWithin(c, time.Second)
	own.change(func() { own.added = [2]string{} })
	checkPayment(t, c, time.Minute, "a")
	other.checkRuns(t)
}

func TestAnAddressThatChangesItsClusterIsAskedAgainAfterAnyRest(t *testing.T) {
	var s sighting
	s.hear("a", false)
	s.hear("b", false)
	s.formerUntil = s.formerUntil.Add(-5 * time.Second)
	for count := 0; count < 8; count++ {
		if !s.mayServe("a") {
			t.Fatalf("it was given up after %d greetings", count)
		}
		s.hear("b", false)
		s.renew()
	}
	if s.mayServe("a") {
		t.Fatal("it has not been given up")
	}
}

func TestACallInDoubtIsNotSentInPlainHTTPToAWorkerThatWouldNotCheckIt(t *testing.T) {
	var runs, upgrades atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") != "" && upgrades.Add(1) == 1 {
			socket, _, _ := w.(http.Hijacker).Hijack()
			defer socket.Close()
			fmt.Fprintf(socket, "HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: %s\r\nLeaseflow-Cluster: a\r\n\r\n", upgrade)
			socket.Read(make([]byte, 1))
			return
		} else if r.Method == "POST" {
			runs.Add(1)
		}
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, `{"status": "refused", "code": "not_found", "message": "no"}`)
	}))
	t.Cleanup(server.Close)
	checkPayment(t, clientOf(t, server.URL), 2*time.Second, "unknown")
	if runs.Load() != 0 {
		t.Fatal("it was sent in plain HTTP")
	}
}

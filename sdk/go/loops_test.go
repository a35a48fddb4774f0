// What a client that runs for long must outlast.

package leaseflow_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"leaseflow"
)

// scriptedTopic is a worker that needs some time to lease its event, and turns some acknowledgements away.
type scriptedTopic struct {
	needsMs                  int
	refusals                 atomic.Int32
	isHidden, isAcknowledged atomic.Bool
}

func (s *scriptedTopic) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	toldMs, _ := strconv.Atoi(r.Header.Get("Leaseflow-Timeout-Ms"))
	switch verb := path.Base(r.URL.Path); {
	case verb == "ack" && s.refusals.Add(-1) < 0:
		s.isAcknowledged.Store(true)
		fmt.Fprint(w, `{"status":"committed"}`)
	case verb != "receive" || toldMs < s.needsMs:
		// An event that was given up on is hidden from the next try.
		s.isHidden.Store(verb == "receive")
		http.Error(w, `{"status":"refused","code":"timeout"}`, http.StatusServiceUnavailable)
	case s.isHidden.Swap(false):
		fmt.Fprint(w, `{"events":[]}`)
	default:
		fmt.Fprint(w, `{"events":[{"id":"first","value":1}]}`)
	}
}

// receiveOnce gives a client that has done so, and what it got.
func (s *scriptedTopic) receiveOnce(t *testing.T, timeout time.Duration) (*leaseflow.Client, []leaseflow.Event) {
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	client, err := leaseflow.New(leaseflow.Config{URLs: []string{server.URL}, Timeout: timeout})
	ok(t, err)
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	events, err := client.Receive(patient, "mail", leaseflow.ReceiveOptions{})
	ok(t, err)
	return client, events
}

func TestALoopReceivesNoMoreUntilItsAcknowledgementIsThrough(t *testing.T) {
	topic, handled := &scriptedTopic{}, 0
	// The pauses between so many outlast the timeout.
	topic.refusals.Store(10)
	client, _ := topic.receiveOnce(t, 300*time.Millisecond)
	err := client.Consume(ctx, "mail", leaseflow.ReceiveOptions{}, func(context.Context, leaseflow.Event) error {
		if handled++; handled == 2 {
			return io.EOF
		}
		return nil
	})
	equal(t, []any{err, topic.isAcknowledged.Load()}, []any{io.EOF, true})
}

func TestALoopGoesOnBesideAnAcknowledgementThatIsStuck(t *testing.T) {
	var receives atomic.Int32
	var isBack, isAcknowledged atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if verb := path.Base(r.URL.Path); verb == "receive" {
			fmt.Fprintf(w, `{"events":[{"id":"stuck","value":1},{"id":"%d","value":1}]}`, receives.Add(1))
			return
		} else if verb == "ack" {
			body, _ := io.ReadAll(r.Body)
			if isStuck := strings.Contains(string(body), "stuck"); !isStuck || isBack.Load() {
				isAcknowledged.CompareAndSwap(false, isStuck)
				fmt.Fprint(w, `{"status":"committed"}`)
				return
			}
		}
		http.Error(w, `{"status":"refused","code":"timeout"}`, http.StatusServiceUnavailable)
	}))
	defer server.Close()
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	client, handled := connect(t, leaseflow.Config{URLs: []string{server.URL}}), 0
	err := client.Consume(patient, "mail", leaseflow.ReceiveOptions{}, func(_ context.Context, event leaseflow.Event) error {
		if handled++; isAcknowledged.Load() {
			return io.EOF
		}
		equal(t, event.ID == "stuck", handled == 1)
		isBack.Store(handled > 40)
		return nil
	})
	equal(t, err, io.EOF)
}

func TestAReceiveBeginsWithThePatienceThatTheOneBeforeItNeeded(t *testing.T) {
	client, first := (&scriptedTopic{needsMs: 1500}).receiveOnce(t, time.Minute)
	second, err := client.Receive(ctx, "mail", leaseflow.ReceiveOptions{})
	equal(t, []any{len(first)+len(second) > 0, err}, []any{true, nil})
}

func TestAClientComesToTrustAnAuthorityThatIsPutInItsFile(t *testing.T) {
	c, other := startCluster(t, "--tls"), filepath.Join(t.TempDir(), "certs")
	_, err := program("certs", "issue", "other=localhost", "--dir", other)
	ok(t, err)
	client := connect(t, leaseflow.Config{URLs: c.urls, CAFile: filepath.Join(other, "ca.pem")})
	_, err = client.Get(ctx, "a", nil)
	equal(t, refusal(t, err), "bad_address")
	authority, err := os.ReadFile(filepath.Join(c.dir, "certs/ca.pem"))
	ok(t, err)
	ok(t, os.WriteFile(filepath.Join(other, "ca.pem"), authority, 0o600))
	_, err = client.Get(ctx, "a", nil)
	equal(t, refusal(t, err), "unauthenticated")
}

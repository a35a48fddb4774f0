// What the client does when the way to a worker, or the worker, fails.

package leaseflow_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"leaseflow"
)

func TestTheWayToAWorker(t *testing.T) {
	c := startCluster(t)

	t.Run("a wrong address fails without waiting for the deadline", func(t *testing.T) {
		website := httptest.NewServer(http.NotFoundHandler())
		defer website.Close()
		for index, url := range []string{"http://127.0.0.1:1", website.URL, c.stores[0].URL} {
			_, err := increment(connect(t, at(url)), "address")
			equal(t, refusal(t, err), "bad_address")
			equal(t, []bool{strings.Contains(err.Error(), url), errors.Is(err, context.DeadlineExceeded)}, []bool{true, false})
			counts(t, index+1, connect(t, at(url, c.urls[0])), "address")
		}
		_, err := leaseflow.New(at("localhost:7400"))
		equal(t, refusal(t, err), "bad_address")
	})

	t.Run("an address that is always slow to answer is waited for", func(t *testing.T) {
		slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/" {
				time.Sleep(2500 * time.Millisecond)
			}
			target, _ := url.Parse(c.urls[0])
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}))
		t.Cleanup(slow.Close)
		counts(t, 1, connect(t, at(slow.URL)), "slow-address")
	})

	t.Run("calls share one connection, and each gets its own answer", func(t *testing.T) {
		seen := newTunnel(t, c.urls[0], nil)
		client := connect(t, at(seen.url))
		counts(t, 1, client, "warm")
		atOnce(t, 300, func(index int) error {
			key, got := fmt.Sprint("shared:", index), -1
			_ = client.Run(ctx, "put", object{"key": key, "value": index}, nil)
			if _, err := client.Get(ctx, key, &got); got != index {
				return fmt.Errorf("%s is %d: %v", key, got, err)
			}
			return nil
		})
		equal(t, []bool{seen.upgrades.Load() > 0, seen.connections.Load() < 10}, []bool{true, true})
		client.Close()
		_, err := increment(client, "warm")
		equal(t, errors.Is(err, net.ErrClosed), true)
	})

	t.Run("only the first sending of an id that was made up is marked as new", func(t *testing.T) {
		seen := newTunnel(t, c.urls[0], func(nth int32, sent []byte, client net.Conn) {
			if nth == 1 {
				client.Close()
			} else {
				_, _ = client.Write(sent)
			}
		})
		client := connect(t, at(seen.url))
		counts(t, 1, client, "marked")
		counts(t, 2, client, "marked", leaseflow.WithID(leaseflow.NewID()))
		seen.mutex.Lock()
		defer seen.mutex.Unlock()
		// What follows is an id's name in 32 bytes, its time in six, and any mark.
		marks := ""
		for _, rest := range strings.Split(string(seen.sent), "\"marked\"]}\x01 ")[1:] {
			marks += fmt.Sprint(strings.Count((rest + " ")[39:40], "\x01"))
		}
		equal(t, regexp.MustCompile("^100+$").MatchString(marks), true)
	})

	for how, lose := range map[string]func(net.Conn){
		"closed":  func(client net.Conn) { client.Close() },
		"garbled": func(client net.Conn) { _, _ = client.Write([]byte{2, 0, 0, 0, 0, 99}) },
		"silent":  func(net.Conn) {},
	} {
		how, lose := how, lose
		t.Run("a run counts once though its connection is "+how, func(t *testing.T) {
			seen := newTunnel(t, c.urls[0], func(nth int32, sent []byte, client net.Conn) {
				if nth == 1 {
					lose(client)
				} else {
					_, _ = client.Write(sent)
				}
			})
			counts(t, 1, connect(t, at(seen.url)), how)
			equal(t, seen.upgrades.Load() > 1, true)
		})
	}

	t.Run("a refusal that follows a lost return is unknown", func(t *testing.T) {
		seen := newTunnel(t, c.urls[0], func(nth int32, _ []byte, client net.Conn) {
			if nth == 1 {
				client.Close()
			}
			// Call 0 is refused as unknown_workflow, with no message and no advice.
			_, _ = client.Write([]byte{5, 0, 0, 0, 0, 4, 2, 0, 0})
		})
		_, err := increment(connect(t, at(seen.url)), "doubt", named("doubt"))
		unknown := as[*leaseflow.UnknownError](t, err)
		equal(t, []string{unknown.Code, unknown.ID.Name}, []string{"unknown_workflow", "doubt"})
	})

	t.Run("so it is through a proxy, which net/http would try again by itself", func(t *testing.T) {
		var runs atomic.Int32
		client := connect(t, at(newProxy(t, c.urls[0], func(w http.ResponseWriter, _ *http.Request) bool {
			switch runs.Add(1) {
			case 1:
				return false
			case 2:
				panic(http.ErrAbortHandler)
			}
			http.Error(w, `{"status": "refused", "code": "unknown_workflow"}`, http.StatusNotFound)
			return true
		})))
		counts(t, 1, client, "proxied")
		_, err := increment(client, "proxied")
		as[*leaseflow.UnknownError](t, err)
	})

	t.Run("events that are still arriving are waited for, but only until the deadline", func(t *testing.T) {
		client := connect(t, at(newProxy(t, c.urls[0], func(w http.ResponseWriter, r *http.Request) bool {
			told, _ := time.ParseDuration(r.Header.Get("Leaseflow-Timeout-Ms") + "ms")
			end, isEndless := time.Now().Add(told*3/2), strings.Contains(r.URL.Path, "endless")
			for r.Context().Err() == nil && (isEndless || time.Now().Before(end)) {
				_, _ = io.WriteString(w, " ")
				w.(http.Flusher).Flush()
				time.Sleep(20 * time.Millisecond)
			}
			_, _ = io.WriteString(w, `{"events": [{"id": "a", "value": 1}]}`)
			return true
		})))
		events, err := client.Receive(ctx, "slow", leaseflow.ReceiveOptions{})
		ok(t, err)
		equal(t, len(events), 1)
		expiring, stop := context.WithTimeout(ctx, 1500*time.Millisecond)
		defer stop()
		_, err = client.Receive(expiring, "endless", leaseflow.ReceiveOptions{})
		equal(t, errors.Is(err, context.DeadlineExceeded), true)
	})

	t.Run("advice about a URL that was not given is ignored", func(t *testing.T) {
		stranger := newTunnel(t, c.urls[1], nil)
		seen := newTunnel(t, c.urls[0], func(_ int32, sent []byte, client net.Conn) {
			if len(sent) < 5 {
				return
			}
			// It commits with the result [0], and says that such runs belong at the stranger's.
			frame := []byte{sent[4], 0, 0, 3, '[', '0', ']', 0, 1}
			for _, text := range []string{"increment", "keys", "lure", stranger.url} {
				frame = append(append(frame, byte(len(text))), text...)
			}
			frame = append(frame, 9)
			_, _ = client.Write(append([]byte{byte(len(frame)), 0, 0, 0}, frame...))
		})
		client := connect(t, at(seen.url))
		for advised := 0; advised < 20; {
			count, err := increment(client, "lure")
			ok(t, err)
			if count == 0 {
				advised++
			}
		}
		equal(t, stranger.connections.Load(), int32(0))
	})

	t.Run("a proxy that switches protocols unasked does not hold a call", func(t *testing.T) {
		var runs atomic.Int32
		hungUp := make(chan error, 1)
		client := connect(t, at(newProxy(t, c.urls[0], func(w http.ResponseWriter, _ *http.Request) bool {
			if runs.Add(1) > 1 {
				return false
			}
			socket, _, _ := w.(http.Hijacker).Hijack()
			defer socket.Close()
			_ = socket.SetDeadline(time.Now().Add(patience))
			_, _ = io.WriteString(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: h2c\r\n\r\n")
			_, err := io.Copy(io.Discard, socket)
			hungUp <- err
			return true
		})))
		counts(t, 1, client, "switched")
		ok(t, <-hungUp)
	})

	t.Run("a proxy's page that only looks like another call's answer settles nothing", func(t *testing.T) {
		for status, page := range map[int]string{
			200: `{"value": "ok"}`,
			404: `{"code": "not_found"}`,
			502: `{"status": "aborted", "code": "upstream", "message": ""}`,
			503: `{"status": "refused"}`,
		} {
			status, page := status, page
			var posts atomic.Int32
			client := connect(t, at(newProxy(t, c.urls[0], func(w http.ResponseWriter, _ *http.Request) bool {
				if posts.Add(1)%2 == 0 {
					return false
				}
				http.Error(w, page, status)
				return true
			})))
			ok(t, client.Run(ctx, "put", object{"key": "paged", "value": 1}, nil))
			outcome, err := client.Cancel(ctx, leaseflow.NewID())
			ok(t, err)
			ok(t, client.Ack(ctx, "news"))
			equal(t, []bool{outcome != nil, posts.Load() >= 6}, []bool{true, true})
		}
	})

	t.Run("another API's 404 does not pass for an absent key or outcome", func(t *testing.T) {
		var reads atomic.Int32
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasSuffix(r.URL.Path, "/paid"):
				http.Error(w, `{"status": "refused", "code": "not_found"}`, http.StatusNotFound)
			case reads.Add(1)%2 == 1:
				http.Error(w, `{"code": "not_found", "message": "endpoint not found"}`, http.StatusNotFound)
			default:
				_, _ = io.WriteString(w, `{"status": "committed", "result": 1, "value": 1}`)
			}
		}))
		t.Cleanup(gateway.Close)
		client := connect(t, at(gateway.URL))
		found, err := client.Get(ctx, "paid", new(int))
		ok(t, err)
		outcome, err := client.Outcome(ctx, leaseflow.ID{Name: "paid"})
		ok(t, err)
		equal(t, []bool{found, outcome != nil}, []bool{true, true})
	})

	t.Run("a token is never sent in the clear", func(t *testing.T) {
		t.Setenv("LEASEFLOW_TOKEN", "secret")
		seen := make(chan string, 100)
		counts(t, 1, connect(t, at(newProxy(t, c.urls[0], func(_ http.ResponseWriter, r *http.Request) bool {
			seen <- r.Header.Get("Authorization")
			return false
		}))), "clear")
		equal(t, <-seen, "")
	})

	t.Run("overload moves a request to another worker, but not its client", func(t *testing.T) {
		hosts := make(chan string, 100)
		var proxies []string
		for _, url := range c.urls {
			proxies = append(proxies, newProxy(t, url, func(w http.ResponseWriter, r *http.Request) bool {
				if hosts <- r.Host; len(hosts) > 3 {
					return false
				}
				http.Error(w, `{"status": "unknown", "code": "overloaded"}`, http.StatusTooManyRequests)
				return true
			}))
		}
		client := connect(t, at(proxies...))
		counts(t, 1, client, "busy")
		counts(t, 2, client, "busy")
		first := <-hosts
		equal(t, []bool{<-hosts == first, <-hosts == first, <-hosts == first, <-hosts == first}, []bool{true, true, false, true})
	})

	t.Run("retries after overload are within a budget", func(t *testing.T) {
		attempts, ended := make(chan bool, 10_000), make(chan error)
		proxy := newProxy(t, c.urls[0], func(w http.ResponseWriter, r *http.Request) bool {
			attempts <- true
			http.Error(w, `{"status": "unknown", "code": "overloaded"}`, http.StatusTooManyRequests)
			return true
		})
		config := at(proxy)
		config.Timeout = 2 * time.Second
		client, err := leaseflow.New(config)
		ok(t, err)
		defer client.Close()
		for i := 0; i < 100; i++ {
			go func() {
				_, err := increment(client, "busy")
				ended <- err
			}()
		}
		for i := 0; i < 100; i++ {
			as[*leaseflow.UnknownError](t, <-ended)
		}
		equal(t, len(attempts) <= 250, true)
	})

	t.Run("the end of a context gives unknown, and its id then settles it", func(t *testing.T) {
		client := connect(t, at(c.urls...))
		counts(t, 1, client, "late")
		for _, store := range c.stores {
			store.signal(syscall.SIGSTOP)
		}
		args := object{"keys": []string{"late"}}
		expiring, stop := context.WithTimeout(ctx, 1500*time.Millisecond)
		defer stop()
		late := client.Run(expiring, "increment", args, nil)
		ending, end := context.WithCancel(ctx)
		time.AfterFunc(500*time.Millisecond, end)
		cancelled := client.Run(ending, "increment", args, nil)
		for _, store := range c.stores {
			store.signal(syscall.SIGCONT)
		}
		equal(t, []bool{errors.Is(late, context.DeadlineExceeded), errors.Is(cancelled, context.Canceled)}, []bool{true, true})
		for _, err := range []error{late, cancelled} {
			ok(t, client.Run(ctx, "increment", args, nil, leaseflow.WithID(as[*leaseflow.UnknownError](t, err).ID)))
		}
		counts(t, 4, client, "late")
	})
}

func TestEachRunCountsOnceWhileOneWorkerIsKilledAndAnotherPaused(t *testing.T) {
	eachWay(t, func(t *testing.T, config leaseflow.Config) {
		const callers, runsEach = 48, 20
		c := startCluster(t)
		defer c.workers[1].signal(syscall.SIGCONT)
		config.URLs = c.urls
		var clients []*leaseflow.Client
		for len(clients) < 12 {
			clients = append(clients, connect(t, config))
		}
		var mutex sync.Mutex
		var seen []int
		atOnce(t, callers, func(index int) error {
			for run := 0; run < runsEach; run++ {
				count, err := increment(clients[index%len(clients)], "count")
				if err != nil {
					return err
				} else if count == 200 {
					c.workers[0].signal(syscall.SIGKILL)
				} else if count == 500 {
					c.workers[1].signal(syscall.SIGSTOP)
				}
				mutex.Lock()
				seen = append(seen, count)
				mutex.Unlock()
			}
			return nil
		})
		sort.Ints(seen)
		for index, count := range seen {
			equal(t, count, index+1)
		}
		counts(t, callers*runsEach+1, clients[0], "count")
	})
}

func TestRunsLearnWhereTheirHotKeyIsAndLeaveItWhenItDies(t *testing.T) {
	c := startCluster(t)
	forwards := func() (sum int) {
		for _, url := range c.urls {
			response, err := http.Get(url + "/metrics")
			ok(t, err)
			page, _ := io.ReadAll(response.Body)
			response.Body.Close()
			count, _ := strconv.Atoi(regexp.MustCompile(`(?m)^leaseflow_forwards_total\S* (\d+)`).FindStringSubmatch(string(page))[1])
			sum += count
		}
		return sum
	}
	rounds := 0
	// round runs on three keys, each through its own client, and gives how many were forwarded.
	round := func(clients ...*leaseflow.Client) int {
		before := forwards()
		atOnce(t, 3, func(index int) (err error) {
			for run := 0; run < 20 && err == nil; run++ {
				_, err = increment(clients[index], fmt.Sprint("hot:", index))
			}
			return err
		})
		rounds++
		return forwards() - before
	}
	// Each worker becomes the home of one key, so no one worker is right for all.
	a, b, last := connect(t, at(c.urls[0])), connect(t, at(c.urls[1])), connect(t, at(c.urls[2]))
	for isPlaced := false; !isPlaced && rounds < 100; isPlaced = round(a, a, a) >= 30 {
		for warming := 0; warming < 5; warming++ {
			round(a, b, last)
		}
	}

	client := connect(t, at(c.urls...))
	if learning, learned := round(client, client, client), round(client, client, client); learning == 0 || learned >= 10 {
		t.Errorf("%d were forwarded, and then %d", learning, learned)
	}
	c.workers[1].signal(syscall.SIGKILL)
	for index := 0; index < 3; index++ {
		counts(t, 20*rounds+1, client, fmt.Sprint("hot:", index))
	}
}

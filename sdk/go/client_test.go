// What the calls mean, against a real cluster, in both protocols.

package leaseflow_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"leaseflow"
)

func TestCalls(t *testing.T) {
	eachWay(t, func(t *testing.T, config leaseflow.Config) {
		c := startCluster(t)
		config.URLs = c.urls
		client := connect(t, config)
		t.Run("a result, an abort and a refusal are told apart", func(t *testing.T) { testAnswers(t, client) })
		t.Run("a large integer is refused or exact", func(t *testing.T) { testLargeIntegers(t, client) })
		t.Run("text that is not UTF-8 is refused", func(t *testing.T) { testBrokenText(t, client) })
		t.Run("an id replays, and can be looked up or cancelled", func(t *testing.T) { testIDs(t, client) })
		t.Run("a query stores no id", func(t *testing.T) { testQueries(t, client) })
		t.Run("a watch follows a query", func(t *testing.T) { testWatches(t, client) })
		t.Run("any key and any value can be read", func(t *testing.T) { testKeys(t, client) })
		t.Run("keys are listed over several pages", func(t *testing.T) { testListing(t, client) })
		t.Run("only handled events are acknowledged", func(t *testing.T) { testEvents(t, client) })
		t.Run("a traceparent reaches the failures", func(t *testing.T) { testTracing(t, c, client) })
		t.Run("an id from before the window is refused", func(t *testing.T) { testWindow(t, c, client) })
	})
}

func testAnswers(t *testing.T, client *leaseflow.Client) {
	counts(t, 1, client, "told")
	aborted := as[*leaseflow.AbortedError](t, client.Run(ctx, "decline", object{"key": "told"}, nil))
	equal(t, *aborted, leaseflow.AbortedError{Code: "declined", Message: "not today", ID: aborted.ID})
	outcome, err := client.Outcome(ctx, leaseflow.ID{Name: aborted.ID})
	equal(t, []any{outcome, err}, []any{&leaseflow.Outcome{Aborted: aborted}, nil})
	equal(t, refusal(t, client.Run(ctx, "absent", nil, nil)), "unknown_workflow")
	equal(t, refusal(t, client.Run(ctx, "put", math.NaN(), nil)), "bad_request")
	equal(t, refusal(t, client.Run(ctx, "put", strings.Repeat("x", 3<<20), nil)), "too_large")
	_, err = client.Get(ctx, strings.Repeat("x", 70_000), nil)
	equal(t, refusal(t, err), "too_large")

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	err = client.Run(cancelled, "increment", object{"keys": []string{"told"}}, nil)
	equal(t, []any{refusal(t, err), errors.Is(err, context.Canceled)}, []any{"interrupted", true})

	err = client.Run(ctx, "increment", object{"keys": []string{"told"}}, new(string))
	equal(t, string(as[*leaseflow.DecodeError](t, err).JSON), "[2]")
}

func testQueries(t *testing.T, client *leaseflow.Client) {
	id := leaseflow.ID{Name: "query"}
	for count := 1; count <= 2; count++ {
		counts(t, count, client, "queried")
		var seen []int
		ok(t, client.Run(ctx, "look", [][]string{{"get", "queried"}}, &seen, leaseflow.WithID(id)))
		equal(t, seen, []int{count})
	}
	outcome, err := client.Outcome(ctx, id)
	ok(t, err)
	equal(t, outcome == nil, true)
}

func testWatches(t *testing.T, client *leaseflow.Client) {
	watching, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var seen []string
	err := client.Watch(watching, "look", [][]string{{"get", "watched"}}, func(result json.RawMessage) error {
		if seen = append(seen, string(result)); len(seen) < 3 {
			go client.Run(ctx, "increment", object{"keys": []string{"watched"}}, nil)
		} else {
			go cancel()
		}
		return nil
	})
	equal(t, []any{seen, err}, []any{[]string{"[null]", "[1]", "[2]"}, context.Canceled})
	equal(t, as[*leaseflow.AbortedError](t, client.Watch(ctx, "look", 7, nil)).Code, "exception")
	equal(t, refusal(t, client.Watch(ctx, "increment", nil, nil)), "unknown_workflow")
}

func testLargeIntegers(t *testing.T, client *leaseflow.Client) {
	const large int64 = 1<<53 + 1
	equal(t, refusal(t, client.Run(ctx, "put", object{"key": "large", "value": large}, nil)), "bad_request")
	for _, amount := range []int64{large - 2, 2} {
		ok(t, client.Run(ctx, "collect", object{"key": "large", "amount": amount}, nil))
	}
	var value any
	_, err := client.Get(ctx, "large", &value)
	ok(t, err)
	equal(t, value, json.Number("9007199254740993"))
}

func testBrokenText(t *testing.T, client *leaseflow.Client) {
	type account struct{ Name *string }
	broken := "Zo\xeb"
	for _, value := range []any{broken, []string{broken}, object{broken: 1}, account{&broken}} {
		equal(t, refusal(t, client.Run(ctx, "put", object{"key": "text", "value": value}, nil)), "bad_request")
	}
	sound := []any{"\ufffd", `\ufffd`, json.RawMessage(`"\ufffd"`), []byte(broken)}
	ok(t, client.Run(ctx, "put", object{"key": "text", "value": sound}, nil))
}

func testIDs(t *testing.T, client *leaseflow.Client) {
	id, original := leaseflow.ID{Name: "a/b?c"}, &leaseflow.Outcome{Result: []byte("[1]")}
	outcome, err := client.Outcome(ctx, id)
	equal(t, []any{outcome == nil, err}, []any{true, nil})
	counts(t, 1, client, "once", leaseflow.WithID(id))
	counts(t, 1, client, "once", leaseflow.WithID(id))
	for _, ask := range []func(context.Context, leaseflow.ID) (*leaseflow.Outcome, error){client.Outcome, client.Cancel} {
		outcome, err = ask(ctx, id)
		equal(t, []any{outcome, err}, []any{original, nil})
	}
	_, err = increment(client, "another", leaseflow.WithID(id))
	reused := as[*leaseflow.RefusedError](t, err)
	equal(t, []any{reused.Code, reused.Original}, []any{"id_reused", original})

	outcome, err = client.Cancel(ctx, leaseflow.ID{Name: "never"})
	ok(t, err)
	_, err = increment(client, "once", named("never"))
	equal(t, as[*leaseflow.AbortedError](t, err), outcome.Aborted)
	for _, bad := range []string{"", " a", "é\n"} {
		_, err = increment(client, "once", named(bad))
		equal(t, refusal(t, err), "bad_request")
	}
}

func testKeys(t *testing.T, client *leaseflow.Client) {
	for _, key := range []string{"", ".", "..", "a/../b", "%41 ?#+é😀\n"} {
		found, err := client.Get(ctx, key, nil)
		equal(t, []any{found, err}, []any{false, nil})
		for _, value := range []any{nil, object{"status": "refused"}, strings.Repeat("x", 65_000)} {
			ok(t, client.Run(ctx, "put", object{"key": key, "value": value}, nil))
			var got any
			found, err = client.Get(ctx, key, &got)
			equal(t, []any{found, err, got}, []any{true, nil, value})
		}
	}
	_, err := client.Get(ctx, "\xff", nil)
	equal(t, refusal(t, err), "bad_request")
}

func testListing(t *testing.T, client *leaseflow.Client) {
	var keys []string
	for index := 0; index < 2100; index++ {
		keys = append(keys, fmt.Sprintf("l+ &%04d", index))
	}
	atOnce(t, 35, func(index int) error {
		return client.Run(ctx, "increment", object{"keys": keys[60*index:][:60]}, nil)
	})
	list := func(listing leaseflow.Listing) (listed []string) {
		listing.Prefix = "l+ &"
		ok(t, client.List(ctx, listing, func(key string, value json.RawMessage) error {
			listed = append(listed, key+string(value))
			return nil
		}))
		return listed
	}
	equal(t, list(leaseflow.Listing{}), keys)
	equal(t, list(leaseflow.Listing{Start: keys[5], Limit: 1002}), keys[5:1007])
	equal(t, list(leaseflow.Listing{Reverse: true, Values: true, Limit: 2}), []string{keys[2099] + "1", keys[2098] + "1"})
}

func testEvents(t *testing.T, client *leaseflow.Client) {
	ok(t, client.Run(ctx, "announce", object{"topic": "news", "values": []int{1, 2, 3}}, nil))
	brief, failure := leaseflow.ReceiveOptions{Lease: time.Millisecond}, errors.New("the mail is down")
	var failed, again leaseflow.Event
	handled := map[string]int{}
	equal(t, client.Consume(ctx, "news", brief, func(_ context.Context, event leaseflow.Event) error {
		if failed = event; len(handled) == 2 {
			return failure
		}
		handled[event.ID]++
		return nil
	}), failure)

	// This one is acknowledged though the context ends while it is in hand.
	ending, end := context.WithTimeout(ctx, patience)
	defer end()
	equal(t, client.Consume(ending, "news", brief, func(_ context.Context, event leaseflow.Event) error {
		again = event
		end()
		return nil
	}), context.Canceled)
	failed.Attempt++
	equal(t, again, failed)
	left, err := client.Receive(ctx, "news", brief)
	equal(t, []any{len(left), err}, []any{0, nil})
	equal(t, refusal(t, client.Consume(ctx, "no topic", brief, nil)), "bad_request")
}

func testTracing(t *testing.T, c *cluster, client *leaseflow.Client) {
	traceparent := "00-" + strings.Repeat("a", 32) + "-" + strings.Repeat("b", 16) + "-01"
	err := client.Run(ctx, "misbehave", "throw", nil, leaseflow.WithTraceparent(traceparent))
	equal(t, as[*leaseflow.AbortedError](t, err).Code, "exception")
	for start := time.Now(); !strings.Contains(c.operate("failures"), traceparent); {
		equal(t, time.Since(start) < patience, true)
	}
	counts(t, 1, client, "traced", leaseflow.WithTraceparent("\n"))
}

func testWindow(t *testing.T, c *cluster, client *leaseflow.Client) {
	c.operate("id-window", "1h", "--yes")
	counts(t, 1, client, "new")
	_, undated := increment(client, "own", named("own"))
	equal(t, refusal(t, undated), "bad_request")
	counts(t, 1, client, "own", leaseflow.WithID(leaseflow.ID{Name: "own", FirstSent: time.Now()}))
	old := leaseflow.ID{Name: "old", FirstSent: time.UnixMilli(1)}
	_, running := increment(client, "old", leaseflow.WithID(old))
	_, asking := client.Outcome(ctx, old)
	_, cancelling := client.Cancel(ctx, old)
	for _, err := range []error{running, asking, cancelling} {
		equal(t, refusal(t, err), "id_expired")
	}
}

func TestTLSAndTokens(t *testing.T) {
	c := startCluster(t, "--tls")
	token := c.operate("tokens", "create", "app", "--scopes", "run:increment")
	eachWay(t, func(t *testing.T, config leaseflow.Config) {
		config.URLs, config.Token = c.urls, token
		_, err := increment(connect(t, config), "a")
		equal(t, []any{refusal(t, err), strings.Contains(err.Error(), "certificate")}, []any{"bad_address", true})

		config.CAFile = filepath.Join(c.dir, "certs/ca.pem")
		client := connect(t, config)
		counts(t, 1, client, "a", named("first"))
		_, err = client.Get(ctx, "a", nil)
		equal(t, refusal(t, err), "forbidden")
		_, err = increment(client, "b", named("first"))
		reused := as[*leaseflow.RefusedError](t, err)
		equal(t, []any{reused.Code, reused.Original == nil}, []any{"id_reused", true})

		config.Token = "wrong"
		_, err = increment(connect(t, config), "a")
		equal(t, refusal(t, err), "unauthenticated")
	})
}

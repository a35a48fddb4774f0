// The change feed, from a scripted worker that can break off anywhere.

package leaseflow_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"leaseflow"
)

func scriptedFeed(w http.ResponseWriter, r *http.Request) {
	const commit = `{"cursor":"%s","changes":[{"key":"é","add":12345678901234567890}]}` + "\n"
	const cut = `{"cursor":"%s","resolved":"2027-01-08T10:29:53.200Z"}` + "\n"
	const gap = `{"cursor":"g","gap":{"reason":"it was stopped"}}` + "\n"
	after := r.URL.Query().Get("after")
	text, isKept := map[string]string{
		"first":   fmt.Sprintf(commit+"\n"+cut, "a", "b"),
		"b":       fmt.Sprintf(commit+commit[:30], "c", "d"),
		"c":       fmt.Sprintf(commit, "d"),
		"d":       fmt.Sprintf(cut, "e"),
		"e":       fmt.Sprintf(commit+gap+cut, "f", "h"),
		"marked":  fmt.Sprintf(cut, "marked+"),
		"marked+": fmt.Sprintf(cut, "z") + `{"end":true}` + "\n",
	}[after]
	if !isKept {
		http.Error(w, `{"status":"refused","code":"cursor_expired"}`, http.StatusGone)
		return
	}
	w.Header().Set("Content-Type", "application/jsonl")
	if strings.HasPrefix(after, "marked") && strings.Contains(r.Header.Get("Accept"), "end=marked") {
		w.Header().Set("Content-Type", "application/jsonl; end=marked")
	}
	fmt.Fprint(w, text)
	if w.(http.Flusher).Flush(); after == "first" {
		panic(http.ErrAbortHandler)
	}
}

func readScripted(t *testing.T, feed leaseflow.Feed) (cursors string, err error) {
	server := httptest.NewServer(http.HandlerFunc(scriptedFeed))
	t.Cleanup(server.Close)
	err = connect(t, at(server.URL)).Changes(ctx, feed, func(_ context.Context, line leaseflow.Line) error {
		if cursors += line.Cursor; line.Resolved.IsZero() {
			equal(t, line.Changes, []leaseflow.Change{{Key: "é", Add: "12345678901234567890"}})
		}
		return nil
	})
	return cursors, err
}

func TestAFeedThatBreaksOffOrEndsBetweenCutsGivesEachLineOnce(t *testing.T) {
	cursors, err := readScripted(t, leaseflow.Feed{After: "first"})
	ok(t, err)
	equal(t, cursors, "abcde")
}

func TestAGapAndAnExpiredCursorAreErrors(t *testing.T) {
	cursors, err := readScripted(t, leaseflow.Feed{After: "d", Follow: true})
	equal(t, cursors, "ef")
	equal(t, as[*leaseflow.GapError](t, err), &leaseflow.GapError{Reason: "it was stopped", Cursor: "g"})
	_, err = readScripted(t, leaseflow.Feed{After: "old", Follow: true})
	equal(t, refusal(t, err), "cursor_expired")
}

func TestAFeedWhoseEndIsMarkedGoesOnUntilThatMark(t *testing.T) {
	cursors, err := readScripted(t, leaseflow.Feed{After: "marked"})
	ok(t, err)
	equal(t, cursors, "marked+z")
}

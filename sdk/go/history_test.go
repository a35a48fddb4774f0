// One key's history, from a real archive.

package leaseflow_test

import (
	"context"
	"fmt"
	"testing"

	"leaseflow"
)

func TestAHistoryHasEachChangeAndAbortOverSeveralPages(t *testing.T) {
	c := startCluster(t)
	c.operate("archive", "start", "file://"+c.dir+"/archive")
	client := connect(t, at(c.urls...))
	atOnce(t, 1001, func(int) error {
		_, err := increment(client, "told/é")
		return err
	})
	var lines []leaseflow.HistoryLine
	as[*leaseflow.AbortedError](t, client.Run(ctx, "regret", [][]string{{"get", "told/é"}}, nil))
	ok(t, client.History(ctx, leaseflow.History{Key: "told/é"}, func(line leaseflow.HistoryLine) error {
		lines = append(lines, line)
		return nil
	}))
	equal(t, []any{len(lines), lines[1001].Aborted, lines[0].Changes[0].Before}, []any{1002, "regretted", &leaseflow.Held{}})
	for count, line := range lines[:1001] {
		equal(t, string(line.Changes[0].After.Value), fmt.Sprint(count+1))
	}
	var last leaseflow.Line
	feed := leaseflow.Feed{Since: lines[1000].At, Until: lines[1000].At}
	ok(t, client.Changes(ctx, feed, func(_ context.Context, line leaseflow.Line) error {
		if line.Resolved.IsZero() {
			last = line
		}
		return nil
	}))
	equal(t, []any{last.Cursor, last.At}, []any{lines[1000].Cursor, lines[1000].At})
}

// Reading one key's history.

package leaseflow

import (
	"context"
	"encoding/json"
	"net/url"
	"strconv"
	"time"
)

// History says which of one key's history to read.
type History struct {
	// Key is one key, or one collection.
	Key string
	// Since and Until bound the lines' times. With neither, it is the last day.
	Since, Until time.Time
}

// HistoryLine is a transaction that changed the key, a run that read it and aborted, or a gap.
type HistoryLine struct {
	Cursor               string
	At                   time.Time
	Workflow, ID, Caller string
	Deployment           uint64
	// Aborted is the code of a run that aborted.
	Aborted string
	Changes []Transition
	// Gap is set if changes between two times may be missing.
	Gap *GapError
}

// Transition is one change to the key, or to one entry of it.
type Transition struct {
	SortKey json.RawMessage
	Add     json.Number
	// Before and After are nil if the archive cannot tell, as just after a gap.
	Before, After *Held
}

// Held is what a key or an entry held. Value is nil if that was nothing.
type Held struct {
	Value       json.RawMessage
	ExpiresAtMs int64
}

// History hands each line of a key's history to handle, oldest first. It ends with handle's first error.
func (c *Client) History(ctx context.Context, history History, handle func(HistoryLine) error) error {
	query := url.Values{"name": {history.Key}, "limit": {strconv.Itoa(pageKeys)}}
	setTimes(query, history.Since, history.Until)
	for {
		page, err := c.settle(ctx, &request{verb: verbHistory, subject: query.Encode()})
		if err != nil {
			return err
		}
		for _, line := range page.Lines {
			if err := handle(line); err != nil {
				return err
			}
		}
		if page.Next == nil {
			return nil
		}
		query.Set("after", *page.Next)
	}
}

func setTimes(query url.Values, since, until time.Time) {
	for name, at := range map[string]time.Time{"since_unix_ms": since, "until_unix_ms": until} {
		if !at.IsZero() {
			query.Set(name, strconv.FormatInt(at.UnixMilli(), 10))
		}
	}
}

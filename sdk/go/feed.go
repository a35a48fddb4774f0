// Reading the change feed. When its stream breaks off, it goes on from the last line, at any worker.

package leaseflow

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	resumePause = 200 * time.Millisecond
	// A worker sends an empty line each heartbeat, and is left if it is silent for a few of those.
	heartbeat      = time.Second
	feedSilenceMax = 4 * time.Second
	// marked asks for a last line, since a proxy may hide that a stream broke off. An older worker gives none.
	marked = "end=marked"
)

// Feed says which of the change feed to read.
type Feed struct {
	// After is the cursor of a line, or of an export. The default is the earliest that is kept.
	After string
	// Since and Until bound the lines' times. A feed that follows has no Until.
	Since, Until time.Time
	// Prefix keeps only the changes to keys that begin with it.
	Prefix string
	// Share, such as "2/8", keeps only those to one part of the keys.
	Share string
	// Follow goes on for ever, through any outage.
	Follow bool
}

// Line is one whole transaction, or else a cut.
type Line struct {
	Cursor string
	// Resolved is zero unless the lines before this one are a consistent state, as of that time.
	Resolved time.Time
	// At is the time of a transaction's cut.
	At time.Time
	// Caller is the name of its token, in a secured cluster.
	Caller string
	// Workflow is empty for an import.
	Workflow, ID string
	Deployment   uint64
	Changes      []Change
}

// Change is a put, a delete or a counter's change.
type Change struct {
	Key string
	// SortKey is set if it is to one entry of a collection.
	SortKey json.RawMessage
	// Value is set for a put, and ExpiresAtMs too if that has a deadline.
	Value       json.RawMessage
	ExpiresAtMs int64
	Deleted     bool
	Add         json.Number
}

// GapError says that the feed may lack the commits between two times. Begin again with an export.
type GapError struct {
	From, To time.Time
	Reason   string
	// Cursor is where the feed goes on, for a reader that can do without those.
	Cursor string
}

func (e *GapError) Error() string {
	return fmt.Sprintf("leaseflow: the feed may lack commits from %v to %v, since %s", e.From, e.To, e.Reason)
}

// Changes hands each line of the change feed to handle, once and in order. Unless it follows, it
// ends at a cut that has every commit acknowledged before it began, or once it has tried in vain
// to resume for the client's timeout. It also ends with ctx, at a gap, or with handle's first error.
func (c *Client) Changes(ctx context.Context, feed Feed, handle func(context.Context, Line) error) error {
	var deadline time.Time
	var failure error
	take := func(line Line) bool {
		feed.After, deadline, failure = line.Cursor, time.Time{}, handle(ctx, line)
		return failure == nil && ctx.Err() == nil
	}
	for {
		a, err := c.settle(ctx, &request{verb: verbChanges, subject: feed.query()})
		if err == nil {
			err = a.stream.read(c.life, take)
		}
		if failure != nil {
			return failure
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else if deadline.IsZero() {
			deadline = time.Now().Add(c.timeout)
		}
		if err != nil && !willPass(err) || !feed.Follow && (err == nil || time.Now().After(deadline)) {
			return err
		}
		sleep(ctx, resumePause)
	}
}

func (f Feed) query() string {
	query := url.Values{"prefix": {f.Prefix}, "follow": {strconv.FormatBool(f.Follow)}}
	for name, value := range map[string]string{"after": f.After, "share": f.Share} {
		if value != "" {
			query.Set(name, value)
		}
	}
	setTimes(query, f.Since, f.Until)
	return query.Encode()
}

// stream is a feed whose head has come. Whoever is given one must read it.
type stream struct {
	body        io.ReadCloser
	hangUp      context.CancelFunc
	isEndMarked bool
}

func (w *worker) openFeed(ctx context.Context, r *request, timeout time.Duration) (a answer) {
	ctx, hangUp := context.WithCancel(ctx)
	timer := time.AfterFunc(timeout, hangUp)
	defer timer.Stop()
	header := http.Header{
		"Accept":                 {"application/jsonl; " + marked + ", */*"},
		"Leaseflow-Timeout-Ms":   {strconv.FormatUint(toldMs(timeout), 10)},
		"Leaseflow-Heartbeat-Ms": {strconv.FormatInt(heartbeat.Milliseconds(), 10)},
	}
	response, err := w.roundTrip(ctx, "GET", "/v1/changes?"+r.subject, r.cluster, header, nil)
	if err == nil && response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), "application/jsonl") {
		return answer{stream: &stream{response.Body, hangUp, strings.Contains(response.Header.Get("Content-Type"), marked)}}
	}
	defer hangUp()
	if err == nil {
		a, err = readAnswer(verbChanges, response, timer, timeout)
	}
	if err != nil && ctx.Err() != nil {
		return w.silence(context.DeadlineExceeded, false)
	} else if err != nil {
		return w.silence(err, false)
	}
	return a
}

// read gives nil if the stream is whole, or take wants no more.
func (s *stream) read(life context.Context, take func(Line) bool) error {
	defer s.body.Close()
	defer s.hangUp()
	timer := time.AfterFunc(feedSilenceMax, s.hangUp)
	lines := bufio.NewReaderSize(&renewing{s.body, timer, feedSilenceMax}, 64<<10)
	for isAtCut := false; ; {
		// The time that take has taken is no silence.
		timer.Reset(feedSilenceMax)
		text, err := lines.ReadBytes('\n')
		timer.Stop()
		var line struct {
			Line
			Gap *GapError
			End bool
		}
		if errors.Is(err, io.EOF) && len(text) == 0 && isAtCut && !s.isEndMarked {
			return nil
		} else if err == nil {
			err = life.Err()
		}
		if err == nil && len(text) == 1 {
			continue
		} else if err == nil {
			err = json.Unmarshal(text, &line)
		}
		if err != nil {
			return &UnknownError{Code: "unavailable", Message: "the feed broke off: " + err.Error()}
		} else if line.End {
			return nil
		} else if line.Gap != nil {
			line.Gap.Cursor = line.Cursor
			return line.Gap
		} else if isAtCut = !line.Resolved.IsZero(); !take(line.Line) {
			return nil
		}
	}
}

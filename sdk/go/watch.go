package leaseflow

import (
	"context"
	"encoding/json"
	"time"
)

// watchWait is how long each request waits for a change, and so how long a frozen worker goes unnoticed.
const watchWait = 10 * time.Second

// Watch hands a query's result to handle now, and again whenever it has changed, through any
// outage. It may skip results, and never goes back. It goes on until ctx ends, the query aborts,
// a call is refused for good, or handle gives an error, and gives that error.
func (c *Client) Watch(ctx context.Context, query string, args any, handle func(result json.RawMessage) error) error {
	encoded, err := encodeArguments(args)
	if err != nil {
		return &RefusedError{Code: "bad_request", Message: err.Error(), cause: err}
	}
	for seen := ""; ctx.Err() == nil; {
		a, err := c.poll(ctx, &request{verb: verbWatch, subject: query, body: encoded, seen: seen})
		switch {
		case ctx.Err() != nil:
		case err != nil && willPass(err):
			sleep(ctx, receiveWait)
		case err != nil:
			return err
		case a.Status == "aborted":
			return a.outcome(&ID{}).Aborted
		case a.Digest != seen:
			seen = a.Digest
			if err := handle(a.Result); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (c *Client) poll(ctx context.Context, r *request) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, watchWait)
	defer cancel()
	a, err := c.settle(ctx, r)
	if a.Value != nil {
		// A frame has the body as its value.
		err = decode(a.Value, &a)
	}
	return a, err
}

// Package leaseflow is a client of a Leaseflow cluster.
//
// Every run has an id, and is retried under it on other workers until its deadline, so it takes
// effect at most once. Calls that goroutines make together travel together.
//
// A run that fails gives an [AbortedError], a [RefusedError] or an [UnknownError]. Only after
// the last can it have effects.
package leaseflow

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	urlDefault     = "http://127.0.0.1:7400"
	timeoutDefault = 10 * time.Second
	pageKeys       = 1000
)

// Config says how to reach a cluster. Its zero value is taken from the environment.
type Config struct {
	// URLs are the workers'. The default is LEASEFLOW_URL, separated by commas,
	// or else http://127.0.0.1:7400.
	URLs []string
	// Token is sent as a bearer token, and only to https URLs. The default is LEASEFLOW_TOKEN.
	Token string
	// TokenFile takes the place of Token. It has a token, or an issuer's JWT to exchange for one, and
	// is read again when it changes. The default is LEASEFLOW_TOKEN_FILE.
	TokenFile string
	// CAFile is a PEM file of the only authorities to trust. The default is LEASEFLOW_CA,
	// or else the system's.
	CAFile string
	// Timeout bounds a call whose context has no deadline, retries included. The default is 10 s.
	Timeout time.Duration
	// DisableBatching makes each call one plain HTTP request. No routes are then learned.
	DisableBatching bool
}

// Client is a client of a whole cluster. Make one, and share it between goroutines.
type Client struct {
	hosts []*host
	// Staying with one worker keeps this client's keys together. Clients start apart.
	preferred atomic.Int64
	budget    retryBudget
	routes    routes
	home      clusterID
	timeout   time.Duration
	life      context.Context
	end       context.CancelFunc
	// needed is the patience that receiving, and opening the feed, have lately needed. A loop that
	// began each call afresh would hang up on a slow cluster for ever.
	needed [verbGreet]atomic.Int64
}

// New makes a client. It connects when it is first used.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		config.URLs = strings.Split(or(os.Getenv("LEASEFLOW_URL"), urlDefault), ",")
	}
	if config.Token == "" && config.TokenFile == "" {
		config.Token, config.TokenFile = os.Getenv("LEASEFLOW_TOKEN"), os.Getenv("LEASEFLOW_TOKEN_FILE")
	}
	var file *tokenFile
	if config.TokenFile != "" {
		if config.Token != "" {
			return nil, errors.New("leaseflow: give a token or a token file, and not both")
		}
		path, err := anchored(config.TokenFile)
		if err != nil {
			return nil, err
		}
		file = &tokenFile{path: path}
	}
	if !isVisibleASCII(config.Token) {
		return nil, errors.New("leaseflow: a token is made of visible ASCII characters, with no line break")
	}
	caFile, err := anchored(or(config.CAFile, os.Getenv("LEASEFLOW_CA")))
	if err != nil {
		return nil, err
	}
	trust, err := trusting(caFile)
	if err != nil {
		return nil, err
	}
	c := &Client{timeout: or(config.Timeout, timeoutDefault)}
	dialling := func(ip string) *http.Transport { return newTransport(ip, caFile, trust) }
	c.life, c.end = context.WithCancel(context.Background())
	for _, address := range config.URLs {
		w, err := newWorker(c.life, strings.TrimSpace(address), dialling, file, config)
		if err != nil {
			return nil, err
		}
		c.hosts = append(c.hosts, newHost(w))
	}
	c.routes.hosts = c.hosts
	c.preferred.Store(int64(randomBelow(len(c.hosts))))
	return c, nil
}

// Close closes the client's connections. A call that was in flight may end as unknown.
func (c *Client) Close() error {
	c.end()
	for _, h := range c.hosts {
		h.closeIdle()
	}
	return nil
}

// ID names one request, the same on every retry.
type ID struct {
	// Name is 1 to 256 visible ASCII characters, and global to the cluster.
	Name string
	// FirstSent is part of the id where the cluster has an id window, so store the two together.
	// Such a cluster refuses to run or cancel an id whose FirstSent is zero.
	FirstSent time.Time
}

// NewID makes an id that no other client will make, first sent now.
func NewID() ID {
	return ID{Name: hex.EncodeToString(randomBytes(16)), FirstSent: time.Now()}
}

// Outcome is how an id ended, for good.
type Outcome struct {
	// Result is what the workflow returned, if it committed.
	Result json.RawMessage
	// Aborted is nil if it committed.
	Aborted *AbortedError
}

// A RunOption changes one call of [Client.Run].
type RunOption func(*request)

// WithID runs the workflow at most once for id, in place of a new one.
func WithID(id ID) RunOption {
	return func(r *request) { r.id = &id }
}

// WithTraceparent gives a W3C trace context, which the cluster logs if the run fails.
// One that is malformed is left out, since tracing is no reason to fail a call.
func WithTraceparent(traceparent string) RunOption {
	return func(r *request) {
		if len(traceparent) <= 256 && isVisibleASCII(traceparent) {
			r.traceparent = traceparent
		}
	}
}

// Run runs a workflow on the JSON of args. Once it has committed, what it returned is decoded
// into result, unless that is nil. The end of ctx ends the wait, and does not cancel the work.
func (c *Client) Run(ctx context.Context, workflow string, args, result any, options ...RunOption) error {
	encoded, err := encodeArguments(args)
	if err != nil {
		return &RefusedError{Code: "bad_request", Message: err.Error(), cause: err}
	}
	r := &request{verb: verbRun, subject: workflow, body: encoded}
	for _, option := range options {
		option(r)
	}
	if r.id == nil {
		id := NewID()
		r.id, r.isNewID = &id, true
	} else if r.id.Name == "" || !isVisibleASCII(r.id.Name) {
		// HTTP would trim or refuse what a worker must never be left to guess at.
		return &RefusedError{Code: "bad_request", Message: "an id must be made of visible ASCII characters"}
	}
	a, err := c.settle(ctx, r)
	if err != nil {
		return err
	}
	if a.Status == "aborted" {
		return a.outcome(r.id).Aborted
	}
	return decode(a.Result, result)
}

// Get decodes a key's value into value, and reports whether it has one.
// The read is strictly serializable.
func (c *Client) Get(ctx context.Context, key string, value any) (found bool, err error) {
	a, err := c.settle(ctx, &request{verb: verbGet, subject: key})
	if err != nil || a.Value == nil {
		return false, err
	}
	return true, decode(a.Value, value)
}

// Outcome gives an id's outcome, or nil if it has none yet. With FirstSent, an id that the
// cluster may have forgotten is refused as "id_expired", rather than taken to have none.
func (c *Client) Outcome(ctx context.Context, id ID) (*Outcome, error) {
	a, err := c.settle(ctx, &request{verb: verbOutcome, subject: id.Name, id: &id})
	return a.outcome(&id), err
}

// Cancel aborts an id for good unless it has an outcome, and gives the outcome either way.
// A cluster with an id window needs FirstSent.
func (c *Client) Cancel(ctx context.Context, id ID) (*Outcome, error) {
	a, err := c.settle(ctx, &request{verb: verbCancel, subject: id.Name, id: &id})
	return a.outcome(&id), err
}

// Listing says which keys [Client.List] visits.
type Listing struct {
	Prefix string
	// Start, unless it is empty, is the key to begin at.
	Start string
	// Reverse goes from the last key to the first.
	Reverse bool
	// Values asks for each key's value too.
	Values bool
	// Limit, unless it is zero, is the most keys to visit.
	Limit int
}

// List visits keys in order, until visit gives an error, which List then gives.
// It is not a snapshot. The client's Timeout is for each page.
func (c *Client) List(ctx context.Context, listing Listing, visit func(key string, value json.RawMessage) error) error {
	query := url.Values{"prefix": {listing.Prefix}}
	if listing.Start != "" {
		query.Set("start", listing.Start)
	}
	if listing.Reverse {
		query.Set("reverse", "true")
	}
	if listing.Values {
		query.Set("values", "true")
	}
	for visited, limit := 0, pageKeys; listing.Limit == 0 || visited < listing.Limit; {
		if listing.Limit != 0 {
			limit = lesser(limit, listing.Limit-visited)
		}
		query.Set("limit", strconv.Itoa(limit))
		page, err := c.settle(ctx, &request{verb: verbList, subject: query.Encode()})
		if err != nil {
			return err
		}
		for index, key := range page.Keys {
			var value json.RawMessage
			if index < len(page.Values) {
				value = page.Values[index]
			}
			if err := visit(key, value); err != nil {
				return err
			}
		}
		if page.Next == nil {
			break
		}
		visited += len(page.Keys)
		query.Set("start", *page.Next)
		if limit = page.NextLimit; limit == 0 {
			limit = pageKeys
		}
	}
	return nil
}

// decode puts a json.Number where the type is any, since a float64 would round a large counter.
func decode(text []byte, into any) error {
	if into == nil {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(into); err != nil {
		return &DecodeError{JSON: text, cause: err}
	}
	return nil
}

func isVisibleASCII(text string) bool {
	return strings.IndexFunc(text, func(r rune) bool { return r < '!' || r > '~' }) < 0
}

func randomBytes(count int) []byte {
	random := make([]byte, count)
	if _, err := rand.Read(random); err != nil {
		panic("leaseflow: the system gives no random bytes: " + err.Error())
	}
	return random
}

// randomFraction avoids math/rand, which before Go 1.20 gives every process the same numbers.
func randomFraction() float64 {
	random := randomBytes(2)
	return float64(int(random[0])<<8|int(random[1])) / (1 << 16)
}

func or[T comparable](value, fallback T) T {
	var zero T
	if value == zero {
		return fallback
	}
	return value
}

func lesser[T ~int | ~int64](a, b T) T {
	if a < b {
		return a
	}
	return b
}

func greater[T ~int | ~int64](a, b T) T {
	if a > b {
		return a
	}
	return b
}

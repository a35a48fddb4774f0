// One worker's address, and one attempt at it.
//
// A request goes by the batched protocol if it can, and otherwise by plain HTTP. That is chosen
// before any of it is sent, so an attempt is never more than one copy.

package leaseflow

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	greetingTimeout    = 2 * time.Second
	greetingTimeoutMax = 16 * time.Second
	upgradePause       = time.Second
	// idleTimeout is shorter than a worker's, so that it never closes a connection under us.
	idleTimeout = time.Minute
	// bodyBytesMax is more than any answer needs, but for a history's page.
	bodyBytesMax = 8 << 20
	// One line may have all that a transaction has deleted.
	historyBytesMax = 256 << 20
	// pathBytesMax allows for sending it twice. A worker answers a head of over 64 KiB with a bare 4xx.
	pathBytesMax = 30000
	// A path up to this long is in Accept too, for a proxy that drops unknown headers.
	repeatedPathBytesMax = 4096
)

var errNotAWorker = errors.New("it is not a Leaseflow worker")

var errStripped = errors.New("a proxy there removes both Leaseflow-Target and Accept, " +
	"so a changed name would go unnoticed; have it pass one")

// plainName is one in which no proxy finds anything to tidy.
var plainName = regexp.MustCompile(`^[a-z0-9_-]+([.:][a-z0-9_-]+)*$`)

// settings are what the workers behind one URL share.
type settings struct {
	url, name, token string
	parsed           *url.URL
	tokenFile        *tokenFile
	isBatching       bool
	newTransport     func(ip string) *http.Transport
	life             context.Context
	hasURLAnswered   *atomic.Bool
}

type worker struct {
	settings
	// ip is empty if this only stands for its URL's name. place is what a message calls it.
	ip, ipURL, place string
	transport        *http.Transport
	// failedAt is when it last failed a request. Routes from before then are void.
	failedAt atomic.Pointer[time.Time]
	// hasAnswered says that it may be sent calls. Otherwise it is greeted first.
	hasAnswered atomic.Bool
	sighting    sighting
	connection  atomic.Pointer[connection]

	mutex    sync.Mutex
	greeting *inquiry
	// greetingPatience doubles after each silence, since the way there may be slow.
	greetingPatience time.Duration
	upgrading        chan struct{}
	// retryAt is set while the last upgrade has failed: when to try another.
	retryAt time.Time
}

func newWorker(life context.Context, address string, newTransport func(string) *http.Transport, file *tokenFile, config Config) (*worker, error) {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		message := fmt.Sprintf("%q is not a worker's URL, such as %s", address, urlDefault)
		return nil, &RefusedError{Code: "bad_address", Message: message}
	}
	root := parsed.Scheme + "://" + parsed.Host + strings.TrimSuffix(parsed.EscapedPath(), "/")
	if parsed.Scheme != "https" {
		// Only a secured worker takes a token, so one sent in the clear could only be stolen.
		config.Token, file = "", nil
	}
	shared := settings{root, nameToLookUp(parsed), config.Token, parsed, file, !config.DisableBatching, newTransport, life, new(atomic.Bool)}
	w := &worker{settings: shared, place: root}
	if _, err := netip.ParseAddr(w.name); err == nil {
		w.ip, w.ipURL, w.transport = w.name, root, newTransport(w.name)
	}
	return w, nil
}

// at gives the worker at one of the addresses of the URL's name.
func (s settings) at(ip string) *worker {
	authority := strings.TrimSuffix(net.JoinHostPort(ip, s.parsed.Port()), ":")
	ipURL := strings.Replace(s.url, "://"+s.parsed.Host, "://"+authority, 1)
	return &worker{settings: s, ip: ip, ipURL: ipURL, place: s.url + " (" + ip + ")", transport: s.newTransport(ip)}
}

func (w *worker) noteAnswer() {
	w.hasURLAnswered.Store(true)
	w.hasAnswered.Store(true)
}

func (w *worker) forgetRoutes() {
	now := time.Now()
	w.failedAt.Store(&now)
}

// retire closes its connections, once their calls have had time to end.
func (w *worker) retire() {
	sleep(w.life, idleTimeout)
	if c := w.connection.Load(); c != nil {
		c.close(errors.New("its name no longer has that address"))
	}
	w.transport.CloseIdleConnections()
}

// attempt gives the worker's answer, or one that stands for there being none.
func (w *worker) attempt(ctx context.Context, r *request, patience time.Duration, deadline time.Time) answer {
	if w.tokenFile != nil {
		return w.tokenFile.attempt(ctx, w, r, patience, deadline)
	}
	return w.attemptGreeted(ctx, r, patience, deadline)
}

func (w *worker) currentToken() string {
	if w.tokenFile == nil {
		return w.token
	}
	token, _ := w.tokenFile.current()
	return token
}

func (w *worker) attemptGreeted(ctx context.Context, r *request, patience time.Duration, deadline time.Time) answer {
	timeout := lesser(patience, time.Until(deadline))
	if r.verb == verbChanges {
		return w.openFeed(ctx, r, timeout)
	} else if !fitsFrame(r) {
		return w.exchange(ctx, r, timeout, time.Until(deadline))
	}
	open, upgrading := w.connect()
	if upgrading != nil {
		// A proxy may leave an upgrade hanging, so half of the time is kept for plain HTTP.
		start := time.Now()
		await(ctx, upgrading, timeout/2)
		open, _ = w.connect()
		timeout -= time.Since(start)
	}
	if open == nil || ctx.Err() != nil || differ(r.cluster, open.cluster) {
		return w.exchange(ctx, r, timeout, timeout)
	}
	a, err := open.call(ctx, r, timeout)
	if err != nil {
		return w.silence(err, true)
	}
	return a
}

// greet checks that a worker is there, by how it refuses a call that does not exist.
// Calls that start together share one greeting.
func (w *worker) greet() *inquiry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.greeting != nil {
		return w.greeting
	}
	g := &inquiry{done: make(chan struct{})}
	w.greeting = g
	patience := or(w.greetingPatience, greetingTimeout)
	go func() {
		defer close(g.done)
		a, _, err := w.send(w.life, &request{verb: verbGreet}, patience, patience)
		if err == nil && a.Status == "refused" {
			w.sighting.renew()
			w.noteAnswer()
		} else if err == nil {
			err = errNotAWorker
		}
		if err != nil {
			w.hasAnswered.Store(false)
			w.sighting.miss()
			g.failure = w.silence(err, false)
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.greeting = nil
		if g.failure.Code == "timeout" {
			w.greetingPatience = lesser(2*patience, greetingTimeoutMax)
		}
	}()
	return g
}

// connect gives the batched connection, if one is open. Otherwise it starts to make one, and
// gives what to wait for, unless the last try failed.
func (w *worker) connect() (open *connection, upgrading <-chan struct{}) {
	if c := w.connection.Load(); w.isUsable(c) || !w.isBatching {
		return c, nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if c := w.connection.Load(); w.isUsable(c) {
		return c, nil
	}
	if w.upgrading == nil && time.Now().After(w.retryAt) {
		w.upgrading = make(chan struct{})
		go func() {
			c := w.upgrade()
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.retryAt = time.Now().Add(upgradePause)
			if c != nil {
				w.retryAt = time.Time{}
				w.noteAnswer()
			}
			w.connection.Store(c)
			close(w.upgrading)
			w.upgrading = nil
		}()
	}
	if !w.retryAt.IsZero() {
		return nil, nil
	}
	return nil, w.upgrading
}

// holdsBack reports whether a call in doubt must wait for a batched connection, which this starts to
// make. An older worker would take it in plain HTTP, whichever cluster the address leads to by now.
func (w *worker) holdsBack(r *request) bool {
	if w.sighting.cluster.get() == "" || w.sighting.isChecking.Load() || !fitsFrame(r) {
		return false
	}
	if open, _ := w.connect(); open != nil {
		return false
	}
	w.greet()
	return true
}

// isUsable closes a connection whose token has been replaced.
func (w *worker) isUsable(c *connection) bool {
	if w.tokenFile != nil && c != nil && c.token != w.currentToken() {
		c.close(errTokenReplaced)
	}
	return c.isOpen()
}

func (w *worker) upgrade() *connection {
	token := w.currentToken()
	ctx, cancel := context.WithTimeout(w.life, greetingTimeout)
	defer cancel()
	header := http.Header{"Connection": {"upgrade"}, "Upgrade": {upgrade}}
	response, err := w.roundTrip(ctx, "GET", "/v1/batch", "", header, nil)
	if err != nil {
		return nil
	}
	stream, isSwitched := response.Body.(io.ReadWriteCloser)
	if !isSwitched || response.Header.Get("Upgrade") != upgrade {
		response.Body.Close()
		return nil
	}
	c := newConnection(w.life, stream)
	c.token, c.cluster = token, response.Header.Get("Leaseflow-Cluster")
	return c
}

// exchange makes one request in plain HTTP. Within longest, each piece of the answer renews the
// timeout, since events that were given up on stay leased.
func (w *worker) exchange(ctx context.Context, r *request, timeout, longest time.Duration) answer {
	a, mayHaveArrived, err := w.send(ctx, r, timeout, longest)
	if err != nil {
		return w.silence(err, mayHaveArrived)
	}
	return a
}

func (w *worker) send(ctx context.Context, r *request, timeout, longest time.Duration) (a answer, mayHaveArrived bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	var hasConnected, isLate atomic.Bool
	timer := time.AfterFunc(timeout, func() {
		isLate.Store(true)
		cancel()
	})
	defer func() {
		if timer.Stop(); err != nil && isLate.Load() {
			err = context.DeadlineExceeded
		}
	}()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }}
	method, path, header := toHTTP(r)
	if len(path) > pathBytesMax {
		return answer{Status: "refused", Code: "too_large", Message: "a key or a name is far over its limit"}, false, nil
	}
	header.Set("Leaseflow-Timeout-Ms", strconv.FormatUint(toldMs(timeout), 10))
	response, err := w.roundTrip(httptrace.WithClientTrace(ctx, trace), method, path, r.cluster, header, r.body)
	if err != nil {
		return a, hasConnected.Load(), err
	}
	a, err = readAnswer(r.verb, response, timer, timeout)
	return a, true, err
}

func readAnswer(v verb, response *http.Response, timer *time.Timer, timeout time.Duration) (a answer, err error) {
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		// Its body is the bare connection, whose reads no context ends.
		return a, fmt.Errorf("%w (it answered %d)", errNotAWorker, response.StatusCode)
	}
	bytesMax := int64(bodyBytesMax)
	if v == verbHistory {
		bytesMax = historyBytesMax
	}
	body, err := io.ReadAll(&renewing{io.LimitReader(response.Body, bytesMax), timer, timeout})
	if err == nil && (json.Unmarshal(body, &a) != nil || !isFromWorker(v, response.StatusCode, &a)) {
		err = fmt.Errorf("%w (it answered %d)", errNotAWorker, response.StatusCode)
	}
	return a, err
}

// renewing starts its timer again whenever it has read something.
type renewing struct {
	source  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r *renewing) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if count > 0 {
		r.timer.Reset(r.timeout)
	}
	return count, err
}

// roundTrip sends a request that only cluster will take, unless that is empty.
func (w *worker) roundTrip(ctx context.Context, method, path, cluster string, header http.Header, body []byte) (*http.Response, error) {
	if theirs := w.sighting.cluster.get(); differ(cluster, theirs) {
		// That may have changed.
		w.greet()
		return nil, fmt.Errorf("it is of cluster %s, and this call is for %s", theirs, cluster)
	}
	sending, err := http.NewRequestWithContext(ctx, method, w.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// With this, net/http would resend a run by itself, and we would take a refusal of the
	// second copy for the answer to the first.
	sending.GetBody = nil
	sending.Header = header
	header.Set("Leaseflow-Target", path)
	if len(path) <= repeatedPathBytesMax {
		header.Set("Accept", or(header.Get("Accept"), "*/*")+`; target="`+path+`"`)
	}
	if cluster != "" {
		header.Set("Leaseflow-Cluster", cluster)
		header.Set("Accept", or(header.Get("Accept"), "*/*")+`; cluster="`+cluster+`"`)
	}
	if token := w.currentToken(); token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	response, err := w.transport.RoundTrip(sending)
	if err != nil {
		return nil, err
	} else if response.Header.Get("Leaseflow-Target") == "missing" {
		response.Body.Close()
		w.hasAnswered.Store(false)
		return nil, errStripped
	} else if theirs := response.Header.Get("Leaseflow-Cluster"); theirs != "" {
		w.sighting.hear(theirs, response.Header.Get("Leaseflow-Closed") != "")
		if response.StatusCode != http.StatusSwitchingProtocols {
			w.sighting.isChecking.Store(true)
		}
	}
	return response, nil
}

func (w *worker) silence(err error, mayHaveArrived bool) answer {
	a := answer{Status: "refused", Code: "unavailable", Message: w.place + ": " + err.Error()}
	if errors.Is(err, context.DeadlineExceeded) {
		a.Code, a.Message = "timeout", w.place+": it did not answer in time"
	}
	if mayHaveArrived {
		a.Status = "unknown"
	}
	return a
}

// toldMs is when a worker is asked to give up: a little before we do, so that we hear why.
func toldMs(timeout time.Duration) uint64 {
	return uint64(math.Max(0, math.Ceil(timeout.Seconds()*900)))
}

// target is the path and query of a call about name. Proxies rewrite paths, and leave queries alone.
func target(collection, name, verb string) string {
	if plainName.MatchString(name) {
		return "/v1/" + collection + "/" + name + verb
	}
	return "/v1/by-name/" + collection + verb + "?name=" + url.QueryEscape(name)
}

func toHTTP(r *request) (method, path string, header http.Header) {
	header = http.Header{}
	if r.body != nil {
		header.Set("Content-Type", "application/json")
	}
	if r.id != nil && !r.id.FirstSent.IsZero() {
		header.Set("Leaseflow-First-Sent", strconv.FormatInt(r.id.FirstSent.UnixMilli(), 10))
	}
	if r.traceparent != "" {
		header.Set("Traceparent", r.traceparent)
	}
	switch r.verb {
	case verbRun:
		header.Set("Idempotency-Key", r.id.Name)
		return "POST", target("workflows", r.subject, ""), header
	case verbWatch:
		header.Set("Leaseflow-Seen", r.seen)
		return "POST", target("watch", r.subject, ""), header
	case verbGet:
		return "GET", target("keys", r.subject, ""), header
	case verbOutcome:
		return "GET", target("outcomes", r.subject, ""), header
	case verbCancel:
		return "POST", target("outcomes", r.subject, "/cancel"), header
	case verbList:
		return "GET", "/v1/keys?" + r.subject, header
	case verbHistory:
		return "GET", "/v1/by-name/history?" + r.subject, header
	case verbReceive:
		return "POST", target("topics", r.subject, "/receive"), header
	case verbAck:
		return "POST", target("topics", r.subject, "/ack"), header
	case verbLease:
		return "POST", target("topics", r.subject, "/lease"), header
	case verbExchange:
		return "POST", "/v1/tokens/exchange", header
	case verbRelease:
		return "POST", target("topics", r.subject, "/release"), header
	}
	return "GET", "/v1/", header
}

// isFromWorker is false for a proxy's error page, which says nothing about effects, even in JSON.
// It may look like the answer to another kind of call.
func isFromWorker(v verb, status int, a *answer) bool {
	switch {
	case status == http.StatusOK && v == verbGet:
		return a.Value != nil
	case status == http.StatusOK && v == verbList:
		return a.Keys != nil
	case status == http.StatusOK && v == verbHistory:
		return a.Lines != nil
	case status == http.StatusOK && v == verbReceive:
		return a.Events != nil
	case status == http.StatusOK && v == verbExchange:
		return a.Token != ""
	case status == http.StatusOK && v == verbWatch:
		return a.Digest != ""
	case status == http.StatusOK:
		return a.Status == "committed" && v != verbChanges
	case a.Status == "":
		// Many other APIs have the same code.
		isAbsent := v == verbGet && strings.HasSuffix(a.Message, " has no value") ||
			v == verbOutcome && strings.HasSuffix(a.Message, " has no outcome yet")
		return isAbsent && status == http.StatusNotFound && a.Code == "not_found"
	case a.Status == "aborted":
		return status == http.StatusConflict
	}
	return a.Code != "" && (a.Status == "refused" || a.Status == "unknown")
}

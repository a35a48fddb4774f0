// A file that has a token or a JWT, and is replaced while the client runs.
//
// It is read again each second, and at once if its token is refused. A JWT is exchanged whenever it
// is new, and again well before the longest life of its token. If that fails, the last token stays
// in use.

package leaseflow

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	readInterval    = time.Second
	renewalInterval = 6 * time.Hour
	// exchangeTimeout is longer than a worker waits for an issuer.
	exchangeTimeout = 8 * time.Second
)

var errTokenReplaced = errors.New("its token was replaced")

type tokenFile struct {
	path string

	mutex sync.Mutex
	// jwt is the one that token is for, and refusedJWT the last that a worker would not exchange.
	token, jwt, refusedJWT string
	// failure is why the file last gave no new token.
	failure                        answer
	readAt, exchangedAt, refusedAt time.Time
	// exchanging is closed when the exchange that is under way ends.
	exchanging chan struct{}
}

func (f *tokenFile) current() (token string, failure answer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.token, f.failure
}

// renew reads the file if that is due, or if refused is still its token. It gives the exchange
// that is under way, if any.
func (f *tokenFile) renew(w *worker, refused string) <-chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.exchanging != nil || f.token != refused && f.token != "" && time.Since(f.readAt) < readInterval {
		return f.exchanging
	}
	f.readAt = time.Now()
	contents, err := os.ReadFile(f.path)
	text := strings.TrimSpace(strings.TrimPrefix(string(contents), "\ufeff"))
	if err == nil && (text == "" || !isVisibleASCII(text)) {
		err = errors.New("it does not have one token")
	}
	isFresh := text == f.jwt && f.token != refused && time.Since(f.exchangedAt) < renewalInterval
	switch {
	case err != nil:
		f.failure = answer{Code: "unauthenticated", Message: fmt.Sprintf("cannot use the token file %s: %v", f.path, err)}
	case !strings.Contains(text, "."):
		// No token of Leaseflow's has a dot.
		f.token, f.jwt, f.failure = text, "", answer{}
	case !isFresh && (text != f.refusedJWT || time.Since(f.refusedAt) >= readInterval):
		f.exchanging = make(chan struct{})
		go f.exchange(w, text)
	}
	return f.exchanging
}

func (f *tokenFile) exchange(w *worker, jwt string) {
	body, _ := json.Marshal(map[string]string{"jwt": jwt})
	a, _, err := w.send(w.life, &request{verb: verbExchange, body: body}, exchangeTimeout, exchangeTimeout)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case err != nil:
		f.failure = w.silence(err, false)
	case a.Token == "":
		// A refusal says nothing of what has replaced this JWT meanwhile.
		if contents, err := os.ReadFile(f.path); err == nil && !strings.Contains(string(contents), jwt) {
			a.Code = "unavailable"
		}
		f.failure, f.refusedJWT, f.refusedAt = a, jwt, time.Now()
	default:
		f.token, f.jwt, f.failure, f.exchangedAt = a.Token, jwt, answer{}, time.Now()
	}
	close(f.exchanging)
	f.exchanging = nil
}

// attempt makes one at w. A call whose token is refused, and has been replaced by then, counts as
// one to try again.
func (f *tokenFile) attempt(ctx context.Context, w *worker, r *request, patience time.Duration, deadline time.Time) answer {
	after := func(exchanging <-chan struct{}) (string, answer) {
		isLate := exchanging != nil && !await(ctx, exchanging, lesser(patience, time.Until(deadline)))
		token, failure := f.current()
		if isLate {
			failure = answer{Code: "timeout", Message: "the JWT was not exchanged in time"}
		}
		return token, failure
	}
	exchanging := f.renew(w, "")
	token, failure := f.current()
	if token == "" {
		if token, failure = after(exchanging); token == "" {
			return answer{Status: "refused", Code: failure.Code, Message: failure.Message}
		}
	}
	a := w.attemptGreeted(ctx, r, patience, deadline)
	if a.Code != "unauthenticated" || a.Status == "aborted" {
		return a
	}
	if latest, failure := after(f.renew(w, token)); latest != token {
		a.Code = "unavailable"
	} else if failure.Code != "" {
		a.Code, a.Message = failure.Code, failure.Message
	}
	return a
}

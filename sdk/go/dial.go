// Making connections.

package leaseflow

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// headStart is how long one of a name's addresses has to itself.
const headStart = 250 * time.Millisecond

// newTransport speaks only HTTP/1.1, since it has a dialer of its own. HTTP/2 has no upgrades.
func newTransport(caFile string, atStart *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext: dial,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, timeoutDefault)
			defer cancel()
			plain, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			// The cluster's authority may have been replaced since this client was made.
			trust, _ := trusting(caFile)
			config := or(or(trust, atStart), &tls.Config{}).Clone()
			config.ServerName, _, _ = net.SplitHostPort(address)
			secured := tls.Client(plain, config)
			if err := secured.HandshakeContext(ctx); err != nil {
				plain.Close()
				return nil, err
			}
			return secured, nil
		},
		IdleConnTimeout:     idleTimeout,
		MaxIdleConnsPerHost: 256,
	}
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutDefault)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	found, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return race(ctx, found, func(ctx context.Context, ip string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(ip, port))
	})
}

// race takes the first address to answer. Go's own dialer tries them in turn, so one of a dead
// machine would use up a call's patience.
func race(ctx context.Context, ips []string, connect func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, isOver := make(chan result), make(chan struct{})
	defer close(isOver)
	try := func(ip string) {
		conn, err := connect(ctx, ip)
		select {
		case results <- result{conn, err}:
		case <-isOver:
			if err == nil {
				conn.Close()
			}
		}
	}
	var first error
	for begun, ended := 0, 0; ended < len(ips); {
		var nextIsDue <-chan time.Time
		if begun < len(ips) {
			go try(ips[begun])
			begun, nextIsDue = begun+1, time.After(headStart)
		}
		select {
		case <-nextIsDue:
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			} else if ended++; first == nil {
				first = r.err
			}
		}
	}
	return nil, first
}

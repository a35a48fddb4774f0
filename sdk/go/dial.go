// Making connections.

package leaseflow

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
)

// nameToLookUp gives the URL's host in ASCII. The standard library shows that only to a dialer.
func nameToLookUp(parsed *url.URL) string {
	name := parsed.Hostname()
	note := func(_ context.Context, _, address string) (net.Conn, error) {
		name, _, _ = net.SplitHostPort(address)
		return nil, errors.New("nothing is dialled")
	}
	_, _ = (&http.Transport{DialContext: note}).RoundTrip(&http.Request{URL: parsed, Header: http.Header{}})
	return name
}

// newTransport speaks only HTTP/1.1, since it has a dialer of its own. HTTP/2 has no upgrades.
// It dials ip, and checks the certificate there against the URL's host.
func newTransport(ip, caFile string, atStart *tls.Config) *http.Transport {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(address)
		return (&net.Dialer{Timeout: timeoutDefault}).DialContext(ctx, network, net.JoinHostPort(ip, port))
	}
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

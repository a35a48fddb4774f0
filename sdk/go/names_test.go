// The client behind a proxy that rewrites paths.

package leaseflow_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"

	"leaseflow"
)

func TestAProxyThatRewritesPaths(t *testing.T) {
	c := startCluster(t)
	behind := func(t *testing.T, rewrite func(*url.URL), dropped ...string) *leaseflow.Client {
		worker, err := url.Parse(c.urls[0])
		ok(t, err)
		server := httptest.NewServer(&httputil.ReverseProxy{Director: func(r *http.Request) {
			for _, name := range dropped {
				r.Header.Del(name)
			}
			r.Header.Del("Upgrade")
			r.URL.Scheme, r.URL.Host, r.URL.RawPath = worker.Scheme, worker.Host, ""
			rewrite(r.URL)
		}})
		t.Cleanup(server.Close)
		return connect(t, at(server.URL))
	}

	t.Run("no name becomes another", func(t *testing.T) {
		client := behind(t, func(u *url.URL) {
			bare := regexp.MustCompile(";[^/]*").ReplaceAllString(u.Path, "")
			u.Path = strings.ToLower(path.Clean(strings.TrimSpace(bare)))
		})
		names := []string{"a/b", "a//b", "c/../a/b", "a%2Fb", "a/b/", "a/b;c", "A/B", "a+b", "..", "a", "A", "a "}
		id := func(name string) leaseflow.ID { return leaseflow.ID{Name: strings.ReplaceAll(name, " ", "_")} }
		for _, name := range names {
			ok(t, client.Run(ctx, "put", object{"key": name, "value": name}, nil, leaseflow.WithID(id(name))))
		}
		for _, name := range names {
			var value string
			_, err := client.Get(ctx, name, &value)
			ok(t, err)
			outcome, err := client.Cancel(ctx, id(name))
			ok(t, err)
			equal(t, []any{value, outcome.Aborted == nil}, []any{name, true})
		}
		outcome, err := client.Outcome(ctx, id("a///b"))
		equal(t, []bool{outcome == nil, err == nil}, []bool{true, true})
		equal(t, refusal(t, client.Run(ctx, "x/../put", nil, nil)), "unknown_workflow")
		equal(t, refusal(t, client.Ack(ctx, "x/../news")), "bad_request")
	})

	t.Run("a changed name is refused even without the header", func(t *testing.T) {
		client := behind(t, func(u *url.URL) { u.Path = strings.Replace(u.Path, "ann", "bo", 1) }, "Leaseflow-Target")
		_, err := client.Cancel(ctx, leaseflow.ID{Name: "ann"})
		equal(t, refusal(t, err), "bad_request")
		outcome, err := client.Outcome(ctx, leaseflow.ID{Name: "bo"})
		equal(t, []bool{outcome == nil, err == nil}, []bool{true, true})
	})

	t.Run("a call that was changed is refused", func(t *testing.T) {
		client := behind(t, func(u *url.URL) { u.Path, u.RawQuery = strings.Replace(u.Path, "ann", "ann/", 1), "" })
		_, err := client.Get(ctx, "ann", nil)
		equal(t, refusal(t, err), "bad_request")
		err = client.List(ctx, leaseflow.Listing{Prefix: "ann"}, func(string, json.RawMessage) error { return nil })
		equal(t, refusal(t, err), "bad_request")
	})
}

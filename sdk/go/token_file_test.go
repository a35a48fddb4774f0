package leaseflow_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"leaseflow"
)

// startIssuer gives the URL of one on loopback, and a function that signs a JWT for a subject.
func startIssuer(t *testing.T) (string, func(subject string) string) {
	public, private, err := ed25519.GenerateKey(nil)
	ok(t, err)
	encode := base64.RawURLEncoding.EncodeToString
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		keys := []object{{"kty": "OKP", "crv": "Ed25519", "x": encode(public)}}
		json.NewEncoder(w).Encode(object{"issuer": "http://" + r.Host, "jwks_uri": "http://" + r.Host, "keys": keys})
	}))
	t.Cleanup(server.Close)
	return server.URL, func(subject string) string {
		claims, _ := json.Marshal(object{"iss": server.URL, "aud": "leaseflow", "sub": subject, "exp": time.Now().Unix() + 3600})
		message := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(claims)
		return message + "." + encode(ed25519.Sign(private, []byte(message)))
	}
}

func TestATokenFileIsReplacedUnderLoadAndNoCallFails(t *testing.T) {
	c := startCluster(t, "--tls")
	eachWay(t, func(t *testing.T, config leaseflow.Config) {
		url, sign := startIssuer(t)
		name := fmt.Sprint("file-", config.DisableBatching)
		config.URLs, config.CAFile = c.urls, filepath.Join(c.dir, "certs/ca.pem")
		config.TokenFile = filepath.Join(t.TempDir(), "token")
		replace := func(text string) {
			ok(t, os.WriteFile(config.TokenFile+".next", []byte(text), 0o600))
			ok(t, os.Rename(config.TokenFile+".next", config.TokenFile))
		}
		until := func(isMet func() bool) {
			for deadline := time.Now().Add(patience); !isMet(); time.Sleep(20 * time.Millisecond) {
				equal(t, time.Now().Before(deadline), true)
			}
		}
		client := connect(t, config)
		_, err := increment(client, name)
		equal(t, []any{refusal(t, err), strings.Contains(err.Error(), "token file")}, []any{"unauthenticated", true})
		c.operate("issuers", "add", name, "--issuer", url, "--audience=leaseflow", "--claim=sub=app", "--scopes=run")
		replace(sign("stranger"))
		_, err = increment(client, name)
		equal(t, refusal(t, err), "forbidden")

		replace(c.operate("tokens", "create", name, "--scopes=run"))
		var done atomic.Int64
		var isOver atomic.Bool
		defer isOver.Store(true)
		ended := make(chan error, 8)
		for i := 0; i < cap(ended); i++ {
			go func() {
				var err error
				for ; err == nil && !isOver.Load(); done.Add(1) {
					_, err = increment(client, name)
				}
				ended <- err
			}()
		}
		someMore := func() {
			goal := done.Load() + 50
			until(func() bool { return done.Load() >= goal || len(ended) > 0 })
		}
		someMore()
		replace(sign("app"))
		c.operate("tokens", "revoke", name)
		someMore()
		// Its JWT is still good, so it gets another token.
		c.operate("tokens", "revoke", name+"/app")
		someMore()
		isOver.Store(true)
		for i := 0; i < cap(ended); i++ {
			ok(t, <-ended)
		}

		// The earlier token is still good, so only the change itself can tell the client.
		// As some editors save it.
		replace("\ufeff" + c.operate("tokens", "create", name, "--scopes", "read:"+name))
		var count int64
		until(func() bool {
			_, err := client.Get(ctx, name, &count)
			return err == nil
		})
		equal(t, count, done.Load())
	})
}

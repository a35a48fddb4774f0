package leaseflow_test

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"leaseflow"
)

func TestAJWTThatIsReplacedWhileItIsRefusedFailsNoCall(t *testing.T) {
	dir := t.TempDir()
	config := leaseflow.Config{TokenFile: filepath.Join(dir, "token"), CAFile: filepath.Join(dir, "ca.pem")}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch verb := path.Base(r.URL.Path); {
		case verb == "exchange" && strings.Contains(string(body), "new.jwt"):
			fmt.Fprint(w, `{"token":"good"}`)
			return
		case verb == "exchange":
			os.WriteFile(config.TokenFile, []byte("new.jwt"), 0o600)
		case verb == "ack" && r.Header.Get("Authorization") == "Bearer good":
			fmt.Fprint(w, `{"status":"committed"}`)
			return
		}
		http.Error(w, `{"status":"refused","code":"unauthenticated"}`, http.StatusUnauthorized)
	}))
	defer server.Close()
	config.URLs = []string{server.URL}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	ok(t, os.WriteFile(config.CAFile, authority, 0o600))
	ok(t, os.WriteFile(config.TokenFile, []byte("old.jwt"), 0o600))
	ok(t, connect(t, config).Ack(ctx, "mail", "first"))
}

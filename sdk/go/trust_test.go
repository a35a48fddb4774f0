package leaseflow_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"leaseflow"
)

func TestAClientDoesNotBelieveARevokedCertificate(t *testing.T) {
	c, dir := startCluster(t, "--tls"), t.TempDir()
	join := func(pattern, name string) {
		files, err := filepath.Glob(filepath.Join(c.dir, "certs", pattern))
		ok(t, err)
		var all []byte
		for _, file := range files {
			text, err := os.ReadFile(file)
			ok(t, err)
			all = append(all, bytes.TrimSpace(text)...)
		}
		ok(t, os.WriteFile(filepath.Join(dir, name), all, 0o600))
	}
	join("ca.pem", "ca.pem")
	for revoked, code := range map[string]string{"issued/store-*": "unauthenticated", "issued/*": "bad_address"} {
		join(revoked, "revoked.pem")
		_, err := connect(t, leaseflow.Config{URLs: c.urls, CAFile: filepath.Join(dir, "ca.pem")}).Get(ctx, "a", nil)
		equal(t, refusal(t, err), code)
	}
}

package leaseflow_test

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

func TestACAFileMayHaveAByteOrderMark(t *testing.T) {
	server, file := httptest.NewTLSServer(nil), filepath.Join(t.TempDir(), "ca.pem")
	defer server.Close()
	config := leaseflow.Config{URLs: []string{server.URL}, CAFile: file}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	ok(t, os.WriteFile(file, append([]byte("\ufeff"), text...), 0o600))
	connect(t, config)
	ok(t, os.WriteFile(file, bytes.Join(bytes.Split(text, nil), []byte{0}), 0o600))
	if _, err := leaseflow.New(config); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("UTF-16 gave %v", err)
	}
}

func TestARevocationIsHeededAfterAChangeOfDirectory(t *testing.T) {
	server, dir := httptest.NewTLSServer(nil), t.TempDir()
	defer server.Close()
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	ok(t, os.WriteFile(filepath.Join(dir, "ca.pem"), text, 0o600))
	ok(t, os.WriteFile(filepath.Join(dir, "revoked.pem"), text, 0o600))
	home, err := os.Getwd()
	ok(t, err)
	ok(t, os.Chdir(dir))
	client := connect(t, leaseflow.Config{URLs: []string{server.URL}, CAFile: "ca.pem"})
	ok(t, os.Chdir(home))
	if _, err = client.Get(ctx, "a", nil); !strings.Contains(fmt.Sprint(err), "is revoked") {
		t.Errorf("it gave %v", err)
	}
}

func TestACAFileMayHaveTrustSettings(t *testing.T) {
	server, file := httptest.NewTLSServer(nil), filepath.Join(t.TempDir(), "ca.pem")
	defer server.Close()
	const trust, reject, use = "\x30\x0c\x30\x0a", "\x30\x0c\xa0\x0a", "\x06\x08\x2b\x06\x01\x05\x05\x07\x03"
	const servers, clients = use + "\x01", use + "\x02"
	for settings, isTaken := range map[string]bool{
		"": true, trust + servers: true, reject + clients: true, trust + clients: false, reject + servers: false,
	} {
		block := pem.Block{Type: "TRUSTED CERTIFICATE", Bytes: []byte(string(server.Certificate().Raw) + settings)}
		ok(t, os.WriteFile(file, pem.EncodeToMemory(&block), 0o600))
		_, err := leaseflow.New(leaseflow.Config{URLs: []string{server.URL}, CAFile: file})
		equal(t, err == nil, isTaken)
	}
}

func TestEachBlockIsUnderstoodOrNamed(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	block := func(label, contents string) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: label, Bytes: []byte(contents)}))
	}
	const settings = "\x30\x0c\xa0\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x02"
	own, dir := string(server.Certificate().Raw), t.TempDir()
	plain, key, crl := block("CERTIFICATE", own), block("PRIVATE KEY", "a"), block("X509 CRL", "a")
	config := leaseflow.Config{URLs: []string{server.URL}, CAFile: filepath.Join(dir, "ca.pem")}
	ok(t, os.WriteFile(config.CAFile, []byte(plain+crl), 0o600))
	if _, err := leaseflow.New(config); !strings.Contains(fmt.Sprint(err), "X509 CRL") {
		t.Errorf("a CRL among the authorities gave %v", err)
	}
	ok(t, os.WriteFile(config.CAFile, []byte(key+plain), 0o600))
	for list, cause := range map[string]string{
		block("TRUSTED CERTIFICATE", own+settings): "is revoked",
		block("X509 CERTIFICATE", own):             "is revoked",
		key + plain:                                "is revoked",
		key:                                        "PRIVATE KEY",
		crl:                                        "X509 CRL",
		block("CERTIFICATE", "a"):                  "number 1 cannot be read",
		plain[200:]:                                "not PEM",
		plain[:200]:                                "not PEM",
	} {
		ok(t, os.WriteFile(filepath.Join(dir, "revoked.pem"), []byte(list), 0o600))
		if _, err := connect(t, config).Get(ctx, "a", nil); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("it gave %v, and not %q", err, cause)
		}
	}
}

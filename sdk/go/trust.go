// Which servers a client believes.

package leaseflow

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// anchored gives a path that means the same after a change of directory. Links stay, since they may
// be swapped, and so must "..", which filepath.Abs drops with the link before it, as only Windows does.
func anchored(file string) (string, error) {
	if file == "" || filepath.IsAbs(file) {
		return file, nil
	} else if runtime.GOOS == "windows" {
		return filepath.Abs(file)
	}
	dir, err := syscall.Getwd()
	if err != nil {
		return "", fmt.Errorf("leaseflow: cannot find the CA file: %w", err)
	}
	return dir + "/" + file, nil
}

func trusting(caFile string) (*tls.Config, error) {
	if caFile == "" {
		return &tls.Config{}, nil
	}
	text, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("leaseflow: cannot read the CA file: %w", err)
	}
	authorities := x509.NewCertPool()
	// Files that were joined may each have had a byte order mark.
	if !authorities.AppendCertsFromPEM(plainPEM(bytes.ReplaceAll(text, []byte("\ufeff"), nil))) {
		return nil, fmt.Errorf("leaseflow: %s has no certificate in PEM, or is not UTF-8", caFile)
	}
	dir, _ := filepath.Split(caFile)
	list := dir + "revoked.pem"
	verify := func(state tls.ConnectionState) error { return checkNotRevoked(state.PeerCertificates[0], list) }
	return &tls.Config{RootCAs: authorities, VerifyConnection: verify}, nil
}

// plainPEM respells each of OpenSSL's trusted certificates that may vouch for a server.
func plainPEM(text []byte) (plain []byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		var certificate asn1.RawValue
		settings, err := asn1.Unmarshal(block.Bytes, &certificate)
		if block.Type == "TRUSTED CERTIFICATE" && err == nil && isForServers(settings) {
			block = &pem.Block{Type: "CERTIFICATE", Bytes: certificate.FullBytes}
		}
		plain = append(plain, pem.EncodeToMemory(block)...)
	}
	return plain
}

func isForServers(settings []byte) bool {
	var uses struct {
		Trusted  []asn1.ObjectIdentifier `asn1:"optional"`
		Rejected []asn1.ObjectIdentifier `asn1:"optional,tag:0"`
	}
	if _, err := asn1.Unmarshal(settings, &uses); err != nil {
		return len(settings) == 0
	}
	return !coversServers(uses.Rejected) && (uses.Trusted == nil || coversServers(uses.Trusted))
}

func coversServers(uses []asn1.ObjectIdentifier) bool {
	const serverAuth, anyUse = "1.3.6.1.5.5.7.3.1", "2.5.29.37.0"
	for _, use := range uses {
		if use.String() == serverAuth || use.String() == anyUse {
			return true
		}
	}
	return false
}

// checkNotRevoked compares keys, since anybody can respell an ECDSA signature.
func checkNotRevoked(shown *x509.Certificate, list string) error {
	text, err := os.ReadFile(list)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	malformed := fmt.Errorf("%s is not PEM in UTF-8", list)
	if bytes.IndexByte(text, 0) >= 0 {
		return malformed
	}
	// By itself, pem.Decode passes over a block that it cannot read.
	const begin = "-----BEGIN CERTIFICATE-----"
	text = bytes.ReplaceAll(text, []byte(" TRUSTED "), []byte(" "))
	for _, rest := range bytes.Split(text, []byte(begin))[1:] {
		block, _ := pem.Decode(append([]byte(begin), rest...))
		if block == nil {
			return malformed
		}
		// In the trusted form, settings follow it.
		var first asn1.RawValue
		if _, err := asn1.Unmarshal(block.Bytes, &first); err != nil {
			return malformed
		}
		revoked, err := x509.ParseCertificate(first.FullBytes)
		if err != nil {
			return malformed
		} else if bytes.Equal(revoked.RawSubjectPublicKeyInfo, shown.RawSubjectPublicKeyInfo) {
			return errors.New("its certificate is revoked")
		}
	}
	return nil
}

// Which servers a client believes.

package leaseflow

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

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
	if !authorities.AppendCertsFromPEM(bytes.ReplaceAll(text, []byte("\ufeff"), nil)) {
		return nil, fmt.Errorf("leaseflow: %s has no certificate in PEM, or is not UTF-8", caFile)
	}
	list := filepath.Join(filepath.Dir(caFile), "revoked.pem")
	verify := func(state tls.ConnectionState) error { return checkNotRevoked(state.PeerCertificates[0], list) }
	return &tls.Config{RootCAs: authorities, VerifyConnection: verify}, nil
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
	for _, rest := range bytes.Split(text, []byte(begin))[1:] {
		block, _ := pem.Decode(append([]byte(begin), rest...))
		if block == nil {
			return malformed
		}
		revoked, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return malformed
		} else if bytes.Equal(revoked.RawSubjectPublicKeyInfo, shown.RawSubjectPublicKeyInfo) {
			return errors.New("its certificate is revoked")
		}
	}
	return nil
}

// Which servers a client believes.

package leaseflow

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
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
	blocks, err := certificatesIn(caFile, text)
	if err != nil {
		return nil, fmt.Errorf("leaseflow: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(plainPEM(blocks)) {
		return nil, fmt.Errorf("leaseflow: %s has no certificate in PEM, or is not UTF-8", caFile)
	}
	dir, _ := filepath.Split(caFile)
	list := dir + "revoked.pem"
	verify := func(state tls.ConnectionState) error { return checkNotRevoked(state.PeerCertificates[0], list) }
	return &tls.Config{RootCAs: authorities, VerifyConnection: verify}, nil
}

var (
	// By itself, pem.Decode passes over a block that it cannot read.
	pemBlock   = regexp.MustCompile(`(?s)-----BEGIN ([^-\n]+)-----(.*?)-----END ([^-\n]+)-----`)
	knownLabel = regexp.MustCompile(`(CERTIFICATE|PRIVATE KEY|PARAMETERS)$`)
)

// certificatesIn gives each in DER. Any other block could be a revocation, unless it is of their keys.
func certificatesIn(file string, text []byte) (found [][]byte, err error) {
	blocks, malformed := pemBlock.FindAllSubmatch(text, -1), fmt.Errorf("%s is not PEM in UTF-8", file)
	isInEach := func(mark string) bool { return bytes.Count(text, []byte(mark)) == len(blocks) }
	if !isInEach("-BEGIN ") || !isInEach("-END ") || bytes.IndexByte(text, 0) >= 0 {
		return nil, malformed
	}
	for _, block := range blocks {
		label, body, endLabel := block[1], block[2], block[3]
		if !bytes.Equal(label, endLabel) {
			return nil, malformed
		} else if bytes.HasSuffix(label, []byte("CERTIFICATE")) {
			der, err := base64.StdEncoding.DecodeString(string(bytes.Join(bytes.Fields(body), nil)))
			if err != nil {
				return nil, malformed
			}
			found = append(found, der)
		}
	}
	for _, block := range blocks {
		if label := block[1]; found == nil || !knownLabel.Match(label) {
			return nil, fmt.Errorf("%s has a block of %s, and only certificates are read", file, label)
		}
	}
	return found, nil
}

// splitSettings parts a certificate from what follows it in OpenSSL's trusted form.
func splitSettings(der []byte) (certificate, settings []byte) {
	var first asn1.RawValue
	settings, err := asn1.Unmarshal(der, &first)
	if err != nil {
		return der, nil
	}
	return first.FullBytes, settings
}

// plainPEM spells each of the certificates that may vouch for a server.
func plainPEM(blocks [][]byte) (plain []byte) {
	for _, block := range blocks {
		if certificate, settings := splitSettings(block); isForServers(settings) {
			plain = append(plain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
		}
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
	blocks, err := certificatesIn(list, text)
	if err != nil {
		return err
	}
	for index, block := range blocks {
		certificate, _ := splitSettings(block)
		revoked, err := x509.ParseCertificate(certificate)
		if err != nil {
			return fmt.Errorf("in %s, certificate number %d cannot be read: %w", list, index+1, err)
		} else if bytes.Equal(revoked.RawSubjectPublicKeyInfo, shown.RawSubjectPublicKeyInfo) {
			return errors.New("its certificate is revoked")
		}
	}
	return nil
}

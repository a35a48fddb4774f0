// Which servers a client believes.
//
// A block begins at the start of a line, or just after another. Any other text is a comment. But it
// could be revocations in another encoding, so in revoked.pem it must begin with #.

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
	"strings"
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
		return "", fmt.Errorf("leaseflow: cannot find %s: %w", file, err)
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
	blocks, err := certificatesIn(caFile, text, false)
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
	// A block, or else the rest of a line. By itself, pem.Decode passes over a block that it cannot read.
	pemPiece = regexp.MustCompile(`-----BEGIN ([^-\r\n]+)-----((?:-?[^-])*)-----END ([^-\r\n]+)-----|[^ \t\r\n\f\x{feff}][^\r\n]*`)
	// As where a file's line breaks were lost. A comment that only names the markers has none.
	blockInALine = regexp.MustCompile(`-----BEGIN [^-]+-----[^-]{64,}-----END `)
	knownLabel   = regexp.MustCompile(`(CERTIFICATE|PRIVATE KEY|PARAMETERS)$`)
)

// certificatesIn gives each in DER. Any other block could be a revocation, unless it is of their keys.
func certificatesIn(file string, contents []byte, isOfRevocations bool) (found [][]byte, err error) {
	text := string(contents)
	if strings.Contains(text, "\x00") {
		return nil, fmt.Errorf("%s is not PEM in UTF-8: it has zero bytes", file)
	}
	var labels []string
	for _, span := range pemPiece.FindAllStringIndex(text, -1) {
		piece := pemPiece.FindStringSubmatch(text[span[0]:span[1]])
		label, body, endLabel := piece[1], piece[2], piece[3]
		der, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(body), ""))
		// An encrypted key has headers.
		if label != "" && label == endLabel && (err == nil || strings.HasSuffix(label, "PRIVATE KEY")) {
			if labels = append(labels, label); strings.HasSuffix(label, "CERTIFICATE") {
				found = append(found, der)
			}
		} else if fault := faultIn(piece[0], isOfRevocations); fault != "" {
			return nil, fmt.Errorf("%s is not PEM in UTF-8: line %d %s", file, strings.Count(text[:span[0]], "\n")+1, fault)
		}
	}
	for _, label := range labels {
		if found == nil || !knownLabel.MatchString(label) {
			return nil, fmt.Errorf("%s has a block of %s, and only certificates are read", file, label)
		}
	}
	return found, nil
}

func faultIn(text string, isOfRevocations bool) string {
	switch {
	case strings.HasPrefix(text, "-----BEGIN "):
		return "begins a block that is damaged or cut short"
	case strings.HasPrefix(text, "-----END "):
		return "ends a block that did not begin at the start of a line"
	case blockInALine.MatchString(text):
		return "has a block after other text; give that a line of its own"
	case isOfRevocations && !strings.HasPrefix(text, "#"):
		return "is neither in a block nor a comment; if the file is in base64, decode it; begin any comment with #"
	}
	return ""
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
	// A link that leads nowhere is a list that cannot be read.
	if _, err := os.Lstat(list); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, err := os.ReadFile(list)
	if err != nil {
		return err
	}
	blocks, err := certificatesIn(list, text, true)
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

// Files of certificates as people save them. The nodes and the other SDKs read the same samples.

package leaseflow

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func readSample(t *testing.T, name string) []byte {
	text, err := os.ReadFile(filepath.Join("../../crates/net/src/tls/samples", name))
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestEachSampleGivesItsCertificatesOrTheCauseOfItsRefusal(t *testing.T) {
	for _, line := range strings.Split(strings.TrimSpace(string(readSample(t, "expected.txt"))), "\n") {
		if strings.HasPrefix(line, "#") {
			continue
		}
		row := strings.Split(line, " | ")
		for index, expected := range row[1:] {
			found, err := certificatesIn("it", readSample(t, row[0]), index == 1)
			for _, der := range found {
				if _, err := x509.ParseCertificate(der); err != nil {
					t.Errorf("%s: %v", line, err)
				}
			}
			fits := false
			for _, choice := range strings.Split(expected, " or ") {
				if count, notANumber := strconv.Atoi(choice); notANumber == nil {
					fits = fits || err == nil && len(found) == count
				} else {
					fits = fits || err != nil && strings.Contains(err.Error(), choice)
				}
			}
			if !fits {
				t.Errorf("%s: it gave %d, %v", line, len(found), err)
			}
		}
	}
}

func TestAListOfRevocationsThatIsALinkToNothingIsNotTakenForNone(t *testing.T) {
	list := filepath.Join(t.TempDir(), "revoked.pem")
	if err := os.Symlink("gone", list); err != nil {
		t.Fatal(err)
	}
	if checkNotRevoked(&x509.Certificate{}, list) == nil {
		t.Error("the certificate was believed")
	}
}

package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
)

// restartWithCertificate has a worker serve clients with a certificate that ends at that time.
func (s site) restartWithCertificate(name string, end time.Time) {
	s.t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	private, err := x509.MarshalPKCS8PrivateKey(key)
	s.must(err)
	self := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: end}
	cert, err := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	s.must(err)
	file := filepath.Join(s.t.TempDir(), "tls.pem")
	s.must(os.WriteFile(file, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
	), 0o600))
	worker := s.Node(name)
	worker.Kill()
	worker.Argv = append(worker.Argv, "--tls-cert", file, "--tls-key", file, "--url", strings.Replace(worker.URL, "http:", "https:", 1))
	s.must(worker.Start())
}

func TestTheStatusNamesAWorkerWhoseCertificateHasExpired(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 3, Coordinators: 1})
	plain := s.through("worker-0")
	s.restartWithCertificate("worker-2", time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
	plain.awaitStatus(true, "out of date: worker-2 (it expired at 2020-01-01T00:00:00Z).")
	s.restartWithCertificate("worker-2", time.Now().Add(24*time.Hour))
	plain.awaitStatus(true, "expires soon: worker-2")
	s.restartWithCertificate("worker-2", time.Now().AddDate(1, 0, 0))
	plain.awaitStatus(true, "All is well")
}

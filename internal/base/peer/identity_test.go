package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// issue writes an authority and a certificate for the node a, which last so long from now.
func issue(t *testing.T, dir string, authorityLasts, lasts time.Duration) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	authority, leaf := template("authority", 1), template("a", 2)
	authority.IsCA, authority.NotBefore, authority.NotAfter = true, time.Now(), time.Now().Add(authorityLasts)
	leaf.NotBefore, leaf.NotAfter = time.Now(), time.Now().Add(lasts)
	authorityDER, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, key.Public(), key)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, authority, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	write := func(name, kind string, der []byte) error {
		return os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	if err := errors.Join(authorityErr, leafErr, keyErr,
		write("ca", "CERTIFICATE", authorityDER), write("cert", "CERTIFICATE", leafDER), write("key", "PRIVATE KEY", keyDER)); err != nil {
		t.Fatal(err)
	}
}

func TestAnIdentityWarnsBeforeItExpiresAndFollowsItsRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		issue(t, dir, 1000*time.Hour, 100*time.Hour)
		id, err := LoadIdentity("a", filepath.Join(dir, "ca"), filepath.Join(dir, "cert"), filepath.Join(dir, "key"), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		config := id.TLS()
		after := func(wait time.Duration, wantRefused, wantExpiring string) {
			t.Helper()
			time.Sleep(wait)
			says := func(got, want string) bool { return strings.Contains(got, want) && (got == "") == (want == "") }
			if refused, expiring := id.Judge(time.Now()); !says(refused, wantRefused) || !says(expiring, wantExpiring) {
				t.Errorf("it says %q and %q, want %q and %q", refused, expiring, wantRefused, wantExpiring)
			}
			shown, _ := config.GetClientCertificate(nil)
			err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{shown.Leaf}})
			if (err != nil) != (wantRefused != "") || err != nil && !strings.Contains(err.Error(), "out of date") {
				t.Errorf("a peer says %v", err)
			}
		}
		after(80*time.Hour, "", "")
		after(15*time.Hour, "", "it expires")
		after(10*time.Hour, "it expired", "")
		issue(t, dir, 100*time.Hour, 1000*time.Hour)
		after(time.Hour, "", "")
		after(94*time.Hour, "", "its issuer expires")
		after(10*time.Hour, "expired", "")
	})
}

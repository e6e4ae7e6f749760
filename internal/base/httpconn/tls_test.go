package httpconn

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// A dated is a certificate that is valid from the start of one year to that of another.
type dated struct {
	subject, issuer string
	from, to        int
}

func newYear(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }

// writeChain puts the certificates and their key in one file.
func writeChain(t *testing.T, file string, chain ...dated) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		t.Fatal(err)
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	for _, c := range chain {
		cert := &x509.Certificate{Subject: pkix.Name{CommonName: c.subject}, NotBefore: newYear(c.from), NotAfter: newYear(c.to)}
		if der, err = x509.CreateCertificate(rand.Reader, cert, &x509.Certificate{Subject: pkix.Name{CommonName: c.issuer}}, key.Public(), key); err != nil {
			t.Fatal(err)
		}
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
}

func loadChain(t *testing.T, chain ...dated) (config *tls.Config, file string) {
	file = filepath.Join(t.TempDir(), "tls.pem")
	writeChain(t, file, chain...)
	config, err := LoadTLS(file, file, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return config, file
}

func TestWhichCertificatesAreOutOfDate(t *testing.T) {
	leaf, issuer := dated{"worker", "ca", 2020, 2040}, dated{"ca", "root", 2020, 2040}
	for _, c := range []struct {
		chain []dated
		want  string
	}{
		{[]dated{leaf}, ""},
		{[]dated{{"worker", "ca", 2020, 2029}, issuer}, "it expired at 2029-01-01T00:00:00Z"},
		{[]dated{{"worker", "ca", 2031, 2040}}, "it isn't valid until 2031-01-01T00:00:00Z"},
		{[]dated{leaf, {"ca", "root", 2020, 2029}}, "its issuer expired at 2029-01-01T00:00:00Z"},
		{[]dated{leaf, {"stranger", "root", 2020, 2029}}, ""},
		{[]dated{leaf, issuer, {"root", "older root", 2020, 2029}}, ""},
	} {
		config, _ := loadChain(t, c.chain...)
		if got := Served(config).OutOfDate(newYear(2030)); got != c.want {
			t.Errorf("%v: got %q, want %q", c.chain, got, c.want)
		}
	}
}

func TestARenewalIsNoticedWithNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, file := loadChain(t, dated{"worker", "ca", 2020, 2029})
		writeChain(t, file, dated{"worker", "ca", 2020, 2040})
		if Served(config).OutOfDate(newYear(2030)) == "" {
			t.Error("the file was judged, and not the certificate that is still served")
		}
		time.Sleep(time.Minute + time.Second)
		if why := Served(config).OutOfDate(newYear(2030)); why != "" {
			t.Error(why)
		}
	})
}

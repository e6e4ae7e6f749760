package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestOnlyEveryWorkersBadCertificateFailsACall(t *testing.T) {
	start := func() *httptest.Server {
		w := httptest.NewTLSServer(answer(executed))
		t.Cleanup(w.Close)
		return w
	}
	misnamed := func() string { return strings.Replace(start().URL, "127.0.0.1", "localhost", 1) }
	sound, roots := start(), x509.NewCertPool()
	roots.AddCert(sound.Certificate())
	exec := func(urls ...string) error {
		c, err := New(Config{URLs: urls, TLS: &tls.Config{RootCAs: roots}, RetryFor: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, err = c.Tenant("a").Exec(t.Context(), "x")
		return err
	}
	first, second := misnamed(), misnamed()
	for range 20 {
		if err := exec(first, sound.URL, second); err != nil {
			t.Fatal(err)
		}
	}
	if err := exec(first, second); !errors.As(err, new(*tls.CertificateVerificationError)) || errors.Is(err, ErrOutcomeUnknown) {
		t.Fatal(err)
	}
}

package httpconn

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// certificateLife is how long a certificate is served before its files are read again, so that
// renewing it needs no restart.
const certificateLife = time.Minute

// LoadTLS returns the configuration for serving the certificate in two PEM files, or nil if neither is named.
func LoadTLS(certFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	if (certFile == "") != (keyFile == "") {
		return nil, errors.New("--tls-cert and --tls-key go together")
	}
	if certFile == "" {
		return nil, nil
	}
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	var mu sync.Mutex
	current, loaded := &first, time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(loaded) > certificateLife {
			loaded = time.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err != nil {
				logger.Warn("keeping the old TLS certificate", "error", err)
			} else {
				current = &renewed
			}
		}
		return current, nil
	}}, nil
}

// OutOfDate says why the dates of what a configuration from [LoadTLS] now serves make clients refuse it, or "".
// It judges the certificate and its issuer. Clients may have a way round those further up the chain.
func OutOfDate(config *tls.Config, now time.Time) string {
	if config == nil {
		return ""
	}
	served, _ := config.GetCertificate(nil) // it never fails, and finds a renewal that no client has asked for yet
	var issuer []byte
	for i, der := range served.Certificate[:min(len(served.Certificate), 2)] {
		which := [...]string{"it", "its issuer"}[i]
		switch cert, err := x509.ParseCertificate(der); {
		case err != nil || i > 0 && !bytes.Equal(cert.RawSubject, issuer):
			return ""
		case now.After(cert.NotAfter):
			return which + " expired at " + cert.NotAfter.Format(time.RFC3339)
		case now.Before(cert.NotBefore):
			return which + " isn't valid until " + cert.NotBefore.Format(time.RFC3339)
		default:
			issuer = cert.RawIssuer
		}
	}
	return ""
}

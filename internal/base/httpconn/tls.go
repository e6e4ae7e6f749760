package httpconn

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"

	"paddock/internal/base/certs"
)

// LoadTLS returns the configuration for serving the certificate in two PEM files, or nil if neither is named.
func LoadTLS(certFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	if (certFile == "") != (keyFile == "") {
		return nil, errors.New("--tls-cert and --tls-key go together")
	}
	if certFile == "" {
		return nil, nil
	}
	latest, err := certs.Follow(func() (*tls.Certificate, error) {
		cert, err := tls.LoadX509KeyPair(certFile, keyFile)
		return &cert, err
	}, func(err error) { logger.Warn("keeping the old TLS certificate", "error", err) })
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return latest(), nil }}, nil
}

// Served returns the certificate that a configuration from [LoadTLS] now serves, and its issuer.
// Clients may have a way round those further up the chain.
func Served(config *tls.Config) certs.Chain {
	if config == nil {
		return nil
	}
	served, _ := config.GetCertificate(nil) // it never fails, and finds a renewal that no client has asked for yet
	chain := certs.Chain{served.Leaf}
	if len(served.Certificate) > 1 {
		if issuer, err := x509.ParseCertificate(served.Certificate[1]); err == nil && bytes.Equal(issuer.RawSubject, served.Leaf.RawIssuer) {
			chain = append(chain, issuer)
		}
	}
	return chain
}

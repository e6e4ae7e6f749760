package httpconn

import (
	"crypto/tls"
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

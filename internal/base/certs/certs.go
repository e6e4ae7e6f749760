// Package certs follows the renewal of an operator's certificates, and judges their dates.
package certs

import (
	"crypto/x509"
	"sync"
	"time"
)

// rereadEvery is how long what was read is used, so that a renewal needs no restart.
const rereadEvery = time.Minute

// Follow loads a value, and returns a function that gives the latest. While a later load fails, as it may
// halfway through a renewal, that tells failed and gives the earlier value.
func Follow[T any](load func() (T, error), failed func(error)) (latest func() T, _ error) {
	current, err := load()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	loaded := time.Now()
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(loaded) > rereadEvery {
			loaded = time.Now()
			if renewed, err := load(); err != nil {
				failed(err)
			} else {
				current = renewed
			}
		}
		return current
	}, nil
}

// A Chain is a certificate, followed by those of its issuers that must be valid too.
type Chain []*x509.Certificate

// OutOfDate says why the chain's dates get it refused, or "".
func (c Chain) OutOfDate(now time.Time) string {
	for i, cert := range c {
		switch {
		case now.After(cert.NotAfter):
			return which(i) + " expired at " + cert.NotAfter.Format(time.RFC3339)
		case now.Before(cert.NotBefore):
			return which(i) + " isn't valid until " + cert.NotBefore.Format(time.RFC3339)
		}
	}
	return ""
}

// Expiring says which certificate of a valid chain is in the last tenth of its life, and its last 30 days, or "".
// Tools that renew certificates act before then.
func (c Chain) Expiring(now time.Time) string {
	if c.OutOfDate(now) != "" {
		return ""
	}
	for i, cert := range c {
		if cert.NotAfter.Sub(now) < min(cert.NotAfter.Sub(cert.NotBefore)/10, 30*24*time.Hour) {
			return which(i) + " expires at " + cert.NotAfter.Format(time.RFC3339)
		}
	}
	return ""
}

func which(i int) string {
	if i == 0 {
		return "it"
	}
	return "its issuer"
}

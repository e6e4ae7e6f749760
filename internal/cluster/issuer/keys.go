// Package issuer fetches an OpenID Connect provider's keys, and says what its tokens allow. It keeps nothing.
package issuer

import (
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"paddock/internal/base/outside"
)

const (
	maxAnswer    = 1 << 20
	maxKeysBytes = 32 << 10 // as the cluster record holds them
	minRSABits   = 2048
)

// Keys are an issuer's public keys for signatures.
type Keys struct {
	Set     string    `json:"set"`     // a JSON Web Key Set
	Fetched time.Time `json:"fetched"` // no later than the issuer gave it
}

func (k Keys) parse() []jose.JSONWebKey {
	var set jose.JSONWebKeySet
	_ = json.Unmarshal([]byte(k.Set), &set) // Fetch has made it, and with no keys every token is refused
	return set.Keys
}

// IDs lists the keys.
func (k Keys) IDs() []string {
	ids := []string{}
	for _, key := range k.parse() {
		ids = append(ids, key.KeyID)
	}
	return ids
}

// inTheClear says whether a URL has no TLS. It refuses one that anybody on the way could answer with keys of their own.
func inTheClear(text string) (bool, error) {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" || u.User != nil {
		return false, fmt.Errorf("%.200q is no URL like https://HOST/PATH", text)
	}
	address, _ := netip.ParseAddr(u.Hostname())
	if u.Scheme != "https" && (u.Scheme != "http" || !address.IsLoopback() && u.Hostname() != "localhost") {
		return false, fmt.Errorf("%.200q must begin with https://, unless it is on the worker's own machine", text)
	}
	return u.Scheme == "http", nil
}

// A boundedTransport cuts off long answers.
type boundedTransport struct{ inner http.RoundTripper }

func (t boundedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := t.inner.RoundTrip(r)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxAnswer)
	}
	return response, err
}

var client = &http.Client{
	Transport: boundedTransport{outside.NewTransport()},
	CheckRedirect: func(*http.Request, []*http.Request) error {
		return errors.New("it redirects, which might lead off TLS")
	},
}

// Fetch asks an issuer where its keys are, and returns those that can check a signature. now is the time of the call.
func Fetch(ctx context.Context, issuerURL string, now time.Time) (Keys, error) {
	local, err := inTheClear(issuerURL)
	if err != nil {
		return Keys{}, err
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), issuerURL)
	if err != nil {
		return Keys{}, fmt.Errorf("reading its /.well-known/openid-configuration: %w", err)
	}
	var found struct {
		Keys string `json:"jwks_uri"`
	}
	_ = provider.Claims(&found) // which leaves no URL if it fails
	if plain, err := inTheClear(found.Keys); err != nil || plain && !local {
		return Keys{}, fmt.Errorf("its jwks_uri, %.200q, is no URL with TLS", found.Keys)
	}
	listed, err := fetchSet(ctx, found.Keys)
	if err != nil {
		return Keys{}, fmt.Errorf("reading %s: %w", found.Keys, err)
	}
	set, err := usable(listed)
	return Keys{set, now.UTC()}, err
}

// fetchSet leaves each key unread, since one of an unknown type would fail the whole set.
func fetchSet(ctx context.Context, from string) ([]json.RawMessage, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, from, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	var set struct{ Keys []json.RawMessage }
	err = json.NewDecoder(response.Body).Decode(&set)
	return set.Keys, err
}

// usable returns the set of the public keys for signatures, without their certificates.
func usable(listed []json.RawMessage) (string, error) {
	var set jose.JSONWebKeySet
	for _, text := range listed {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) != nil || !key.IsPublic() || !key.Valid() || key.Use != "" && key.Use != "sig" {
			continue
		}
		if public, is := key.Key.(*rsa.PublicKey); !is || public.N.BitLen() >= minRSABits {
			set.Keys = append(set.Keys, jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID, Algorithm: key.Algorithm})
		}
	}
	text, err := json.Marshal(set)
	switch {
	case len(set.Keys) == 0:
		err = fmt.Errorf("it lists no public key for signatures of the kinds RSA, with %d bits or more, ECDSA or Ed25519", minRSABits)
	case len(text) > maxKeysBytes:
		err = fmt.Errorf("its keys take over %d bytes", maxKeysBytes)
	}
	return string(text), err
}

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
	"strings"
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

// A key is one of a set, and its JSON.
type key struct {
	jose.JSONWebKey
	text string // a part of the set's, so that to keep it takes no memory
}

func (k Keys) parse() (keys []key) {
	var set struct{ Keys []json.RawMessage }
	_ = json.Unmarshal([]byte(k.Set), &set) // Fetch has made it, and with no keys every token is refused
	for _, text := range set.Keys {
		var parsed jose.JSONWebKey
		if at := strings.Index(k.Set, string(text)); parsed.UnmarshalJSON(text) == nil {
			keys = append(keys, key{parsed, k.Set[at : at+len(text)]})
		}
	}
	return keys
}

// IDs lists the keys.
func (k Keys) IDs() []string {
	ids := []string{}
	for _, key := range k.parse() {
		ids = append(ids, key.KeyID)
	}
	return ids
}

// Has says whether the key of an [Identity] is among them.
func (k Keys) Has(key string) bool { return strings.Contains(k.Set, key) }

// Check refuses the keys of a new issuer, unless they can be used.
func (k Keys) Check() error {
	switch {
	case len(k.Set) > maxKeysBytes:
		return fmt.Errorf("its keys take over %d bytes", maxKeysBytes)
	case len(k.parse()) == 0:
		return fmt.Errorf("it lists no public key for signatures of the kinds RSA, with %d bits or more, ECDSA or Ed25519", minRSABits)
	}
	return nil
}

// Bounded returns the keys if the cluster record has room for them, and otherwise those of them that were known.
func (k Keys) Bounded(known Keys) Keys {
	if len(k.Set) <= maxKeysBytes {
		return k
	}
	var kept []json.RawMessage
	for _, key := range known.parse() {
		if k.Has(key.text) {
			kept = append(kept, json.RawMessage(key.text))
		}
	}
	return Keys{usable(kept), k.Fetched}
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

// Fetch asks an issuer where its keys are, and returns those that can check a signature, which may be none. now is the time of the call.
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
	return Keys{usable(listed), now.UTC()}, nil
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
	var set struct{ Keys json.RawMessage }
	if err := json.NewDecoder(response.Body).Decode(&set); err != nil {
		return nil, err
	}
	var keys []json.RawMessage
	if json.Unmarshal(set.Keys, &keys) != nil {
		return nil, errors.New(`its answer has no list named "keys"`)
	}
	return keys, nil
}

// usable returns the set of the public keys for signatures, without their certificates.
func usable(listed []json.RawMessage) string {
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
	text, _ := json.Marshal(set) // of keys that have just been read
	return string(text)
}

// Package kms has tenants' keys wrapped and unwrapped by a master key, which a URL names: in Vault, in AWS KMS, or in a file.
//
// Its callers close a tenant for an error that is [Refused], so only a service's own word about a key gives one. A lapsed
// credential, a throttle, a gateway's error page and silence are all ordinary errors.
package kms

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"paddock/internal/base/crypt"
	"paddock/internal/base/outside"
)

var (
	// ErrDenied means that the master key is disabled or deleted, or that a policy forbids its use.
	ErrDenied = errors.New("the key service denies the master key")
	// ErrRetired is [ErrDenied] for only the version of the master key that wrapped this key.
	ErrRetired = errors.New("the key service has retired that version of the master key")
	// ErrWrong means that the master key isn't the one that wrapped this key, or that the wrapped key has been changed.
	ErrWrong = errors.New("the master key doesn't open it")
)

// Refused says whether an error will come again until somebody acts.
func Refused(err error) bool {
	return errors.Is(err, ErrDenied) || errors.Is(err, ErrRetired) || errors.Is(err, ErrWrong)
}

// idleConnections to one service are kept, so that a burst of wakes makes no handshakes.
const idleConnections = 64

func configure(t *http.Transport) {
	outside.Configure(t)
	t.MaxIdleConnsPerHost = idleConnections
}

// DefaultRate is a fifth of the quota that AWS KMS gives an account in most regions.
const DefaultRate = 2000

// A URL names a master key.
type URL struct {
	Scheme string
	// Rate is how many calls a second the whole cluster may make to the service, or 0 for a file.
	Rate int

	key     string
	options url.Values
}

var schemes = map[string]struct {
	options []string
	open    func(context.Context, url.Values) (service, error)
}{
	"hashivault": {[]string{"engine", "rate"}, openVault},
	"awskms":     {[]string{"region", "endpoint", "rate"}, openAWS},
	"file":       {nil, func(context.Context, url.Values) (service, error) { return files{}, nil }},
}

// Parse checks a URL, and calls nobody.
func Parse(text string) (u URL, err error) {
	scheme, rest, _ := strings.Cut(text, "://")
	key, query, _ := strings.Cut(rest, "?")
	u = URL{Scheme: scheme, key: key}
	if scheme != "file" {
		u.key, u.Rate = strings.TrimPrefix(key, "/"), DefaultRate
	}
	known, ok := schemes[scheme]
	if !ok || u.key == "" || len(text) > 500 || scheme == "file" && key[0] != '/' || scheme == "hashivault" && !vaultKey.MatchString(u.key) {
		return u, fmt.Errorf("%.100q names no master key: give hashivault://NAME, awskms://ID, awskms://alias/NAME, awskms:///ARN or file:///PATH", text)
	}
	if u.options, err = url.ParseQuery(query); err != nil {
		return u, fmt.Errorf("the options of %.100q: %w", text, err)
	}
	for name := range u.options {
		if !slices.Contains(known.options, name) {
			return u, fmt.Errorf("%s:// has no option %.40q; it has %q", scheme, name, known.options)
		}
	}
	if u.options.Has("rate") {
		if u.Rate, err = strconv.Atoi(u.options.Get("rate")); err != nil || u.Rate < 1 {
			return u, errors.New("rate must be a whole number of calls a second, above 0")
		}
		u.options.Del("rate")
	}
	if u.options.Get("engine") == defaultEngine {
		u.options.Del("engine")
	}
	if region := regionOf(u.key); scheme == "awskms" && region != "" && !u.options.Has("region") {
		u.options.Set("region", region)
	}
	return u, nil
}

// Service is the same for the URLs whose calls go to one place.
func (u URL) Service() string { return u.Scheme + "?" + u.options.Encode() }

// Same says whether two URLs name one master key in the same way, whatever their rates.
func Same(a, b string) bool {
	u, uErr := Parse(a)
	v, vErr := Parse(b)
	return uErr == nil && vErr == nil && u.key == v.key && u.Service() == v.Service()
}

type service interface {
	wrap(ctx context.Context, key string, secret []byte) ([]byte, error)
	unwrap(ctx context.Context, key string, wrapped []byte) ([]byte, Version, error)
}

// A Client keeps its connections to services. The zero Client is ready, and it is safe for concurrent use.
type Client struct {
	mu       sync.Mutex
	services map[string]service
}

func (c *Client) service(ctx context.Context, u URL) (s service, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s = c.services[u.Service()]; s != nil {
		return s, nil
	}
	if s, err = schemes[u.Scheme].open(ctx, u.options); err != nil {
		return nil, err
	}
	if c.services == nil {
		c.services = map[string]service{}
	}
	c.services[u.Service()] = s
	return s, nil
}

// Wrap makes two calls, since it returns only what it has seen unwrapped again.
func (c *Client) Wrap(ctx context.Context, u URL, key *crypt.Key) (wrapped []byte, by Version, _ error) {
	s, err := c.service(ctx, u)
	if err != nil {
		return nil, "", err
	}
	if wrapped, err = s.wrap(ctx, u.key, key.Secret()); err == nil {
		_, by, err = c.Unwrap(ctx, u, wrapped, key.ID())
	}
	return wrapped, by, err
}

// Unwrap returns the key with that id, and no other.
func (c *Client) Unwrap(ctx context.Context, u URL, wrapped []byte, id crypt.KeyID) (*crypt.Key, Version, error) {
	s, err := c.service(ctx, u)
	if err != nil {
		return nil, "", err
	}
	secret, by, err := s.unwrap(ctx, u.key, wrapped)
	if err != nil {
		return nil, "", err
	}
	if key, err := crypt.KeyOf(secret); err == nil && key.ID() == id {
		return key, by, nil
	}
	return nil, "", fmt.Errorf("%w: it gave another key", ErrWrong)
}

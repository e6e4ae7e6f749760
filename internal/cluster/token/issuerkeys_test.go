package token

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/cluster/issuer"
)

// A provider has had one key, which is in its ring, and has signed its token.
type provider struct {
	withdrawn, down atomic.Bool
	ring            Ring
	token           string
}

func newProvider(t *testing.T) *provider {
	p, key := new(provider), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public, _ := jose.JSONWebKey{Key: key.Public()}.MarshalJSON()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case p.down.Load():
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path != "/keys":
			fmt.Fprintf(w, `{"issuer": "http://%s", "jwks_uri": "http://%[1]s/keys"}`, r.Host)
		case p.withdrawn.Load():
			fmt.Fprint(w, `{"keys": []}`)
		default:
			fmt.Fprintf(w, `{"keys": [%s]}`, public)
		}
	}))
	t.Cleanup(server.Close)
	made := time.Now().Add(-time.Minute)
	keys, err := issuer.Fetch(t.Context(), server.URL, made)
	if err == nil {
		p.token, err = jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
			"iss": server.URL, "aud": "paddock", "sub": "ann", "org": "acme", "iat": made.Unix(), "exp": made.Unix() + 3600,
		}).SignedString(key)
	}
	if err != nil {
		t.Fatal(err)
	}
	p.ring.Issuers = []Issuer{{Issuer: api.Issuer{URL: server.URL, Audience: "paddock", TenantClaim: "org"}, ID: 1, Keys: keys}}
	return p
}

// start returns the authority of a worker that has just started.
func (p *provider) start() *Authority {
	a := authority(&p.ring)
	a.SetRing(p.ring)
	return a
}

// age makes a worker's last fetch so much older.
func age(a *Authority, by time.Duration) {
	last := a.fetches.of(1)
	last.began, last.ended = last.began-by, last.ended-by
	a.fetches.last.Store(1, last)
}

func TestAWorkerThatStartsAsksTheIssuerBeforeItTrustsStoredKeys(t *testing.T) {
	p := newProvider(t)
	p.withdrawn.Store(true)
	a := p.start()
	if _, err := a.CheckNow([]byte(p.token)); !errors.Is(err, ErrNewer) {
		t.Errorf("before any fetch it got %v", err)
	}
	a.FetchKeys(t.Context())
	expect(t, a, p.token, false)

	p.down.Store(true)
	a = p.start()
	expect(t, a, p.token, true)
	a.FetchKeys(t.Context())
	p.down.Store(false)
	age(a, retryAfter+time.Second)
	a.FetchKeys(t.Context())
	expect(t, a, p.token, false)
}

func TestWithdrawingTheLastKeyEndsItsTokensAndTheirWork(t *testing.T) {
	p := newProvider(t)
	a := p.start()
	a.FetchKeys(t.Context())
	claims, err := a.Check(t.Context(), []byte(p.token))
	if err != nil {
		t.Fatal(err)
	}
	export, stop := a.While(t.Context(), claims.Source)
	defer stop()
	age(a, 5*time.Minute-FetchEvery-fetchLimit)
	if a.FetchKeys(t.Context()); export.Err() != nil {
		t.Error("a fetch of the same keys has ended the work")
	}

	p.withdrawn.Store(true)
	age(a, 5*time.Minute-FetchEvery-fetchLimit)
	a.FetchKeys(t.Context())
	expect(t, a, p.token, false)
	if err := a.Recheck(claims.Source); api.CodeOf(err) != api.Unauthorized || !errors.Is(context.Cause(export), ErrEnded) {
		t.Errorf("the recheck gave %v, and the work has %v", err, context.Cause(export))
	}
}

func TestACutoffEndsATokenThatIsInTheCache(t *testing.T) {
	p := newProvider(t)
	a := p.start()
	expect(t, a, p.token, true)
	p.ring.CutOff(func(Issuer) bool { return true }, call.EpochAt(time.Now()))
	a.SetRing(p.ring)
	expect(t, a, p.token, false)
}

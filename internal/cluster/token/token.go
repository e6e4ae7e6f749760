// Package token issues and checks the bearer tokens of tenants, monitors and the administrator.
//
// Tenants' and monitors' tokens are JWTs signed with Ed25519. Whether a tenant's token was revoked,
// or belongs to an earlier tenant of the same name, is for the tenant's writer to say.
package token

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/stack"
)

const (
	cacheSize = 1 << 18
	maxKeys   = 1 << 10
	maxLength = 1024
)

// Claims are what a valid token allows. Exactly one of Grant.Admin, Monitor and Tenant is set, or else
// Named is, and Grant.Admin then says only whether the token may run SQL.
type Claims struct {
	call.Grant
	Monitor bool // may read metrics and the fleet's state
	Tenant  string
	Named   *Named
	Expires int64 // Unix seconds, or 0 for never
}

// payload is a JWT's content.
type payload struct {
	jwt.RegisteredClaims        // the subject is the tenant's name
	Access               string `json:"a"`
	TenantID             []byte `json:"tid,omitempty"`
	Epoch                uint64 `json:"epoch,omitempty"`
}

// The values of payload.Access.
const (
	readWrite = "rw"
	readOnly  = "ro"
	monitor   = "monitor"
)

// verified is a token whose signature is good. It may have expired, or been rotated out.
type verified struct {
	Claims
	number int // of its key, the admin token's generation, or a named token's id
	named  bool
}

// An Authority issues and checks one cluster's tokens. It is safe for concurrent use.
type Authority struct {
	// Clock is the cluster's, by which tokens expire. It is set before any use, and nil means this machine's.
	Clock *clock.Clock

	secret []byte
	ring   atomic.Pointer[Ring]
	stored refresher
	cache  *hint.Cache[[sha256.Size]byte, verified] // checking a signature costs half as much as a commit
	keys   *hint.Cache[int, ed25519.PrivateKey]     // and deriving its key as much again
}

// New returns an authority with the zero Ring. It calls refresh for the latest ring when it meets
// an admin token that is newer than its own.
func New(secret []byte, refresh func(context.Context) (Ring, error)) *Authority {
	a := &Authority{secret: secret, cache: hint.New[[sha256.Size]byte, verified](cacheSize), keys: hint.New[int, ed25519.PrivateKey](maxKeys)}
	a.stored.read, a.stored.turn = refresh, make(chan struct{}, 1)
	a.SetRing(Ring{})
	return a
}

// SetRing puts a new ring in force.
func (a *Authority) SetRing(r Ring) { a.ring.Store(&r) }

// Admin returns the admin token of the given generation.
func (a *Authority) Admin(generation int) string { return AdminAt(a.secret, generation) }

// Issue returns a tenant's or a monitor's token, signed with the given key.
func (a *Authority) Issue(key int, c Claims) (string, error) {
	p := payload{Access: monitor}
	if !c.Monitor {
		p.Access, p.Subject, p.TenantID, p.Epoch = readWrite, c.Tenant, c.ID[:], c.Epoch
		if c.ReadOnly {
			p.Access = readOnly
		}
	}
	if c.Expires != 0 {
		p.ExpiresAt = jwt.NewNumericDate(time.Unix(c.Expires, 0))
	}
	t := jwt.NewWithClaims(jwt.SigningMethodEdDSA, p)
	t.Header["kid"] = strconv.Itoa(key)
	return t.SignedString(signingKey(a.secret, key))
}

// ErrNewer means that an admin or a named token is genuine, but only storage can say whether it is valid.
var ErrNewer = errors.New("the token is newer than this worker's keys")

// Check returns what the token allows. It keeps no reference to text.
func (a *Authority) Check(ctx context.Context, text []byte) (Claims, error) {
	claims, err := a.CheckNow(text)
	if !errors.Is(err, ErrNewer) {
		return claims, err
	}
	ring, failure := a.stored.latest(ctx)
	if failure != nil {
		if claims, err = a.CheckNow(text); errors.Is(err, ErrNewer) { // or else the news came another way
			err = api.Errorf(api.Unavailable, "%v, and storage hasn't confirmed it: %v", err, failure)
		}
		return claims, err
	}
	if claims, err = a.check(text, &ring); errors.Is(err, ErrNewer) {
		err = errRotated(&ring)
		if bytes.HasPrefix(text, []byte(namedPrefix)) {
			err = api.Errorf(api.Unauthorized, "the named token was revoked")
		}
	}
	return claims, err
}

// CheckNow is [Authority.Check] for a caller that can't wait. Where that would, it returns [ErrNewer].
func (a *Authority) CheckNow(text []byte) (Claims, error) { return a.check(text, a.ring.Load()) }

func (a *Authority) check(text []byte, ring *Ring) (Claims, error) {
	sum := sha256.Sum256(text)
	v, ok := a.cache.Get(sum)
	if !ok {
		var err error
		if v, err = a.verifyAside(string(text)); err != nil {
			return Claims{}, api.Errorf(api.Unauthorized, "the token is not valid for this cluster: %v", err)
		}
		a.cache.Put(sum, v)
	}
	if v.named {
		claims, inForce := ring.claimsOf(v.number)
		if !inForce {
			return claims, ErrNewer
		}
		return claims, nil
	}
	switch {
	case v.Admin && v.number > ring.Admin:
		return Claims{}, ErrNewer
	case v.Admin && v.number < ring.Admin:
		return Claims{}, errRotated(ring)
	case !v.Admin && !ring.accepts(v.number):
		return Claims{}, api.Errorf(api.Unauthorized, "the token's key, %d, was retired: ask for a new token", v.number)
	case v.Expires != 0 && a.Clock.Now().Unix() >= v.Expires:
		return Claims{}, api.Errorf(api.Unauthorized, "the token expired at %s: ask for a new one",
			time.Unix(v.Expires, 0).UTC().Format(time.RFC3339))
	}
	return v.Claims, nil
}

func errRotated(ring *Ring) error {
	return api.Errorf(api.Unauthorized, "the admin token was rotated: on a node, "+
		"`paddock admin-token --generation %d` prints the current one", ring.Admin)
}

// verifyAside is verify, which needs twice the stack that a connection otherwise does.
func (a *Authority) verifyAside(text string) (v verified, err error) {
	stack.Aside(func() { v, err = a.verify(text) })
	return v, err
}

func (a *Authority) verify(text string) (v verified, err error) {
	if len(text) > maxLength {
		return v, errors.New("it is too long")
	}
	if strings.HasPrefix(text, adminPrefix) {
		if strings.HasPrefix(text, namedPrefix) {
			v.number, v.named = a.namedID(text)
		} else {
			v.number, v.Admin = adminGeneration(a.secret, text)
		}
		if !v.Admin && !v.named {
			return v, errors.New("it wasn't made from this cluster's secret")
		}
		return v, nil
	}
	var p payload
	t, parts, err := jwt.NewParser(jwt.WithStrictDecoding()).ParseUnverified(text, &p) // Check looks at the expiry each time
	if err != nil {
		return v, err
	}
	id, _ := t.Header["kid"].(string)
	if v.number, err = strconv.Atoi(id); err != nil {
		return v, errors.New("it names no key")
	}
	if !a.signed(v.number, parts[0]+"."+parts[1], parts[2]) {
		return v, jwt.ErrTokenSignatureInvalid
	}
	v.Claims, err = p.claims()
	return v, err
}

// signed says whether the key made the signature. Ed25519 gives a message only one, and to make
// that again takes under half as long as to verify it.
func (a *Authority) signed(number int, message, signature string) bool {
	key, ok := a.keys.Get(number)
	if !ok {
		key = signingKey(a.secret, number)
		a.keys.Put(number, key)
	}
	return hmac.Equal(base64.RawURLEncoding.AppendEncode(nil, ed25519.Sign(key, []byte(message))), []byte(signature))
}

func (p *payload) claims() (c Claims, err error) {
	if p.ExpiresAt != nil {
		c.Expires = p.ExpiresAt.Unix()
	}
	switch {
	case p.Access == monitor:
		c.Monitor = true
	case (p.Access == readWrite || p.Access == readOnly) && lease.ValidName(p.Subject) && len(p.TenantID) == len(c.ID):
		c.Tenant, c.ID, c.Epoch, c.ReadOnly = p.Subject, lease.TenantID(p.TenantID), p.Epoch, p.Access == readOnly
	default:
		return c, errors.New("it names no tenant")
	}
	return c, nil
}

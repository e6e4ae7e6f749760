// Package token issues and checks the bearer tokens of tenants, monitors and the administrator.
//
// Tenants' and monitors' tokens are JWTs signed with Ed25519. Whether a tenant's token was revoked,
// or belongs to an earlier tenant of the same name, is for the tenant's writer to say.
package token

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/clusterid"
	"paddock/internal/base/hint"
	"paddock/internal/base/lease"
	"paddock/internal/base/rights"
	"paddock/internal/base/stack"
	"paddock/internal/cluster/issuer"
)

const (
	cacheSize = 1 << 18
	maxKeys   = 1 << 10
	maxLength = api.MaxToken
)

// Claims are what a valid token allows. Exactly one of Grant.Admin, Monitor and Tenant is set, or else
// Named is, and Grant.Admin then says only whether the token may run SQL.
type Claims struct {
	call.Grant
	Monitor    bool // may read metrics and the fleet's state
	Tenant     string
	Changes    bool // may read that tenant's history
	Past       bool // may use its read-only names
	Named      *Named
	PatienceMS int64 // only to be issued: see [patience.OfToken]
	Expires    int64 // Unix seconds, or 0 for never
}

// payload is a JWT's content.
type payload struct {
	PatienceMS           int64  `json:"patience,omitempty"` // first, where [patience.OfToken] looks
	jwt.RegisteredClaims        // the subject is the tenant's name
	Access               string `json:"a"`
	TenantID             []byte `json:"tid,omitempty"`
	Epoch                uint64 `json:"epoch,omitempty"`
	Changes              bool   `json:"changes,omitempty"`
	Past                 bool   `json:"past,omitempty"`

	// These come only with an access that begins with [narrow].
	Holder string   `json:"for,omitempty"` // the grant's subject
	Issued uint64   `json:"since,omitempty"`
	Allow  []string `json:"allow,omitempty"`
}

// The values of payload.Access.
const (
	readWrite = "rw"
	readOnly  = "ro"
	rebuild   = "rebuild" // no flag beside readWrite, which 0.5.0 would ignore
	monitor   = "monitor"
	proxy     = "proxy"

	// narrow goes before the access of a token with a subject or a list of rights. So 0.5.0, which would heed neither, refuses it.
	narrow = "narrow-"
)

// An Authority issues and checks one cluster's tokens. It is safe for concurrent use.
type Authority struct {
	// Clock is the cluster's, by which tokens expire. It is set before any use, and nil means this machine's.
	Clock *clock.Clock
	// Sure, if it is set before any use, says whether the ring can be taken to have every revocation. While it doesn't, refresh must not succeed.
	Sure func() bool
	// KeyOf returns what another cluster with this one's secret derives its tokens from. A ring with [Origin]s needs it set before any use.
	KeyOf func(clusterid.ID) []byte

	// Fetched, if it is set before any use, hears of each fetch of an issuer's keys. It must not block.
	Fetched func(from *Issuer, keys issuer.Keys, err error)

	secret  []byte
	fetches fetches
	ring    atomic.Pointer[Ring]
	stored  refresher
	watches sync.Map                                 // of *watch
	cache   *hint.Cache[[sha256.Size]byte, verified] // checking a signature costs half as much as a commit
	keys    *hint.Cache[keyName, ed25519.PrivateKey] // and deriving its key as much again
}

// verified is what a genuine token says, for as long as the ring gives its key the same origin, or its issuer has the same keys.
type verified struct {
	Claims
	origin clusterid.ID
	keys   string
}

func (a *Authority) stillHolds(v *verified, ring *Ring) bool {
	if v.Source.Kind != call.IssuedToken {
		return v.origin == ring.origin(v.Source)
	}
	from := ring.issuer(v.Source.Number)
	return from != nil && a.KeysOf(from).Set == v.keys && v.Issued >= from.Cutoff
}

type keyName struct {
	number int
	origin clusterid.ID
}

// New returns an authority with the zero Ring, for the cluster whose [clusterid.ID.Key] is secret.
// It calls refresh for the latest ring when it meets
// a token that may be newer than its own.
func New(secret []byte, refresh func(context.Context) (Ring, error)) *Authority {
	a := &Authority{secret: secret, cache: hint.New[[sha256.Size]byte, verified](cacheSize), keys: hint.New[keyName, ed25519.PrivateKey](maxKeys)}
	a.fetches.began = clock.Uptime()
	a.stored.read, a.stored.turn = refresh, make(chan struct{}, 1)
	a.SetRing(Ring{})
	return a
}

// SetRing puts a new ring in force.
func (a *Authority) SetRing(r Ring) {
	a.ring.Store(&r)
	a.lookAtAll()
}

// Admin returns the admin token of the given generation.
func (a *Authority) Admin(generation int) string { return AdminAt(a.secret, generation) }

// Issue returns a tenant's or a monitor's token, signed with the given key.
func (a *Authority) Issue(key int, c Claims) (string, error) {
	p := payload{Access: monitor, PatienceMS: c.PatienceMS}
	if !c.Monitor {
		p.Access, p.Subject, p.TenantID, p.Epoch, p.Changes = readWrite, c.Tenant, c.ID[:], c.Epoch, c.Changes
		p.Past = c.Past
		if c.ReadOnly {
			p.Access = readOnly
		} else if c.Rebuilds {
			p.Access = rebuild
		}
		if c.Subject != "" || c.Rights != rights.Full {
			p.Access, p.Holder, p.Issued, p.Allow = narrow+p.Access, c.Subject, c.Issued, c.Rights.Texts()
		}
		if c.Rights == rights.None { // which would be read back as full rights
			return "", api.Errorf(api.BadRequest, "the token would allow nothing")
		}
	}
	if c.Expires != 0 {
		p.ExpiresAt = jwt.NewNumericDate(time.Unix(c.Expires, 0))
	}
	text, err := p.sign(a.secret, key)
	if len(text) > maxLength {
		return "", api.Errorf(api.BadRequest, "the token would have over %d bytes: name fewer tables", maxLength)
	}
	return text, err
}

// FirstProxy returns a token for a new cluster's proxies, which can be made before the cluster runs. It is like a
// named one with only that scope, and ends when the first key is retired.
func FirstProxy(secret []byte) string {
	text, _ := payload{Access: proxy}.sign(secret, 0) // it fails only for a key of another type
	return text
}

func (p payload) sign(secret []byte, key int) (string, error) {
	t := jwt.NewWithClaims(jwt.SigningMethodEdDSA, p)
	t.Header["kid"] = strconv.Itoa(key)
	return t.SignedString(signingKey(secret, key))
}

// ErrNewer means that a token is genuine, but only storage can say whether it is valid. Or only its issuer can.
var ErrNewer = errors.New("this worker's keys may be too old to judge the token")

// Check returns what the token allows. It keeps no reference to text.
func (a *Authority) Check(ctx context.Context, text []byte) (Claims, error) {
	claims, err := a.CheckNow(text)
	if !errors.Is(err, ErrNewer) {
		return claims, err
	}
	_, _, err = a.check(text, a.ring.Load())
	if unknown, is := errors.AsType[*unknownKeyError](err); is {
		late := a.fetchFor(ctx, unknown)
		if claims, _, err = a.check(text, a.ring.Load()); err != nil || !a.Unsure() {
			if errors.As(err, &unknown) && late != nil {
				err = late
			}
			return claims, err
		}
	}
	ring, failure := a.stored.latest(ctx)
	if failure != nil {
		if claims, err = a.CheckNow(text); errors.Is(err, ErrNewer) { // or else the news came another way
			err = api.Errorf(api.Unavailable, "%v, and storage hasn't confirmed it: %v", err, failure)
		}
		return claims, err
	}
	claims, _, err = a.check(text, &ring)
	return claims, err
}

// CheckNow is [Authority.Check] for a caller that can't wait. Where that would, it returns [ErrNewer].
func (a *Authority) CheckNow(text []byte) (Claims, error) {
	unsure := a.Unsure() // before the ring is loaded
	claims, early, err := a.check(text, a.ring.Load())
	if early || err == nil && unsure {
		return Claims{}, ErrNewer
	}
	return claims, err
}

// Unsure says whether the ring may be an old one: from the worker's disk, or from before it was cut off.
func (a *Authority) Unsure() bool { return a.Sure != nil && !a.Sure() }

// CheckUnsure checks a token by the ring at hand, however old. It is for calls that an operator needs to bring storage back.
func (a *Authority) CheckUnsure(text []byte) (Claims, error) {
	claims, _, err := a.check(text, a.ring.Load())
	return claims, err
}

// Recheck refuses a token that has ended since it was checked, here or by another worker.
func (a *Authority) Recheck(s call.Source) error {
	if ring := a.ring.Load(); ring.Version > s.Checked || slices.Contains(ring.overruled, call.Source{Kind: s.Kind, Number: s.Number}) {
		return cmp.Or(ring.Check(s), a.checkExpiry(s), a.CheckKey(s))
	}
	return cmp.Or(a.checkExpiry(s), a.CheckKey(s))
}

func (a *Authority) checkExpiry(s call.Source) error {
	if s.Expires != 0 && a.Clock.Now().Unix() >= s.Expires {
		return api.Errorf(api.Unauthorized, "the token expired at %s: ask for a new one", time.Unix(s.Expires, 0).UTC().Format(time.RFC3339))
	}
	return nil
}

// check also says whether a later ring could lift its refusal.
func (a *Authority) check(text []byte, ring *Ring) (_ Claims, early bool, err error) {
	sum := sha256.Sum256(text)
	known, ok := a.cache.Get(sum)
	if !ok || !a.stillHolds(&known, ring) {
		if known, err = a.verifyAside(string(text), ring); err != nil {
			_, early = errors.AsType[*unknownKeyError](err)
			return Claims{}, early || errors.Is(err, errNoIssuer) && a.Unsure(), invalidError{err}
		}
		known.origin = ring.origin(known.Source)
		a.cache.Put(sum, known)
	}
	c := known.Claims
	if early, err := ring.judge(c.Source); err != nil {
		return Claims{}, early, err
	}
	if err := a.checkExpiry(c.Source); err != nil {
		return Claims{}, false, err
	}
	if c.Source.Kind == call.NamedToken {
		c.takeScopes(ring.named(c.Source.Number))
	}
	if c.Source.Checked = ring.Version; c.Tenant == "" {
		c.Source.Token = c.Who()
	}
	return c, false, nil
}

// verifyAside is verify, which needs twice the stack that a connection otherwise does.
func (a *Authority) verifyAside(text string, ring *Ring) (v verified, err error) {
	stack.Aside(func() {
		if v.Claims, err = a.verify(text, ring); err == nil || len(text) > maxLength {
			return
		}
		if issued, is := issuer.Read(text); is { // none of the cluster's own names an issuer
			v, err = a.verifyIssued(issued, ring)
		}
	})
	return v, err
}

// An invalidError is an [api.Error] that keeps its cause.
type invalidError struct{ cause error }

func (e invalidError) Error() string { return e.Unwrap()[0].Error() }

func (e invalidError) Unwrap() []error {
	return []error{api.Errorf(api.Unauthorized, "the token is not valid for this cluster: %v", e.cause), e.cause}
}

// verify checks the signature of one of the cluster's own tokens. It may have expired, or been rotated out.
func (a *Authority) verify(text string, ring *Ring) (c Claims, err error) {
	if len(text) > maxLength {
		return c, errors.New("it is too long")
	}
	if strings.HasPrefix(text, adminPrefix) {
		var genuine bool
		if strings.HasPrefix(text, namedPrefix) {
			c.Source.Kind = call.NamedToken
			c.Source.Number, genuine = a.namedID(text)
		} else {
			c.Source.Kind, c.Admin = call.AdminToken, true
			c.Source.Number, genuine = adminGeneration(a.secret, text)
		}
		if !genuine {
			return Claims{}, errors.New("it wasn't made from this cluster's secret and id")
		}
		return c, nil
	}
	var p payload
	t, parts, err := jwt.NewParser(jwt.WithStrictDecoding()).ParseUnverified(text, &p) // Check looks at the expiry each time
	if err != nil {
		return c, err
	}
	id, _ := t.Header["kid"].(string)
	key, err := strconv.Atoi(id)
	if err != nil || p.Issuer != "" {
		return c, errors.New("it names no key")
	}
	source := call.Source{Kind: call.SigningKey, Number: key}
	if !a.signed(keyName{key, ring.origin(source)}, parts[0]+"."+parts[1], parts[2]) {
		return c, jwt.ErrTokenSignatureInvalid
	}
	c, err = p.claims()
	source.Expires = c.Expires
	c.Source = source
	return c, err
}

// signed says whether the key made the signature. Ed25519 gives a message only one, and to make
// that again takes under half as long as to verify it.
func (a *Authority) signed(name keyName, message, signature string) bool {
	key, ok := a.keys.Get(name)
	if !ok {
		secret := a.secret
		if name.origin != (clusterid.ID{}) {
			secret = a.KeyOf(name.origin)
		}
		key = signingKey(secret, name.number)
		a.keys.Put(name, key)
	}
	return hmac.Equal(base64.RawURLEncoding.AppendEncode(nil, ed25519.Sign(key, []byte(message))), []byte(signature))
}

func (p *payload) claims() (c Claims, err error) {
	if p.ExpiresAt != nil {
		c.Expires = p.ExpiresAt.Unix()
	}
	if access, is := strings.CutPrefix(p.Access, narrow); is {
		p.Access, c.Subject, c.Issued = access, p.Holder, p.Issued
	}
	if len(p.Allow) > 0 {
		if c.Rights, err = rights.Parse(p.Allow); err != nil {
			return c, err
		}
	}
	switch {
	case p.Access == monitor:
		c.Monitor = true
	case p.Access == proxy:
		c.Named = &Named{NamedToken: api.NamedToken{Name: "(first proxy)", Scopes: []api.Scope{api.ScopeProxy}}}
	case (p.Access == readWrite || p.Access == readOnly || p.Access == rebuild) && lease.ValidName(p.Subject) && len(p.TenantID) == len(c.ID):
		c.Tenant, c.ID, c.Epoch, c.ReadOnly = p.Subject, lease.TenantID(p.TenantID), p.Epoch, p.Access == readOnly
		c.Changes, c.Past, c.Rebuilds = p.Changes, p.Past, p.Access == rebuild
	default:
		return c, errors.New("it names no tenant")
	}
	return c, nil
}

// ErrNeeds refuses a named token that lacks a scope.
func ErrNeeds(scope api.Scope) error {
	if scope == "" {
		return api.Errorf(api.Forbidden, "this call needs the admin token")
	}
	return api.Errorf(api.Forbidden, "this call needs the admin token, or a named one with the scope %q", scope)
}

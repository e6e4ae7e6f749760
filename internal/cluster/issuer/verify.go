package issuer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/rights"
)

// algorithms all need a private key. Under any other, whoever has an issuer's public key could make its tokens.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

const (
	// maxAhead is how far an issuer's clock may be ahead. For so long, a token may outlast a revocation.
	maxAhead = time.Minute
	maxText  = 255
	// lastSecond is that of the year 9999. Later times would overflow.
	lastSecond = 253402300799
)

// Check refuses an issuer's description that can't work, or contradicts itself.
func Check(i api.Issuer) error {
	_, badURL := inTheClear(i.URL)
	_, badRights := rights.Parse(i.Allow)
	limited := i.Allow != nil || i.RightsClaim != ""
	switch {
	case badURL != nil, badRights != nil:
		return cmp.Or(badURL, badRights)
	case max(len(i.URL), len(i.Audience), len(i.TenantClaim), len(i.RightsClaim), len(i.ScopeClaim)) > maxText:
		return fmt.Errorf("a URL, an audience or a claim's name can have at most %d bytes", maxText)
	case i.Audience == "":
		return errors.New("give the audience, or else a token that was made for any other service would do")
	case (i.TenantClaim == "") == (i.ScopeClaim == ""):
		return errors.New("give either the claim that names a tenant, or the one that lists an operator's scopes. For both, add the issuer twice, with two audiences")
	case i.TenantClaim != "" && len(i.Scopes) > 0, i.ScopeClaim != "" && (limited || i.Schema):
		return errors.New("rights go only with a tenant's claim, and scopes only with a claim of scopes")
	case i.Schema && limited:
		return errors.New("a token that can change the schema can do anything, so its rights can't be limited")
	case i.ScopeClaim != "" && (len(i.Scopes) == 0 || slices.ContainsFunc(i.Scopes, func(s api.Scope) bool { return !slices.Contains(api.Scopes(), s) })):
		return fmt.Errorf("say which of the scopes %v the issuer may give", api.Scopes())
	}
	return nil
}

// A Token is what some text says of itself, before anything has been checked.
type Token struct {
	text, keyID, algorithm string
	// The names of claims are case-sensitive, and those of a struct's fields would not be.
	claims   jwt.MapClaims
	issuer   string
	audience []string
}

// Read says whether text is a JWT that names an issuer.
func Read(text string) (t Token, is bool) {
	t.claims = jwt.MapClaims{}
	parsed, _, err := jwt.NewParser(jwt.WithJSONNumber()).ParseUnverified(text, t.claims)
	if err != nil {
		return t, false
	}
	t.text, t.algorithm = text, parsed.Method.Alg()
	t.keyID, _ = parsed.Header["kid"].(string)
	t.issuer, _ = t.claims.GetIssuer()
	t.audience, _ = t.claims.GetAudience()
	return t, t.issuer != ""
}

// time reads a claim, and says whether it is a number of seconds. One that is absurd comes out as [lastSecond], or 0.
func (t Token) time(claim string) (time.Time, bool) {
	seconds, err := strconv.ParseFloat(fmt.Sprint(t.claims[claim]), 64) // some issuers put it in quotes
	if err != nil || math.IsNaN(seconds) {
		return time.Time{}, false
	}
	return time.Unix(int64(min(max(seconds, 0), lastSecond)), 0), true
}

// IsFor says whether the token names that issuer and its audience.
func (t Token) IsFor(i api.Issuer) bool {
	return t.issuer == i.URL && slices.Contains(t.audience, i.Audience)
}

func (t Token) String() string {
	return fmt.Sprintf("the issuer %.200q and the audience %.200q", t.issuer, strings.Join(t.audience, " "))
}

// Predates says whether the token claims to be from before those keys were fetched, so that its own should be among them.
func (t Token) Predates(k Keys) bool {
	issued, has := t.time("iat")
	return !has || issued.Add(time.Second).Before(k.Fetched)
}

// An Identity is what a valid token allows: a tenant, or else scopes.
type Identity struct {
	Key             string // that has signed it: see [Keys.Has]
	Subject         string
	Issued, Expires time.Time
	Tenant          string
	Rights          rights.Rights
	Scopes          []api.Scope
}

// ErrUnknownKey means that later keys of the issuer's might take the token.
var ErrUnknownKey = errors.New("none of its issuer's keys has signed it")

// signer returns the key that has made the token's signature. An issuer may replace a key and keep its id, or give none.
func (t Token) signer(keys Keys) (string, error) {
	if !slices.Contains(algorithms, t.algorithm) {
		return "", fmt.Errorf("its algorithm, %.20q, is none of %v", t.algorithm, algorithms)
	}
	signed, err := jose.ParseSignedCompact(t.text, []jose.SignatureAlgorithm{jose.SignatureAlgorithm(t.algorithm)})
	if err != nil {
		return "", err
	}
	for _, key := range keys.parse() {
		if (t.keyID == "" || key.KeyID == t.keyID) && cmp.Or(key.Algorithm, t.algorithm) == t.algorithm {
			if _, err := signed.Verify(key.Key); err == nil {
				return key.text, nil
			}
		}
	}
	return "", ErrUnknownKey
}

// Verify checks a token's signature, issuer, audience and times.
func (t Token) Verify(i api.Issuer, keys Keys, now time.Time) (id Identity, err error) {
	if id.Key, err = t.signer(keys); err != nil {
		return Identity{}, err
	}
	id.Subject, _ = t.claims.GetSubject()
	id.Issued, _ = t.time("iat")
	id.Expires, _ = t.time("exp")
	notBefore, read := t.time("nbf")
	switch {
	case !t.IsFor(i):
		return Identity{}, fmt.Errorf("it has %v", t)
	case api.CheckSubject("", id.Subject) != nil:
		return Identity{}, fmt.Errorf(`its claim "sub" is missing, or is no plain text of up to %d bytes`, api.MaxSubject)
	case id.Issued.Unix() <= 0, id.Expires.Unix() <= 0:
		return Identity{}, errors.New(`it lacks the claim "iat" or "exp"`)
	case !read && t.claims["nbf"] != nil:
		return Identity{}, errors.New(`its claim "nbf" is no time`)
	case id.Expires.Before(now):
		return Identity{}, fmt.Errorf("it expired at %s", id.Expires.UTC().Format(time.RFC3339))
	case id.Issued.After(now.Add(maxAhead)), notBefore.After(now.Add(maxAhead)):
		return Identity{}, errors.New("its time has yet to come")
	}
	if i.ScopeClaim != "" {
		id.Scopes, err = scopesIn(t.claims, i)
	} else {
		id.Tenant, id.Rights, err = tenantIn(t.claims, i)
	}
	return id, err
}

// listIn reads a claim that is an array of texts, or one text with spaces between its items.
func listIn(claims map[string]any, name string) (list []string, _ error) {
	if text, is := claims[name].(string); is {
		return strings.Fields(text), nil
	}
	items, is := claims[name].([]any)
	for i := 0; i < len(items) && is; i++ {
		var text string
		text, is = items[i].(string)
		list = append(list, text)
	}
	if !is {
		return nil, fmt.Errorf("its claim %q is missing, or is no list of texts", name)
	}
	return list, nil
}

func scopesIn(claims map[string]any, i api.Issuer) (scopes []api.Scope, _ error) {
	listed, err := listIn(claims, i.ScopeClaim)
	for _, scope := range i.Scopes {
		if slices.Contains(listed, api.IssuerScopePrefix+string(scope)) {
			scopes = append(scopes, scope)
		}
	}
	if err == nil && len(scopes) == 0 {
		err = fmt.Errorf("its claim %q has no scope that its issuer may give, such as %s%s", i.ScopeClaim, api.IssuerScopePrefix, i.Scopes[0])
	}
	return scopes, err
}

func tenantIn(claims map[string]any, i api.Issuer) (tenant string, allowed rights.Rights, err error) {
	if tenant, _ = claims[i.TenantClaim].(string); !lease.ValidName(tenant) {
		return "", rights.None, fmt.Errorf("its claim %q is missing, or is no tenant's name", i.TenantClaim)
	}
	switch allowed = rights.NoSchema; {
	case i.Schema:
		return tenant, rights.Full, nil
	case i.Allow != nil:
		allowed, err = rights.Parse(i.Allow)
	}
	if i.RightsClaim == "" || err != nil {
		return tenant, allowed, err
	}
	listed, missing := listIn(claims, i.RightsClaim)
	claimed, err := rights.Parse(listed)
	return tenant, claimed.Within(allowed), cmp.Or(missing, err)
}

package issuer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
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
	claims                 jwt.RegisteredClaims
}

// Read says whether text is a JWT that names an issuer.
func Read(text string) (t Token, is bool) {
	parsed, _, err := jwt.NewParser().ParseUnverified(text, &t.claims)
	if err != nil {
		return t, false
	}
	t.text, t.algorithm = text, parsed.Method.Alg()
	t.keyID, _ = parsed.Header["kid"].(string)
	return t, t.claims.Issuer != ""
}

// IsFor says whether the token names that issuer and its audience.
func (t Token) IsFor(i api.Issuer) bool {
	return t.claims.Issuer == i.URL && slices.Contains(t.claims.Audience, i.Audience)
}

func (t Token) String() string {
	return fmt.Sprintf("the issuer %.200q and the audience %.200q", t.claims.Issuer, strings.Join(t.claims.Audience, " "))
}

// Predates says whether the token claims to be from before those keys were fetched, so that its own should be among them.
func (t Token) Predates(k Keys) bool {
	return t.claims.IssuedAt == nil || t.claims.IssuedAt.Add(time.Second).Before(k.Fetched)
}

// An Identity is what a valid token allows: a tenant, or else scopes.
type Identity struct {
	Subject         string
	Issued, Expires time.Time
	Tenant          string
	Rights          rights.Rights
	Scopes          []api.Scope
}

// ErrUnknownKey means that later keys of the issuer's might take the token.
var ErrUnknownKey = errors.New("none of its issuer's keys has signed it")

// A keySet notes whether none of its keys has made a signature. An issuer may replace a key and keep its id, or give none.
type keySet struct {
	oidc.StaticKeySet
	failed bool
}

func (s *keySet) VerifySignature(ctx context.Context, text string) ([]byte, error) {
	payload, err := s.StaticKeySet.VerifySignature(ctx, text)
	s.failed = err != nil
	return payload, err
}

// Verify checks a token's signature, issuer, audience and times.
func (t Token) Verify(i api.Issuer, keys Keys, now time.Time) (Identity, error) {
	if !slices.Contains(algorithms, t.algorithm) {
		return Identity{}, fmt.Errorf("its algorithm, %.20q, is none of %v", t.algorithm, algorithms)
	}
	var candidates keySet
	for _, key := range keys.parse() {
		if (t.keyID == "" || key.KeyID == t.keyID) && cmp.Or(key.Algorithm, t.algorithm) == t.algorithm {
			candidates.PublicKeys = append(candidates.PublicKeys, key.Key)
		}
	}
	config := oidc.Config{ClientID: i.Audience, SupportedSigningAlgs: algorithms, Now: func() time.Time { return now }}
	verified, err := oidc.NewVerifier(i.URL, &candidates, &config).Verify(context.Background(), t.text)
	if candidates.failed {
		return Identity{}, ErrUnknownKey
	} else if err != nil {
		return Identity{}, err
	}
	id := Identity{Subject: verified.Subject, Issued: verified.IssuedAt, Expires: verified.Expiry}
	switch {
	case api.CheckSubject("", id.Subject) != nil:
		return Identity{}, fmt.Errorf(`its claim "sub" is missing, or is no plain text of up to %d bytes`, api.MaxSubject)
	case id.Issued.Unix() <= 0:
		return Identity{}, errors.New(`it lacks the claim "iat"`)
	case id.Issued.After(now.Add(maxAhead)), t.claims.NotBefore != nil && t.claims.NotBefore.After(now.Add(maxAhead)):
		return Identity{}, errors.New("its time has yet to come")
	}
	var claims map[string]any
	if err := verified.Claims(&claims); err != nil {
		return Identity{}, err
	}
	if i.ScopeClaim != "" {
		id.Scopes, err = scopesIn(claims, i)
	} else {
		id.Tenant, id.Rights, err = tenantIn(claims, i)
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

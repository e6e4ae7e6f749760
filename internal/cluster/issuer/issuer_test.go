package issuer

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"paddock/api"
	"paddock/internal/base/rights"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listed(keys ...jose.JSONWebKey) (texts []json.RawMessage) {
	for _, key := range keys {
		texts = append(texts, must(key.MarshalJSON()))
	}
	return texts
}

func TestOnlyAWholeTokenOfTheIssuersIsTaken(t *testing.T) {
	now, i := time.Unix(1_800_000_000, 0), api.Issuer{URL: "https://issuer.invalid", Audience: "paddock", TenantClaim: "org"}
	own, other := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	edwards := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keys := Keys{Set: usable(listed(jose.JSONWebKey{Key: own.Public(), KeyID: "k"}, jose.JSONWebKey{Key: edwards.Public(), KeyID: "k"}))}
	verify := func(method jwt.SigningMethod, key any, changes jwt.MapClaims) (Identity, error) {
		claims := jwt.MapClaims{"iss": i.URL, "aud": []string{"x", "paddock"}, "sub": "ann", "org": "acme", "iat": now.Unix(), "exp": now.Unix() + 60, "tid": "another's claim"}
		maps.Copy(claims, changes)
		maps.DeleteFunc(claims, func(_ string, v any) bool { return v == nil })
		unsigned := jwt.NewWithClaims(method, claims)
		unsigned.Header["kid"] = "k"
		token, _ := Read(must(unsigned.SignedString(key)))
		return token.Verify(i, keys, now)
	}
	for method, key := range map[jwt.SigningMethod]any{jwt.SigningMethodES256: own, jwt.SigningMethodEdDSA: edwards} {
		if id, err := verify(method, key, nil); err != nil || id.Tenant != "acme" || id.Subject != "ann" || id.Rights != rights.NoSchema {
			t.Fatalf("a good token gave %+v and %v", id, err)
		}
	}
	for method, key := range map[jwt.SigningMethod]any{
		jwt.SigningMethodES256: other, jwt.SigningMethodNone: jwt.UnsafeAllowNoneSignatureType, jwt.SigningMethodHS256: []byte(edwards.Public().(ed25519.PublicKey)),
	} {
		if _, err := verify(method, key, nil); err == nil {
			t.Errorf("a token with %s and the wrong key was taken", method.Alg())
		}
	}
	for _, wrong := range []jwt.MapClaims{
		{"iss": i.URL + "/"}, {"aud": "x"}, {"aud": nil}, {"exp": now.Unix() - 1}, {"exp": nil}, {"iat": nil}, {"iat": now.Unix() + 120}, {"nbf": now.Unix() + 120},
		{"sub": nil}, {"sub": "a\nb"}, {"org": nil}, {"org": []string{"acme"}}, {"org": "acme@closed"}, {"org": ".cluster"},
		{"iat": int64(math.MaxInt64 - 1000)}, {"iat": 1e300}, {"nbf": 9.223372036e18}, {"nbf": "soon"}, {"exp": "NaN"},
		{"sub": nil, "Sub": "ann"}, {"iat": nil, "IAT": now.Unix()}, {"exp": nil, "Exp": now.Unix() + 60}, {"aud": nil, "Aud": "paddock"}, {"iss": nil, "Iss": i.URL},
	} {
		if _, err := verify(jwt.SigningMethodES256, own, wrong); err == nil {
			t.Errorf("a token with %v was taken", wrong)
		}
	}

	// A map is written in the order of its names, so this one comes after "sub", to which package json would fold it.
	if id, err := verify(jwt.SigningMethodES256, own, jwt.MapClaims{"ſub": "premium", "iſs": "other"}); err != nil || id.Subject != "ann" {
		t.Errorf("claims in another case gave %+v and %v", id, err)
	}

	i.RightsClaim, i.Allow = "may", []string{"a:read", "b:read,insert"}
	for want, claim := range map[string]any{"": []string{}, "a:read": "a:read,delete c:read", "a:read b:read": []string{"*:read"}, "refused": nil, "refused too": []any{"a:read", 1}} {
		id, err := verify(jwt.SigningMethodES256, own, jwt.MapClaims{"may": claim})
		if strings.HasPrefix(want, "refused") != (err != nil) || err == nil && (id.Rights == rights.Full || strings.Join(id.Rights.Texts(), " ") != want) {
			t.Errorf("the claim %v gave %q and %v", claim, id.Rights.Texts(), err)
		}
	}
}

func TestOnlyPublicKeysForSignaturesAreKept(t *testing.T) {
	good, weak := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(rsa.GenerateKey(rand.Reader, 1024))
	unfit := append(listed(
		jose.JSONWebKey{Key: good, KeyID: "private"}, jose.JSONWebKey{Key: good.Public(), KeyID: "encrypts", Use: "enc"},
		jose.JSONWebKey{Key: []byte("shared"), KeyID: "symmetric"}, jose.JSONWebKey{Key: weak.Public(), KeyID: "weak"},
	), json.RawMessage(`{"kty": "later"}`))
	if (Keys{Set: usable(unfit)}).Check() == nil {
		t.Error("a set with no fit key was taken")
	}
	if ids := (Keys{Set: usable(append(unfit, listed(jose.JSONWebKey{Key: good.Public(), KeyID: "good"})...))}).IDs(); !slices.Equal(ids, []string{"good"}) {
		t.Errorf("it kept %q", ids)
	}
}

func TestAListThatIsTooLongStillWithdrawsKeys(t *testing.T) {
	var all []jose.JSONWebKey
	for i := range 400 {
		all = append(all, jose.JSONWebKey{Key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).Public(), KeyID: fmt.Sprint(i)})
	}
	known, long := Keys{Set: usable(listed(all[0], all[399]))}, Keys{Set: usable(listed(all[1:]...))}
	if ids := long.Bounded(known).IDs(); long.Check() == nil || !slices.Equal(ids, []string{"399"}) {
		t.Errorf("it kept %q", ids)
	}
}

func TestAnIssuersAnswersAreBounded(t *testing.T) {
	for want, keys := range map[string]http.HandlerFunc{
		"redirects": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/elsewhere", http.StatusFound) },
		"too large": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"keys": [%s]}`, strings.Repeat(" ", maxAnswer))
		},
		"404":     http.NotFound,
		"no list": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"error": "busy"}`) },
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/keys" {
				keys(w, r)
			} else {
				fmt.Fprintf(w, `{"issuer": "http://%s", "jwks_uri": "http://%[1]s/keys"}`, r.Host)
			}
		}))
		if _, err := Fetch(t.Context(), server.URL, time.Now()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and wanted %q", err, want)
		}
		server.Close()
	}
}

// Check only reads the text of a description, and calls nobody.
func TestADescriptionThatCantWorkIsRefused(t *testing.T) {
	good := api.Issuer{URL: "https://issuer.invalid", Audience: "paddock", TenantClaim: "org"}
	if err := Check(good); err != nil {
		t.Fatal(err)
	}
	for n, spoil := range []func(*api.Issuer){
		func(i *api.Issuer) { i.URL = "http://issuer.invalid" }, func(i *api.Issuer) { i.URL = "issuer.invalid" }, func(i *api.Issuer) { i.Audience = "" },
		func(i *api.Issuer) { i.ScopeClaim = "roles" }, func(i *api.Issuer) { i.TenantClaim, i.ScopeClaim = "", "roles" },
		func(i *api.Issuer) { i.Scopes = []api.Scope{api.ScopeSQL} }, func(i *api.Issuer) { i.Allow = []string{"t"} },
		func(i *api.Issuer) { i.Schema, i.RightsClaim = true, "may" },
	} {
		i := good
		if spoil(&i); Check(i) == nil {
			t.Errorf("case %d, %+v, was taken", n, i)
		}
	}
}

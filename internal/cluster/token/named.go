package token

import (
	"crypto/hmac"
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"paddock/api"
	"paddock/internal/base/call"
)

const (
	namedPrefix = adminPrefix + "n"
	maxNamed    = 256
)

// A Named is a named token, as the ring knows it.
type Named struct {
	api.NamedToken
	// ID is random, so that a token that was revoked stays dead under its name's next, and in any other cluster.
	ID int `json:"id"`
	// Mark tells whether it was made with the cluster's present secret. Release 0.4 leaves it out.
	Mark string `json:"mark,omitempty"`
}

// Add puts a named token in force, unless that has happened already.
func (r *Ring) Add(t Named) error {
	i, taken := r.findNamed(t.Name)
	switch {
	case taken && r.Named[i].ID == t.ID:
		return nil
	case taken:
		return api.Errorf(api.AlreadyExists, "there is a token named %s: revoke it first, or choose another name", t.Name)
	case len(r.Named) >= maxNamed:
		return api.Errorf(api.Conflict, "a cluster can have at most %d named tokens", maxNamed)
	case len(t.Scopes) == 0 || slices.ContainsFunc(t.Scopes, func(s api.Scope) bool { return !slices.Contains(api.Scopes(), s) }):
		return api.Errorf(api.BadRequest, "give the token one or more of the scopes %v", api.Scopes())
	}
	if slices.Contains(t.Scopes, api.ScopeRebuild) { // 0.5.0 knows only the other, by which it would let the tool's statements cascade
		t.Scopes = slices.DeleteFunc(slices.Clone(t.Scopes), func(s api.Scope) bool { return s == api.ScopeSQL })
	}
	r.Named = slices.Insert(slices.Clone(r.Named), i, t)
	return nil
}

// Revoke ends a named token, and reports whether there was one.
func (r *Ring) Revoke(name string) bool {
	i, found := r.findNamed(name)
	if found {
		r.Named = slices.Delete(slices.Clone(r.Named), i, i+1)
	}
	return found
}

func (r *Ring) findNamed(name string) (int, bool) {
	return slices.BinarySearchFunc(r.Named, name, func(t Named, name string) int { return strings.Compare(t.Name, name) })
}

// named returns the named token with that id, if it is in force.
func (r *Ring) named(id int) *Named {
	if i := slices.IndexFunc(r.Named, func(t Named) bool { return t.ID == id }); i >= 0 {
		return &r.Named[i]
	}
	return nil
}

// Named returns the text of the named token with that id.
func (a *Authority) Named(id int) string {
	return fmt.Sprintf("%s%d-%s", namedPrefix, id, base64.RawURLEncoding.EncodeToString(derive(a.secret, "named token", id)))
}

// Mark returns that of a named token that is made now.
func (a *Authority) Mark(id int) string {
	return base64.RawURLEncoding.EncodeToString(derive(a.secret, "named token's mark", id)[:6])
}

// Outdated says whether a new secret is known to have ended the token.
func (a *Authority) Outdated(t Named) bool { return t.Mark != "" && t.Mark != a.Mark(t.ID) }

// namedID returns the id of text, if it was made as one of the cluster's named tokens.
func (a *Authority) namedID(text string) (int, bool) {
	digits, _, _ := strings.Cut(strings.TrimPrefix(text, namedPrefix), "-")
	id, err := strconv.Atoi(digits)
	return id, err == nil && hmac.Equal([]byte(text), []byte(a.Named(id)))
}

func (c *Claims) takeScopes(of *Named) {
	c.Named, c.Rebuilds = of, slices.Contains(of.Scopes, api.ScopeRebuild)
	c.Admin = c.Rebuilds || slices.Contains(of.Scopes, api.ScopeSQL)
}

// Allows says whether the token may make a call of that scope. The scope "" is the admin token's alone.
func (c Claims) Allows(scope api.Scope) bool {
	if c.Named != nil {
		return slices.Contains(c.Named.Scopes, scope)
	}
	return c.Admin || c.Monitor && scope == api.ScopeMonitor
}

// Who names the token for the audit log.
func (c Claims) Who() string {
	switch {
	case c.Source.Kind == call.IssuedToken:
		return c.Source.Token
	case c.Named != nil:
		return "named:" + c.Named.Name
	case c.Admin:
		return "admin"
	case c.Monitor:
		return "monitoring"
	case c.Tenant != "":
		return "tenant:" + c.Tenant
	}
	return "none"
}

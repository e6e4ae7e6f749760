package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/cluster/token"
)

// NamedTokens lists the named tokens that are in force.
func (f *Fleet) NamedTokens(ctx context.Context) (api.NamedTokenList, error) {
	ring, err := f.ring(ctx)
	list := api.NamedTokenList{Tokens: []api.NamedToken{}}
	for _, t := range ring.Named {
		if !f.Tokens.Outdated(t) {
			list.Tokens = append(list.Tokens, t.NamedToken)
		}
	}
	return list, err
}

// CreateNamedToken makes a token with some of the admin token's rights.
func (f *Fleet) CreateNamedToken(ctx context.Context, name string, wanted api.NamedToken) (api.Token, error) {
	if wanted.Name != "" && wanted.Name != name || !wanted.Created.IsZero() {
		return api.Token{}, api.Errorf(api.BadRequest, `a new token takes only "scopes": the path names it`)
	}
	t := token.Named{ID: 1 + rand.IntN(1<<52)} // which JSON's readers keep whole
	t.Name, t.Scopes, t.Created = name, slices.Compact(slices.Sorted(slices.Values(wanted.Scopes))), f.Tokens.Clock.Now().UTC().Truncate(time.Second)
	t.Mark = f.Tokens.Mark(t.ID)
	err := f.update(ctx, onRing(func(r *token.Ring) error {
		for _, earlier := range r.Named {
			if f.Tokens.Outdated(earlier) {
				r.Revoke(earlier.Name)
			}
		}
		return r.Add(t)
	}))
	return api.Token{Token: f.Tokens.Named(t.ID)}, err
}

// RevokeNamedToken succeeds once every worker refuses the token. It tells them even if the token is gone, since an
// earlier call may have failed to.
func (f *Fleet) RevokeNamedToken(ctx context.Context, name string) error {
	found := false
	_, untold, err := f.endTokens(ctx, onRing(func(r *token.Ring) error {
		found = r.Revoke(name) || found // it may be shown its own earlier result
		return nil
	}))
	if err := cmp.Or(err, api.Untold(untold)); err != nil || found {
		return err
	}
	return api.Errorf(api.NotFound, "there is no token named %s, and every worker knows that", name)
}

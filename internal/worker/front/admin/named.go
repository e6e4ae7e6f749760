package admin

import (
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
		list.Tokens = append(list.Tokens, t.NamedToken)
	}
	return list, err
}

// CreateNamedToken makes a token with some of the admin token's rights.
func (f *Fleet) CreateNamedToken(ctx context.Context, name string, wanted api.NamedToken) (api.Token, error) {
	t := token.Named{ID: 1 + rand.IntN(1<<52)} // which JSON's readers keep whole
	t.Name, t.Scopes, t.Created = name, slices.Compact(slices.Sorted(slices.Values(wanted.Scopes))), f.Tokens.Clock.Now().UTC().Truncate(time.Second)
	_, err := f.changeRing(ctx, func(r *token.Ring) error { return r.Add(t) })
	return api.Token{Token: f.Tokens.Named(t.ID)}, err
}

// RevokeNamedToken returns once every worker that answers refuses the token.
func (f *Fleet) RevokeNamedToken(ctx context.Context, name string) error {
	found := false
	_, err := f.changeRing(ctx, func(r *token.Ring) error {
		found = r.Revoke(name) || found // it may be shown its own earlier result
		if !found {
			return api.Errorf(api.NotFound, "there is no token named %s", name)
		}
		return nil
	})
	return err
}

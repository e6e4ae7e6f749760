package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/cluster"
	"paddock/internal/cluster/issuer"
	"paddock/internal/cluster/token"
)

const issuerWait = 5 * time.Second

// Issuers lists those whose tokens the cluster takes.
func (f *Fleet) Issuers(ctx context.Context) (api.IssuerList, error) {
	ring, err := f.ring(ctx)
	list := api.IssuerList{Issuers: []api.KnownIssuer{}}
	for _, i := range ring.Issuers {
		list.Issuers = append(list.Issuers, f.describeIssuer(&i))
	}
	return list, err
}

func (f *Fleet) describeIssuer(i *token.Issuer) api.KnownIssuer {
	keys := f.Tokens.KeysOf(i)
	return api.KnownIssuer{Issuer: i.Issuer, Keys: keys.IDs(), Fetched: keys.Fetched}
}

// AddIssuer fetches an issuer's keys, and succeeds once every worker that answers takes its tokens.
func (f *Fleet) AddIssuer(ctx context.Context, wanted api.Issuer) (known api.KnownIssuer, _ error) {
	if err := issuer.Check(wanted); err != nil {
		return known, api.Errorf(api.BadRequest, "%v", err)
	}
	fetching, cancel := context.WithTimeout(ctx, issuerWait)
	defer cancel()
	keys, err := issuer.Fetch(fetching, wanted.URL, f.Tokens.Clock.Now())
	if err = cmp.Or(err, keys.Check()); err != nil {
		return known, api.Errorf(api.BadRequest, "the issuer was not added, since this worker can't get its keys: %.500s", err)
	}
	now, err := call.Cutoff(ctx, f.Tokens.Clock)
	if err != nil {
		return known, err
	}
	added := token.Issuer{Issuer: wanted, ID: 1 + rand.IntN(1<<52), Keys: keys}
	_, _, err = f.endTokens(ctx, func(r *cluster.Record) error {
		added.Cutoff = r.CutoffOf(wanted, f.Node.Endings(), now)
		return onRing(func(r *token.Ring) error { return r.AddIssuer(added) })(r)
	})
	if err == nil {
		call.Outwait(ctx, f.Tokens.Clock, added.Cutoff)
	}
	return f.describeIssuer(&added), err
}

// RemoveIssuer is like [Fleet.RevokeNamedToken]. With no audience, it removes the issuer for all.
func (f *Fleet) RemoveIssuer(ctx context.Context, url, audience string) error {
	found := false
	_, untold, err := f.endTokens(ctx, onRing(func(r *token.Ring) error {
		found = r.RemoveIssuers(func(i token.Issuer) bool { return i.URL == url && cmp.Or(audience, i.Audience) == i.Audience }) || found
		return nil
	}))
	if found {
		call.Outwait(ctx, f.Tokens.Clock, f.Records.Current().LastCutoff())
	}
	if err := cmp.Or(err, api.Untold(untold)); err != nil || found {
		return err
	}
	return api.Errorf(api.NotFound, "`paddock issuer list` has no such issuer as %.300q, and every worker knows that", url)
}

// WithKeys returns the change of the cluster record that gives an issuer later keys.
func WithKeys(id int, keys issuer.Keys) func(*cluster.Record) error {
	return onRing(func(r *token.Ring) error {
		r.SetKeys(id, keys)
		return nil
	})
}

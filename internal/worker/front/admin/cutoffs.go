package admin

import (
	"context"
	"slices"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
)

func opensTenants(i token.Issuer) bool { return i.TenantClaim != "" }

// hasTenantsIssuer says whether any tenant's cutoff matters yet.
func (f *Fleet) hasTenantsIssuer() bool {
	if f == nil || f.Records == nil {
		return false
	}
	ring, _ := token.ParseRing(f.Records.Current().Keys) // a worker stops if that fails
	return slices.ContainsFunc(ring.Issuers, opensTenants)
}

// outwaitCreation holds the answer about a new tenant, until the tokens that an issuer makes open it.
func (t *Tenants) outwaitCreation(ctx context.Context, made *api.Tenant) {
	if made.Name == "" || !t.Fleet.hasTenantsIssuer() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if state, err := t.state(ctx, made.Name); err == nil { // it has been made in any case
		ending, _ := endingOf(made.Name, "", state.Head, 0)
		call.Outwait(ctx, t.Fleet.Tokens.Clock, ending.Epoch)
	}
}

// endIssuedTokens ends all that issuers have made for tenants so far. They go by names, and storage that has gone back
// may have forgotten who has had a name, or have given it back to an earlier tenant. It may have forgotten an issuer too.
func (f *Fleet) endIssuedTokens(ctx context.Context) error {
	cutoff, err := call.Cutoff(ctx, f.Tokens.Clock)
	if err != nil {
		return err
	}
	_, _, err = f.endTokens(ctx, func(r *cluster.Record) error {
		r.NoteCutoff(cutoff, f.Tokens.Clock)
		return onRing(func(r *token.Ring) error {
			r.CutOff(opensTenants, cutoff)
			return nil
		})(r)
	})
	if f.hasTenantsIssuer() {
		call.Outwait(ctx, f.Tokens.Clock, cutoff)
	}
	return err
}

package admin

import (
	"context"
	"encoding/json"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
)

// Keys lists the keys whose tokens are accepted.
func (f *Fleet) Keys(ctx context.Context) (api.KeyList, error) {
	ring, err := f.ring(ctx)
	return ring.List(), err
}

// RotateKey adds a key, which signs all tokens from now on.
func (f *Fleet) RotateKey(ctx context.Context) (api.KeyList, error) {
	before, err := f.ring(ctx)
	if err != nil {
		return api.KeyList{}, err
	}
	ring, err := f.changeRing(ctx, func(r *token.Ring) error {
		r.Rotate(before.Signing + 1)
		return nil
	})
	return ring.List(), err
}

// RetireKey ends every token that the key signed.
func (f *Fleet) RetireKey(ctx context.Context, id string) (api.KeyList, error) {
	ring, err := f.changeRing(ctx, func(r *token.Ring) error { return r.Retire(id) })
	return ring.List(), err
}

// RotateAdmin replaces the admin token.
func (f *Fleet) RotateAdmin(ctx context.Context) (api.Token, error) {
	before, err := f.ring(ctx)
	if err != nil {
		return api.Token{}, err
	}
	_, err = f.changeRing(ctx, func(r *token.Ring) error {
		r.Admin = max(r.Admin, before.Admin+1)
		return nil
	})
	return api.Token{Token: f.Tokens.Admin(before.Admin + 1)}, err
}

// MonitoringToken issues a token that can only read metrics, nodes and status.
func (f *Fleet) MonitoringToken(ctx context.Context) (api.Token, error) {
	return f.issue(ctx, token.Claims{Monitor: true})
}

func (f *Fleet) issue(ctx context.Context, claims token.Claims) (api.Token, error) {
	ring, err := f.ring(ctx)
	if err != nil {
		return api.Token{}, err
	}
	text, err := f.Tokens.Issue(ring.Signing, claims)
	return api.Token{Token: text}, err
}

func (f *Fleet) ring(ctx context.Context) (token.Ring, error) {
	record, err := read(ctx, f.Records.Refresh)
	if err != nil {
		return token.Ring{}, err
	}
	return token.ParseRing(record.Keys)
}

// changeRing may run change more than once, and on its own result.
func (f *Fleet) changeRing(ctx context.Context, change func(*token.Ring) error) (ring token.Ring, _ error) {
	err := f.update(ctx, func(r *cluster.Record) (err error) {
		if ring, err = token.ParseRing(r.Keys); err != nil {
			return err
		}
		if err := change(&ring); err != nil {
			return err
		}
		r.Keys, err = json.Marshal(ring)
		return err
	})
	return ring, err
}

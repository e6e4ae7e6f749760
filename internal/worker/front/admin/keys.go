package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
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
	next := before.NextKey()
	ring, _, err := f.endTokens(ctx, onRing(func(r *token.Ring) error {
		r.Rotate(next)
		return nil
	}))
	return ring.List(), err
}

// RetireKey ends every token that the key signed.
func (f *Fleet) RetireKey(ctx context.Context, id string) (api.KeyList, error) {
	ring, untold, err := f.endTokens(ctx, onRing(func(r *token.Ring) error { return r.Retire(id) }))
	return ring.List(), cmp.Or(err, api.Untold(untold))
}

// RotateAdmin replaces the admin token.
func (f *Fleet) RotateAdmin(ctx context.Context) (api.Token, error) {
	before, err := f.ring(ctx)
	if err != nil {
		return api.Token{}, err
	}
	next := before.NextAdmin()
	_, untold, err := f.endTokens(ctx, onRing(func(r *token.Ring) error {
		r.Admin = next
		return nil
	}))
	return api.Token{Token: f.Tokens.Admin(next), Untold: untold}, err
}

// MonitoringToken issues a token that can only read metrics, nodes and status.
func (f *Fleet) MonitoringToken(ctx context.Context) (api.Token, error) {
	return f.issue(ctx, token.Claims{Monitor: true})
}

func (f *Fleet) issue(ctx context.Context, claims token.Claims) (api.Token, error) {
	ring, err := f.ringBy(ctx, f.Records.Recent)
	if err != nil {
		return api.Token{}, err
	}
	text, err := f.Tokens.Issue(ring.Signing, claims)
	return api.Token{Token: text}, err
}

func (f *Fleet) ring(ctx context.Context) (token.Ring, error) {
	return f.ringBy(ctx, f.Records.Refresh)
}

// ringBy fails if that ring has ended the caller's token.
func (f *Fleet) ringBy(ctx context.Context, source func(context.Context) (*cluster.Record, error)) (token.Ring, error) {
	record, err := read(ctx, source)
	if err != nil {
		return token.Ring{}, err
	}
	ring, err := token.ParseRing(record.Keys)
	ring.End(f.Node.Endings())
	return ring, cmp.Or(err, ring.Check(call.SourceOf(ctx)))
}

// whileInForce makes a change of the record depend on its caller's token, so that none comes after the change that ends that.
func whileInForce(ctx context.Context, change func(*cluster.Record) error) func(*cluster.Record) error {
	var tried bool
	var left []byte // the keys, by the last try
	return func(r *cluster.Record) error {
		if !tried || !bytes.Equal(r.Keys, left) { // or else the change itself may have ended the token
			ring, err := token.ParseRing(r.Keys)
			if err = cmp.Or(err, ring.Check(call.SourceOf(ctx))); err != nil && tried {
				return token.ErrEnded // and the last try may have been stored
			} else if err != nil {
				return err
			}
		}
		err := change(r)
		tried, left = true, r.Keys
		return err
	}
}

// onRing makes a change of the record from one of its ring, which may run more than once, and on its own result.
func onRing(change func(*token.Ring) error) func(*cluster.Record) error {
	return func(r *cluster.Record) error {
		ring, err := token.ParseRing(r.Keys)
		if err != nil {
			return err
		}
		if err := change(&ring); err != nil {
			return err
		}
		r.Keys, err = json.Marshal(ring)
		return err
	}
}

// endTokens is update for a change that ends tokens, or a key's signing. It returns the new ring, and the workers that may still take them.
// By then even those issue no token by the old ring.
func (f *Fleet) endTokens(ctx context.Context, change func(*cluster.Record) error) (ring token.Ring, untold []string, _ error) {
	if ctx.Err() != nil {
		return ring, nil, noStorage(context.Cause(ctx))
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storageWait) // it may end its own token
	defer cancel()
	record, err := f.Records.Update(ctx, whileInForce(ctx, change))
	if err != nil {
		return ring, nil, err
	}
	stored := time.Now()
	var spreading sync.WaitGroup
	defer spreading.Wait()
	spreading.Go(func() { f.Node.SpreadEndings(ctx) })
	if untold, err = f.announceToAll(ctx); err != nil {
		untold = append(untold, "any that storage failed to list")
	}
	if len(untold) > 0 {
		time.Sleep(cluster.RecentFor - time.Since(stored))
	}
	ring, err = token.ParseRing(record.Keys)
	return ring, untold, err
}

package token

import (
	"context"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster/issuer"
)

const (
	// FetchEvery is how often a worker should call [Authority.FetchKeys], and so how long a key that was withdrawn may still work.
	FetchEvery = 5 * time.Minute
	// fetchGap is the least time between two of a worker's fetches from one issuer, whatever tokens come.
	fetchGap = 5 * time.Second
	// A request waits for fetchWait, on top of the router's 9 s. The fetch goes on, for the requests that follow.
	fetchWait, fetchLimit = 800 * time.Millisecond, 10 * time.Second
)

// fetches are what this worker has itself had from the issuers, by their ids. So a rotation needs no storage.
type fetches struct {
	last    sync.Map // of fetch
	running singleflight.Group
}

type fetch struct {
	keys   issuer.Keys // of the last that succeeded
	ended  time.Time
	failed bool
}

func (f *fetches) of(id int) fetch {
	known, _ := f.last.Load(id)
	last, _ := known.(fetch)
	return last
}

// KeysOf returns an issuer's latest keys.
func (a *Authority) KeysOf(i *Issuer) issuer.Keys {
	if own := a.fetches.of(i.ID).keys; own.Fetched.After(i.Keys.Fetched) {
		return own
	}
	return i.Keys
}

// fetch asks an issuer for its keys, unless the last fetch is too recent. It says whether it has had an answer.
func (a *Authority) fetch(ctx context.Context, i *Issuer) (fresh bool) {
	fresh, _ = parallel.Share(ctx, &a.fetches.running, strconv.Itoa(i.ID), func() (bool, error) {
		last := a.fetches.of(i.ID)
		if time.Since(last.ended) < fetchGap {
			return false, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchLimit)
		defer cancel()
		keys, err := issuer.Fetch(ctx, i.URL, a.Clock.Now())
		if last.ended, last.failed = time.Now(), err != nil; err == nil {
			last.keys = keys
		}
		if a.fetches.last.Store(i.ID, last); a.Fetched != nil {
			a.Fetched(i, keys, err)
		}
		return err == nil, nil
	})
	return fresh
}

// FetchKeys asks each issuer for its keys.
func (a *Authority) FetchKeys(ctx context.Context) {
	parallel.Do(a.ring.Load().Issuers, func(i Issuer) { a.fetch(ctx, &i) })
}

// fetchFor returns nil once the issuer's keys are recent enough to judge a token. Until then, its sender may try again.
func (a *Authority) fetchFor(ctx context.Context, unknown *unknownKeyError) error {
	ctx, cancel := context.WithTimeout(ctx, fetchWait)
	defer cancel()
	from := unknown.issuer
	fresh := a.fetch(ctx, from)
	if last := a.fetches.of(from.ID); fresh || !last.failed && ctx.Err() == nil && unknown.token.Predates(last.keys) {
		return nil
	}
	return api.Errorf(api.Unavailable, "the token's key isn't known yet, and its issuer, %s, can't be asked just now", from.URL)
}

package token

import (
	"context"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster/issuer"
)

const (
	// FetchEvery is how often a worker should call [Authority.FetchKeys].
	FetchEvery = 10 * time.Second
	// keysLast, with that and fetchLimit, is under the five minutes for which a key that was withdrawn may still work.
	keysLast = 270 * time.Second
	// retryAfter is how long an issuer that has failed is left alone, unless a token has an unknown key.
	retryAfter = 25 * time.Second
	// fetchGap is the least time between two of a worker's fetches from one issuer, whatever tokens come.
	fetchGap = 5 * time.Second
	// A request waits for fetchWait, on top of the router's 9 s. The fetch goes on, for the requests that follow.
	fetchWait, fetchLimit = 800 * time.Millisecond, 10 * time.Second
)

// fetches are what this worker has itself had from the issuers, by their ids. So a rotation needs no storage.
type fetches struct {
	began   time.Duration // the uptime at which it knew only stored keys
	last    sync.Map      // of fetch
	awaited sync.Map      // has those for which a request has waited
	running singleflight.Group
}

type fetch struct {
	keys         issuer.Keys   // of the last that succeeded
	began, ended time.Duration // uptimes, or 0 before the first
	failed       bool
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

// CheckKey refuses an issuer's token whose key has been withdrawn since this worker checked it.
func (a *Authority) CheckKey(s call.Source) error {
	if s.Key == "" {
		return nil
	}
	if from := a.ring.Load().issuer(s.Number); from != nil && !a.KeysOf(from).Has(s.Key) {
		return api.Errorf(api.Unauthorized, "the token's issuer has withdrawn its key")
	}
	return nil
}

// due says whether it is time to ask an issuer. Stored keys count only if they were fetched while this worker ran.
func (a *Authority) due(i *Issuer) bool {
	switch last, now := a.fetches.of(i.ID), clock.Uptime(); {
	case last.ended == 0:
		return a.Clock.Now().Sub(i.Keys.Fetched).Abs() > min(now-a.fetches.began, keysLast)
	case last.failed:
		return now-last.ended > retryAfter
	default:
		return now-last.began > keysLast
	}
}

// mustAskFirst says whether the keys may be of any age, and the issuer has yet to have its chance.
func (a *Authority) mustAskFirst(i *Issuer) bool {
	_, awaited := a.fetches.awaited.Load(i.ID)
	return !awaited && a.fetches.of(i.ID).ended == 0 && a.due(i)
}

// fetch asks an issuer for its keys, unless the last fetch is too recent.
func (a *Authority) fetch(ctx context.Context, i *Issuer) {
	_, _ = parallel.Share(ctx, &a.fetches.running, strconv.Itoa(i.ID), func() (struct{}, error) {
		last, began := a.fetches.of(i.ID), clock.Uptime()
		if last.ended != 0 && began-last.ended < fetchGap {
			return struct{}{}, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchLimit)
		defer cancel()
		keys, err := issuer.Fetch(ctx, i.URL, a.Clock.Now())
		if last.began, last.ended, last.failed = began, clock.Uptime(), err != nil; err == nil {
			keys = keys.Bounded(a.KeysOf(i))
			last.keys = keys
		}
		if a.fetches.last.Store(i.ID, last); a.Fetched != nil {
			a.Fetched(i, keys, err)
		}
		a.lookAtAll()
		return struct{}{}, nil
	})
}

// FetchKeys asks each issuer for its keys, if that is due.
func (a *Authority) FetchKeys(ctx context.Context) {
	parallel.Do(a.ring.Load().Issuers, func(i Issuer) {
		if a.due(&i) {
			a.fetch(ctx, &i)
		}
	})
}

// fetchFor returns nil once the issuer's keys are recent enough to judge a token. Until then, its sender may try again.
func (a *Authority) fetchFor(caller context.Context, unknown *unknownKeyError) error {
	ctx, cancel := context.WithTimeout(caller, fetchWait)
	defer cancel()
	from, asked := unknown.issuer, clock.Uptime()
	if a.fetch(ctx, from); caller.Err() == nil {
		a.fetches.awaited.Store(from.ID, nil)
	}
	if last := a.fetches.of(from.ID); !last.failed && (last.began >= asked || ctx.Err() == nil && unknown.token.Predates(last.keys)) {
		return nil
	}
	return api.Errorf(api.Unavailable, "the token's key isn't known yet, and its issuer, %s, can't be asked just now", from.URL)
}

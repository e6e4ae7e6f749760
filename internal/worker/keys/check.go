package keys

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"paddock/internal/base/crypt"
	"paddock/internal/base/parallel"
	"paddock/internal/worker/keys/kms"
)

// This file asks the key services whether the keys in memory could still be unwrapped (K3).

// A fate is the same for the keys that a service allows or denies together, unless one name has had several contents.
type fate struct {
	Master
	alone string // the record's name, until it is known what wrapped it
}

func fateOf(r Record) fate {
	if m := r.master(); m.By != "" {
		return fate{Master: m}
	}
	return fate{alone: r.Name}
}

// provedAtOnce bounds the calls that one check adds, after a failover has opened many tenants.
const provedAtOnce = 64

// check tries the keys of one fate on a witness, and says whether that settles it until the next check is due.
// The witness is one that has passed before, or else the oldest, so another key that has taken the master key's name wouldn't open it.
// If that name may have had several contents, the witness speaks for a key in use only once that has opened beside it.
func (r *Ring) check(ctx context.Context, keys []*held, inUse map[crypt.KeyID]bool) bool {
	tried := make(map[*held]Record, len(keys))
	var proved, unproved []*held
	for _, h := range keys {
		if tried[h] = r.recordOf(h); h.proved != nil && bytes.Equal(h.proved, tried[h].Wrapped) {
			proved = append(proved, h)
		} else if inUse[h.key.ID()] && (tried[h].version().Reusable() || r.isSuspect(h)) {
			unproved = append(unproved, h)
		}
	}
	if proved == nil {
		proved = keys
	}
	witness := slices.MinFunc(proved, func(a, b *held) int { return tried[a].At.Compare(tried[b].At) })
	calling, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	switch err := r.try(calling, witness); {
	case kms.Refused(err):
		for _, h := range keys {
			h.proved = nil
		}
		r.closeRefused(ctx, witness, keys, tried)
		return false
	case err != nil:
		if ctx.Err() == nil {
			r.cfg.Logger.Warn("a master key can't be checked; its open tenants go on", "kms", tried[witness].KMS, "err", err)
		}
		return true
	}
	witness.proved = tried[witness].Wrapped
	unproved = slices.DeleteFunc(unproved, func(h *held) bool { return h == witness })
	var odd atomic.Pointer[held]
	_ = parallel.Each(provedAtOnce, unproved[:min(len(unproved), provedAtOnce)], func(h *held) error {
		if err := r.try(calling, h); err == nil {
			h.proved = tried[h].Wrapped
		} else if kms.Refused(err) {
			odd.Store(h)
		}
		return nil
	})
	if odd.Load() != nil {
		r.closeRefused(ctx, odd.Load(), unproved, tried)
	}
	return odd.Load() == nil
}

// closeRefused follows the refusal of the first of some keys, whose records were as tried.
func (r *Ring) closeRefused(ctx context.Context, first *held, keys []*held, tried map[*held]Record) {
	refused := r.refusals(ctx, first, keys)
	r.reread(ctx, slices.Collect(maps.Keys(refused))) // a key may have been wrapped again. If storage can't say so, the refusal stands
	for h, why := range refused {
		if now := r.recordOf(h); bytes.Equal(now.Wrapped, tried[h].Wrapped) {
			r.withdrawKey(h, explain(now.TenantName(), why))
		}
	}
}

// refusals asks again about a key that was refused, since one odd answer closes nobody. A denial of its master goes for
// all the keys. A key that the master doesn't open may be damaged, so each is then judged by itself.
func (r *Ring) refusals(ctx context.Context, first *held, keys []*held) map[*held]error {
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	why := r.try(ctx, first)
	if !kms.Refused(why) {
		return nil
	}
	r.cfg.Logger.Warn("a key service refuses a key, so the tenants that it concerns close", "kms", r.recordOf(first).KMS, "err", why)
	refused := map[*held]error{}
	var mu sync.Mutex
	_ = parallel.Each(checksAtOnce, keys, func(h *held) error { // those that get no answer are left to the next review
		err := why
		if h != first && errors.Is(why, kms.ErrWrong) {
			err = r.try(ctx, h)
		}
		if kms.Refused(err) {
			mu.Lock()
			defer mu.Unlock()
			refused[h] = err
		}
		return nil
	})
	return refused
}

// try returns the key service's own error, and learns what wrapped the key.
func (r *Ring) try(ctx context.Context, h *held) error {
	record := r.recordOf(h)
	_, err := r.services.unwrap(ctx, &record, forChecks)
	if failed, is := errors.AsType[serviceError](err); is {
		return failed.cause
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h.record.By, h.suspect = record.By, false
	return err
}

func (r *Ring) isSuspect(h *held) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return h.suspect
}

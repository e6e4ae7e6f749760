package keys

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"paddock/internal/base/parallel"
	"paddock/internal/worker/keys/kms"
)

// This file asks the key services whether the keys in memory could still be unwrapped (K3).

// A fate is the same for the keys that a service allows or denies together.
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

// check tries some keys of one fate on the oldest, which another key that has taken the master key's name wouldn't open.
// It says whether that settles it until the next check is due.
func (r *Ring) check(ctx context.Context, keys []*held) bool {
	tried := make(map[*held]Record, len(keys))
	for _, h := range keys {
		tried[h] = r.recordOf(h)
	}
	oldest := slices.MinFunc(keys, func(a, b *held) int { return tried[a].At.Compare(tried[b].At) })
	calling, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	if err := r.try(calling, oldest); !kms.Refused(err) {
		if err != nil && ctx.Err() == nil {
			r.cfg.Logger.Warn("a master key can't be checked; its open tenants go on", "kms", tried[oldest].KMS, "err", err)
		}
		return true
	}
	refused := r.refusals(ctx, oldest, keys)
	r.reread(ctx, slices.Collect(maps.Keys(refused))) // a key may have been wrapped again. If storage can't say so, the refusal stands
	for h, why := range refused {
		if now := r.recordOf(h); bytes.Equal(now.Wrapped, tried[h].Wrapped) {
			r.withdrawKey(h, explain(now.TenantName(), why))
		}
	}
	return false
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
	h.record.By = record.By
	return err
}

package keys

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
	"paddock/internal/cluster"
	"paddock/internal/storage"
	"paddock/internal/worker/keys/kms"
)

// This file counts the keys that need an earlier master key. Nothing else releases one (K5).

const (
	countedAtOnce = 32
	// countRestFactor is how many times as long as a count takes the next waits at least.
	countRestFactor = 4
)

// RunCounts works until ctx ends, whenever active says that this worker should. Several at once are safe, but get in each other's way.
func (r *Ring) RunCounts(ctx context.Context, active func() bool) {
	ctx = pace.WithRank(ctx, pace.Background)
	var earliest, latest time.Time
	var rest time.Duration
	var changes uint64
	for ctxtime.Sleep(ctx, sweepEvery) {
		record, began := r.cfg.Records.Current(), time.Now()
		due := toCount(record)
		news := slices.ContainsFunc(due, func(e cluster.EarlierKey) bool { return outdated(record, e, changes) })
		if len(due) == 0 || began.Before(earliest) || !news && began.Before(latest) || !active() {
			continue
		}
		if news {
			rest = 0
		}
		if err := r.Count(ctx); err == nil {
			changes = record.KeyChanges.Count
		} else if ctx.Err() == nil {
			r.cfg.Logger.Warn("can't count the keys that need an earlier master key; will try again", "err", err)
		}
		rest = min(max(2*rest, 2*sweepEvery), longestRest)
		if slices.ContainsFunc(due, func(e cluster.EarlierKey) bool { return len(e.Left.Unreadable) > 0 }) { // whose mending is no news
			rest = min(rest, max(restFactor*time.Since(began), time.Minute))
		}
		earliest, latest = time.Now().Add(countRestFactor*time.Since(began)), time.Now().Add(rest)
	}
}

func toCount(record *cluster.Record) []cluster.EarlierKey {
	return slices.DeleteFunc(slices.Clone(record.EarlierKeys), func(e cluster.EarlierKey) bool { return record.Copying() || !countable(record, e) })
}

// mayRelease says whether the next count is to be marked. One that will probably find keys isn't, since each new key would have to report itself.
// Workers of release 0.6.0 report none.
func mayRelease(e cluster.EarlierKey) bool { return e.Left.None() && level.Has(level.Fifth) }

// outdated says whether a count may find less than the last, which followed so many changes.
func outdated(record *cluster.Record, e cluster.EarlierKey, changes uint64) bool {
	names, known := record.KeyChanges.Since(changes)
	found := slices.Concat(e.Left.Tenants, e.Left.Unreadable)
	return !e.Counted || mayRelease(e) || e.Left.Present || !known || slices.ContainsFunc(names, func(name string) bool { return slices.Contains(found, name) })
}

// A count is one pass over all keys.
type count struct {
	*Ring
	mark    uint64
	earlier []cluster.EarlierKey
	led     []kms.Version // where the alias of each leads, if it is behind one and that is known

	mu   sync.Mutex
	left []api.KeysLeft
}

// Count makes one pass, if any master key is to be counted.
func (r *Ring) Count(ctx context.Context) error {
	c := &count{Ring: r, mark: rand.Uint64() | 1}
	record, err := c.begin(ctx)
	if err != nil || len(c.earlier) == 0 {
		return err
	}
	c.left, c.led = make([]api.KeysLeft, len(c.earlier)), make([]kms.Version, len(c.earlier))
	for i, e := range c.earlier {
		if behindAlias(e) {
			sample, err := r.NewSample(ctx, e.KMS) // with no answer it may be present
			if kms.Refused(err) {
				sample.By = "no key that can be used"
			}
			c.led[i], c.left[i].Present = sample.By, mayBePresent(record, e, sample.By, r.cfg.Clock.Now())
		}
	}
	var work errgroup.Group
	work.SetLimit(countedAtOnce)
	for key, failure := range Scan(ctx, r.cfg.Storage, storage.KeyPrefix) {
		if err = failure; err == nil && key.Live() {
			work.Go(func() error { c.visit(ctx, key); return nil })
		}
	}
	if _ = work.Wait(); err != nil {
		return err
	}
	return c.end(ctx)
}

// begin marks the master keys that the count may release. It then settles the changes that it may have been warned of too early to hear of their keys.
func (c *count) begin(ctx context.Context) (*cluster.Record, error) {
	record, err := c.cfg.Records.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if c.earlier = toCount(record); !slices.ContainsFunc(c.earlier, mayRelease) {
		return record, nil
	}
	if record, err = c.cfg.Records.Update(ctx, func(r *cluster.Record) error {
		for i, e := range r.EarlierKeys {
			if countable(r, e) && mayRelease(e) {
				r.EarlierKeys[i].Mark = c.mark
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	c.earlier = toCount(record)
	warned := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(record.KeyChanges.Names))), func(name string) bool { return !lease.ValidName(name) })
	return record, parallel.Try(ctx, countedAtOnce, warned, func(ctx context.Context, name string) error {
		for key, err := range Scan(ctx, c.cfg.Storage, PrefixOf(name)) {
			if err == nil && key.Live() && key.Damage == nil {
				_, err = settle(ctx, c.cfg.Storage, key.Name)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *count) visit(ctx context.Context, key Record) {
	unsure := func(e cluster.EarlierKey) bool {
		return key.Damage != nil || key.version() == "" && !key.master().needs(e) && urlOf(key.KMS).Scheme == urlOf(e.KMS).Scheme
	}
	if slices.ContainsFunc(c.earlier, unsure) {
		asking, cancel := context.WithTimeout(ctx, 3*callWait)
		_, _ = c.services.unwrap(asking, &key, forRotation) // or else it stays unsure
		cancel()
	}
	for i, e := range c.earlier {
		switch needs := key.master().needs(e); {
		case needs && c.strayed(i, key) && c.rotate(ctx, key, key.Wrapping) == nil:
			c.note(func() { c.left[i].Present = true }) // it may have strayed again
		case needs:
			c.note(func() {
				left := &c.left[i]
				left.Keys, left.Tenants = left.Keys+1, withExample(left.Tenants, key.TenantName())
				if !key.Own && !slices.Contains(e.Groups, key.Group) {
					left.OfOtherGroups++
				}
			})
		case unsure(e):
			c.note(func() { c.left[i].Unreadable = withExample(c.left[i].Unreadable, key.TenantName()) })
		}
	}
}

// strayed says whether a key is under an earlier one only since its alias was slow to move. The times decide no release.
func (c *count) strayed(i int, key Record) bool {
	e := c.earlier[i]
	return c.led[i] != "" && c.led[i] != kms.Version(e.By) && kms.Same(key.KMS, e.KMS) && e.Since.Sub(key.At) < aliasSettles
}

func (c *count) note(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

func (c *count) end(ctx context.Context) error {
	now, before := c.cfg.Clock.Now(), c.cfg.Records.Current()
	after := *before
	after.EarlierKeys = slices.Clone(before.EarlierKeys)
	if c.enter(&after, now); reflect.DeepEqual(after.EarlierKeys, before.EarlierKeys) {
		return nil
	}
	_, err := c.cfg.Records.Update(ctx, func(r *cluster.Record) error {
		c.enter(r, now)
		return nil
	})
	return err
}

// enter puts the results in the record.
func (c *count) enter(r *cluster.Record, now time.Time) {
	for i, counted := range c.earlier {
		at := slices.IndexFunc(r.EarlierKeys, sameEarlier(counted))
		if at < 0 || !reflect.DeepEqual(r.EarlierKeys[at], counted) { // a key has been stored under it meanwhile, or another count has begun
			continue
		}
		e := &r.EarlierKeys[at]
		e.KeyCount = cluster.KeyCount{Left: c.left[i], Counted: true, Released: e.Mark == c.mark && c.left[i].None() && countable(r, *e)}
		if e.Released {
			if behindAlias(*e) || slices.ContainsFunc(slices.Collect(maps.Values(r.Encryption)), cluster.Encryption.Rotating) {
				r.KeyChanges.Note("") // keys may have left it with no word to their backup
			}
			e.Changes = r.KeyChanges.Count
		} else if c.led[i] == kms.Version(e.By) && now.Sub(e.Since) >= aliasSettles { // the alias hasn't moved
			r.EarlierKeys = slices.Delete(r.EarlierKeys, at, at+1)
		}
	}
}

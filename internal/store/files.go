package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"paddock/internal/base/pace"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

const transferTimeout = time.Minute

var repairLimits = pace.Limits{Floor: 1, Usual: 4, Ceiling: 4}

// files keeps a group's three sets of files the same. Files never change, and their names are never
// used again, so stores need no order among their writes: a deletion wins, and otherwise a copy does.
type files struct {
	disk    *disk.Disk
	peers   *caller
	links   []*link // to the two other holders, or none if the store only votes
	seated  *atomic.Bool
	metrics *metrics
	log     *slog.Logger

	damage   damage
	wanted   chan string
	fetching singleflight.Group
	taking   sync.Map // the keys that a pass is fetching
}

func newFiles(cfg Config, d *disk.Disk, links []*link, m *metrics) *files {
	return &files{
		disk: d, peers: cfg.calls, links: links, seated: cfg.seated, metrics: m, log: cfg.Logger,
		wanted: make(chan string, 1024), damage: damage{beyondRepair: map[string]bool{}},
	}
}

// put returns once this store and a peer have the file on disk. As in S1, this store has it first:
// a peer that takes it and then loses its disk finds it here.
func (f *files) put(ctx context.Context, q request) error {
	if err := f.disk.Put(q.key(), q.data, disk.Manner{Unhurried: q.unhurried}); err != nil {
		return err
	}
	q.op = opCopy
	return f.share(ctx, &q)
}

func (f *files) delete(ctx context.Context, q request) error {
	f.erase(q.name, q.files)
	q.op = opErase
	return f.share(ctx, &q)
}

func (f *files) erase(name string, files []string) {
	for _, file := range files {
		f.disk.DeleteFile(disk.FileKey(name, file), 0)
	}
}

// keep stores a peer's file, unless it has been deleted since. It is durable after the next sync.
func (f *files) keep(key string, data []byte, unhurried bool) error {
	if err := f.disk.Put(key, data, disk.Manner{Uncached: true, Unhurried: unhurried}); !errors.Is(err, disk.ErrDeleted) {
		return err
	}
	return nil
}

func (f *files) sync(q *request) error {
	if q.unhurried {
		return f.disk.SyncUnhurried()
	}
	return f.disk.Sync()
}

// share sends a change to both peers, and waits for the own disk and the quicker of them.
func (f *files) share(ctx context.Context, q *request) error {
	replies := make(chan error, len(f.links))
	for _, l := range f.links {
		go func() { replies <- l.tell(ctx, f.peers, q) }()
	}
	if err := f.sync(q); err != nil {
		return err
	}
	first := <-replies
	if first == nil {
		return nil
	}
	second := <-replies
	if second == nil {
		return nil
	}
	for _, refusal := range []error{storage.ErrStale, errElsewhere} {
		if errors.Is(first, refusal) || errors.Is(second, refusal) {
			return refusal
		}
	}
	if errors.Is(first, storage.ErrFull) && errors.Is(second, storage.ErrFull) {
		return storage.ErrFull
	}
	return fmt.Errorf("%w: no peer took the change: %s; %s", errUnavailable, first.Error(), second.Error())
}

// want asks for a missing or damaged file to be fetched soon. If too many wait, the next read or
// the next pass over the peers' files will ask again.
func (f *files) want(key string, why error) {
	f.noteDamage(key, why)
	select {
	case f.wanted <- key:
	default:
	}
}

func (f *files) noteDamage(key string, err error) {
	if errors.Is(err, disk.ErrDamaged) {
		f.damage.note(key)
		f.logDamage(key, err)
	}
}

func (f *files) logDamage(key string, err error) {
	f.metrics.damaged.Inc()
	f.log.Warn("fetching a damaged file from a peer", "file", key, "error", err)
}

func (f *files) repair(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	gate := pace.NewGate(pace.Config{Limits: repairLimits})
	for {
		select {
		case key := <-f.wanted:
			turn, _ := gate.Enter(ctx) // if that has ended, so will the fetch
			running.Go(func() {
				defer turn.Leave()
				_ = f.fetch(ctx, key, 0) // a repair that fails is asked for again
			})
		case <-ctx.Done():
			return
		}
	}
}

// fetch gets a file from a peer, unless the store has a sound copy. It succeeds too if it learns
// that there is no copy to be had. It doesn't sync: a pass does that once, before it moves its cursor.
func (f *files) fetch(ctx context.Context, key string, firstPeer int) error {
	_, err, _ := f.fetching.Do(key, func() (any, error) {
		_, own := f.disk.ReadFile(key, 0, disk.Whole)
		var damagedPeers int
		var err error
		if own != nil && !errors.Is(own, disk.ErrDeleted) {
			damagedPeers, err = f.copyFromPeer(ctx, key, firstPeer)
		}
		switch {
		case errors.Is(err, storage.ErrNoFile) && errors.Is(own, disk.ErrDamaged):
			if f.damage.giveUp(key, damagedPeers > 0) {
				f.metrics.lost.Inc()
				f.log.Error("no store of the group has a sound copy of a file", "file", key)
			}
		case err == nil || errors.Is(err, storage.ErrNoFile):
			f.damage.forget(key)
		default:
			return nil, err
		}
		return nil, nil
	})
	return err
}

// copyFromPeer takes a peer's copy or its deletion. Its error is storage.ErrNoFile if both say that they have no sound copy.
func (f *files) copyFromPeer(ctx context.Context, key string, firstPeer int) (damaged int, failure error) {
	if !f.seated.Load() { // a call would make an empty peer part of this storage
		return 0, errUnavailable
	}
	failure = storage.ErrNoFile
	for _, l := range []*link{f.links[firstPeer], f.links[1-firstPeer]} {
		switch data, err := ask(ctx, f.peers, l.name, fileRequest(opFetch, key, nil)); {
		case err == nil:
			f.metrics.fetched.Add(float64(len(data)))
			return damaged, f.keep(key, data, false)
		case errors.Is(err, disk.ErrDeleted):
			f.disk.DeleteFile(key, 0)
			return damaged, nil
		case errors.Is(err, disk.ErrDamaged):
			damaged++
		case !errors.Is(err, storage.ErrNoFile):
			failure = err
		}
	}
	return damaged, failure
}

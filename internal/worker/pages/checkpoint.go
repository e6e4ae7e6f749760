package pages

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// An archive is a DB's place in its chain of checkpoints.
//
// Whoever builds an image holds the turn until the DB has taken that image as its base, or has
// dropped it. So each image is built on the one before, which is what lets a sweep tell by a file's
// name alone whether it may still be needed.
type archive struct {
	turn  chan struct{}
	log   Log
	lease func() lease.Number
	renew func(context.Context, lease.Number) bool

	// Guarded by the turn. The manifest moves on when a checkpoint is uploaded, published or not.
	manifest pagefile.Manifest
	back     []pagefile.Link  // of the latest checkpoint
	littered bool             // a change has been uploaded since that checkpoint, and may never have been logged
	spent    bool             // that checkpoint only ended all history, so there is nothing to gain by expiring the one before
	span     []pagefile.Block // of that checkpoint, if it was made here

	draft atomic.Bool // no head has that checkpoint, or can get it without [DB.Offer]

	// Guarded by db.mu. The map is replaced, never changed.
	sections  map[string][]pagefile.Block
	swept     uint64         // the oldest checkpoint at the last sweep
	sweptTags pagefile.Block // the table then
}

func (a *archive) acquire(ctx context.Context) error {
	if a.lease == nil {
		return errors.New("the database was opened read-only")
	}
	defer pagefile.Waiting(ctx)()
	select {
	case a.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%w: waiting for an earlier upload: %w", ErrUnavailable, ctx.Err())
	}
}

func (a *archive) release() { <-a.turn }

// newBuilder is for a change. If that fails, a checkpoint puts its files into the history, with which they expire.
func (db *DB) newBuilder(ctx context.Context) *pagefile.Builder {
	db.archive.littered = true
	return db.builder(ctx)
}

func (db *DB) builder(ctx context.Context) *pagefile.Builder {
	b := db.files.NewBuilder(ctx, db.archive.lease)
	b.Cache, b.Renew = true, db.archive.renew
	return b
}

// CheckpointOptions are the caller's part in a checkpoint.
type CheckpointOptions struct {
	// Retention is how long history is kept.
	Retention time.Duration
	// Confirm, if set, is called before history expires. It returns a retention that has every change from before the call.
	Confirm func(context.Context) (time.Duration, error)
	// Cold says that the tenant is going to sleep. A small one is then packed into one file, and
	// the content says when a janitor should expire its history.
	Cold bool
	// Compact makes the checkpoint one round of a compaction: see [DB.Compacted]. It is only for a cold tenant with no history.
	Compact bool
	// Busy says that the worker is short of CPU, so that the checkpoint compresses less.
	Busy bool
	// Draft promises a call of [DB.Offer] before the checkpoint goes into a head. Without one, the next takes its place in the history.
	Draft bool
	// Sections, if set, is called with the txid that the checkpoint holds, and returns named blobs
	// to store with it. A nil blob drops that name, and names not mentioned are kept. It must not
	// wait for a call to Seal to end, since a large one waits for the checkpoint.
	Sections func(lease.TXID) (map[string][]byte, error)
}

// Checkpoint stores the database at its last txid while commits go on, and returns the content for
// a head, without Settings. If nothing is new and no history has expired, it stores nothing.
//
// Once it has succeeded, the next checkpoint builds on this one, whether or not it gets published.
func (db *DB) Checkpoint(ctx context.Context, o CheckpointOptions) (lease.Content, error) {
	a := &db.archive
	if err := a.acquire(ctx); err != nil {
		return lease.Content{}, err
	}
	defer a.release()
	s, changed := db.beginCheckpoint()
	next, err := db.writeCheckpoint(ctx, s, changed, o)
	s.Release()
	if err != nil {
		db.abandonCheckpoint(changed)
		return lease.Content{}, fmt.Errorf("checkpoint txid %d: %w", s.TXID(), err)
	}
	db.mu.Lock()
	db.rebase(s.TXID(), next, changed)
	content := lease.Content{TXID: s.TXID(), Size: s.Size(), Manifest: a.manifest.Bytes()}
	if o.Cold {
		content.SweepAt = a.manifest.ExpiresAt(o.Retention)
	}
	return content, nil
}

// Offer gives the latest checkpoint its place in the history for good. No other may be under way.
func (db *DB) Offer() { db.archive.draft.Store(false) }

func (db *DB) beginCheckpoint() (*Snapshot, []uint32) {
	s := &Snapshot{db: db}
	db.mu.Lock()
	s.pin()
	changed := db.dirty
	db.dirty, db.cut = nil, db.state.txid
	db.mu.Unlock()
	slices.Sort(changed)
	return s, slices.Compact(changed)
}

func (db *DB) abandonCheckpoint(changed []uint32) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.dirty, db.cut = append(changed, db.dirty...), db.base.txid
}

// writeCheckpoint uploads the snapshot, moves the archive on, and returns the new catalog.
func (db *DB) writeCheckpoint(ctx context.Context, s *Snapshot, changed []uint32, o CheckpointOptions) (catalog pagefile.Catalog, err error) {
	a := &db.archive
	if err := db.Err(); err != nil {
		return catalog, err
	}
	var blobs map[string][]byte
	if o.Sections != nil {
		if blobs, err = o.Sections(s.TXID()); err != nil {
			return catalog, err
		}
	}
	converting := db.converting()
	if o.Compact {
		blobs, err = db.withSections(ctx, blobs, db.catalog().StaleSections(a.lease()))
	} else if converting {
		blobs, err = db.withSections(ctx, blobs, db.catalog().PlainSections())
	}
	if err != nil {
		return catalog, err
	}
	pack := o.Cold && s.base.image.Scattered()
	m := db.expired(ctx, o)
	// Expiry alone gets a checkpoint too. So some history is always left, to call the janitor if the sweep is cut short.
	untidy := m.Oldest.Number > a.manifest.Oldest.Number || a.littered || o.Cold && s.base.image.Wasteful()
	if s.TXID() == m.Latest.TXID && len(blobs) == 0 && !pack && !untidy && !o.Compact && !converting {
		a.manifest = m // with less doubt, perhaps
		return pagefile.Catalog{Image: s.base.image, Sections: db.sections()}, nil
	}

	builder := db.builder(ctx)
	defer builder.Close()
	builder.Tight = !o.Busy
	patch := !o.Cold || len(changed) > maxWholeAtSleep
	if catalog.Span, err = writeSpan(builder, a.log, m.Latest.TXID, s.TXID()); err != nil {
		return catalog, err
	}
	switch {
	case a.draft.Load():
		m.Latest, catalog.Back, catalog.Span = a.back[0], a.back, slices.Concat(a.span, catalog.Span)
	case o.Compact:
		catalog.Back = pagefile.Twins(m.Latest, a.back)
	default:
		catalog.Back = pagefile.BackLinks(m.Latest, a.back, m.Oldest.Number)
	}
	catalog.Sections = db.writeSections(builder, blobs)
	if catalog.Image, err = s.writeImage(ctx, builder, pagefile.Edit{Changed: changed, Patch: patch, Pack: pack, Compact: o.Compact, Convert: converting}); err != nil {
		return catalog, err
	}
	block, preload, err := builder.Finish(catalog)
	if err != nil {
		return catalog, err
	}
	idle := s.TXID() == m.Latest.TXID && len(blobs) == 0 && !a.littered && slices.Equal(catalog.Image.Files(), s.base.image.Files())
	a.spent, a.littered = idle && m.Oldest.Number == m.Latest.Number, false
	a.manifest, a.back = m.Extend(s.TXID(), s.state.time.Before(db.cache.clock.Date()), block, preload), catalog.Back
	if converting && !catalog.Plain() {
		a.manifest.EncryptedFrom = a.manifest.Latest.Number
	}
	a.span = catalog.Span
	a.draft.Store(o.Draft)
	return catalog, nil
}

// maxWholeAtSleep is the most changed pages that are worth storing whole, so that a cold open finds them
// in the file that it reads first. They are the likeliest to change next.
const maxWholeAtSleep = 512

// expired returns the manifest without the history that is due to go. If that can't be worked out
// now, the next checkpoint tries again. A tenant that goes cold leaves it to the janitor. History can't begin at a draft.
func (db *DB) expired(ctx context.Context, o CheckpointOptions) pagefile.Manifest {
	m := db.archive.manifest.Before(db.cache.clock.Date())
	now := db.cache.clock.Passed() // first, so that a raise which Confirm misses came after it
	if o.Cold || db.archive.draft.Load() || !db.archive.expires(now, o.Retention) {
		return m
	}
	if o.Confirm != nil {
		confirmed, err := o.Confirm(ctx)
		if err != nil {
			return m
		}
		o.Retention = max(o.Retention, confirmed)
	}
	if shorter, err := db.files.Expire(ctx, m, now.Add(-o.Retention)); err == nil {
		return shorter
	}
	return m
}

func (a *archive) expires(now time.Time, retention time.Duration) bool {
	due := a.manifest.ExpiresAt(retention)
	return due != 0 && due <= now.Unix() && !a.spent
}

// Untidy says whether a checkpoint and [DB.Settled] would lead to files being deleted, though nothing has been
// committed. It is false while anything is being uploaded.
func (db *DB) Untidy(retention time.Duration) bool {
	a := &db.archive
	select {
	case a.turn <- struct{}{}:
		defer a.release()
	default:
		return false
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	failed := a.littered && db.state.txid == a.manifest.Latest.TXID
	return failed || a.swept < a.manifest.Oldest.Number || a.expires(db.cache.clock.Passed(), retention)
}

func (s *Snapshot) writeImage(ctx context.Context, builder *pagefile.Builder, edit pagefile.Edit) (*pagefile.Image, error) {
	edit.Size, edit.Changed = s.Size(), below(edit.Changed, s.Size())
	edit.Read = func(number uint32, dst *page) error { return s.read(ctx, number, dst, false) }
	image, err := builder.Rewrite(s.base.image, edit)
	if err != nil || image.Sum == s.state.sum {
		return image, err
	}
	s.db.mu.Lock()
	defer s.db.mu.Unlock()
	return nil, s.db.fail(fmt.Errorf("%w: the pages in memory have checksum %016x, but the log says %016x", ErrCorrupt, image.Sum, s.state.sum))
}

// Compacted says whether the latest checkpoint needs no file that an earlier lease wrote with a span of the log, with a section,
// or with pages of which many have been replaced. Each checkpoint with the option Compact brings that nearer.
func (db *DB) Compacted() bool { return db.catalog().Compacted(db.archive.lease()) }

func (db *DB) catalog() pagefile.Catalog {
	db.mu.Lock()
	defer db.mu.Unlock()
	return pagefile.Catalog{Image: db.base.image, Sections: db.archive.sections}
}

// withSections adds to a checkpoint's blobs some that are to move.
func (db *DB) withSections(ctx context.Context, blobs map[string][]byte, moving []string) (all map[string][]byte, err error) {
	all = map[string][]byte{}
	maps.Copy(all, blobs)
	for _, name := range moving {
		if _, replaced := all[name]; !replaced && err == nil {
			all[name], err = db.ReadSection(ctx, name)
		}
	}
	return all, err
}

func (db *DB) writeSections(builder *pagefile.Builder, blobs map[string][]byte) map[string][]pagefile.Block {
	sections := map[string][]pagefile.Block{}
	maps.Copy(sections, db.sections())
	for name, blob := range blobs {
		if blob == nil {
			delete(sections, name)
		} else {
			sections[name] = builder.Add(blob)
		}
	}
	return sections
}

func (db *DB) sections() map[string][]pagefile.Block { return db.catalog().Sections }

// Sections returns the names of the latest checkpoint's sections, in order.
func (db *DB) Sections() []string { return slices.Sorted(maps.Keys(db.sections())) }

// ReadSection returns one of the latest checkpoint's sections.
func (db *DB) ReadSection(ctx context.Context, name string) ([]byte, error) {
	blocks, ok := db.sections()[name]
	if !ok {
		return nil, fmt.Errorf("%w: %q", ErrNoSection, name)
	}
	return db.files.Read(ctx, blocks...)
}

// Settled tells the database that a head with this content was published. If that head's history
// is shorter than at the last sweep, or its tags are others, it deletes the files that nothing needs any more (F4).
func (db *DB) Settled(ctx context.Context, content lease.Content) error {
	m, err := pagefile.ParseManifest(content.Manifest)
	if err != nil {
		return err
	}
	db.mu.Lock()
	due := m.Oldest.Number > db.archive.swept || m.Tags.Table != db.archive.sweptTags
	var inUse []pagefile.FileID
	finished := true
	for _, pin := range db.pins {
		finished = finished && pin.base.txid >= m.Oldest.TXID
		inUse = append(inUse, pin.base.image.Files()...)
	}
	db.mu.Unlock()
	if !due {
		return nil
	}
	later := func() (pagefile.Needs, bool, error) { return foldedNeeds(ctx, db.files, m) }
	if err := db.files.Sweep(ctx, db.archive.lease(), m, inUse, later); err != nil || !finished {
		return err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.archive.swept, db.archive.sweptTags = max(db.archive.swept, m.Oldest.Number), m.Tags.Table
	return nil
}

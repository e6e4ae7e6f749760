package pages

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

// A worker that may soon write a demanding tenant follows it: it copies the files that the writer uses. A move's
// target, which has no log, also replays the changes that the writer sends. That is only a cache, outside the lease protocol. The
// changes may never commit, so [Cache.Open] uses the result only if its own log leads there.

const (
	// scatteredPages is how many stored pages must change between checkpoints to make a tenant demanding.
	scatteredPages = 512
	// maxLeadBytes is about the most log in one lead.
	maxLeadBytes = 2 << 20
	// FollowFor is how long a worker follows a tenant after the last lead.
	FollowFor = time.Minute
	// copyWait is how long one call of Follow waits for files.
	copyWait = time.Second
)

// Demanding says whether a worker that had nothing of the database would be slow to take it over.
func (db *DB) Demanding() bool {
	db.mu.Lock()
	size, grown := db.state.size, max(db.state.size-db.base.image.Size, 0)
	scattered := len(db.dirty) - int(grown/PageSize)
	db.mu.Unlock()
	return size > warmWhole && (scattered >= scatteredPages || db.files.MissesOften())
}

// Stalling says whether the database is large, and has just had to read from storage.
func (db *DB) Stalling() bool { return db.files.Stalling() && db.Size() > warmWhole }

// MissesHurt says whether the database is large, and in slow storage.
func (db *DB) MissesHurt() bool { return db.cache.store.Slow() && db.Size() > warmWhole }

// StorageLatency returns how long a read from storage takes, or 0 if that isn't known yet.
func (db *DB) StorageLatency() time.Duration { return db.cache.store.Latency() }

var errLeadFull = errors.New("the lead is full")

// Lead returns what [Cache.Follow] needs on another worker: which files to leave out, and the first
// changes after one txid and up to another.
func (db *DB) Lead(after, upTo lease.TXID) ([]byte, error) {
	db.mu.Lock()
	catalog := pagefile.Catalog{Image: db.base.image, Sections: db.archive.sections}
	db.mu.Unlock()
	lead := wire.Uint(db.files.Unused(catalog).Append(nil), after)
	err := db.archive.log(after, upTo, func(txid lease.TXID, change []byte) error {
		lead = wire.Bytes(wire.Uint(lead, txid), change)
		if len(lead) > maxLeadBytes {
			return errLeadFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errLeadFull) {
		return nil, err
	}
	return lead, nil
}

// A lead is what Lead returns, decoded.
type lead struct {
	unused      pagefile.Unused
	after, upTo lease.TXID
	changed     lease.TXID // the last txid with a change; 0 if there is none
	changes     []byte
}

func parseLead(b []byte) (lead, error) {
	r := wire.NewReader(b)
	l := lead{unused: pagefile.ReadUnused(r), after: lease.TXID(r.Uint()), changes: r.Rest()}
	if err := r.Close(); err != nil {
		return l, err
	}
	l.upTo = l.after
	for r = wire.NewReader(l.changes); r.More(); {
		txid, change := lease.TXID(r.Uint()), r.Bytes()
		if txid <= l.upTo {
			r.Fail(wire.ErrMalformed)
		}
		l.upTo = txid
		if len(change) > 0 {
			l.changed = txid
		}
	}
	return l, r.Close()
}

// log is the lead's [Log].
func (l lead) log(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) (err error) {
	for r := wire.NewReader(l.changes); r.More() && err == nil; {
		txid, change := lease.TXID(r.Uint()), r.Bytes()
		if after < txid && txid <= upTo {
			err = fn(txid, change)
		}
	}
	return err
}

// Progress says how far a worker has followed a head.
type Progress struct {
	Copied bool       // it has the files
	TXID   lease.TXID // it has applied the changes up to here
}

// A follower follows one tenant.
type follower struct {
	ctx    context.Context // ends when it is removed from the cache's followers
	cancel context.CancelFunc
	expiry *time.Timer
	copied atomic.Bool // it has had the files of some head

	mu   sync.Mutex
	head lease.Head
	copy *fileCopy  // of head's files
	db   *DB        // head, and the changes since; nil until the first comes
	seen lease.TXID // db is at the last change up to here
}

// A fileCopy is the work of getting one head's files.
type fileCopy struct {
	cancel context.CancelFunc
	done   chan struct{}
	unused int // files that it leaves out

	// Set before done is closed.
	catalog pagefile.Catalog // the latest that could be read, of this head or an earlier one
	err     error
}

// Follow gets this worker ready to open a tenant that another writes. The copying goes on after it returns.
func (c *Cache) Follow(ctx context.Context, name string, head lease.Head, encoded []byte) (Progress, error) {
	l, err := parseLead(encoded)
	if err != nil {
		return Progress{}, err
	}
	files, manifest, err := c.Files(name, head)
	if err != nil {
		return Progress{}, err
	}
	f := c.follower(head.Tenant)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil || head.Lease < f.head.Lease || head.Lease == f.head.Lease && head.TXID < f.head.TXID {
		return Progress{}, errors.New("the lead is out of date")
	}
	if head.Lease != f.head.Lease || !bytes.Equal(head.Manifest, f.head.Manifest) || f.copy == nil {
		f.head = head
		f.closeDB()
		f.startCopy(files, manifest, l.unused)
	} else if len(l.unused) < f.copy.unused {
		f.startCopy(files, manifest, l.unused)
	}
	select {
	case <-f.copy.done:
	case <-time.After(copyWait):
		return Progress{TXID: f.seen}, nil
	case <-ctx.Done():
		return Progress{}, ctx.Err()
	}
	if err := f.copy.err; err != nil {
		f.startCopy(files, manifest, l.unused)
		return Progress{}, err
	}
	f.copied.Store(true)
	err = f.replay(ctx, c, name, l)
	return Progress{Copied: true, TXID: f.seen}, err
}

// startCopy ends the copy before, and frees the disk cache of the files that only that one needed.
func (f *follower) startCopy(files *pagefile.Files, manifest pagefile.Manifest, unused pagefile.Unused) {
	ctx, cancel := context.WithCancel(f.ctx)
	before, next := f.copy, &fileCopy{cancel: cancel, done: make(chan struct{}), unused: len(unused)}
	f.copy = next
	go func() {
		defer close(next.done)
		defer cancel()
		if before != nil {
			before.cancel()
			<-before.done
			next.catalog = before.catalog
		}
		catalog, err := files.Latest(ctx, manifest)
		if err != nil {
			next.err = err
			return
		}
		if next.catalog.Image != nil {
			files.Retire(next.catalog, catalog)
		}
		next.catalog, next.err = catalog, files.Copy(ctx, neededToServe(catalog), unused)
	}()
}

// replay applies the lead's changes, if they continue those before.
func (f *follower) replay(ctx context.Context, c *Cache, name string, l lead) (err error) {
	switch {
	case c.Strained(): // the worker's own tenants need the room
		f.closeDB()
		return nil
	case l.after > f.seen || l.upTo <= f.seen:
		return nil
	case f.db == nil:
		f.db, err = c.openCheckpoint(ctx, Source{Name: name, Head: f.head})
	}
	if err == nil {
		err = f.db.Replay(ctx, l.log, l.changed, nil)
	}
	f.seen = l.upTo
	if err != nil {
		f.closeDB()
	}
	return err
}

func (f *follower) closeDB() {
	if f.db != nil {
		f.db.Close()
	}
	f.db, f.seen = nil, f.head.TXID
}

// follower returns the tenant's follower, which it makes if there is none.
func (c *Cache) follower(tenant lease.TenantID) *follower {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.followers[tenant]
	if f == nil {
		f = &follower{}
		f.ctx, f.cancel = context.WithCancel(context.Background())
		f.expiry = time.AfterFunc(FollowFor, func() { c.unfollow(tenant) })
		c.followers[tenant] = f
	}
	f.expiry.Reset(FollowFor)
	return f
}

// takeFollower ends the following of a tenant. It returns the head that was followed, and the
// database that came of it, if any. The caller closes that.
func (c *Cache) takeFollower(tenant lease.TenantID) (lease.Head, *DB) {
	c.mu.Lock()
	f := c.followers[tenant]
	delete(c.followers, tenant)
	c.mu.Unlock()
	if f == nil {
		return lease.Head{}, nil
	}
	f.expiry.Stop()
	f.cancel()
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.head, f.db
}

func (c *Cache) followed() []lease.TenantID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Collect(maps.Keys(c.followers))
}

func (c *Cache) unfollow(tenant lease.TenantID) {
	if _, db := c.takeFollower(tenant); db != nil {
		db.Close()
	}
}

// adopt returns the database that a follower has made, if the source passes through its state.
func (c *Cache) adopt(source Source) *DB {
	head, db := c.takeFollower(source.Head.Tenant)
	if db == nil {
		return nil
	}
	if !bytes.Equal(head.Manifest, source.Head.Manifest) || !source.reaches(db.latest()) {
		go db.Close()
		return nil
	}
	db.promote(source)
	return db
}

// reaches says whether the source's log has a change that led to exactly this state: the same
// checksum of all pages, and made in the same microsecond.
func (s Source) reaches(want state) (found bool) {
	if want.txid <= s.Head.TXID || want.txid > s.Last {
		return false
	}
	err := s.Log(want.txid-1, want.txid, func(txid lease.TXID, change []byte) error {
		r := wire.NewReader(change)
		h := readChangeHeader(r)
		found = r.Err() == nil && want == state{txid: txid, size: h.size, sum: h.sum, time: h.time}
		return nil
	})
	return found && err == nil
}

package pages

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// A Log yields the changes of the records after one txid and up to another, in order. A record may
// have an empty change, or be left out if it has none. The bytes are valid during the call.
type Log func(after, upTo lease.TXID, fn func(txid lease.TXID, change []byte) error) error

// A Source says where a database comes from.
type Source struct {
	Name string
	Head lease.Head
	// Last is the last record in the log. The changes after the head's checkpoint are replayed.
	Last lease.TXID
	// Log is kept: each checkpoint reads its span of history from it.
	Log Log
	// Lease returns the number under which to write files. It is nil for a read-only database.
	Lease func() lease.Number
	// Renew is as in [pagefile.Builder].
	Renew func(context.Context, lease.Number) bool
	// Store, if set, makes a checkpoint of the database in the middle of a replay that is short of room.
	Store func(context.Context, *DB) error
}

// A state is what is known of the whole database at one txid.
type state struct {
	txid lease.TXID
	size int64
	sum  uint64     // see pagefile.Term
	time clock.Date // of the last record
}

// A base is a stored image of the database at one txid.
type base struct {
	txid  lease.TXID
	image *pagefile.Image
}

// A DB is one tenant's database, as a file of bytes. It is safe for concurrent use, apart from its
// [Writer].
//
// Invariants, under mu:
//   - Every page that changed after the base has its latest version in current.
//   - Every page that changed between a snapshot's base and its txid has that version in current, or in what
//     that snapshot or a later one has saved.
//   - When the file grows, every new page gets a version, so nothing that was cut off shows again.
type DB struct {
	cache   *Cache
	files   *pagefile.Files
	id      uint32 // within the cache
	archive archive
	writer  Writer

	mu      sync.Mutex
	err     error // why the DB is of no more use
	state   state
	changed lease.TXID // the last txid with a change
	base    base
	current table
	dirty   []uint32    // pages that changed after cut, unordered
	pinned  []uint32    // pages that base holds, but that stay in current for a snapshot of an older base
	saved   []uint32    // pages that were written for base, unless they are to stay in memory
	cut     lease.TXID  // the txid of base, or of the checkpoint under way
	pins    []*Snapshot // oldest first
	scans   scans

	unsaved, open int64 // how many versions are counted, and how many of those are the writer's
}

// Open opens a database at the source's last txid. It reads the latest catalog, and the pages that
// the log's tail changes.
func (c *Cache) Open(ctx context.Context, source Source) (db *DB, err error) {
	if source.Lease != nil {
		c.clock.AwaitVote(ctx)
		db = c.adopt(source)
	}
	if db == nil {
		if db, err = c.openCheckpoint(ctx, source); err != nil {
			return nil, err
		}
	}
	if err := db.Replay(ctx, source.Log, source.Last, source.Store); err != nil {
		db.Close()
		return nil, fmt.Errorf("open %s: replay its log: %w", source.Name, err)
	}
	return db, nil
}

func (c *Cache) openCheckpoint(ctx context.Context, source Source) (*DB, error) {
	files, manifest, err := c.Files(source.Name, source.Head)
	if err != nil {
		return nil, err
	}
	return c.openFiles(ctx, source, files, manifest)
}

func (c *Cache) openFiles(ctx context.Context, source Source, files *pagefile.Files, manifest pagefile.Manifest) (*DB, error) {
	if err := c.unlock(ctx, files, source.Name, source.Head, manifest); err != nil {
		return nil, err
	}
	catalog, err := files.Latest(ctx, manifest)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", source.Name, err)
	}
	db := &DB{cache: c, files: files}
	db.archive = archive{
		turn: make(chan struct{}, 1), log: source.Log, lease: source.Lease, renew: source.Renew,
		manifest: manifest, back: catalog.Back, sections: catalog.Sections, swept: manifest.Oldest.Number, sweptTags: manifest.Tags.Table,
	}
	db.writer = Writer{db: db}
	db.reset(catalog.Image, manifest.Latest.TXID, manifest.Latest.Time)
	return db, c.add(db)
}

// reset makes the database equal to an image. Nobody is reading or writing it yet.
func (db *DB) reset(image *pagefile.Image, txid lease.TXID, time clock.Date) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.freeAll(&db.current)
	db.dirty = nil
	db.state = state{txid: txid, size: image.Size, sum: image.Sum, time: time}
	db.base, db.cut, db.changed = base{txid, image}, txid, txid
	db.writer.size, db.writer.draftSize = image.Size, image.Size
}

// Close frees the database's memory. Reads and writes that come later fail with [ErrClosed].
func (db *DB) Close() {
	db.mu.Lock()
	held := db.current.count + db.writer.pending.count + db.writer.draft.count
	db.err = ErrClosed
	db.freeAll(&db.current)
	db.dirty = nil
	db.freeAll(&db.writer.pending)
	db.freeAll(&db.writer.draft)
	for _, pin := range db.pins {
		db.freeAll(&pin.saved)
	}
	db.mu.Unlock()
	db.files.Close()
	db.cache.remove(db)
	db.cache.trim(held)
}

// Err returns why the database is of no more use: it was closed, or it lost an unsaved page. In
// the second case the log still has everything, and the database can be opened afresh.
func (db *DB) Err() error {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.err
}

// fail is called with db.mu held.
func (db *DB) fail(err error) error {
	db.err = cmp.Or(db.err, err)
	return err
}

func (db *DB) latest() state {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.state
}

// TXID returns the last txid that was applied.
func (db *DB) TXID() lease.TXID { return db.latest().txid }

// Size returns the file's size at that txid.
func (db *DB) Size() int64 { return db.latest().size }

// DirtyBytes returns the size of the pages that the next checkpoint will write.
func (db *DB) DirtyBytes() int64 {
	db.mu.Lock()
	defer db.mu.Unlock()
	return int64(len(db.dirty)) * PageSize
}

// Advance notes a record that changes no page.
func (db *DB) Advance(txid lease.TXID) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if txid > db.state.txid {
		db.state.txid, db.state.time = txid, db.cache.clock.Date().After(db.state.time)
	}
}

// install makes v the page's latest version. It is called with db.mu held.
func (db *DB) install(number uint32, v version) {
	old, ok := db.current.get(number)
	if old.txid <= db.cut {
		db.dirty = append(db.dirty, number)
	}
	if v.staged() {
		v = db.unstage(number, v, &old)
		db.count(&v, true)
	}
	db.current.put(number, v)
	if ok {
		db.supersede(number, old)
	}
}

// supersede hands a version that has left current to the snapshots. It is called with db.mu held.
func (db *DB) supersede(number uint32, old version) {
	if n := len(db.pins); n > 0 {
		db.pins[n-1].adopt(number, old)
	} else {
		db.free(old)
	}
}

// Package disk is one store's directory: heads and the list of files in a Pebble database, and the
// files' bytes in packs. They never enter the database, which is slow to erase. docs/internals/formats.md describes the format.
package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"paddock/internal/base/fault"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/wire"
)

// A Table is the first byte of a key in the database.
type Table byte

// The tables.
const (
	Heads  Table = 'h' // name: its storage.State
	Due    Table = 's' // SweepAt, as eight big-endian bytes, and name: nothing
	Files  Table = 'f' // FileKey: its FileInfo
	Leases Table = 'l' // a tenant's name: its head in brief. It has every head but those that are cold and known to be settled (S6)
	Log    Table = 'n' // a number, as eight big-endian bytes: the start that wrote the entry, a table and a key

	smallFiles  Table = 'd' // FileKey: the file's bytes; only release 0.1 wrote it
	holesToMake Table = 'u' // a pack and an offset, as eight big-endian bytes each: the size of a deleted file
	unsearched  Table = 'p' // the same, for offset 0: nothing. A crash may have left unlisted files in the pack
	bySlot      Table = 'o' // a slot's prefix and a name: nothing. Once the directory has a log, it gets every key of Heads
	packLengths Table = 'k' // the same: where the pack's last file ends
	toShred     Table = 'x' // a name, a zero byte and a head's version: the name, or nothing for all names. Its heads up to that one are still to be erased
	identity    Table = 'v' // the directory's format and its owner, and what identity.go adds
)

func (t Table) key(k string) []byte { return append(append(make([]byte, 0, 1+len(k)), byte(t)), k...) }

const (
	directoryFormat = 4 // 1 had no stamp, 2 no Leases and 3 no Log, and a release that wrote them would let those go stale
	unloggedFormat  = 3 // a directory keeps it until [Disk.BeginLog]
	indexDir        = "index"
	packsDir        = "packs"
)

// ErrIndexDamaged means that the database is corrupt. See [SetIndexAside].
var ErrIndexDamaged = errors.New("the store's index is damaged")

// A Disk is safe for concurrent use. Writes show at once, and are durable after [Disk.Sync].
//
// The first failure of the database is final: from then on [Disk.Err] is set, and reads may come
// back empty. So nothing that was read may leave the store before a look at Err.
type Disk struct {
	dir                string
	owner              string
	log                *slog.Logger
	db                 *pebble.DB
	indexFS            indexFS
	packs              packs
	space              space
	locks              [1024]sync.Mutex // by file; held while one is written or removed
	growth             atomic.Int64
	stored, storedBase atomic.Int64 // the bytes of files since the start, and before
	changes            changes
	failed             context.Context
	fail               context.CancelCauseFunc

	indexSyncs, packSyncs stall
	stamper               stamper
	changeLog             changeLog
	reclaiming            sync.Mutex // held while packs are removed or checked
	shredding             sync.Mutex
	syncs                 batcher[struct{}]
	pendingFiles          batcher[pendingFile]

	holesOrdered atomic.Bool // since the last round of holes
	stopHoles    func()
}

// Open opens or creates a store's directory. owner describes the store, and may never change.
func Open(dir, owner string, log *slog.Logger) (*Disk, error) {
	d := &Disk{dir: dir, owner: owner, log: log, space: space{dir: dir}, packs: packs{dir: filepath.Join(dir, packsDir), writing: map[uint64]int{}}}
	d.stopHoles, d.changes.began = func() {}, time.Now()
	d.failed, d.fail = context.WithCancelCause(context.Background())
	if err := cmp.Or(os.MkdirAll(d.packs.dir, 0o700), fsutil.SyncDir(dir), fsutil.SyncDir(filepath.Dir(dir))); err != nil {
		return nil, err
	}
	// Peek reads only the names of files, which hold Pebble's format. A later one must not pass for damage.
	index := filepath.Join(dir, indexDir)
	_, err := pebble.Peek(index, vfs.Default)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("can't read the store's index; if a later release wrote it, run that release: %w", err)
	}
	if d.db, err = pebble.Open(index, d.options(log)); err != nil {
		// Pebble doesn't mark all damage as corruption: a spoiled manifest shows as a missing table.
		if _, refused := errors.AsType[syscall.Errno](err); !refused || errors.Is(err, os.ErrNotExist) {
			d.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, err))
		}
		d.check(err)
		return nil, d.Err()
	}
	if err := cmp.Or(d.claim(), os.Chmod(index, 0o700)); err != nil { // Pebble lets every user read its files
		return nil, errors.Join(err, d.Close())
	}
	d.openLog()
	if err := d.unloadSmallFiles(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.startHoles()
	return d, nil
}

func (d *Disk) options(log *slog.Logger) *pebble.Options {
	d.indexFS.FS = vfs.Default
	o := &pebble.Options{
		FS:                          &d.indexFS,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		CacheSize:                   64 << 20,
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: memTables,
		L0StopWritesThreshold:       100, // slower reads are better than stalled claims
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      logger{log},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			d.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, info.Details))
		}},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // deeper levels inherit it
	return o
}

// claim marks a new directory as this store's, and refuses one that is another's.
func (d *Disk) claim() error {
	value, ok := d.get(identity, "")
	if !ok {
		d.write(func(b *pebble.Batch) {
			d.setFormat(b, unloggedFormat)
			_ = b.Set(identity.key(directoryKey), wire.Fixed(nil, max(rand.Uint64(), EarlierDirectory+1)), nil)
		})
		return d.Sync()
	}
	r := wire.NewReader(value)
	version := r.VersionUpTo("the store's directory", directoryFormat)
	if was := r.Text(); r.Err() == nil && was != d.owner {
		return fmt.Errorf("%s belongs to %s, and can't be used by %s: start the store with its old name and lists of stores", d.dir, was, d.owner)
	}
	if r.Close() == nil && version < unloggedFormat {
		d.indexAllHeads()
		d.write(func(b *pebble.Batch) { d.setFormat(b, unloggedFormat) })
	}
	return r.Close()
}

func (d *Disk) setFormat(b *pebble.Batch, format byte) {
	_ = b.Set(identity.key(""), wire.Bytes([]byte{format}, d.owner), nil)
}

// SetIndexAside moves a closed directory's database to index.damaged, so that the next Open starts
// an empty one.
func SetIndexAside(dir string) error {
	index := filepath.Join(dir, indexDir)
	if err := os.RemoveAll(index + ".damaged"); err != nil {
		return err
	}
	return os.Rename(index, index+".damaged")
}

// Close ends all use of the disk.
func (d *Disk) Close() error {
	d.stopHoles()
	return d.db.Close()
}

// Err returns the failure that ended the disk's use, if there was one.
func (d *Disk) Err() error { return context.Cause(d.failed) }

// Failed is closed once Err is set.
func (d *Disk) Failed() <-chan struct{} { return d.failed.Done() }

// Sync makes all writes so far durable. Calls at the same time share one fsync.
func (d *Disk) Sync() error {
	defer d.indexSyncs.watch()()
	count, witness := d.stamper.shown()
	if d.check(fault.Disk(fault.Sync)) && d.check(d.db.LogData(nil, pebble.Sync)) {
		witness.Raise(count)
	}
	return d.Err()
}

// SyncUnhurried is Sync after a wait for others to share it.
func (d *Disk) SyncUnhurried() error {
	return d.syncs.do(struct{}{}, func([]struct{}) error { return d.Sync() })
}

// Scan yields a table's keys from the given one on, as they were when it began. A value is valid
// until the next is yielded.
func (d *Disk) Scan(t Table, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: t.key(from), UpperBound: (t + 1).key("")})
		if !d.check(err) {
			return
		}
		defer func() { d.check(it.Close()) }()
		for it.First(); it.Valid(); it.Next() {
			if value, err := it.ValueAndErr(); !d.check(err) || !yield(string(it.Key()[1:]), value) {
				return
			}
		}
	}
}

func (d *Disk) get(t Table, key string) ([]byte, bool) {
	value, closer, err := d.db.Get(t.key(key))
	if errors.Is(err, pebble.ErrNotFound) || !d.check(err) {
		return nil, false
	}
	defer closer.Close()
	return bytes.Clone(value), true
}

// write applies a batch. Filling a batch that has no index can't fail.
func (d *Disk) write(fill func(*pebble.Batch)) {
	if d.Err() != nil {
		return // the batch may rest on a read that came back empty
	}
	b := d.db.NewBatch()
	defer b.Close()
	fill(b)
	d.check(d.stamper.commit(b))
}

// check fails the disk if err is set, and says whether all is well.
func (d *Disk) check(err error) bool {
	switch {
	case err == nil:
		return true
	case pebble.IsCorruptionError(err) || errors.Is(err, wire.ErrMalformed):
		d.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, err))
	default:
		d.fail(fmt.Errorf("the disk under %s failed: %w", d.dir, err))
	}
	return false
}

type logger struct{ *slog.Logger }

func (l logger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. Pebble calls it when a write or an fsync of its log fails.
func (l logger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}

package pages

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

// A batch of changes ends at either of these, which bounds a replay's memory.
const (
	batchBytes = 8 << 20
	batchPages = 2 * maxDeltaPages
)

const maxBatchPages = batchPages + maxDeltaPages // with the change that ends it

// A replay applies a log's changes in batches. It fetches all the pages that a batch needs side by
// side, patches each in place, and hashes each only once, at the end.
type replay struct {
	db     *DB
	groups *groupCodec
	log    Log
	last   lease.TXID
	store  func(context.Context, *DB) error // may be nil

	skipTo   lease.TXID // the changes before this one aren't needed
	searched bool       // for such a one

	changes []byte           // the batch, each behind its length
	touched map[uint32]*page // the pages that it writes; nil until they are loaded
	txid    lease.TXID       // of its last change
	size    int64            // after that change
	least   int64            // the least size on the way
	grown   int64            // bytes added on the way
}

// Replay applies the log's changes, from where the database is up to last. store is as in [Source].
// Snapshots stay as they were, but there must be none if any of the changes was uploaded.
func (db *DB) Replay(ctx context.Context, log Log, last lease.TXID, store func(context.Context, *DB) error) error {
	after := db.TXID()
	if last <= after {
		return nil
	}
	db.writer.replaying = true
	defer func() { db.writer.replaying = false }()
	r := replays.Get().(*replay)
	r.db, r.log, r.last, r.store, r.groups = db, log, last, store, groupCodecs.Get().(*groupCodec)
	defer r.free()
	r.begin()
	err := log(after, last, func(txid lease.TXID, change []byte) error {
		if err := r.add(ctx, txid, change); err != nil {
			return fmt.Errorf("at txid %d: %w", txid, err)
		}
		return nil
	})
	if err == nil {
		err = r.flush(ctx)
	}
	db.Advance(last)
	return err
}

// A standby's copy replays a record or two before each transaction that it borrows.
var replays = sync.Pool{New: func() any { return &replay{touched: map[uint32]*page{}} }}

func (r *replay) free() {
	const keptBytes = 64 << 10 // a larger batch may have left a large map too
	groupCodecs.Put(r.groups)
	if r.begin(); cap(r.changes) <= keptBytes {
		*r = replay{changes: r.changes, touched: r.touched}
		replays.Put(r)
	}
}

func (r *replay) begin() {
	for _, p := range r.touched {
		if p != nil {
			pagePool.Put(p)
		}
	}
	clear(r.touched)
	r.changes, r.size, r.least, r.grown = r.changes[:0], r.db.Size(), r.db.Size(), 0
}

func (r *replay) add(ctx context.Context, txid lease.TXID, change []byte) error {
	if len(change) == 0 || txid < r.skipTo {
		return nil
	}
	in := wire.NewReader(change)
	h := readChangeHeader(in)
	if h.uploaded {
		return r.jump(ctx, txid, h, in)
	}
	if max(h.size-r.size, r.size-h.size) > (maxDeltaPages+1)*PageSize {
		in.Fail(wire.ErrMalformed)
	}
	for in.More() {
		r.groups.read(in, h)
		for _, number := range r.groups.numbers {
			r.touched[number] = nil
		}
	}
	if err := in.Close(); err != nil {
		return err
	}
	r.changes, r.txid = wire.Bytes(r.changes, change), txid
	r.grown += max(h.size-r.size, 0)
	r.size, r.least = h.size, min(r.least, h.size)
	if len(r.changes) >= batchBytes || len(r.touched)+int(r.grown/PageSize) >= min(batchPages, r.db.files.Prefetchable()) {
		return r.flush(ctx)
	}
	return nil
}

// jump replays an uploaded change. Its image holds everything before it, the batch included.
func (r *replay) jump(ctx context.Context, txid lease.TXID, h changeHeader, in *wire.Reader) error {
	block := pagefile.ReadBlock(in)
	if err := in.Close(); err != nil {
		return err
	}
	catalog, err := r.db.files.Catalog(ctx, block)
	if err != nil {
		return err
	}
	if catalog.Image.Sum != h.sum || catalog.Image.Size != h.size {
		return fmt.Errorf("%w: the change names another image than it describes", ErrCorrupt)
	}
	r.db.reset(catalog.Image, txid, h.time)
	r.begin()
	return nil
}

func (r *replay) flush(ctx context.Context) error {
	if len(r.changes) == 0 {
		return nil
	}
	defer r.begin()
	if err := r.makeRoom(ctx); err != nil || r.txid < r.skipTo {
		return err
	}
	numbers, s := slices.Sorted(maps.Keys(r.touched)), r.db.Snapshot()
	err := r.db.files.Prefetch(ctx, s.base.image, r.db.lacking(below(numbers, s.base.image.Size)))
	s.Release()
	if err != nil {
		return err
	}
	if pages := int64(len(numbers)); pages > freePages { // a failover replays many logs at once
		pages = min(pages, maxBatchPages)
		if err := r.db.cache.batches.Acquire(ctx, pages); err != nil {
			return err
		}
		defer r.db.cache.batches.Release(pages)
		defer r.begin() // which frees them first
	}
	if err := r.load(ctx, numbers); err != nil {
		return err
	}
	h, err := r.patch()
	if err != nil {
		return err
	}
	return r.apply(ctx, numbers, h)
}

// lacking returns those of the pages that have no version here.
func (db *DB) lacking(numbers []uint32) []uint32 {
	db.mu.Lock()
	defer db.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(numbers), func(number uint32) bool {
		_, held := db.current.get(number)
		return held
	})
}

// makeRoom comes before each batch. The log's writer may have had far more room than this worker has.
func (r *replay) makeRoom(ctx context.Context) error {
	r.db.mu.Lock()
	short, unsaved := r.db.admit(int64(len(r.touched))), r.db.unsaved
	r.db.mu.Unlock()
	if short == nil || unsaved == 0 { // one batch may always be taken
		return nil
	}
	// An uploaded change makes all before it unneeded.
	if !r.searched {
		r.searched = true
		var err error
		if r.skipTo, err = r.log.LastUploaded(r.txid, r.last); err != nil || r.txid < r.skipTo {
			return err
		}
	}
	if r.store == nil {
		return short
	}
	return r.store(ctx, r.db)
}

func (r *replay) load(ctx context.Context, numbers []uint32) error {
	s := r.db.Snapshot()
	defer s.Release()
	for _, number := range numbers {
		p := pagePool.Get().(*page)
		r.touched[number] = p
		if number >= pagefile.Count(s.Size()) {
			*p = zeroPage
		} else if err := s.read(ctx, number, p, false); err != nil {
			return err
		}
	}
	return nil
}

// patch applies the batch's deltas, and returns the last header.
func (r *replay) patch() (h changeHeader, err error) {
	size := r.db.Size()
	for batch := wire.NewReader(r.changes); batch.More() && err == nil; size = h.size {
		in := wire.NewReader(batch.Bytes())
		h = readChangeHeader(in)
		for number := pagefile.Count(h.size); number < pagefile.Count(size); number++ {
			if p := r.touched[number]; p != nil {
				*p = zeroPage
			}
		}
		for in.More() && err == nil {
			err = r.groups.apply(r.groups.read(in, h), r.touched)
		}
	}
	return h, err
}

// apply puts the patched pages through the writer, and checks the database's checksum.
func (r *replay) apply(ctx context.Context, numbers []uint32, h changeHeader) error {
	w := r.db.Writer()
	// Whole pages only: the changes themselves have zeroed the tail of a last page.
	if err := w.Truncate(ctx, min(w.size, int64(pagefile.Count(r.least))*PageSize)); err != nil {
		return err
	}
	w.grow(h.size)
	for _, number := range below(numbers, h.size) {
		if err := w.put(number, r.touched[number]); err != nil {
			return err
		}
	}
	w.Commit()
	sum, err := w.draftSum(ctx)
	if err != nil {
		return err
	}
	if sum != h.sum {
		return fmt.Errorf("%w: after txid %d the database's checksum is %016x, but the log says %016x", ErrCorrupt, r.txid, sum, h.sum)
	}
	w.drafted, w.sealed.header = true, h
	w.Apply(r.txid)
	return r.db.Err()
}

// draftSum returns the database's checksum with the draft.
func (w *Writer) draftSum(ctx context.Context) (uint64, error) {
	before := w.list()
	sum, err := w.db.sumBelow(ctx, before, pagefile.Count(w.draftSize))
	if err != nil {
		return 0, err
	}
	s := w.db.Snapshot()
	defer s.Release()
	for _, number := range w.sealed.numbers {
		var old uint64
		if number < pagefile.Count(before.size) {
			if old, err = s.PageHash(ctx, number); err != nil {
				return 0, err
			}
		}
		w.db.mu.Lock()
		sum += pagefile.Term(number, w.draft.at(number).hash-old)
		w.db.mu.Unlock()
	}
	return sum, nil
}

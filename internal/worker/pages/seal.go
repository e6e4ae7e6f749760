package pages

import (
	"context"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/pagefile"
)

// sealed is what Seal has worked out for Apply.
type sealed struct {
	numbers []uint32 // the draft's pages, ascending
	header  changeHeader
	image   *pagefile.Image // if the change was uploaded; the writer then holds the archive's turn
}

// Large says whether the draft has so many pages that Seal may upload it.
func (w *Writer) Large() bool {
	w.db.mu.Lock()
	defer w.db.mu.Unlock()
	return w.draft.count > MaxChange/PageSize/2
}

// Seal appends the draft to dst as one change, or nothing if there is no draft. A draft too large
// for [MaxChange] is uploaded first, and the change only names it.
//
// Next comes [Writer.Apply] if the change got into the log, and [Writer.Discard] otherwise.
func (w *Writer) Seal(ctx context.Context, dst []byte) ([]byte, error) {
	defer w.Sign(nil)
	if err := w.db.Err(); err != nil || !w.drafted {
		return dst, err
	}
	w.unseal()
	change, err := w.appendChange(ctx, dst)
	if err != nil {
		return nil, err
	}
	// Close empties the draft under its writer, and an error stays. So only now is the change known to be whole.
	// Readers have seen the old content during every wait for storage, so the time is taken now too.
	w.db.mu.Lock()
	defer w.db.mu.Unlock()
	if w.db.err != nil {
		return nil, w.db.err
	}
	var room [usualChangeHeader]byte
	h := &w.sealed.header
	provisional := len(h.append(room[:0]))
	h.time = w.db.cache.clock.Date().After(w.db.state.time)
	return slices.Replace(change, len(dst), len(dst)+provisional, h.append(room[:0])...), nil
}

// appendChange leaves the header that it appends for Seal to complete.
func (w *Writer) appendChange(ctx context.Context, dst []byte) ([]byte, error) {
	before := w.list()
	w.sealed.header = changeHeader{time: before.time, size: w.draftSize, author: w.author}
	if w.source == nil && len(w.sealed.numbers) <= maxDeltaPages && before.size-w.draftSize <= maxDeltaPages*PageSize {
		change, err := w.appendDeltas(ctx, dst, before)
		if err != nil || len(change)-len(dst) <= MaxChange {
			return change, err
		}
	}
	return w.upload(ctx, dst)
}

// list fills in the draft's page numbers, and returns the state that the draft builds on.
func (w *Writer) list() state {
	w.db.mu.Lock()
	defer w.db.mu.Unlock()
	numbers := w.sealed.numbers[:0]
	for number := range w.draft.all {
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	w.sealed.numbers = numbers
	return w.db.state
}

// appendDeltas gives up, with no error, once it has appended more than MaxChange.
func (w *Writer) appendDeltas(ctx context.Context, dst []byte, before state) (change []byte, err error) {
	h := &w.sealed.header
	if h.sum, err = w.db.sumBelow(ctx, before, pagefile.Count(h.size)); err != nil {
		return nil, err
	}
	change = h.append(dst)
	groups := groupCodecs.Get().(*groupCodec)
	defer groupCodecs.Put(groups)
	groups.numbers = groups.numbers[:0]
	for _, number := range w.sealed.numbers {
		err := w.compare(ctx, number, before, func(old, page *page, oldHash, hash uint64) {
			h.sum += pagefile.Term(number, hash-oldHash)
			change = groups.add(change, number, old, page)
		})
		if err != nil || len(change)-len(dst) > MaxChange {
			return change, err
		}
	}
	return groups.flush(change), nil
}

// sumBelow returns the checksum that the applied state would have if it were cut to count pages.
func (db *DB) sumBelow(ctx context.Context, applied state, count uint32) (uint64, error) {
	sum := applied.sum
	if count >= pagefile.Count(applied.size) {
		return sum, nil
	}
	s := db.Snapshot()
	defer s.Release()
	for number := count; number < pagefile.Count(applied.size); number++ {
		hash, err := s.PageHash(ctx, number)
		if err != nil {
			return 0, err
		}
		sum -= pagefile.Term(number, hash)
	}
	return sum, nil
}

// compare shows fn a page as it was applied and as it is in the draft.
func (w *Writer) compare(ctx context.Context, number uint32, before state, fn func(old, page *page, oldHash, hash uint64)) error {
	db, existed := w.db, number < pagefile.Count(before.size)
	db.mu.Lock()
	v, old, known := w.draft.at(number), version{}, true
	if existed {
		old, known = db.current.get(number)
	}
	if known && db.err == nil && db.resident(old) != nil && db.resident(v) != nil {
		fn(db.resident(old), db.resident(v), old.hash, v.hash)
		db.mu.Unlock()
		return nil
	}
	db.mu.Unlock()

	was, is := pagePool.Get().(*page), pagePool.Get().(*page)
	defer pagePool.Put(was)
	defer pagePool.Put(is)
	*was = zeroPage
	s := db.Snapshot()
	defer s.Release()
	if existed {
		if err := s.read(ctx, number, was, false); err != nil {
			return err
		}
	}
	if err := w.readDraft(ctx, s, number, is); err != nil {
		return err
	}
	fn(was, is, pagefile.Hash(was), v.hash)
	return nil
}

// readDraft reads a page from the draft, or else from applied, and leaves it where it is.
func (w *Writer) readDraft(ctx context.Context, applied *Snapshot, number uint32, dst *page) error {
	w.db.mu.Lock()
	v, ok := w.draft.get(number)
	if ok && w.db.err == nil {
		defer w.db.mu.Unlock()
		return w.db.copyVersion(&w.draft, number, v, dst, false)
	}
	w.db.mu.Unlock()
	if !ok && w.isCopied(number) {
		return w.source.read(ctx, number, dst, false)
	}
	return applied.read(ctx, number, dst, false)
}

// upload stores the database as it will be with the draft, and appends a change that names it.
func (w *Writer) upload(ctx context.Context, dst []byte) (change []byte, err error) {
	db := w.db
	if err := db.archive.acquire(ctx); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			db.archive.release()
		}
	}()
	applied := db.Snapshot()
	defer applied.Release()
	db.mu.Lock()
	changed := below(slices.Concat(db.dirty, w.sealed.numbers, w.copied), w.draftSize)
	db.mu.Unlock()

	builder := db.newBuilder(ctx)
	defer builder.Close()
	image, err := builder.Rewrite(applied.base.image, pagefile.Edit{
		Size: w.draftSize, Changed: changed,
		Read: func(number uint32, dst *page) error { return w.readDraft(ctx, applied, number, dst) },
	})
	if err != nil {
		return nil, err
	}
	catalog, _, err := builder.Finish(pagefile.Catalog{Image: image})
	if err != nil {
		return nil, err
	}
	w.sealed.image = image
	w.sealed.header.uploaded, w.sealed.header.sum = true, image.Sum
	return catalog.Append(w.sealed.header.append(dst)), nil
}

// below sorts page numbers, and drops repeats and those beyond the file's end.
func below(numbers []uint32, size int64) []uint32 {
	slices.Sort(numbers)
	n, _ := slices.BinarySearch(numbers, pagefile.Count(size))
	return slices.Compact(numbers[:n])
}

// Apply shows the sealed draft to later snapshots, as txid. The pending layer stays on top of it.
// A database that has closed or failed since Seal takes no page. It only notes the txid, which outdates its snapshots.
func (w *Writer) Apply(txid lease.TXID) {
	db := w.db
	if !w.drafted {
		db.Advance(txid)
		return
	}
	h := w.sealed.header
	db.mu.Lock()
	usable := db.err == nil
	for _, number := range w.copied {
		if old, ok := db.current.get(number); ok {
			db.current.remove(number)
			db.supersede(number, old)
		}
	}
	w.copied, w.source = nil, nil
	for number, v := range w.draft.all {
		if v.counted {
			db.open--
		}
		if v.txid = txid; usable {
			db.install(number, v)
		} else {
			db.free(v)
		}
	}
	w.draft.empty()
	w.drafted = false
	w.giveBack()
	db.state, db.changed = state{txid: txid, size: h.size, sum: h.sum, time: h.time}, txid
	if h.uploaded && usable { // under the same lock, since only the new image has the copied pages
		written := db.dirty
		slices.Sort(written)
		db.dirty, db.cut = nil, txid
		db.rebase(txid, pagefile.Catalog{Image: w.sealed.image, Sections: db.archive.sections}, slices.Compact(written))
	} else {
		db.mu.Unlock()
	}
	w.unseal()
}

func (w *Writer) unseal() {
	if w.sealed.image != nil {
		w.db.archive.release()
	}
	numbers := w.sealed.numbers[:0]
	if cap(numbers) > bigTable {
		numbers = nil
	}
	w.sealed = sealed{numbers: numbers}
}

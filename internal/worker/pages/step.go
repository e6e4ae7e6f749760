package pages

import (
	"context"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

// This file is for those who go through a tenant's history one change at a time.

// Patched returns the pages that a change has deltas for, ascending. An uploaded change has none, and names a whole image instead.
func Patched(change []byte) (numbers []uint32, uploaded bool, _ error) {
	in := wire.NewReader(change)
	h := readChangeHeader(in)
	groups := groupCodecs.Get().(*groupCodec)
	defer groupCodecs.Put(groups)
	for !h.uploaded && in.More() {
		groups.read(in, h)
		numbers = append(numbers, groups.numbers...)
	}
	slices.Sort(numbers)
	return numbers, h.uploaded, in.Err()
}

// Step applies a change that wasn't uploaded to a read-only database. Its snapshots stay as they were.
func (db *DB) Step(ctx context.Context, txid lease.TXID, change []byte) error {
	return db.replay(ctx, Only(txid, change), txid, nil)
}

// Only returns a log of one change.
func Only(txid lease.TXID, change []byte) Log {
	return func(_, _ lease.TXID, fn func(lease.TXID, []byte) error) error { return fn(txid, change) }
}

// Sum returns the checksum of the whole file, which the log has for every change.
func (s *Snapshot) Sum() uint64 { return s.state.sum }

// SamePage says whether another snapshot has one of this one's pages just so, without reading it.
func (s *Snapshot) SamePage(ctx context.Context, other *Snapshot, number uint32) (bool, error) {
	if number >= pagefile.Count(other.Size()) {
		return false, nil
	}
	own, err := s.PageHash(ctx, number)
	if err != nil {
		return false, err
	}
	theirs, err := other.PageHash(ctx, number)
	return own == theirs, err
}

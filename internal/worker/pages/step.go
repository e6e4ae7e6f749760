package pages

import (
	"context"
	"errors"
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

// LastUploaded returns the txid of the last change that names a whole image, or 0. Whoever replays the log
// mustn't make a checkpoint before that one, since its image isn't built on such a checkpoint.
func (log Log) LastUploaded(after, upTo lease.TXID) (last lease.TXID, err error) {
	err = log(after, upTo, func(txid lease.TXID, change []byte) error {
		if len(change) > 0 && readChangeHeader(wire.NewReader(change)).uploaded {
			last = txid
		}
		return nil
	})
	return last, err
}

// Only returns a log of one change.
func Only(txid lease.TXID, change []byte) Log {
	return func(_, _ lease.TXID, fn func(lease.TXID, []byte) error) error { return fn(txid, change) }
}

// Sum returns the checksum of the whole file, which the log has for every change.
func (s *Snapshot) Sum() uint64 { return s.state.sum }

// SamePage says whether another snapshot has one of this one's pages just so. It reads the two only if their hashes
// are equal, which proves nothing, and they aren't stored in one place.
func (s *Snapshot) SamePage(ctx context.Context, other *Snapshot, number uint32) (bool, error) {
	if number >= pagefile.Count(other.Size()) {
		return false, nil
	}
	own, err := s.PageHash(ctx, number)
	if err != nil {
		return false, err
	}
	theirs, err := other.PageHash(ctx, number)
	if err != nil || own != theirs {
		return false, err
	}
	here, err := s.origin(ctx, number)
	if err != nil {
		return false, err
	}
	there, err := other.origin(ctx, number)
	if err != nil || here == there && here != (pagefile.Origin{}) {
		return err == nil, err
	}
	a, b := pagePool.Get().(*page), pagePool.Get().(*page)
	defer pagePool.Put(a)
	defer pagePool.Put(b)
	if err := errors.Join(s.read(ctx, number, a, false), other.read(ctx, number, b, false)); err != nil {
		return false, err
	}
	return *a == *b, nil
}

// origin returns where a page is stored, or the zero Origin if the snapshot's image lacks its version.
func (s *Snapshot) origin(ctx context.Context, number uint32) (pagefile.Origin, error) {
	s.db.mu.Lock()
	t, v, err := s.find(number)
	s.db.mu.Unlock()
	if err != nil || t != nil && v.txid > s.base.txid {
		return pagefile.Origin{}, err
	}
	return s.db.files.Origin(ctx, s.base.image, number)
}

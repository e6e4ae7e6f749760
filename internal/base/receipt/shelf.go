package receipt

import (
	"context"
	"slices"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// maxAhead is how far in the future a stamp may lie. Its receipt is kept until that time has passed.
const maxAhead = 24 * time.Hour

// A shelf holds the receipts of one class of client keys.
type shelf struct {
	class    Class
	horizon  int64 // the latest stamp of any receipt that was forgotten
	recent   run
	segments []*segment // oldest first; replaced, never changed in place
}

func (s *shelf) keep() time.Duration {
	if s.class == Plain {
		return KeepPlain
	}
	return KeepStamped
}

// admit says whether a key that has no receipt may run.
func (s *shelf) admit(key Key, wall int64) error {
	if key.Stamp <= s.horizon || key.Stamp > max(wall, s.horizon)+maxAhead.Milliseconds() {
		return &ExpiredError{Clock: max(wall, s.horizon+1)}
	}
	keys, size := len(s.recent.offsets), len(s.recent.entries)
	for _, g := range s.segments {
		keys, size = keys+g.keys, size+g.stored
	}
	if size >= MaxClassBytes || s.class == Plain && keys >= MaxPlainKeys {
		return ErrQuota
	}
	return nil
}

// prune forgets the segments that are old enough. It spares one with a stamp that isn't, so that no
// clock that is ahead, a sender's or the writer's, can raise the horizon past everybody else's stamps.
func (s *shelf) prune(now Time) {
	s.segments = slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool {
		if !s.expired(g, now) {
			return false
		}
		s.horizon = max(s.horizon, g.stamp)
		return true
	})
}

func (s *shelf) expired(g *segment, now Time) bool {
	return now.outlived(s.keep(), g.at) && now.Passed-g.stamp >= s.keep().Milliseconds()
}

// appendCandidates appends the segments in which to look for the key. It leaves out those that could
// be forgotten now without refusing it, so a tenant that wakes after days reads none of its old ones.
func (s *shelf) appendCandidates(segments []*segment, key Key, now Time) []*segment {
	for _, g := range s.segments {
		if key.Stamp <= g.stamp || !s.expired(g, now) {
			segments = append(segments, g)
		}
	}
	return segments
}

// A run is a list of receipts in the order of the log, with an index. It holds no pointers for the
// garbage collector to follow.
type run struct {
	entries []byte // each a txid and a receipt; only ever appended to
	offsets map[ID]int
}

func (u *run) add(txid lease.TXID, r Receipt) {
	if u.offsets == nil {
		u.offsets = map[ID]int{}
	}
	u.offsets[r.Key.ID] = len(u.entries)
	u.entries = r.Append(wire.Uint(u.entries, txid))
}

func (u *run) find(id ID) (r Receipt, found bool) {
	if at, found := u.offsets[id]; found {
		_, r = readEntry(wire.NewReader(u.entries[at:]))
		return r, true
	}
	return r, false
}

func readEntry(r *wire.Reader) (lease.TXID, Receipt) { return lease.TXID(r.Uint()), Read(r) }

// after returns a new run of the receipts above txid.
func (u *run) after(txid lease.TXID) (rest run) {
	for in := wire.NewReader(u.entries[len(upTo(u.entries, txid)):]); in.More(); {
		rest.add(readEntry(in))
	}
	return rest
}

// upTo returns the entries up to txid.
func upTo(entries []byte, txid lease.TXID) []byte {
	rest := entries
	for len(rest) > 0 {
		in := wire.NewReader(rest)
		if at, _ := readEntry(in); at > txid {
			break
		}
		rest = in.Rest()
	}
	return entries[:len(entries)-len(rest)]
}

// search looks for a key's receipt in segments.
func search(ctx context.Context, source Source, segments []*segment, id ID) (Receipt, bool, error) {
	if err := loadIndexes(ctx, source, segments); err != nil {
		return Receipt{}, false, err
	}
	for _, g := range slices.Backward(segments) {
		if r, found, err := g.find(ctx, source, id); found || err != nil {
			return r, found, err
		}
	}
	return Receipt{}, false, nil
}

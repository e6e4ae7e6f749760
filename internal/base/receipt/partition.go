package receipt

import (
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// maxAhead is how far in the future a stamp may lie. Its receipt is kept until that time has passed.
const maxAhead = 24 * time.Hour

// plainLead is how far past a forgotten plain key's stamp the stamped keys are refused too. An earlier send of that key may
// have had a stamp, by a clock that is ahead. It is as much as leaves every new stamp its time.
const plainLead = KeepPlain - KeepStamped - MaxSkew

// A partition holds the receipts of one class of client keys.
type partition struct {
	class        Class
	horizon      int64 // the latest stamp of any receipt that was forgotten
	recent       run
	volumes      []volume // oldest first, so the bound before the loose; replaced, never changed in place
	keys, stored int      // of their segments together
}

func (s *partition) setVolumes(volumes []volume) {
	s.volumes, s.keys, s.stored = volumes, 0, 0
	for _, v := range volumes {
		for _, g := range v.segments {
			s.keys, s.stored = s.keys+g.keys, s.stored+g.stored
		}
	}
}

// sections returns the names of all that the partition has stored.
func (s *partition) sections() map[string]bool {
	names := map[string]bool{}
	for _, v := range s.volumes {
		names[v.indexSection()] = true
		for _, g := range v.segments {
			names[g.entriesSection()] = true
		}
	}
	return names
}

func (s *partition) keep() time.Duration {
	if s.class == Plain {
		return KeepPlain
	}
	return KeepStamped
}

// horizonFor returns the latest stamp of a class that is refused once this partition has forgotten a receipt with that stamp.
func (s *partition) horizonFor(class Class, forgotten int64) int64 {
	if s.class == Plain && class == Stamped && forgotten != 0 {
		return forgotten + plainLead.Milliseconds()
	}
	return forgotten
}

// admit says whether a key that has no receipt may run.
func (b *Book) admit(key Key, wall int64) error {
	s := b.partition(key.Class)
	horizon := max(s.horizon, b.plain.horizonFor(key.Class, b.plain.horizon))
	if key.Stamp <= horizon || key.Stamp > max(wall, horizon)+maxAhead.Milliseconds() {
		return &ExpiredError{Clock: max(wall, horizon+1)}
	}
	keys, size := s.keys+len(s.recent.offsets), s.stored+len(s.recent.entries)
	if size >= MaxClassBytes || s.class == Plain && keys >= MaxPlainKeys {
		return ErrQuota
	}
	return nil
}

// prune forgets the segments that are old enough. It keeps one with a stamp that isn't, so that no
// clock that is ahead, a sender's or the writer's, can raise the horizon past everybody else's stamps.
// It returns the volumes that are left. A bound one loses its segments in order.
func (s *partition) prune(now Time) (left []volume) {
	for _, v := range s.volumes {
		for len(v.segments) > 0 && s.expired(v.segments[0].at, v.segments[0].stamp, now) {
			s.horizon = max(s.horizon, v.segments[0].stamp)
			v.segments, v.first = v.segments[1:], v.first+1
		}
		if len(v.segments) > 0 {
			left = append(left, v)
		}
	}
	return left
}

func (s *partition) expired(at date, stamp int64, now Time) bool {
	return now.outlived(s.keep(), at) && now.Passed-stamp >= s.keep().Milliseconds()
}

// appendCandidates appends the volumes in which to look for the key. It leaves out those that could
// be forgotten now without refusing it, so a tenant that wakes after days reads none of its old ones.
func (s *partition) appendCandidates(volumes []*volume, key Key, now Time) []*volume {
	for i := range s.volumes {
		if v := &s.volumes[i]; key.Stamp <= s.horizonFor(key.Class, v.stamp) || !s.expired(v.at, v.stamp, now) {
			volumes = append(volumes, v)
		}
	}
	return volumes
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

func (u *run) memory() int { return cap(u.entries) + len(u.offsets)*entryOverhead }

func (u *run) find(id ID) (r Receipt, found bool) {
	if at, found := u.offsets[id]; found {
		_, r = readEntry(wire.NewReader(u.entries[at:]))
		return r, true
	}
	return r, false
}

func readEntry(in *wire.Reader) (lease.TXID, Receipt) {
	txid, r := lease.TXID(in.Uint()), Read(in)
	r.TXID = txid
	return txid, r
}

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

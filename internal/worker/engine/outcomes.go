package engine

import (
	"sync/atomic"

	"paddock/internal/base/txn"
	"paddock/internal/worker/engine/baton"
)

// The engine remembers, as far as it has room, what has become of the batons whose streams are gone.

// lateCauses remembers why streams have lately lost something between two requests, when no baton could be told.
// Each entry is a baton's stream plus its seq, with the cause in place of the last byte.
type lateCauses [1 << 14]atomic.Uint64

func (l *lateCauses) add(s *stream, why txn.Cause) { l.put(s.id+s.seq, why) }

// addForAll is for any baton of the stream. None has the seq 0.
func (l *lateCauses) addForAll(s *stream, why txn.Cause) { l.put(s.id, why) }

func (l *lateCauses) put(sum uint64, why txn.Cause) {
	l[sum%uint64(len(l))].Store(sum&^0xff | uint64(why))
}

func (l *lateCauses) of(b *baton.Baton) txn.Cause {
	for _, sum := range [...]uint64{b.Stream + b.Seq, b.Stream} {
		if entry := l[sum%uint64(len(l))].Load(); entry != 0 && entry&^0xff == sum&^0xff {
			return txn.Cause(entry)
		}
	}
	return txn.UnknownCause
}

// spentBatons remembers the batons on which transactions have lately committed. A stream is gone after
// a commit as it is after a loss, and only a request with a key finds its receipt. With seq 0,
// it has the hashes of the keys whose streams have had a second request.
type spentBatons [1 << 16]atomic.Uint64

func (b *spentBatons) add(stream, seq uint64) { b.place(stream + seq).Store(stream + seq) }

func (b *spentBatons) has(stream, seq uint64) bool { return b.place(stream+seq).Load() == stream+seq }

func (b *spentBatons) place(sum uint64) *atomic.Uint64 { return &b[sum%uint64(len(b))] }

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

func (l *lateCauses) add(s *stream, why txn.Cause) {
	l[(s.id+s.seq)%uint64(len(l))].Store((s.id+s.seq)&^0xff | uint64(why))
}

func (l *lateCauses) of(b *baton.Baton) txn.Cause {
	sum := b.Stream + b.Seq
	if entry := l[sum%uint64(len(l))].Load(); entry&^0xff == sum&^0xff {
		return txn.Cause(entry)
	}
	return txn.UnknownCause
}

// spentBatons remembers the batons on which transactions have lately committed. A stream is gone after
// a commit as it is after a loss, and only a request with a key finds its receipt.
type spentBatons [1 << 16]atomic.Uint64

func (b *spentBatons) add(stream, seq uint64) { b.place(stream + seq).Store(stream + seq) }

func (b *spentBatons) has(stream, seq uint64) bool { return b.place(stream+seq).Load() == stream+seq }

func (b *spentBatons) place(sum uint64) *atomic.Uint64 { return &b[sum%uint64(len(b))] }

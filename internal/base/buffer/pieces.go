package buffer

import (
	"iter"
	"runtime"
	"slices"
)

// Piece is the most that should be copied, decoded or cleared in one call. Go can't interrupt such a call,
// and a collection waits for it, as does every goroutine that allocates meanwhile. In memory that has
// yet to be touched, 20 MB can take 100 ms.
const Piece = 96 << 10 // whole groups of base64, both ways

// Pieces cuts b up, and lets other goroutines run between the pieces. So it is not for under a busy lock.
func Pieces(b []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(b) > Piece {
			if !yield(b[:Piece]) {
				return
			}
			b = b[Piece:]
			runtime.Gosched()
		}
		yield(b)
	}
}

// Grow is [slices.Grow] for a slice that may be large.
func Grow(b []byte, n int) []byte {
	if n <= cap(b)-len(b) {
		return b
	}
	return grow(b, n)
}

func grow(b []byte, n int) []byte {
	if len(b)+n <= Piece {
		return slices.Grow(b, n)
	}
	return Append(Take(max(len(b)+n+slack, 2*cap(b))), b)
}

// Regrow is Grow for a slice that nothing else refers to. If it moves, its old memory is released.
func Regrow(b []byte, n int) []byte {
	if n <= cap(b)-len(b) {
		return b
	}
	defer Release(b)
	return grow(b, n)
}

// Append is append for slices that may be large.
func Append(b, more []byte) []byte {
	if len(more) <= min(cap(b)-len(b), Piece) {
		return append(b, more...)
	}
	return appendInPieces(b, more)
}

func appendInPieces(b, more []byte) []byte {
	b = Grow(b, len(more))
	for piece := range Pieces(more) {
		b = append(b, piece...)
	}
	return b
}

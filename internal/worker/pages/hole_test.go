package pages

import (
	"testing"
	"unsafe"

	"pgregory.net/rapid"
)

// sparse draws a page with a few bytes that aren't zero, often at the edges of pieces.
var sparse = rapid.Custom(func(t *rapid.T) *page {
	p := new(page)
	for range rapid.IntRange(0, 8).Draw(t, "bytes") {
		p[rapid.IntRange(0, piecesPerPage-1).Draw(t, "piece")*pieceSize+rapid.IntRange(0, pieceSize-1).Draw(t, "at")] = 1
	}
	return p
})

func TestHolesChangeNoCopyAndNoComparison(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		a, b := sparse.Draw(t, "a"), sparse.Draw(t, "b")
		h, whole, around := holeIn(a), *b, *b
		h.copy(&whole, a)
		h.within(holeIn(b)).copyAround(&around, a)
		if whole != *a || around != *a || !h.equal(&whole, a) || h.equal(b, a) != (*a == *b) {
			t.Fatalf("with the hole %#x, a copy or a comparison is wrong", h)
		}
	})
}

func TestANearlyEmptyPageIsNearlyAllHole(t *testing.T) {
	t.Parallel()
	if from, to := holeIn(&page{0: 5, 600: 1, PageSize - 1: 7}).bounds(); from != 3*pieceSize || to != PageSize-pieceSize {
		t.Errorf("the hole is from %d to %d", from, to)
	}
	if size := unsafe.Sizeof(version{}); size != 32 {
		t.Errorf("a version takes %d bytes, and so some lie in two lines of the CPU's cache", size)
	}
}

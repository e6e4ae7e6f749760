package pages

import "encoding/binary"

// A hole is a stretch of a page that is known to hold only zeros. The zero value is none.
//
// A b-tree page has its free room in the middle, and a root or a last leaf is mostly that. Pages are seldom
// in the CPU's cache, so it is far quicker to make those zeros than to fetch them.
type hole uint8 // its first piece, times piecesPerPage, plus its number of pieces

const (
	piecesPerPage = 16
	pieceSize     = PageSize / piecesPerPage
)

func holeAt(first, end int) hole {
	if first >= end {
		return 0
	}
	return hole(first*piecesPerPage + end - first)
}

// holeIn returns the longest that p has after its first piece.
func holeIn(p *page) hole {
	var longest hole
	for first, piece := 1, 1; piece < piecesPerPage; piece++ {
		b := p[piece*pieceSize:][:pieceSize]
		if binary.LittleEndian.Uint64(b) != 0 || string(b) != string(zeroPage[:pieceSize]) {
			first = piece + 1
		} else if h := holeAt(first, piece+1); h%piecesPerPage > longest%piecesPerPage {
			longest = h
		}
	}
	return longest
}

// bounds are in bytes.
func (h hole) bounds() (from, to int) {
	from = int(h/piecesPerPage) * pieceSize
	return from, from + int(h%piecesPerPage)*pieceSize
}

// within returns the part of h that is in the other too.
func (h hole) within(other hole) hole {
	from, to := h.bounds()
	otherFrom, otherTo := other.bounds()
	return holeAt(max(from, otherFrom)/pieceSize, min(to, otherTo)/pieceSize)
}

// copy is for a source that has the hole.
func (h hole) copy(dst, src *page) {
	from, to := h.bounds()
	h.copyAround(dst, src)
	clear(dst[from:to])
}

// copyAround is for two pages that both have the hole.
func (h hole) copyAround(dst, src *page) {
	from, to := h.bounds()
	copy(dst[:from], src[:from])
	copy(dst[to:], src[to:])
}

// equal compares any page with one that has the hole.
func (h hole) equal(p, holed *page) bool {
	from, to := h.bounds()
	return string(p[:from]) == string(holed[:from]) && string(p[from:to]) == string(zeroPage[from:to]) && string(p[to:]) == string(holed[to:])
}

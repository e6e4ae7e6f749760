package pagefile

import (
	"encoding/binary"

	"paddock/internal/worker/pages/delta"
)

const (
	// A delta longer than longDelta is worth a search for moved bytes, and one longer than
	// compressedDelta is worth compressing.
	longDelta       = 80
	compressedDelta = 400
	// usualGrowth is how much a page's patch is expected to grow at its next change: about one index
	// entry. Its last change says little, since a balance of the b-tree is large and rare.
	usualGrowth = 60
)

// A patcher works out how to store a changed page or node, given the pieces of its last version.
//
// The second patch is written anew, a little longer, whenever the page changes. Once it is so long that
// those rewrites cost as much as merging the two patches, they are merged. Once the patches would be
// larger than the whole version, the page is stored whole again.
type patcher struct {
	assembly
	last         [nodeSize]byte
	delta, patch []byte
	compress     bool
}

// next returns a patch, and how many of the old pieces it follows. If none, the page should be stored
// whole. The assembly and last hold the old version.
func (p *patcher) next(old ref, version []byte) (patch []byte, follows int) {
	limit := old.places[0].len() - patchHeader
	follows, from := len(old.pieces()), p.last[:len(version)]
	if follows == len(old.places) {
		follows, from = follows-1, p.before[1][:len(version)]
	}
	size := p.compare(from, version)
	if follows == 2 {
		growth, merged := usualGrowth, old.places[1].len()+size
		if len(version) == nodeSize {
			growth = max(size-old.places[2].len(), growth)
		}
		if merged > limit {
			return nil, 0
		}
		if size*size > 2*growth*merged {
			follows, from = 1, p.before[0][:len(version)]
			size = p.compare(from, version)
		}
	}
	if size > limit {
		return nil, 0
	}
	return p.pack(from), follows
}

// compare finds the delta between two versions, and returns its size.
func (p *patcher) compare(from, to []byte) int {
	p.delta = delta.Append(p.delta[:0], from, to)
	if len(p.delta) > longDelta && len(to) == PageSize { // nothing moves in a node
		p.delta = delta.AppendThorough(p.delta[:0], from, to)
	}
	return len(p.delta)
}

// pack makes a patch of the delta. It is valid until the next call.
func (p *patcher) pack(from []byte) []byte {
	p.patch = binary.LittleEndian.AppendUint32(p.patch[:0], patchCheck(from))
	if p.compress && len(p.delta) > compressedDelta {
		p.patch = tight(p.patch, p.delta)
		if len(p.patch) < patchHeader+len(p.delta) {
			p.patch[0] |= patchCompressed
			return p.patch
		}
	}
	p.patch = append(p.patch[:patchHeader], p.delta...)
	return p.patch
}

package pagefile

import (
	"encoding/binary"
	"math/bits"
)

// An index node holds refs. A leaf's lead to pages, and a branch's to leaves. Its first half has each
// ref's hash and the place of its whole version, and its second half the places of the patches.
const (
	fanout   = 256
	nodeSize = 2 * PageSize

	// LeafPages is how many pages one leaf of the index covers.
	LeafPages = fanout
)

// A place is a slot in the image's files (25 bits), an offset (26) and a length (13), in which 0 stands
// for nodeSize. The zero place is no place.
type place uint64

func newPlace(slot int, at extent) place {
	return place(slot)<<39 | place(at.start)<<13 | place(at.len()%nodeSize)
}

func (p place) slot() int { return int(p >> 39) }

func (p place) len() int {
	if p == 0 {
		return 0
	}
	return int((p-1)%nodeSize) + 1
}

func (p place) extent() extent {
	start := uint32(p>>13) & (1<<26 - 1)
	return extent{start, start + uint32(p.len())}
}

// A ref locates a page or an index node: a whole version of it, and then up to two patches that lead
// from there to the version with the hash. The zero ref stands for zeros.
type ref struct {
	hash   uint64
	places [3]place
}

// pieces returns the places that are in use.
func (r *ref) pieces() []place {
	n := 0
	for n < len(r.places) && r.places[n] != 0 {
		n++
	}
	return r.places[:n]
}

// A node is an index node's bytes. Zeros at the end of its second half may be left off.
type node []byte

var emptyNode = node(make([]byte, PageSize))

func (n node) ref(i uint32) ref {
	at, word := int(i%fanout*16), binary.LittleEndian.Uint64
	r := ref{hash: word(n[at:]), places: [3]place{place(word(n[at+8:]))}}
	at += PageSize
	if at < len(n) {
		r.places[1], r.places[2] = place(word(n[at:])), place(word(n[at+8:]))
	}
	return r
}

// set needs a node of the full size.
func (n node) set(i uint32, r ref) {
	at, put := int(i%fanout*16), binary.LittleEndian.PutUint64
	put(n[at:], r.hash)
	put(n[at+8:], uint64(r.places[0]))
	put(n[PageSize+at:], uint64(r.places[1]))
	put(n[PageSize+at+8:], uint64(r.places[2]))
}

// trimmed leaves off the refs at the end of the second half that have no patch.
func (n node) trimmed() node {
	for len(n) > PageSize && binary.LittleEndian.Uint64(n[len(n)-16:]) == 0 {
		n = n[:len(n)-16]
	}
	return n
}

// packNode is the codec for a node that has patches. One that doesn't shrink is stored as it is, since
// no place is longer.
func packNode(dst, n []byte) []byte {
	packed := tight(dst, node(n).trimmed())
	if len(packed)-len(dst) < nodeSize {
		return packed
	}
	return append(dst, n...)
}

// hashOf returns the checksum of a page, or of a node of the full size. A node with no patches has that
// of its first half.
func hashOf(b []byte) uint64 {
	hash := Hash((*Page)(b))
	if len(b) == nodeSize {
		hash += bits.RotateLeft64(Hash((*Page)(b[PageSize:])), 29)
	}
	return hash
}

package pagefile

import (
	"context"
	"encoding/binary"
	"fmt"

	"paddock/internal/base/wire"
)

// An index node is a page of refs. A leaf's refs lead to pages, and a branch's to leaves.
const (
	refSize = 16
	fanout  = PageSize / refSize

	// LeafPages is how many pages one leaf of the index covers.
	LeafPages = fanout
)

// A ref locates a page or an index node. The zero ref stands for a page of zeros.
type ref struct {
	hash  uint64 // of the page, uncompressed
	place uint64 // slot in the image's files (25 bits), offset (26), length (13)
}

func newRef(hash uint64, slot int, at extent) ref {
	return ref{hash, uint64(slot)<<39 | uint64(at.start)<<13 | uint64(at.len())}
}

func (r ref) slot() int { return int(r.place >> 39) }

func (r ref) extent() extent {
	start := uint32(r.place>>13) & (1<<26 - 1)
	return extent{start, start + uint32(r.place)&(1<<13-1)}
}

func refAt(node *Page, i uint32) ref {
	b := node[i%fanout*refSize:]
	return ref{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
}

func setRef(node *Page, i uint32, r ref) {
	b := node[i%fanout*refSize:]
	binary.LittleEndian.PutUint64(b, r.hash)
	binary.LittleEndian.PutUint64(b[8:], r.place)
}

// An Image is a whole database at one moment. It never changes. The zero Image is empty.
type Image struct {
	Size int64  // in bytes
	Sum  uint64 // the sum of every page's [Term]

	branches []ref
	files    []usage // refs point into it by slot; a slot with no live bytes is free
}

// A usage says what an image has in one file.
type usage struct {
	file   FileID
	pages  extent   // where the file's pages and index nodes lie
	live   int      // how many of those bytes the image refers to
	leaves []uint32 // the leaves that they were written for, ascending
}

// Files returns the files that hold the image.
func (im *Image) Files() []FileID {
	var ids []FileID
	for _, u := range im.files {
		if u.live > 0 {
			ids = append(ids, u.file)
		}
	}
	return ids
}

// LiveBytes returns how much of the tenant's own files the image refers to.
func (im *Image) LiveBytes() (bytes int64) {
	for _, u := range im.files {
		if !u.file.Shared {
			bytes += int64(u.live)
		}
	}
	return bytes
}

func (im *Image) usage(r ref) (*usage, error) {
	if r.slot() >= len(im.files) || im.files[r.slot()].live == 0 {
		return nil, fmt.Errorf("%w: the index refers to a file that its catalog doesn't list", ErrCorrupt)
	}
	return &im.files[r.slot()], nil
}

func (im *Image) branch(i uint32) ref {
	if int(i) >= len(im.branches) {
		return ref{}
	}
	return im.branches[i]
}

func (im *Image) append(b []byte) []byte {
	b = wire.Len(wire.Fixed(wire.Int(b, im.Size), im.Sum), len(im.branches))
	for _, r := range im.branches {
		b = wire.Fixed(wire.Fixed(b, r.hash), r.place)
	}
	b = wire.Len(b, len(im.files))
	for _, u := range im.files {
		b = wire.Len(wire.Len(u.pages.append(u.file.append(b)), u.live), len(u.leaves))
		var last uint32
		for _, leaf := range u.leaves {
			b, last = wire.Uint(b, leaf-last), leaf
		}
	}
	return b
}

func readImage(r *wire.Reader) *Image {
	im := &Image{Size: r.Int(), Sum: r.Fixed()}
	if im.Size < 0 || im.Size > MaxSize {
		r.Fail(wire.ErrMalformed)
	}
	for range r.Len() {
		im.branches = append(im.branches, ref{r.Fixed(), r.Fixed()})
	}
	for range r.Len() {
		u := usage{file: readFileID(r), pages: readExtent(r), live: int(uint32(r.Uint()))}
		var leaf uint32
		for range r.Len() {
			leaf += uint32(r.Uint())
			u.leaves = append(u.leaves, leaf)
		}
		im.files = append(im.files, u)
	}
	return im
}

// ReadPage fills dst with a page of the image, and returns its hash.
func (f *Files) ReadPage(ctx context.Context, im *Image, number uint32, dst *Page) (uint64, error) {
	r, err := f.locate(ctx, im, number)
	if err != nil {
		return 0, err
	}
	return r.hash, f.readRef(ctx, im, r, dst, nil)
}

// PageHash returns a page's hash, from the index alone.
func (f *Files) PageHash(ctx context.Context, im *Image, number uint32) (uint64, error) {
	r, err := f.locate(ctx, im, number)
	return r.hash, err
}

func (f *Files) locate(ctx context.Context, im *Image, number uint32) (ref, error) {
	leaf, err := f.leaf(ctx, im, number/fanout)
	if err != nil {
		return ref{}, err
	}
	return refAt(leaf, number), nil
}

func (f *Files) leaf(ctx context.Context, im *Image, i uint32) (*Page, error) {
	branch, err := f.node(ctx, im, im.branch(i/fanout))
	if err != nil {
		return nil, err
	}
	return f.node(ctx, im, refAt(branch, i))
}

var emptyNode Page

// node returns an index node, which the caller must not change.
func (f *Files) node(ctx context.Context, im *Image, r ref) (*Page, error) {
	if r.hash == 0 {
		return &emptyNode, nil
	}
	key := nodeKey{f.own.ID, r.hash}
	if node := f.store.nodes.get(key); node != nil {
		return node, nil
	}
	node := new(Page)
	if err := f.readRef(ctx, im, r, node, nil); err != nil {
		return nil, err
	}
	f.store.nodes.put(key, node)
	return node, nil
}

// readRef fills dst. If verified isn't nil, it is shown the stored bytes too.
func (f *Files) readRef(ctx context.Context, im *Image, r ref, dst *Page, verified func(stored []byte)) error {
	if r.hash == 0 {
		clear(dst[:])
		return nil
	}
	u, err := im.usage(r)
	if err != nil {
		return err
	}
	return f.read(ctx, u.file, r.extent(), u.pages, func(stored []byte) error {
		err := decodePage(dst, stored, r.hash)
		if err == nil && verified != nil {
			verified(stored)
		}
		return err
	})
}

package pagefile

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/wire"
)

// A usage says what an image has in one file.
type usage struct {
	file  FileID
	pages extent // where the file's pieces of pages and index nodes lie
	live  int    // how many of those bytes the image refers to
	hash  uint64 // of those bytes, if the file is encrypted, so that a backup can check them with no key

	// The leaves that they were written for, ascending. Every catalog repeats its usages, so a long
	// list is a block of the file instead.
	leaves []uint32
	list   Block
}

const longList = 32

func appendLeaves(b []byte, leaves []uint32) []byte {
	b = wire.Len(b, len(leaves))
	var last uint32
	for _, leaf := range leaves {
		b, last = wire.Uint(b, leaf-last), leaf
	}
	return b
}

func readLeaves(r *wire.Reader) (leaves []uint32) {
	var leaf uint32
	for range r.Len() {
		leaf += uint32(r.Uint())
		leaves = append(leaves, leaf)
	}
	return leaves
}

func (u usage) append(b []byte) []byte {
	b = appendLeaves(wire.Len(u.pages.append(u.file.append(b)), u.live), u.leaves)
	if u.live > 0 && len(u.leaves) == 0 {
		b = wire.Fixed(u.list.at.append(b), u.list.hash)
	}
	if u.file.Encrypted() {
		b = wire.Fixed(b, u.hash)
	}
	return b
}

func readUsage(r *wire.Reader) usage {
	u := usage{file: readFileID(r), pages: readExtent(r), live: int(uint32(r.Uint())), leaves: readLeaves(r)}
	if u.live > 0 && len(u.leaves) == 0 {
		u.list = Block{u.file, readExtent(r), r.Fixed()}
	}
	if u.file.Encrypted() {
		u.hash = r.Fixed()
	}
	return u
}

// leavesOf returns the leaves that one of the tenant's own files was written for.
func (f *Files) leavesOf(ctx context.Context, u usage) ([]uint32, error) {
	if len(u.leaves) > 0 {
		return u.leaves, nil
	}
	list, err := f.readBlock(ctx, u.list, u.pages)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(list)
	leaves := readLeaves(r)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("read the list of leaves in file %s of %s: %w", u.file, f.own.Name, err)
	}
	return leaves, nil
}

// An output adds pieces to a stream's files, and accounts for them in an image.
type output struct {
	*stream
	image *Image
	slot  int // of the file being written
}

const noSlot = -1

func verbatim(dst, data []byte) []byte { return append(dst, data...) }

func (o *output) add(leaf uint32, piece []byte, compress codec) place {
	if o.full() {
		o.endUsage()
		o.flush()
	}
	at := o.piece(piece, compress)
	if at.len() > nodeSize {
		o.builder.uploads.Go(func() error { return errors.New("a piece has grown too long for its place in the index") })
	}
	if o.slot == noSlot {
		o.slot = o.freeSlot()
		o.image.files[o.slot] = usage{file: o.file, pages: at}
	}
	u := &o.image.files[o.slot]
	u.pages.end = at.end
	u.live += at.len()
	if len(u.leaves) == 0 || u.leaves[len(u.leaves)-1] != leaf {
		u.leaves = append(u.leaves, leaf)
	}
	return newPlace(o.slot, at)
}

// freeSlot returns a slot that was already free in the base, so that no ref can mean two files.
func (o *output) freeSlot() int {
	slot := slices.IndexFunc(o.image.files, func(u usage) bool { return u.file == FileID{} })
	if slot < 0 {
		slot, o.image.files = len(o.image.files), append(o.image.files, usage{})
	}
	return slot
}

// endUsage follows the last piece in a file.
func (o *output) endUsage() {
	if o.slot == noSlot {
		return
	}
	u := &o.image.files[o.slot]
	if len(u.leaves) > longList {
		u.list, u.leaves = o.block(appendLeaves(nil, u.leaves), nil, quick), nil
		u.pages.end = u.list.at.end
	}
	if u.file.Encrypted() {
		u.hash = xxh3.Hash((*o.buf)[u.pages.start:u.pages.end])
	}
	o.slot = noSlot
}

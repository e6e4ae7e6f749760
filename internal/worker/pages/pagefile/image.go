package pagefile

import (
	"context"
	"fmt"
	"slices"

	"paddock/internal/base/wire"
)

// An Image is a whole database at one moment. It never changes. The zero Image is empty.
type Image struct {
	Size int64  // in bytes
	Sum  uint64 // the sum of every page's [Term]

	branches []ref
	files    []usage // refs point into it by slot; a slot with no live bytes is free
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

// check says whether a ref that isn't zero leads to the image's files.
func (im *Image) check(r ref) error {
	unlisted := func(p place) bool { return p.slot() >= len(im.files) || im.files[p.slot()].live == 0 }
	if pieces := r.pieces(); len(pieces) == 0 || slices.ContainsFunc(pieces, unlisted) {
		return fmt.Errorf("%w: the index refers to a file that its catalog doesn't list", ErrCorrupt)
	}
	return nil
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
		b = wire.Fixed(wire.Fixed(b, r.hash), r.places[0])
		b = wire.Uint(wire.Uint(b, r.places[1]), r.places[2])
	}
	b = wire.Len(b, len(im.files))
	for _, u := range im.files {
		b = u.append(b)
	}
	return b
}

func readImage(r *wire.Reader, patches bool) *Image {
	im := &Image{Size: r.Int(), Sum: r.Fixed()}
	if im.Size < 0 || im.Size > MaxSize {
		r.Fail(wire.ErrMalformed)
	}
	for range r.Len() {
		branch := ref{r.Fixed(), [3]place{place(r.Fixed())}}
		if patches {
			branch.places[1], branch.places[2] = place(r.Uint()), place(r.Uint())
		}
		im.branches = append(im.branches, branch)
	}
	for range r.Len() {
		im.files = append(im.files, readUsage(r))
	}
	return im
}

// ReadPage fills dst with a page of the image, and returns its hash.
func (f *Files) ReadPage(ctx context.Context, im *Image, number uint32, dst *Page) (uint64, error) {
	r, err := f.locate(ctx, im, number)
	if err != nil {
		return 0, err
	}
	return r.hash, f.readRef(ctx, im, r, dst[:])
}

// PageHash returns a page's hash, from the index alone.
func (f *Files) PageHash(ctx context.Context, im *Image, number uint32) (uint64, error) {
	r, err := f.locate(ctx, im, number)
	return r.hash, err
}

// An Origin is where the last piece of a page or a node is stored. Files never change, so it stands for one content, as no hash does.
type Origin struct {
	file  fileKey
	start uint32
	hash  uint64
}

// Origin returns that of a page, from the index alone. A page of zeros has the zero Origin.
func (f *Files) Origin(ctx context.Context, im *Image, number uint32) (Origin, error) {
	r, err := f.locate(ctx, im, number)
	return f.origin(im, r), err
}

func (f *Files) origin(im *Image, r ref) Origin {
	if r.hash == 0 || im.check(r) != nil {
		return Origin{}
	}
	last := r.places[len(r.pieces())-1]
	return Origin{f.key(im.files[last.slot()].file), last.extent().start, r.hash}
}

func (f *Files) locate(ctx context.Context, im *Image, number uint32) (ref, error) {
	leaf, err := f.leaf(ctx, im, number/fanout)
	if err != nil {
		return ref{}, err
	}
	return leaf.ref(number), nil
}

func (f *Files) leaf(ctx context.Context, im *Image, i uint32) (node, error) {
	branch, err := f.node(ctx, im, im.branch(i/fanout))
	if err != nil {
		return nil, err
	}
	return f.node(ctx, im, branch.ref(i))
}

// node returns an index node, which the caller must not change.
func (f *Files) node(ctx context.Context, im *Image, r ref) (node, error) {
	if r.hash == 0 {
		return emptyNode, nil
	}
	key, nodes := f.origin(im, r), f.store.nodes // so a template's node is cached once for all its tenants
	if f.passing != nil && key.file.owner == f.own.ID {
		nodes = f.passing.nodes
	}
	if n := nodes.get(key); n != nil {
		return n, nil
	}
	buf := nodeBuffers.get(nodeSize)
	defer nodeBuffers.put(buf)
	if err := f.readRef(ctx, im, r, *buf); err != nil {
		return nil, err
	}
	n := slices.Clone(node(*buf).trimmed())
	nodes.put(key, n)
	return n, nil
}

package pagefile

import (
	"context"
	"slices"
)

// An Edit is the difference between an image and the next.
type Edit struct {
	Size    int64
	Changed []uint32 // ascending, below Size, and including every page that wasn't there before
	// Read fills dst with a changed page. It is called in ascending order.
	Read func(number uint32, dst *Page) error
	// Pack moves the pages of all small files into the new one.
	Pack bool
}

// A rewrite copies the paths from an image's top to the pages that change or move.
type rewrite struct {
	*Builder
	base, next *Image
	edit       Edit
	victims    map[int]bool // slots of the files that are being emptied
	slot       int          // of the file being written, or -1
	leaf       uint32       // being rewritten
	page       Page
}

// Rewrite stores the edit's pages and returns the image with them. On the way it moves the live
// pages out of a few files, so that an image has few files, and little garbage in them.
func (b *Builder) Rewrite(base *Image, e Edit) (*Image, error) {
	w := &rewrite{Builder: b, base: base, edit: e, victims: chooseVictims(base.files, e.Pack), slot: -1}
	w.next = &Image{Size: e.Size, Sum: base.Sum, branches: slices.Clone(base.branches), files: slices.Clone(base.files)}
	if err := w.prefetchVictims(); err != nil {
		return nil, err
	}
	for leaves := w.leaves(); len(leaves) > 0; {
		n, _ := slices.BinarySearch(leaves, (leaves[0]/fanout+1)*fanout)
		if err := w.rewriteBranch(leaves[:n]); err != nil {
			return nil, err
		}
		leaves = leaves[n:]
	}
	w.trim()
	return w.next, nil
}

func (w *rewrite) prefetchVictims() error {
	for slot := range w.victims {
		u := w.base.files[slot]
		for start := u.pages.start; start < u.pages.end; start += maxFetch {
			if err := w.files.prefetch(w.ctx, u.file, extent{start, min(start+maxFetch, u.pages.end)}, u.pages); err != nil {
				return err
			}
		}
	}
	return nil
}

// leaves returns those with pages that change, move or are cut off.
func (w *rewrite) leaves() []uint32 {
	var leaves []uint32
	for _, number := range w.edit.Changed {
		if len(leaves) == 0 || leaves[len(leaves)-1] != number/fanout {
			leaves = append(leaves, number/fanout)
		}
	}
	for slot := range w.victims {
		leaves = append(leaves, w.base.files[slot].leaves...)
	}
	for number := Count(w.edit.Size); number < Count(w.base.Size); number += fanout - number%fanout {
		leaves = append(leaves, number/fanout)
	}
	slices.Sort(leaves)
	return slices.Compact(leaves)
}

func (w *rewrite) rewriteBranch(leaves []uint32) error {
	i := leaves[0] / fanout
	r, err := w.rewriteNode(w.base.branch(i), func(branch *Page) error {
		for _, w.leaf = range leaves {
			if w.ctx.Err() != nil {
				return context.Cause(w.ctx)
			}
			r, err := w.rewriteNode(refAt(branch, w.leaf), w.rewritePages)
			if err != nil {
				return err
			}
			setRef(branch, w.leaf, r)
		}
		return nil
	})
	for len(w.next.branches) <= int(i) {
		w.next.branches = append(w.next.branches, ref{})
	}
	w.next.branches[i] = r
	return err
}

// rewriteNode lets change edit a copy of an index node, and stores the copy if it has to.
func (w *rewrite) rewriteNode(old ref, change func(*Page) error) (ref, error) {
	before, err := w.files.node(w.ctx, w.base, old)
	if err != nil {
		return ref{}, err
	}
	node := *before
	if err := change(&node); err != nil {
		return ref{}, err
	}
	hash := Hash(&node)
	if hash == old.hash && !w.moves(old) {
		return old, nil
	}
	w.files.store.nodes.remove(nodeKey{w.files.own.ID, old.hash})
	w.drop(old)
	return w.store(&node, hash), nil
}

func (w *rewrite) rewritePages(leaf *Page) error {
	for i := range uint32(fanout) {
		number, old := w.leaf*fanout+i, refAt(leaf, i)
		r, err := w.rewritePage(number, old)
		if err != nil {
			return err
		}
		if r != old {
			w.drop(old)
			w.next.Sum += Term(number, r.hash-old.hash)
			setRef(leaf, i, r)
		}
	}
	return nil
}

func (w *rewrite) rewritePage(number uint32, old ref) (r ref, err error) {
	if number >= Count(w.edit.Size) {
		return ref{}, nil
	}
	if len(w.edit.Changed) > 0 && w.edit.Changed[0] == number {
		w.edit.Changed = w.edit.Changed[1:]
		if err := w.edit.Read(number, &w.page); err != nil {
			return ref{}, err
		}
		if hash := Hash(&w.page); hash != old.hash {
			return w.store(&w.page, hash), nil
		}
	}
	if !w.moves(old) {
		return old, nil
	}
	err = w.files.readRef(w.ctx, w.base, old, &w.page, func(stored []byte) {
		r = w.record(old.hash, w.commit(copy(w.reserve(len(stored)), stored)))
	})
	return r, err
}

func (w *rewrite) moves(r ref) bool { return r.hash != 0 && w.victims[r.slot()] }

func (w *rewrite) store(page *Page, hash uint64) ref {
	if hash == 0 {
		return ref{}
	}
	return w.record(hash, w.compress(page[:]))
}

// record accounts for what was just written to the current file.
func (w *rewrite) record(hash uint64, at extent) ref {
	if w.slot < 0 || w.next.files[w.slot].file != w.file {
		w.slot = w.freeSlot()
		w.next.files[w.slot] = usage{file: w.file, pages: at}
	}
	u := &w.next.files[w.slot]
	u.pages.end = at.end
	u.live += at.len()
	if len(u.leaves) == 0 || u.leaves[len(u.leaves)-1] != w.leaf {
		u.leaves = append(u.leaves, w.leaf)
	}
	return newRef(hash, w.slot, at)
}

// freeSlot returns a slot that was already free in the base, so that no ref can mean two files.
func (w *rewrite) freeSlot() int {
	slot := slices.IndexFunc(w.next.files, func(u usage) bool { return u.file == FileID{} })
	if slot < 0 {
		slot, w.next.files = len(w.next.files), append(w.next.files, usage{})
	}
	return slot
}

func (w *rewrite) drop(r ref) {
	if r.hash != 0 && r.slot() < len(w.next.files) {
		w.next.files[r.slot()].live -= r.extent().len()
	}
}

// trim frees the slots of files that the image no longer uses.
func (w *rewrite) trim() {
	im := w.next
	for slot, u := range im.files {
		if u.live == 0 {
			im.files[slot] = usage{}
		}
	}
	for len(im.files) > 0 && im.files[len(im.files)-1].live == 0 {
		im.files = im.files[:len(im.files)-1]
	}
	for len(im.branches) > 0 && im.branches[len(im.branches)-1].hash == 0 {
		im.branches = im.branches[:len(im.branches)-1]
	}
}

package pagefile

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/crypt"
	"paddock/internal/worker/pages/delta"
)

// A patch is four bytes of the hash of the version that it applies to, and a delta. So every version
// on the way is checked, and a later patch can be built on any of them. The lowest bit of the four
// bytes says instead whether the delta is compressed.
const (
	patchHeader     = 4
	patchCompressed = 1
)

func patchCheck(version []byte) uint32 { return uint32(hashOf(version)) &^ patchCompressed }

// An assembly puts a page or an index node together from its pieces.
type assembly struct {
	stored   [3][]byte
	before   [2][nodeSize]byte // the version that each patch applies to
	unpacked [nodeSize + 64]byte
}

var assemblies = sync.Pool{New: func() any { return new(assembly) }}

// keep takes a piece from a file, and decrypts it if need be.
func (a *assembly) keep(i int, from FileID, key *crypt.Key) func(stored []byte) error {
	return func(stored []byte) (err error) {
		if from.Encrypted() {
			a.stored[i], err = key.Decrypt(a.stored[i][:0], stored, nil)
		} else {
			a.stored[i] = append(a.stored[i][:0], stored...)
		}
		return err
	}
}

// decode fills dst from the stored pieces, and checks it.
func (a *assembly) decode(r ref, dst []byte) (err error) {
	whole := a.stored[0]
	if len(whole) < nodeSize {
		whole, err = decompress(a.unpacked[:], whole)
	}
	if err != nil || len(whole) < PageSize || len(whole) > len(dst) {
		return errChecksum
	}
	clear(dst[copy(dst, whole):])
	for i, patch := range a.stored[1:len(r.pieces())] {
		if err := a.applyPatch(dst, patch, a.before[i][:len(dst)]); err != nil {
			return errChecksum
		}
	}
	if hashOf(dst) != r.hash {
		return errChecksum
	}
	return nil
}

// applyPatch leaves in before what dst held.
func (a *assembly) applyPatch(dst, patch, before []byte) (err error) {
	if len(patch) < patchHeader || binary.LittleEndian.Uint32(patch)&^patchCompressed != patchCheck(dst) {
		return errChecksum
	}
	changes := patch[patchHeader:]
	if patch[0]&patchCompressed != 0 {
		if changes, err = decompress(a.unpacked[:], changes); err != nil {
			return err
		}
	}
	copy(before, dst)
	return delta.Apply(dst, changes, before)
}

// readRef fills dst with a page, or with a node of the full size.
func (f *Files) readRef(ctx context.Context, im *Image, r ref, dst []byte) error {
	a := assemblies.Get().(*assembly)
	defer assemblies.Put(a)
	return f.assemble(ctx, im, r, dst, a)
}

// assemble is readRef, and leaves the pieces in a. Those that aren't cached are fetched side by side.
func (f *Files) assemble(ctx context.Context, im *Image, r ref, dst []byte, a *assembly) error {
	if r.hash == 0 {
		clear(dst)
		return nil
	}
	if err := im.check(r); err != nil {
		return err
	}
	if f.own.Encrypted && f.Key() == nil {
		return crypt.ErrNoKey
	}
	pieces := r.pieces()
	if len(pieces) == 1 {
		u := &im.files[pieces[0].slot()]
		return f.read(ctx, u.file, pieces[0].extent(), u.pages, func(stored []byte) error {
			if err := a.keep(0, u.file, f.Key())(stored); err != nil {
				return err
			}
			return a.decode(r, dst)
		})
	}
	for range 3 { // the cache, and then two stores
		if err := f.gather(ctx, im, r, a); err != nil {
			return err
		}
		if a.decode(r, dst) == nil {
			return nil
		}
		f.store.damaged.Inc()
		for _, p := range pieces {
			f.forget(im.files[p.slot()].file, p.extent())
		}
	}
	id := im.files[pieces[0].slot()].file
	return fmt.Errorf("%w: file %s of %s, at byte %d, or a patch to that: %w", ErrCorrupt, id, f.owner(id).Name, pieces[0].extent().start, errChecksum)
}

// assembleCached is assemble, unless that would have to ask storage. r is not the zero ref.
func (f *Files) assembleCached(im *Image, r ref, dst []byte, a *assembly) bool {
	return im.check(r) == nil && len(f.gatherCached(im, r, a)) == 0 && a.decode(r, dst) == nil
}

// gatherCached returns the indexes of the pieces that it didn't find.
func (f *Files) gatherCached(im *Image, r ref, a *assembly) (missing []int) {
	for i, p := range r.pieces() {
		if id := im.files[p.slot()].file; !f.readCached(id, p.extent(), a.keep(i, id, f.Key())) {
			missing = append(missing, i)
		}
	}
	return missing
}

func (f *Files) gather(ctx context.Context, im *Image, r ref, a *assembly) error {
	missing := f.gatherCached(im, r, a)
	if len(missing) == 0 {
		return nil
	}
	defer Waiting(ctx)()
	var fetches errgroup.Group
	for _, i := range missing {
		p := r.places[i]
		u := &im.files[p.slot()]
		fetches.Go(func() error {
			return f.read(WithWait(ctx, nil), u.file, p.extent(), u.pages, a.keep(i, u.file, f.Key()))
		})
	}
	return fetches.Wait()
}

// prefetchLeaf brings a leaf's wanted pages into the disk cache, with calls that run side by side.
func (f *Files) prefetchLeaf(ctx context.Context, im *Image, i uint32, wanted func(number uint32, r ref) bool) error {
	leaf, err := f.leaf(ctx, im, i)
	if err != nil {
		return err
	}
	var places []place
	for number := i * fanout; number < (i+1)*fanout; number++ {
		if r := leaf.ref(number); r.hash != 0 && wanted(number, r) {
			if err := im.check(r); err != nil {
				return err
			}
			places = append(places, r.pieces()...)
		}
	}
	slices.Sort(places)
	var fetches errgroup.Group
	for len(places) > 0 {
		slot, at := places[0].slot(), places[0].extent()
		for len(places) > 0 && places[0].slot() == slot && places[0].extent().start <= at.end+maxGap && at.len() < maxFetch {
			at.end, places = max(at.end, places[0].extent().end), places[1:]
		}
		if u := &im.files[slot]; f.store.disk.missing(f.key(u.file), at).len() > 0 {
			fetches.Go(func() error { return f.prefetch(ctx, u.file, at, u.pages) })
		}
	}
	return fetches.Wait()
}

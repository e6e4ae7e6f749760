package pagefile

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"paddock/internal/base/parallel"
)

const (
	verifiedAtOnce = 4 // nodes of one parent, and reads for one node
	// verifyGap is how many unwanted bytes a read takes in, to save another.
	verifyGap = 16 << 10
)

// A DamageError names the files of which one doesn't match its checksums. A page and its patches have one between them.
type DamageError struct{ Files []FileID }

func (DamageError) Error() string { return ErrCorrupt.Error() }
func (DamageError) Unwrap() error { return ErrCorrupt }

func damageIn(files ...FileID) error {
	return fmt.Errorf("%w, in the files %v", DamageError{files}, files)
}

// A Verifier compares all that a tenant's catalogs lead to with its checksums. It uses no cache, so it judges only the bytes
// that it is given. It takes a template's files for sound, and reads of them only the pages that the tenant has patched.
//
// Each image is built on the one before it. So if it gets the oldest catalog first, it reads each piece about once.
type Verifier struct {
	read   ReadFunc
	files  map[FileID]bool // of the images that have passed
	blocks map[Block]bool  // that have passed
}

// NewVerifier returns one that gets its bytes from read.
func NewVerifier(read ReadFunc) *Verifier {
	return &Verifier{read, map[FileID]bool{}, map[Block]bool{}}
}

// Trust takes a catalog that has passed before for sound, with all that it leads to.
func (v *Verifier) Trust(ctx context.Context, k Block) error {
	c, err := v.catalog(ctx, k)
	if err == nil {
		v.pass(c)
	}
	return err
}

// Verify checks a catalog, with its pages and its sections. Its span of the log matters only while the checkpoint before it is retained.
func (v *Verifier) Verify(ctx context.Context, k Block, withSpan bool) error {
	c, err := v.catalog(ctx, k)
	if err != nil {
		return err
	}
	if !withSpan {
		c.Span = nil
	}
	for _, k := range c.blocks() {
		if !v.blocks[k] && !k.Shared() {
			if _, err := Uncached(v.read)(ctx, k); err != nil {
				return err
			}
		}
	}
	if k.file.Encrypted() {
		err = v.encrypted(ctx, c.Image)
	} else {
		err = v.refs(ctx, c.Image, slices.Clone(c.Image.branches), 2)
	}
	if err == nil {
		v.pass(c)
	}
	return err
}

// encrypted checks the pieces of each encrypted file all together. While a tenant is being converted it has plain files too,
// and those are checked through the checkpoints from before.
func (v *Verifier) encrypted(ctx context.Context, im *Image) error {
	for _, u := range im.files {
		if u.live == 0 || !u.file.Encrypted() || v.files[u.file] {
			continue
		}
		data := make([]byte, u.pages.len())
		if err := v.read(ctx, u.file, int64(u.pages.start), data); err != nil {
			return err
		}
		if xxh3.Hash(data) != u.hash {
			return damageIn(u.file)
		}
	}
	return nil
}

// blocks returns all that the catalog names, but for other catalogs.
func (c Catalog) blocks() []Block {
	all := slices.Clone(c.Span)
	for _, section := range c.Sections {
		all = append(all, section...)
	}
	for _, u := range c.Image.files {
		if u.list != (Block{}) && !u.file.Shared {
			all = append(all, u.list)
		}
	}
	return all
}

func (v *Verifier) pass(c Catalog) {
	for _, id := range c.Image.Files() {
		v.files[id] = true
	}
	for _, k := range c.blocks() {
		v.blocks[k] = true
	}
}

func (v *Verifier) catalog(ctx context.Context, k Block) (Catalog, error) {
	if k.Shared() {
		k = Block{}
	}
	return Uncached(v.read).Catalog(ctx, k)
}

// refs checks pages, or nodes with so many levels beneath them. It passes over those that lie wholly in files that have passed.
func (v *Verifier) refs(ctx context.Context, im *Image, refs []ref, levels int) error {
	var places []place
	var unlisted error
	refs = slices.DeleteFunc(refs, func(r ref) bool {
		if r.hash == 0 {
			return true
		}
		if err := im.check(r); err != nil {
			unlisted = err
			return true
		}
		if !slices.ContainsFunc(im.filesOf(r), func(id FileID) bool { return !id.Shared && !v.files[id] }) {
			return true
		}
		places = append(places, r.pieces()...)
		return false
	})
	if unlisted != nil {
		return unlisted
	}
	stored, err := v.pieces(ctx, im, places)
	if err != nil {
		return err
	}
	check := func(ctx context.Context, r ref, version []byte) error {
		a := assemblies.Get().(*assembly)
		defer assemblies.Put(a)
		for i, p := range r.pieces() {
			_ = a.keep(i, FileID{}, nil)(stored[p]) // which accepts anything from a plain file
		}
		if a.decode(r, version) != nil {
			return damageIn(im.filesOf(r)...)
		}
		return ctx.Err()
	}
	if levels == 0 {
		var page Page
		for i := 0; i < len(refs) && err == nil; i++ {
			err = check(ctx, refs[i], page[:])
		}
		return err
	}
	return parallel.Try(ctx, verifiedAtOnce, refs, func(ctx context.Context, r ref) error {
		n, children := make(node, nodeSize), make([]ref, fanout)
		if err := check(ctx, r, n); err != nil {
			return err
		}
		for i := range children {
			children[i] = n.ref(uint32(i))
		}
		return v.refs(ctx, im, children, levels-1)
	})
}

func (im *Image) filesOf(r ref) (ids []FileID) {
	for _, p := range r.pieces() {
		ids = append(ids, im.files[p.slot()].file)
	}
	return ids
}

// pieces reads neighbours with one call.
func (v *Verifier) pieces(ctx context.Context, im *Image, places []place) (map[place][]byte, error) {
	stored := make(map[place][]byte, len(places))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(verifiedAtOnce)
	for slices.Sort(places); len(places) > 0; {
		slot, at, n := places[0].slot(), places[0].extent(), 1
		for ; n < len(places) && places[n].slot() == slot && places[n].extent().start <= at.end+verifyGap; n++ {
			at.end = max(at.end, places[n].extent().end)
		}
		data := make([]byte, at.len())
		for _, p := range places[:n] {
			stored[p] = data[p.extent().start-at.start:][:p.len()]
		}
		group.Go(func() error { return v.read(ctx, im.files[slot].file, int64(at.start), data) })
		places = places[n:]
	}
	return stored, group.Wait()
}

package pagefile

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// A churn changes random pages of an image a little, or now and then a lot, and keeps a plain copy.
type churn struct {
	t      testing.TB
	files  *Files
	random *rand.Rand
	image  *Image
	pages  map[uint32]*Page
	spread []uint32 // the pages that it changes
}

func newChurn(t testing.TB, seed uint64, pages, stride uint32) *churn {
	c := &churn{t: t, files: newFiles(t, 1<<30), random: rand.New(rand.NewPCG(seed, 0)), image: &Image{}, pages: map[uint32]*Page{}}
	for i := range pages {
		c.spread, c.pages[i*stride] = append(c.spread, i*stride), new(Page)
		c.scribble(i*stride, PageSize)
	}
	c.store(c.spread, false)
	return c
}

func (c *churn) scribble(number uint32, n int) {
	at := c.random.IntN(PageSize - n + 1)
	for i := range n {
		c.pages[number][at+i] = "0123456789abcdef"[c.random.IntN(16)]
	}
}

func (c *churn) step(changes int, tight bool) {
	changed := map[uint32]bool{}
	for range changes {
		number := c.spread[c.random.IntN(len(c.spread))]
		changed[number] = true
		if c.random.IntN(20) == 0 {
			c.scribble(number, 700)
		}
		c.scribble(number, 40)
	}
	c.store(slices.Sorted(maps.Keys(changed)), tight)
}

func (c *churn) store(changed []uint32, tight bool) {
	b := c.files.NewBuilder(c.t.Context(), func() lease.Number { return 1 })
	b.Cache, b.Tight = true, tight
	image, err := b.Rewrite(c.image, Edit{
		Size: int64(slices.Max(c.spread)+1) * PageSize, Changed: changed, Patch: true,
		Read: func(number uint32, dst *Page) error { *dst = *c.pages[number]; return nil },
	})
	c.must(err)
	block, _, err := b.Finish(Catalog{Image: image})
	c.must(err)
	catalog, err := c.files.Catalog(c.t.Context(), block)
	c.must(err)
	c.image = catalog.Image
}

func (c *churn) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *churn) dropCaches() {
	c.files.store.Purge(func(lease.TenantID) bool { return true }, func() {})
}

// check reads every page, and adds up what the index refers to in each file.
func (c *churn) check() {
	c.t.Helper()
	ctx, live := c.t.Context(), make([]int, len(c.image.files))
	count := func(r ref) {
		for _, p := range r.pieces() {
			live[p.slot()] += p.len()
		}
	}
	for _, r := range c.image.branches {
		count(r)
		branch, err := c.files.node(ctx, c.image, r)
		c.must(err)
		for i := range uint32(fanout) {
			count(branch.ref(i))
		}
	}
	for number, want := range c.pages {
		var got Page
		_, err := c.files.ReadPage(ctx, c.image, number, &got)
		c.must(err)
		if got != *want {
			c.t.Fatalf("page %d is wrong", number)
		}
		r, err := c.files.locate(ctx, c.image, number)
		c.must(err)
		count(r)
	}
	for slot, u := range c.image.files {
		if u.live != live[slot] {
			c.t.Fatalf("file %s has %d live bytes, and the catalog says %d", u.file, live[slot], u.live)
		}
	}
}

// patchedPage goes on until a page has all its pieces, in different files.
func (c *churn) patchedPage() (uint32, ref) {
	for range 20 {
		c.step(30, false)
		for _, number := range c.spread {
			r, err := c.files.locate(c.t.Context(), c.image, number)
			c.must(err)
			if r.places[2] != 0 && r.places[2].slot() != r.places[1].slot() {
				return number, r
			}
		}
	}
	c.t.Fatal("no page has two patches")
	return 0, ref{}
}

func TestPatchedPagesReadBackThroughCompaction(t *testing.T) {
	for seed, shape := range []struct{ pages, stride, changes, steps uint32 }{{40, 1, 20, 200}, {300, 500, 60, 60}, {1500, 9, 2500, 25}} {
		c := newChurn(t, uint64(seed), shape.pages, shape.stride)
		for step := range shape.steps {
			c.step(int(shape.changes), step%3 == 0)
			if step%12 == 0 {
				c.dropCaches()
				c.check()
			}
		}
		c.check()
		live := int(c.image.LiveBytes())
		if files := len(c.image.Files()); files > baseFiles+live/bytesPerFile+2 {
			t.Errorf("%d live bytes are in %d files", live, files)
		}
	}
}

func TestSmallChangesStoreAFractionOfTheirPages(t *testing.T) {
	c := newChurn(t, 1, 4000, 1)
	var stored int
	c.files.store.storage = storage.Intercept(c.files.store.storage.(storage.Storage), func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if err := run(ctx); err != nil || call.Kind != "put_file" {
			return err
		}
		stored += call.Bytes
		return nil
	})
	const steps, changes = 60, 500
	for range steps {
		c.step(changes, true)
	}
	if each := stored / (steps * changes); each > PageSize/6 {
		t.Errorf("a change of about 75 bytes stores %d", each)
	}
}

func TestAPatchedPageTakesOneRoundOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChurn(t, 1, 200, 1)
		number, _ := c.patchedPage()
		c.files.store.storage = storage.Intercept(c.files.store.storage.(storage.Storage), func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
			time.Sleep(time.Second)
			return run(ctx)
		})
		c.files.store.disk.purge(func(fileKey) bool { return true }, func() {})
		start := time.Now()
		_, err := c.files.ReadPage(t.Context(), c.image, number, new(Page))
		c.must(err)
		if time.Since(start) != time.Second {
			t.Errorf("it took %s", time.Since(start))
		}
	})
}

// A patch that was built on a damaged copy in the cache would spoil the page for good.
func TestDamageToAnyPieceIsNeitherReadNorBuiltOn(t *testing.T) {
	c := newChurn(t, 1, 50, 1)
	for round := range 150 {
		number, r := c.patchedPage()
		p := r.places[round%3]
		u := c.image.files[p.slot()]
		file := make([]byte, u.pages.end)
		c.must(c.files.store.storage.ReadFile(t.Context(), c.files.own.Name, u.file.String(), 0, file))
		file[int(p.extent().start)+c.random.IntN(p.len())] ^= 1 << c.random.IntN(8)
		c.files.store.disk.write(c.files.key(u.file), 0, file)
		if round%2 == 0 {
			c.scribble(number, 40)
			c.store([]uint32{number}, false)
			c.dropCaches()
		}
		c.check()
	}
}

func TestADamagedPatchInStorageIsAnError(t *testing.T) {
	c := newChurn(t, 1, 50, 1)
	number, r := c.patchedPage()
	c.files.store.storage = spoiled{c.files.store.storage, c.image.files[r.places[1].slot()].file.String(), int64(r.places[1].extent().start + 1)}
	c.dropCaches()
	if _, err := c.files.ReadPage(t.Context(), c.image, number, new(Page)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

type spoiled struct {
	storage.Files
	file string
	at   int64
}

func (s spoiled) ReadFile(ctx context.Context, name, file string, offset int64, dst []byte, parts ...storage.Part) error {
	err := s.Files.ReadFile(ctx, name, file, offset, dst, parts...)
	if at := s.at - offset; file == s.file && at >= 0 && at < int64(len(dst)) {
		dst[at]++
	}
	return err
}

func TestANodeThatDoesNotCompressFitsAPlace(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for filled := nodeSize - 64; filled <= nodeSize; filled += 16 {
		n := make([]byte, nodeSize)
		_, _ = random.Read(n[:filled])
		stored := packNode(nil, n)
		at := extent{1, 1 + uint32(len(stored))}
		a, r := assembly{stored: [3][]byte{stored}}, ref{hash: hashOf(n), places: [3]place{newPlace(0, at)}}
		if err := a.decode(r, make([]byte, nodeSize)); err != nil || r.places[0].extent() != at {
			t.Errorf("%d random bytes were stored at %v, and are looked for at %v: %v", filled, at, r.places[0].extent(), err)
		}
	}
}

func FuzzPieces(f *testing.F) {
	var from, to Page
	copy(from[:], "a page")
	copy(to[1000:], slices.Repeat([]byte("a long change"), 100))
	p := patcher{compress: true}
	p.compare(from[:], to[:])
	f.Add(quick(make([]byte, 0, 2*PageSize), from[:]), p.pack(from[:]))
	f.Add(tight(nil, to[:]), []byte{})
	f.Fuzz(func(t *testing.T, whole, patch []byte) {
		a, r := assembly{stored: [3][]byte{whole, patch}}, ref{hash: Hash(&to), places: [3]place{1, place(len(patch))}}
		var got Page
		if a.decode(r, got[:]) == nil && got != to {
			t.Error("a wrong page passed its check")
		}
	})
}

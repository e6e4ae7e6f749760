package pagefile

import (
	"bytes"
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage/memory"
)

func newFiles(t testing.TB, diskBytes int64) *Files {
	t.Helper()
	store, err := NewStore(Config{Storage: memory.New(), CachePath: filepath.Join(t.TempDir(), "cache"), DiskBytes: diskBytes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return store.Files(Owner{Name: "books", ID: lease.NewTenantID()}, Owner{})
}

// chain stores n checkpoints, the i-th at txid and time 10*i with page i changed.
func chain(t testing.TB, f *Files, n int) (m Manifest, c Catalog) {
	t.Helper()
	c.Image = &Image{}
	for i := range uint32(n) {
		b := f.NewBuilder(t.Context(), func() lease.Number { return 1 })
		image, err := b.Rewrite(c.Image, Edit{Size: int64(i+1) * PageSize, Changed: []uint32{i}, Read: func(_ uint32, dst *Page) error {
			dst[0], dst[1] = 1, byte(i)
			return nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		c = Catalog{Image: image, Back: BackLinks(m.Latest, c.Back, 0), Sections: map[string][]Block{"s": b.Add([]byte("x"))}}
		block, preload, err := b.Finish(c)
		if err != nil {
			t.Fatal(err)
		}
		m = m.Extend(lease.TXID(10*(i+1)), clock.Date{Earliest: int64(10 * (i + 1)), Latest: int64(10*(i+1) + i%2)}, block, preload)
	}
	return m, c
}

func TestSearchFindsEveryCheckpoint(t *testing.T) {
	f := newFiles(t, 4*chunkSize)
	m, c := chain(t, f, 300)
	if len(c.Back) > 9 || len(c.Image.Files()) > baseFiles+2 {
		t.Errorf("the last catalog has %d links and %d files", len(c.Back), len(c.Image.Files()))
	}
	for txid := range lease.TXID(3000) {
		found, next, err := f.Search(t.Context(), m, func(l Link) bool { return l.TXID > txid })
		if err != nil || found.TXID != txid/10*10 || next.TXID != found.TXID+10 {
			t.Fatalf("txid %d lies between %d and %d: %v", txid, found.TXID, next.TXID, err)
		}
	}
	if n := f.store.disk.bytes(); n > 4*chunkSize {
		t.Errorf("the disk cache holds %d bytes", n)
	}
}

func TestUnknownVersionsAreRefused(t *testing.T) {
	m, c := chain(t, newFiles(t, 1<<20), 2)
	if _, err := ParseManifest(append([]byte{manifestFormat + 1}, m.Bytes()[1:]...)); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("manifest: %v", err)
	}
	if _, err := parseCatalog(append([]byte{catalogFormat + 1}, c.bytes()[1:]...)); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("catalog: %v", err)
	}
}

func FuzzManifest(f *testing.F) {
	m, _ := chain(f, newFiles(f, 1<<20), 3)
	f.Add(m.Bytes())
	f.Add(m.Instance(Owner{Name: ".template.t", ID: lease.TenantID{1}}, clock.At(5)).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := ParseManifest(b); err == nil {
			if again, err := ParseManifest(m.Bytes()); err != nil || again != m {
				t.Errorf("%+v came back as %+v: %v", m, again, err)
			}
		}
	})
}

func FuzzCatalog(f *testing.F) {
	files := newFiles(f, 1<<20)
	_, c := chain(f, files, 5)
	f.Add(c.bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		c, err := parseCatalog(b)
		if err != nil {
			return
		}
		if again, err := parseCatalog(c.bytes()); err != nil || !reflect.DeepEqual(again, c) {
			t.Errorf("%+v came back as %+v: %v", c, again, err)
		}
		var page Page
		if hash, err := files.ReadPage(t.Context(), c.Image, 2, &page); err == nil && hash != 0 && !bytes.HasPrefix(page[:], []byte{1, 2}) {
			t.Errorf("page 2 starts with %v", page[:2])
		}
	})
}

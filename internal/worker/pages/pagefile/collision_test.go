package pagefile

import (
	"errors"
	"testing"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/base/level"
)

func TestAPageWithTheHashOfZerosIsRefusedAndNotDropped(t *testing.T) {
	defer func(own *level.Tracker) { level.Own = own }(level.Own)
	level.Own = level.NewTracker(level.Own.Range)
	page := Page{1}
	defer func(hash uint64) { zeroHash = hash }(zeroHash)
	zeroHash = xxh3.Hash(page[:])
	b := newFiles(t, 1<<30).NewBuilder(t.Context(), func() lease.Number { return 1 })
	defer b.Close()
	_, err := b.Rewrite(&Image{}, Edit{Size: PageSize, Changed: []uint32{0}, Read: func(_ uint32, dst *Page) error { *dst = page; return nil }})
	if !errors.Is(err, ErrUnstorable) {
		t.Errorf("got %v", err)
	}
	level.Saw(level.Third)
	image, err := b.Rewrite(&Image{}, Edit{Size: PageSize, Changed: []uint32{0}, Read: func(_ uint32, dst *Page) error { *dst = page; return nil }})
	if err != nil || image.Sum == 0 || len(image.Files()) == 0 {
		t.Errorf("at level 3 got %v, %v", image, err)
	}
}

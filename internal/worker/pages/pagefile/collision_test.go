package pagefile

import (
	"testing"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
)

func TestAPageWithTheHashOfZerosIsNotDropped(t *testing.T) {
	page := Page{1}
	defer func(hash uint64) { zeroHash = hash }(zeroHash)
	zeroHash = xxh3.Hash(page[:])
	b := newFiles(t, 1<<30).NewBuilder(t.Context(), func() lease.Number { return 1 })
	defer b.Close()
	image, err := b.Rewrite(&Image{}, Edit{Size: PageSize, Changed: []uint32{0}, Read: func(_ uint32, dst *Page) error { *dst = page; return nil }})
	if err != nil || image.Sum == 0 || len(image.Files()) == 0 {
		t.Errorf("got %v, %v", image, err)
	}
}

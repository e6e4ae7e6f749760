package room

import (
	"errors"
	"testing"

	"pgregory.net/rapid"
)

// A toy disk has other files, a cache, and whatever is claimed.
type toy struct {
	*Disk
	size, others, cache int64
}

func newToy(size int64) *toy {
	d := &toy{Disk: &Disk{LogBytes: 128 * Step}, size: size}
	d.Free = func() int64 { return d.size - d.others - d.cache - d.claimed.Load() }
	d.SetCache(Cache{Bytes: func() int64 { return d.cache }, Shrink: func(bytes int64) { d.cache -= min(bytes, d.cache) }})
	SetLocal(d.Disk)
	return d
}

func TestTheLogKeepsItsRoom(t *testing.T) {
	defer SetLocal(nil)
	rapid.Check(t, func(t *rapid.T) {
		d, claims := newToy(rapid.Int64Range(200, 2000).Draw(t, "size")*Step), make([]Claim, 3)
		t.Repeat(map[string]func(*rapid.T){
			"cache": func(t *rapid.T) {
				for range rapid.IntRange(1, 1000).Draw(t, "steps") {
					if d.CacheMayGrow() {
						d.cache += Step
					}
				}
			},
			"claim": func(t *rapid.T) {
				c, before := &claims[rapid.IntRange(0, 2).Draw(t, "which")], d.claimed.Load()
				err := c.Resize(rapid.Int64Range(0, 700*Step).Draw(t, "bytes"))
				if err != nil && (d.cache > 0 || d.claimed.Load() != before || !errors.Is(err, ErrTooLarge)) {
					t.Fatalf("%v, with %d bytes in the cache, and %d claimed after %d", err, d.cache, d.claimed.Load(), before)
				}
			},
			"": func(t *rapid.T) {
				if d.Free() < leastFree+min(d.LogBytes, d.claimed.Load()) || d.Review() {
					t.Fatalf("%d bytes are free beside %d claimed and %d cached", d.Free(), d.claimed.Load(), d.cache)
				}
			},
		})
		for i := range claims {
			claims[i].Release()
		}
		if left := d.claimed.Load(); left != 0 {
			t.Fatalf("%d bytes are still claimed", left)
		}
	})
}

func TestOtherFilesTakeTheCacheBeforeTheDiskIsFull(t *testing.T) {
	defer SetLocal(nil)
	d := newToy(1000 * Step)
	d.cache = 500 * Step
	for _, step := range []struct {
		others, cache int64
		full          bool
	}{{100, 500, false}, {480, 200, false}, {860, 6, false}, {950, 0, true}, {860, 0, true}, {800, 0, false}} {
		d.others = step.others * Step
		if full := d.Review(); full != step.full || d.cache != step.cache*Step {
			t.Fatalf("beside %d MiB of other files the cache has %d, and full is %v", step.others, d.cache/Step, full)
		}
		if err := d.Fits(200 * Step); errors.Is(err, ErrFull) != step.full {
			t.Fatalf("beside %d MiB of other files, a claim gets %v", step.others, err)
		}
		d.cache = step.cache * Step
	}
}

func TestATightDiskStillHasACache(t *testing.T) {
	defer SetLocal(nil)
	d := newToy(600 * Step)
	for d.LogBytes = 8 << 30; d.CacheMayGrow(); {
		d.cache += Step
	}
	if d.Review() || d.cache < 200*Step || d.Free() < FullBelow+d.cache {
		t.Errorf("of 600 MiB the cache has %d", d.cache/Step)
	}
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"paddock/internal/base/parallel"
	"paddock/internal/storage/s3"
)

// This file finds out which objects a place gives at once. A listing shows an object's class, but not that its key is
// disabled or that a policy denies it. Only a read shows those. journal/unreadable-backups.md has the prices.

// sampled is how many of the objects whose class gives no cause for doubt are read by [sampleContents].
var sampled = 100_000

const probesAtOnce, foldersAtOnce = 512, 64

// putReadable fails for a place that takes an object but won't give it back.
func putReadable(ctx context.Context, place Place, key string, data []byte) error {
	if err := place.Put(ctx, key, data); err != nil {
		return err
	}
	size, err := place.Probe(ctx, key)
	if err == nil && !sizeFits(size, int64(len(data))) {
		err = fmt.Errorf("%s has %d bytes, and not %d", key, size, len(data))
	}
	if err != nil {
		return fmt.Errorf("the place won't give back what it has just taken: %w", err)
	}
	return nil
}

// holdings has the sizes of the objects that a place gives at once. It goes by their keys' hashes, since there may be tens of millions.
type holdings map[uint64]int64

func sizeFits(found, wanted int64) bool { return found == wanted || found == s3.UnknownSize }

func (h holdings) has(key string) bool {
	_, ok := h[xxh3.HashString(key)]
	return ok
}

// hasFile is false for one that has been cut short.
func (h holdings) hasFile(e entry, f file) bool {
	size, ok := h[xxh3.HashString(e.fileKey(f))]
	return ok && sizeFits(size, f.Size)
}

// contents returns the layers, parts and files that a place has, and gives at once. It reads a byte of each.
func contents(ctx context.Context, place Place, log *slog.Logger) (holdings, error) {
	in, err := takeInventory(ctx, place, math.MaxInt)
	return in.report(log), err
}

// sampleContents is [contents], but lets a random [sampled] online objects speak for the others, unless one of them is refused.
// So it may be wrong, and neither an exit status nor a deletion may rest on it.
func sampleContents(ctx context.Context, place Place, log *slog.Logger) (holdings, error) {
	in, err := takeInventory(ctx, place, sampled)
	if err == nil && in.refusesOnline && in.online > sampled {
		return contents(ctx, place, log)
	}
	return in.report(log), err
}

func (in *inventory) report(log *slog.Logger) holdings {
	if in.unreadable > 0 {
		log.Warn("the place has objects that can't be read at once, so earlier snapshots may not restore. Those that are needed are copied again. "+
			"Remove any lifecycle rule that archives them, and keep the bucket's old keys enabled", "objects", in.unreadable, "first", in.cause)
	}
	return in.readable
}

// listedAlone is how many objects the folder of files may have, to be listed in one piece.
var listedAlone = 2000

var errMany = errors.New("the folder has many objects")

// listAll is [Place.List], but lists the 256 folders of a large place's files side by side. One visit runs at a time.
func listAll(ctx context.Context, place Place, folder string, visit func(key string, tier Tier) error) error {
	if folder != filesFolder {
		return place.List(ctx, folder, visit)
	}
	first := map[string]Tier{}
	err := place.List(ctx, folder, func(key string, tier Tier) error {
		if first[key] = tier; len(first) > listedAlone {
			return errMany
		}
		return nil
	})
	if !errors.Is(err, errMany) {
		for _, key := range slices.Sorted(maps.Keys(first)) {
			if err == nil {
				err = visit(key, first[key])
			}
		}
		return err
	}
	var mu sync.Mutex
	return parallel.Times(ctx, foldersAtOnce, 256, func(ctx context.Context, i int) error {
		return place.List(ctx, fmt.Sprintf("%s/%02x", folder, i), func(key string, tier Tier) error {
			mu.Lock()
			defer mu.Unlock()
			return visit(key, tier)
		})
	})
}

// An inventory is the result of one listing of a place's data.
type inventory struct {
	online int // objects that were listed as such

	mu            sync.Mutex
	readable      holdings
	unreadable    int
	cause         error // of the first of those
	refusesOnline bool
}

var errArchived = errors.New("its storage class is GLACIER or DEEP_ARCHIVE")

// takeInventory probes each object of an unknown tier, and a uniform sample of the online ones.
func takeInventory(ctx context.Context, place Place, sampleSize int) (*inventory, error) {
	in := &inventory{readable: holdings{}}
	probing, ctx := errgroup.WithContext(ctx)
	probing.SetLimit(probesAtOnce)
	start := func(key string, tier Tier) {
		probing.Go(func() error {
			size, err := place.Probe(ctx, key)
			return in.note(key, tier, size, err)
		})
	}
	var sample []string
	var err error
	for _, folder := range dataFolders {
		err = cmp.Or(err, listAll(ctx, place, folder, func(key string, tier Tier) error {
			switch {
			case tier == s3.Archived:
				return in.note(key, tier, 0, fmt.Errorf("%s: %w", key, errArchived))
			case tier == s3.Unknown || sampleSize == math.MaxInt:
				start(key, tier)
			case in.online < sampleSize:
				sample = append(sample, key)
				in.online++
			default:
				if in.online++; rand.N(in.online) < sampleSize {
					i := rand.N(sampleSize)
					key, sample[i] = sample[i], key
				}
				return cmp.Or(in.note(key, tier, s3.UnknownSize, nil), ctx.Err())
			}
			return ctx.Err()
		}))
	}
	for i := 0; i < len(sample) && err == nil && ctx.Err() == nil; i++ {
		start(sample[i], s3.Online)
	}
	err = cmp.Or(err, ctx.Err())
	return in, cmp.Or(probing.Wait(), err)
}

// note takes the result of reading an object, and returns any error that says nothing about that object.
func (in *inventory) note(key string, tier Tier, size int64, err error) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case err == nil:
		in.readable[xxh3.HashString(key)] = size
	case errors.Is(err, s3.ErrRefused) || errors.Is(err, errArchived):
		in.unreadable++
		in.cause, in.refusesOnline = cmp.Or(in.cause, err), in.refusesOnline || tier == s3.Online
	case !destroyed(err):
		return err
	}
	return nil
}

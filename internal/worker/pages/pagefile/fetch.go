package pagefile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/buffer"
	"paddock/internal/storage"
)

const (
	// wholeFile is the size up to which a file is fetched whole as soon as any of it is needed.
	wholeFile = 1 << 20
	// maxFetch is the most that one prefetching call asks for.
	maxFetch = 2 << 20
	// maxGap is how many unwanted bytes cost less than another call.
	maxGap = 2 * chunkSize
	// prefetchers is how many leaves one call to Prefetch works on at once.
	prefetchers = 128

	fetchTimeout = 8 * time.Second
)

type waitKey struct{}

// WithWait returns a context under which a read or an upload calls notify(true) before each wait
// for storage, and notify(false) afterwards, on the goroutine that waits.
func WithWait(ctx context.Context, notify func(waiting bool)) context.Context {
	return context.WithValue(ctx, waitKey{}, notify)
}

// Waiting reports the start of a wait for storage to whoever asked with [WithWait].
func Waiting(ctx context.Context) (done func()) {
	notify, _ := ctx.Value(waitKey{}).(func(bool))
	if notify == nil {
		return func() {}
	}
	notify(true)
	return func() { notify(false) }
}

// read finds the bytes of an extent and passes them to accept, which checks them and must not keep
// them. around is a larger extent of the file that is known to exist and likely to be wanted.
func (f *Files) read(ctx context.Context, id FileID, at, around extent, accept func([]byte) error) error {
	if f.readCached(id, at, accept) {
		return nil
	}
	defer Waiting(ctx)()
	if f.passes(id) {
		return f.fetchFor(ctx, id, at, f.passing.widen(id, at, around), accept)
	}
	if f.store.disk.bypass.on.Load() {
		around = at // nothing more would be kept
		if f.store.disk.missing(f.key(id), at).len() == 0 && f.readPastCache(ctx, id, at, accept) {
			return nil
		}
	}
	wanted := widen(at, around)
	landed, err := f.store.board(ctx, f.key(id), at, wanted)
	if err != nil {
		return err
	}
	defer landed()
	if f.readCached(id, at, accept) {
		return nil
	}
	f.noteFetch(ctx, id, wanted, around)
	return f.fetchFor(ctx, id, at, wanted, accept)
}

// readPastCache asks storage for an extent that the slow disk has. If storage does worse, it ends the bypass, so that the disk is read after all.
func (f *Files) readPastCache(ctx context.Context, id FileID, at extent, accept func([]byte) error) bool {
	patient, cancel := context.WithTimeout(ctx, bypassFor)
	defer cancel()
	err := f.fetchFor(patient, id, at, widen(at, at), accept)
	if err != nil && ctx.Err() == nil {
		f.store.disk.bypass.suspend()
	}
	return err == nil
}

// fetchFor fetches wanted, for the sake of the extent within it that accept takes.
func (f *Files) fetchFor(ctx context.Context, id FileID, at, wanted extent, accept func([]byte) error) error {
	var rejected error
	for range 2 { // another store may have a good copy
		err := f.fetch(ctx, id, wanted, func(data []byte) bool {
			rejected = accept(data[at.start-wanted.start : at.end-wanted.start])
			return rejected == nil
		})
		if err != nil || rejected == nil {
			return err
		}
		f.store.damaged.Inc()
	}
	return fmt.Errorf("%w: file %s of %s, at byte %d: %w", DamageError{[]FileID{id}}, id, f.owner(id).Name, at.start, rejected)
}

func (f *Files) readCached(id FileID, at extent, accept func([]byte) error) bool {
	if f.passes(id) {
		return f.passing.read(id, at, accept)
	}
	bypass := &f.store.disk.bypass
	if bypass.on.Load() {
		return false
	}
	buf := buffer.Get(at.len())
	defer buffer.Put(buf)
	began := time.Now()
	if !f.store.disk.read(f.key(id), at, *buf) {
		return false
	}
	bypass.note(began, time.Since(began)/time.Duration(1+at.len()/chunkSize), &f.store.latency)
	if accept(*buf) != nil {
		f.store.damaged.Inc()
		f.forget(id, at)
		return false
	}
	return true
}

// forget drops what is kept of an extent that may be damaged.
func (f *Files) forget(id FileID, at extent) {
	if f.passes(id) {
		f.passing.forget(func(r run) bool { return r.holds(id, at) })
	} else {
		f.store.disk.forget(f.key(id), at)
	}
}

// widen returns what to fetch for the sake of at. It starts at a chunk's start.
func widen(at, around extent) extent {
	if around.len() <= wholeFile {
		return extent{chunkStart(min(at.start, around.start)), max(at.end, around.end)}
	}
	return extent{chunkStart(at.start), max(at.end, min(chunkStart(at.end+chunkSize-1), around.end))}
}

// board waits until nobody else is fetching the extent at, and then announces a fetch of wanted,
// which lasts until landed is called.
func (s *Store) board(ctx context.Context, key fileKey, at, wanted extent) (landed func(), err error) {
	for {
		s.mu.Lock()
		other := s.flights[key.chunk(at.start)]
		if other == nil {
			break
		}
		s.mu.Unlock()
		select {
		case <-other:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
	defer s.mu.Unlock()
	flight := make(chan struct{})
	for offset := wanted.start; offset < wanted.end; offset += chunkSize {
		if s.flights[key.chunk(offset)] == nil {
			s.flights[key.chunk(offset)] = flight
		}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for offset := wanted.start; offset < wanted.end; offset += chunkSize {
			if s.flights[key.chunk(offset)] == flight {
				delete(s.flights, key.chunk(offset))
			}
		}
		close(flight)
	}, nil
}

// fetch reads an extent from storage, and caches it if keep says so. For the disk cache, it starts at a chunk's start.
func (f *Files) fetch(ctx context.Context, id FileID, at extent, keep func([]byte) bool) error {
	return f.fetchParts(ctx, id, at, []storage.Part{{End: at.len()}}, keep)
}

// fetchParts is fetch for a passing file of which only some parts are needed.
func (f *Files) fetchParts(ctx context.Context, id FileID, at extent, parts []storage.Part, keep func([]byte) bool) error {
	if err := f.reads.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer f.reads.Release(1)
	if at.len() > smallFetch {
		bytes := int64(min(at.len(), fileTarget))
		if err := f.store.readBytes.Acquire(ctx, bytes); err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		defer f.store.readBytes.Release(bytes)
	}
	if err := f.store.reads.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer f.store.reads.Release(1)

	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	start, buf := time.Now(), buffer.Get(at.len())
	var only []storage.Part
	if f.passes(id) && !f.passing.far {
		only = parts
	}
	if err := f.store.storage.ReadFile(ctx, f.owner(id).Name, id.String(), int64(at.start), *buf, only...); err != nil {
		return fmt.Errorf("%w: read file %s of %s: %w", ErrUnavailable, id, f.owner(id).Name, err)
	}
	f.store.latency.note(time.Since(start), at.len() <= smallFetch)
	f.store.fetches.Inc()
	f.store.fetchedBytes.Add(float64(at.len()))
	switch {
	case !keep(*buf):
	case f.passes(id):
		f.passing.keep(id, at, buf, parts)
		return nil
	default:
		f.store.disk.write(f.key(id), at.start, *buf)
	}
	buffer.Put(buf)
	return nil
}

// Prefetch brings pages, in ascending order, into the disk cache with few calls, made side by side.
func (f *Files) Prefetch(ctx context.Context, im *Image, numbers []uint32) error {
	group, ctx := errgroup.WithContext(WithWait(ctx, nil))
	group.SetLimit(prefetchers)
	for len(numbers) > 0 {
		n, _ := slices.BinarySearch(numbers, (numbers[0]/fanout+1)*fanout)
		ofLeaf := numbers[:n]
		fetch := func() error {
			return f.prefetchLeaf(ctx, im, ofLeaf[0]/fanout, func(number uint32, _ ref) bool {
				_, wanted := slices.BinarySearch(ofLeaf, number)
				return wanted
			})
		}
		numbers = numbers[n:]
		if len(numbers) == 0 {
			return cmp.Or(fetch(), group.Wait())
		}
		group.Go(fetch)
	}
	return group.Wait()
}

func (f *Files) prefetch(ctx context.Context, id FileID, at, around extent) error {
	key := f.key(id)
	at = f.store.disk.missing(key, at)
	if at.len() == 0 {
		return nil
	}
	// The first chunk is often on its way for the leaf before, so wait on the middle instead.
	middle := extent{at.start + uint32(at.len()/2), at.end}
	landed, err := f.store.board(ctx, key, middle, widen(at, around))
	if err != nil {
		return err
	}
	defer landed()
	at = f.store.disk.missing(key, at)
	if at.len() == 0 {
		return nil
	}
	f.noteFetch(ctx, id, widen(at, around), around)
	return f.fetch(ctx, id, widen(at, around), func([]byte) bool { return true })
}

func (f *Files) readBlock(ctx context.Context, k Block, around extent) (data []byte, err error) {
	err = f.read(ctx, k.file, k.at, around, func(stored []byte) (err error) {
		data, err = decodeBlock(k, stored, f.Key())
		return err
	})
	return data, err
}

// PrefetchBlocks brings blocks into the disk cache.
func (f *Files) PrefetchBlocks(ctx context.Context, blocks []Block) error {
	for _, k := range blocks {
		if err := f.prefetch(ctx, k.file, k.at, k.at); err != nil {
			return err
		}
	}
	return nil
}

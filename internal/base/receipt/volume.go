package receipt

import (
	"bytes"
	"context"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/wire"
)

// A volume is the segments that one table covers. A new segment is a loose volume by itself, whose
// table is made from its fingerprints. Later a run of them is bound, with one stored table, so that
// a search looks at few tables however many keys are held.
type volume struct {
	number   uint64     // of its table's section, if it is bound
	keys     int        // in its table, those of forgotten segments too
	segments []*segment // by slot, without the first ones that were forgotten
	first    int        // the slot of segments[0]
	bound    bool

	stamp int64 // the latest of its segments'
	at    date  // no earlier than any of theirs

	table *atomic.Pointer[table] // nil inside until it is needed; shared with the volume's later forms
}

func newVolume(segments ...*segment) volume {
	v := volume{segments: segments, at: segments[0].at, table: new(atomic.Pointer[table])}
	for _, g := range segments {
		v.keys, v.stamp, v.at = v.keys+g.keys, max(v.stamp, g.stamp), v.at.later(g.at)
	}
	return v
}

// indexSection names the section that the volume's table comes from.
func (v *volume) indexSection() string {
	if v.bound {
		return "t" + strconv.FormatUint(v.number, 36)
	}
	return v.segments[0].fingerprintsSection()
}

// readTable makes the volume's table from storage, and also returns its stored form.
func (v *volume) readTable(ctx context.Context, source Source) (*table, []byte, error) {
	if !v.bound {
		fingerprints, err := v.segments[0].loadFingerprints(ctx, source)
		t, stored := newTable(fingerprints)
		return t, stored, err
	}
	section, err := source(ctx, v.indexSection())
	if err != nil {
		return nil, nil, err
	}
	if cap(section) > len(section)+len(section)/16 { // it is kept for a day
		section = bytes.Clone(section)
	}
	t, err := readTable(section, v.keys)
	if err != nil {
		return nil, nil, fmt.Errorf("section %s: %w", v.indexSection(), err)
	}
	return t, section, nil
}

// candidates looks in the table, wherever that is kept. It returns false if the table is missing or lost.
func (v *volume) candidates(fingerprint uint64) (words []byte, ok bool) {
	switch t := v.table.Load(); {
	case t == nil:
		return nil, false
	case t.inMemory():
		return t.candidates(fingerprint), true
	default:
		words, err := t.readCandidates(fingerprint)
		return words, err == nil
	}
}

// loadCandidates is [volume.candidates] for a table that has to be read.
func (b *Book) loadCandidates(ctx context.Context, v *volume, fingerprint uint64) ([]byte, error) {
	giveBack, err := b.keeper.Borrow(ctx, v.keys*makingBytes)
	if err != nil {
		return nil, err
	}
	defer giveBack()
	if words, ok := v.candidates(fingerprint); ok { // another search has read it meanwhile
		return words, nil
	}
	t, stored, err := v.readTable(ctx, b.source)
	if err != nil {
		return nil, err
	}
	v.table.Store(t.keptBy(b.keeper, stored))
	return bytes.Clone(t.candidates(fingerprint)), nil
}

// makingBytes is about what a key takes while its table is read or made.
const makingBytes = 16

// loadMissing returns the candidates of the volumes with those indexes, whose tables it reads side by side.
func (b *Book) loadMissing(ctx context.Context, volumes []*volume, missing []int, fingerprint uint64) ([][]byte, error) {
	var loads errgroup.Group
	loads.SetLimit(16)
	buckets := make([][]byte, len(missing))
	for i, at := range missing {
		v := volumes[at]
		loads.Go(func() (err error) {
			buckets[i], err = b.loadCandidates(ctx, v, fingerprint)
			return err
		})
	}
	return buckets, loads.Wait()
}

// ReadAhead reads the tables that the book lacks, so that the search for a new key needs no storage.
func (b *Book) ReadAhead(ctx context.Context, now Time) error {
	var volumes []*volume
	var missing []int
	b.mu.Lock()
	for _, s := range b.partitions() {
		for i := range s.volumes {
			if v := &s.volumes[i]; v.table.Load() == nil && !s.expired(v.at, v.stamp, b.lifetime(now)) {
				volumes, missing = append(volumes, v), append(missing, len(volumes))
			}
		}
	}
	b.mu.Unlock()
	_, err := b.loadMissing(ctx, volumes, missing, 0)
	return err
}

// usualVolumes is room enough for a tenant at its quota.
const usualVolumes = 128

// search looks for a key's receipt, in the latest volume first.
func (b *Book) search(ctx context.Context, volumes []*volume, id ID) (Receipt, bool, error) {
	// Each table misses the cache for its bucket's start, and again for the words. The processor overlaps
	// the misses of a loop that doesn't branch on what it reads, so two such loops come before the scans.
	buckets := make([][]byte, 0, usualVolumes)
	var missing []int
	for i, v := range volumes {
		words, ok := v.candidates(id.fingerprint())
		if buckets = append(buckets, words); !ok {
			missing = append(missing, i)
		}
	}
	if missing != nil {
		loaded, err := b.loadMissing(ctx, volumes, missing, id.fingerprint())
		if err != nil {
			return Receipt{}, false, err
		}
		for i, at := range missing {
			buckets[at] = loaded[i]
		}
	}
	var touched byte
	for _, words := range buckets {
		if len(words) > 0 {
			touched += words[0] + words[len(words)-1]
		}
	}
	runtime.KeepAlive(touched)
	for i, v := range slices.Backward(volumes) {
		for slots := slotsIn(buckets[i], id.fingerprint()) >> v.first; slots != 0; {
			last := bits.Len32(slots) - 1
			slots &^= 1 << last
			if last >= len(v.segments) {
				return Receipt{}, false, fmt.Errorf("section %s: %w", v.indexSection(), wire.ErrMalformed)
			}
			if r, found, err := b.findIn(ctx, v.segments[last], id); found || err != nil {
				return r, found, err
			}
		}
	}
	return Receipt{}, false, nil
}

func (v *volume) append(b []byte) []byte {
	b = wire.Bool(b, v.bound)
	if v.bound {
		b = wire.Len(wire.Int(wire.Int(wire.Uint(b, v.number), v.keys), v.first), len(v.segments))
	}
	for _, g := range v.segments {
		b = g.append(b)
	}
	return b
}

func readVolume(r *wire.Reader) volume {
	if !r.Bool() {
		return readLooseVolume(r)
	}
	number, keys, first := r.Uint(), int(r.Int()), int(r.Int())
	segments := make([]*segment, r.Len())
	if len(segments) == 0 || first < 0 || first > maxSlots-len(segments) {
		r.Fail(wire.ErrMalformed)
		return volume{}
	}
	for i := range segments {
		segments[i] = readSegment(r)
	}
	v := newVolume(segments...)
	v.number, v.keys, v.first, v.bound = number, keys, first, true
	return v
}

func readLooseVolume(r *wire.Reader) volume { return newVolume(readSegment(r)) }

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

func (v *volume) loadTable(ctx context.Context, source Source) error {
	if !v.bound {
		fingerprints, err := v.segments[0].loadFingerprints(ctx, source)
		if err == nil {
			t, _ := newTable(fingerprints)
			v.table.Store(t)
		}
		return err
	}
	section, err := source(ctx, v.indexSection())
	if err != nil {
		return err
	}
	if cap(section) > len(section)+len(section)/16 { // it is kept for a day
		section = bytes.Clone(section)
	}
	t, err := readTable(section, v.keys)
	if err != nil {
		return fmt.Errorf("section %s: %w", v.indexSection(), err)
	}
	v.table.Store(t)
	return nil
}

// loadTables reads the missing tables side by side.
func loadTables(ctx context.Context, source Source, volumes []*volume) error {
	if !slices.ContainsFunc(volumes, func(v *volume) bool { return v.table.Load() == nil }) {
		return nil
	}
	var loads errgroup.Group
	loads.SetLimit(16)
	for _, v := range volumes {
		if v.table.Load() == nil {
			loads.Go(func() error { return v.loadTable(ctx, source) })
		}
	}
	return loads.Wait()
}

// usualVolumes is room enough for a tenant at its quota.
const usualVolumes = 128

// search looks for a key's receipt, in the latest volume first.
func search(ctx context.Context, source Source, volumes []*volume, id ID) (Receipt, bool, error) {
	if err := loadTables(ctx, source, volumes); err != nil {
		return Receipt{}, false, err
	}
	// Each table misses the cache for its bucket's start, and again for the words. The processor overlaps
	// the misses of a loop that doesn't branch on what it reads, so two such loops come before the scans.
	buckets := make([][]byte, 0, usualVolumes)
	for _, v := range volumes {
		buckets = append(buckets, v.table.Load().candidates(id.fingerprint()))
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
			if r, found, err := v.segments[last].find(ctx, source, id); found || err != nil {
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

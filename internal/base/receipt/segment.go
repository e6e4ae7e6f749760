package receipt

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"paddock/internal/base/wire"
)

const (
	segmentFormat = 1
	// segmentBytes bounds a segment's entries, but for the last, and so the cost of finding one.
	segmentBytes = 8 << 20
)

// Neither can fail with these options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10), zstd.WithEncoderConcurrency(2))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*segmentBytes), zstd.WithDecoderConcurrency(2))
)

// A segment is a saved, immutable run of receipts. It has two sections: the receipts, and an index
// that is enough to tell that a key isn't among them.
type segment struct {
	number      uint64
	level       int // how often its receipts were merged
	keys        int
	raw, stored int   // bytes
	stamp       int64 // the latest
	at          date  // when its last receipt was saved

	index atomic.Pointer[[]uint64] // the keys' fingerprints, sorted; nil until needed
}

func (id ID) fingerprint() uint64 { return id.origin() }

func (g *segment) entriesSection() string { return "r" + strconv.FormatUint(g.number, 36) }
func (g *segment) indexSection() string   { return "k" + strconv.FormatUint(g.number, 36) }

// fill takes up to segmentBytes of entries into g, adds its sections to out, and returns the rest.
func (g *segment) fill(entries []byte, out map[string][]byte) (rest []byte) {
	var index []uint64
	for rest = entries; len(rest) > 0 && g.raw < segmentBytes; g.raw = len(entries) - len(rest) {
		in := wire.NewReader(rest)
		_, r := readEntry(in)
		index, g.stamp = append(index, r.Key.ID.fingerprint()), max(g.stamp, r.Key.Stamp)
		rest = in.Rest()
	}
	slices.Sort(index)
	g.index.Store(&index)

	encoded := append(make([]byte, 0, 1+8*len(index)), segmentFormat)
	for _, f := range index {
		encoded = wire.Fixed(encoded, f)
	}
	compressed := compressor.EncodeAll(entries[:g.raw], []byte{segmentFormat})
	out[g.indexSection()], out[g.entriesSection()] = encoded, compressed
	g.keys, g.stored = len(index), len(encoded)+len(compressed)
	return rest
}

func (g *segment) find(ctx context.Context, source Source, id ID) (Receipt, bool, error) {
	index, err := g.loadIndex(ctx, source)
	if _, likely := slices.BinarySearch(index, id.fingerprint()); !likely {
		return Receipt{}, false, err
	}
	entries, err := g.loadEntries(ctx, source)
	if err != nil {
		return Receipt{}, false, err
	}
	in := wire.NewReader(entries)
	for in.More() {
		if _, r := readEntry(in); in.Err() == nil && r.Key.ID == id {
			return r, true, nil
		}
	}
	return Receipt{}, false, in.Close()
}

func (g *segment) loadIndex(ctx context.Context, source Source) ([]uint64, error) {
	if index := g.index.Load(); index != nil {
		return *index, nil
	}
	section, err := source(ctx, g.indexSection())
	if err != nil {
		return nil, err
	}
	in, index := wire.NewReader(section), make([]uint64, 0, len(section)/8)
	in.Version("an index of receipts", segmentFormat)
	for in.More() {
		index = append(index, in.Fixed())
	}
	if len(index) != g.keys {
		in.Fail(wire.ErrMalformed)
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("section %s: %w", g.indexSection(), err)
	}
	g.index.Store(&index)
	return index, nil
}

// loadIndexes reads the missing indexes side by side.
func loadIndexes(ctx context.Context, source Source, segments []*segment) error {
	if !slices.ContainsFunc(segments, func(g *segment) bool { return g.index.Load() == nil }) {
		return nil
	}
	var loads errgroup.Group
	loads.SetLimit(16)
	for _, g := range segments {
		loads.Go(func() error {
			_, err := g.loadIndex(ctx, source)
			return err
		})
	}
	return loads.Wait()
}

func (g *segment) loadEntries(ctx context.Context, source Source) ([]byte, error) {
	section, err := source(ctx, g.entriesSection())
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(section)
	if in.Version("a segment of receipts", segmentFormat); in.Err() != nil {
		return nil, in.Err()
	}
	return decompressor.DecodeAll(in.Rest(), nil)
}

func (g *segment) append(b []byte) []byte {
	b = wire.Int(wire.Int(wire.Uint(b, g.number), g.level), g.keys)
	return appendDate(wire.Int(wire.Int(wire.Int(b, g.raw), g.stored), g.stamp), g.at)
}

func readSegment(r *wire.Reader) *segment {
	return &segment{
		number: r.Uint(), level: int(r.Int()), keys: int(r.Int()),
		raw: int(r.Int()), stored: int(r.Int()), stamp: r.Int(), at: readDate(r),
	}
}

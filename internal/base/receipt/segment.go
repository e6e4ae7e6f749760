package receipt

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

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

// A segment is a saved, immutable run of receipts. It has a section of the receipts, and while its
// volume is loose, one of their keys' fingerprints.
type segment struct {
	number      uint64
	level       int // how often its receipts were merged
	keys        int
	raw, stored int   // bytes
	stamp       int64 // the latest
	at          date  // when its last receipt was saved
}

func (id ID) fingerprint() uint64 { return id.origin() }

func (g *segment) entriesSection() string      { return "r" + strconv.FormatUint(g.number, 36) }
func (g *segment) fingerprintsSection() string { return "k" + strconv.FormatUint(g.number, 36) }

// RarelyRead says whether a section is read only for a key that is sent again. Such sections have
// most of a book's bytes, and aren't worth fetching ahead.
func RarelyRead(section string) bool {
	return strings.HasPrefix(section, "r") && section != IndexSection
}

// fill takes up to segmentBytes of entries into g, and adds its sections to out. It returns its
// fingerprints, and the rest of the entries.
func (g *segment) fill(entries []byte, out map[string][]byte) (fingerprints []uint64, rest []byte) {
	for rest = entries; len(rest) > 0 && g.raw < segmentBytes; g.raw = len(entries) - len(rest) {
		in := wire.NewReader(rest)
		_, r := readEntry(in)
		fingerprints, g.stamp = append(fingerprints, r.Key.ID.fingerprint()), max(g.stamp, r.Key.Stamp)
		rest = in.Rest()
	}
	encoded := append(make([]byte, 0, 1+8*len(fingerprints)), segmentFormat)
	for _, f := range fingerprints {
		encoded = wire.Fixed(encoded, f)
	}
	compressed := compressor.EncodeAll(entries[:g.raw], []byte{segmentFormat})
	out[g.fingerprintsSection()], out[g.entriesSection()] = encoded, compressed
	g.keys, g.stored = len(fingerprints), len(encoded)+len(compressed)
	return fingerprints, rest
}

func (b *Book) findIn(ctx context.Context, g *segment, id ID) (Receipt, bool, error) {
	giveBack, err := b.keeper.Borrow(ctx, g.raw+g.stored)
	if err != nil {
		return Receipt{}, false, err
	}
	defer giveBack()
	entries, err := g.loadEntries(ctx, b.source)
	if err != nil {
		return Receipt{}, false, err
	}
	in := wire.NewReader(entries)
	for in.More() {
		if _, r := readEntry(in); in.Err() == nil && r.Key.ID == id {
			r.packed = bytes.Clone(r.packed) // so that it doesn't hold on to the segment
			return r, true, nil
		}
	}
	return Receipt{}, false, in.Close()
}

func (g *segment) loadFingerprints(ctx context.Context, source Source) ([]uint64, error) {
	section, err := source(ctx, g.fingerprintsSection())
	if err != nil {
		return nil, err
	}
	in, fingerprints := wire.NewReader(section), make([]uint64, 0, len(section)/8)
	in.Version("an index of receipts", segmentFormat)
	for in.More() {
		fingerprints = append(fingerprints, in.Fixed())
	}
	if len(fingerprints) != g.keys {
		in.Fail(wire.ErrMalformed)
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("section %s: %w", g.fingerprintsSection(), err)
	}
	return fingerprints, nil
}

func (g *segment) loadEntries(ctx context.Context, source Source) ([]byte, error) {
	section, err := source(ctx, g.entriesSection())
	if err != nil {
		return nil, err
	}
	in := wire.NewReader(section)
	in.Version("a segment of receipts", segmentFormat)
	if in.Err() != nil {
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

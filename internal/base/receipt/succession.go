package receipt

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

// A tenant that is brought back under its name is a new one, but its clients go on resending to that name. So it inherits
// the receipts of clients' keys. Its txids begin again, and its first content has all their commits.
//
// They travel as a legacy: its head, each receipt behind its length, and a length of 0.

const (
	legacyFormat = 1
	maxInherited = MaxAnswer + 1<<10 // bytes of one receipt
)

type legacyHead struct {
	Format   byte
	Horizons [2]int64 // in the order of [Book.partitions]
}

// LegacySize returns about how many bytes [Book.Bequeath] writes at most.
func (b *Book) LegacySize() (size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.partitions() {
		for _, v := range s.volumes {
			for _, g := range v.segments {
				size += int64(g.raw)
			}
		}
	}
	return size
}

// Bequeath writes the legacy of the saved receipts, up to a txid.
func (b *Book) Bequeath(ctx context.Context, to io.Writer, upTo lease.TXID, now Time) error {
	b.mu.Lock()
	partitions := [2]partition{b.stamped, b.plain}
	b.mu.Unlock()
	head, volumes := legacyHead{Format: legacyFormat}, []volume(nil)
	for i := range partitions {
		volumes = append(volumes, partitions[i].prune(b.lifetime(now))...)
		head.Horizons[i] = partitions[i].horizon
	}
	out := bufio.NewWriter(to)
	write := func(v any) { _ = binary.Write(out, binary.LittleEndian, v) } // Flush reports a failure
	write(head)
	var entry []byte
	for _, v := range volumes {
		for _, g := range v.segments {
			entries, err := g.loadEntries(ctx, b.source)
			if err != nil {
				return err
			}
			in := wire.NewReader(entries)
			for in.More() {
				if txid, r := readEntry(in); txid <= upTo {
					entry = r.Append(entry[:0])
					write(uint32(len(entry)))
					write(entry)
				}
			}
			if err := in.Close(); err != nil {
				return err
			}
		}
	}
	write(uint32(0))
	return out.Flush()
}

// Inherit reads one legacy, and no byte after it. It passes put each section of a book that has those receipts,
// and returns that book's [Book.Expiry].
func Inherit(from io.Reader, put func(name string, section []byte)) (expiry int64, _ error) {
	var head legacyHead
	if err := binary.Read(from, binary.LittleEndian, &head); err != nil {
		return 0, err
	} else if head.Format != legacyFormat {
		return 0, fmt.Errorf("receipts of format %d: %w", head.Format, wire.ErrMalformed)
	}
	heir := NewBook(nil)
	heir.stamped.horizon, heir.plain.horizon = head.Horizons[0], head.Horizons[1]
	for {
		r, err := readInherited(from)
		if err != nil {
			return 0, err
		} else if r.Key.Class == None {
			heir.finish(put)
			return heir.Expiry(), nil
		}
		s := heir.partition(r.Key.Class)
		if s.recent.entries = r.Append(wire.Uint(s.recent.entries, lease.TXID(0))); len(s.recent.entries) >= segmentBytes {
			heir.seal(s, put)
		}
		if s.stored > MaxClassBytes+2*segmentBytes {
			return 0, ErrQuota
		}
	}
}

// readInherited returns the zero Receipt at a legacy's end.
func readInherited(from io.Reader) (Receipt, error) {
	var length uint32
	if err := binary.Read(from, binary.LittleEndian, &length); err != nil || length == 0 {
		return Receipt{}, err
	} else if length > maxInherited {
		return Receipt{}, wire.ErrMalformed
	}
	entry := make([]byte, length)
	if _, err := io.ReadFull(from, entry); err != nil {
		return Receipt{}, err
	}
	in := wire.NewReader(entry)
	r := Read(in)
	if _, r.packed = r.split(0); r.Key.Class != Stamped && r.Key.Class != Plain {
		in.Fail(wire.ErrMalformed)
	}
	return r, in.Close()
}

// seal makes a segment of the receipts that an heir has gathered. It ages from their latest stamp.
func (b *Book) seal(s *partition, put func(string, []byte)) {
	if len(s.recent.entries) == 0 {
		return
	}
	g, sections := &segment{number: b.sections}, map[string][]byte{}
	_, s.recent.entries = g.fill(s.recent.entries, sections)
	g.at.wall = g.stamp
	s.setVolumes(append(s.volumes, newVolume(g)))
	b.sections++
	for name, section := range sections {
		put(name, section)
	}
}

func (b *Book) finish(put func(string, []byte)) {
	var partitions []byte
	for _, s := range b.partitions() {
		b.seal(s, put)
		partitions = s.append(partitions)
	}
	put(IndexSection, index(0, b.sections, b.made.append(nil, 0), partitions))
}

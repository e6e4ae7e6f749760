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
// the keys that clients have used. It gets no answers, since those name the commits and streams of the earlier tenant.
//
// The keys travel as a legacy: its head, a usedKey for each, and one that is all zero.

const legacyFormat = 1

type legacyHead struct {
	Format   byte
	Horizons [2]int64 // in the order of [Book.partitions]
}

type usedKey struct {
	Class        Class
	ID           ID
	Stamp        int64
	Hash, Digest uint64
	Digested     bool
}

// maxLegacyKeys is more than both classes can hold.
const maxLegacyKeys = 2 * MaxClassBytes / 32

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
	for _, v := range volumes {
		for _, g := range v.segments {
			entries, err := g.loadEntries(ctx, b.source)
			if err != nil {
				return err
			}
			in := wire.NewReader(entries)
			for in.More() {
				if txid, r := readEntry(in); txid <= upTo {
					write(r.used())
				}
			}
			if err := in.Close(); err != nil {
				return err
			}
		}
	}
	write(usedKey{})
	return out.Flush()
}

func (r Receipt) used() usedKey {
	k := usedKey{Class: r.Key.Class, ID: r.Key.ID, Stamp: r.Key.Stamp, Hash: r.Hash}
	_, packed := r.split(0)
	if in := wire.NewReader(packed); in.Skip([]byte{digested}) {
		k.Digest, k.Digested = in.Fixed(), true
	}
	return k
}

func (k usedKey) receipt() Receipt {
	var packed []byte
	if k.Digested {
		packed = wire.Fixed([]byte{digested}, k.Digest)
	}
	return Receipt{Key: Key{Class: k.Class, ID: k.ID, Stamp: k.Stamp}, Hash: k.Hash, packed: append(packed, lost)}
}

// Inherit reads one legacy, and no byte after it. It passes put each section of a book that has those keys.
func Inherit(from io.Reader, put func(name string, section []byte)) error {
	var head legacyHead
	if err := binary.Read(from, binary.LittleEndian, &head); err != nil {
		return err
	} else if head.Format != legacyFormat {
		return fmt.Errorf("idempotency keys of format %d: %w", head.Format, wire.ErrMalformed)
	}
	heir := NewBook(nil)
	heir.stamped.horizon, heir.plain.horizon = head.Horizons[0], head.Horizons[1]
	for range maxLegacyKeys {
		var k usedKey
		switch err := binary.Read(from, binary.LittleEndian, &k); {
		case err != nil:
			return err
		case k == usedKey{}:
			heir.finish(put)
			return nil
		case k.Class != Stamped && k.Class != Plain:
			return fmt.Errorf("an idempotency key of class %d: %w", k.Class, wire.ErrMalformed)
		}
		s := heir.partition(k.Class)
		if s.recent.entries = k.receipt().Append(wire.Uint(s.recent.entries, lease.TXID(0))); len(s.recent.entries) >= segmentBytes {
			heir.seal(s, put)
		}
	}
	return ErrQuota
}

// seal makes a segment of the keys that an heir has gathered. It ages from their latest stamp.
func (b *Book) seal(s *partition, put func(string, []byte)) {
	if len(s.recent.entries) == 0 {
		return
	}
	g, sections := &segment{number: b.sections}, map[string][]byte{}
	_, s.recent.entries = g.fill(s.recent.entries, sections)
	g.at.wall = g.stamp
	s.volumes, b.sections = append(s.volumes, newVolume(g)), b.sections+1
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

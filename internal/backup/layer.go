package backup

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

const (
	layerFormat = 1

	// A block is what a reader fetches for one name, and a pack is one object. Each ends once it has this much.
	blockBytes, blockNames = 256 << 10, 256
	packBytes              = 16 << 20
)

// A piece is what a layer says of one name. With a head it replaces all that earlier layers have. Otherwise it adds to their log.
type piece struct {
	row
	after lease.TXID // the txid that its log follows
	gone  bool       // the tenant has been deleted
}

func (e entry) piece() piece { return piece{row: e.row, after: e.head.TXID} }

func (p piece) standsAlone() bool { return p.Head != nil || p.gone }

// then returns one piece that says the same as p and then the later one. It may append to p's log in place.
func (p piece) then(later piece) (piece, error) {
	if p.Name == "" || later.standsAlone() {
		later.Log = slices.Clip(later.Log)
		return later, nil
	}
	if p.gone || p.after+lease.TXID(len(p.Log)) != later.after {
		return p, fmt.Errorf("the log of %s %w: it has a gap before txid %d", p.Name, errDamaged, later.after+1)
	}
	p.Log = append(p.Log, later.Log...)
	return p, nil
}

func (p piece) append(b []byte) []byte {
	b = wire.Bool(wire.Bytes(wire.Bool(wire.Bytes(b, p.Name), p.gone), p.Head), p.Checked)
	b = wire.Len(b, len(p.Files))
	for _, f := range p.Files {
		b = wire.Bytes(wire.Fixed(wire.Int(wire.Bytes(b, f.Name), f.Size), f.Hash), f.Run)
	}
	b = wire.Len(wire.Uint(b, p.after), len(p.Log))
	for _, logged := range p.Log {
		b = wire.Bytes(b, logged)
	}
	return b
}

func readPiece(r *wire.Reader) (p piece) {
	p.Name, p.gone = r.Text(), r.Bool()
	if head := r.Bytes(); len(head) > 0 {
		p.Head = head
	}
	p.Checked = r.Bool()
	for range r.Len() {
		p.Files = append(p.Files, file{api.StoredFile{Name: r.Text(), Size: r.Int(), Hash: r.Fixed()}, r.Text()})
	}
	p.after = lease.TXID(r.Uint())
	for range r.Len() {
		p.Log = append(p.Log, r.Bytes())
	}
	return p
}

// A layer has pieces for some names, in order: one batch, or several that were merged. It never changes.
type layer struct {
	ID        uint64 `json:"id,string"`
	Run       string `json:"run"`       // that stored it
	Directory extent `json:"directory"` // in its last pack

	blocks atomic.Pointer[[]block] // the directory, once it has been read
}

// An extent is some compressed bytes in one of a layer's packs.
type extent struct {
	Pack   int    `json:"pack,omitempty"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	Hash   uint64 `json:"hash,string"`
}

type block struct {
	extent
	last  string
	heads int // how many of its pieces have one
}

func (k block) append(b []byte) []byte {
	b = wire.Fixed(wire.Int(wire.Int(wire.Int(b, k.Pack), k.Offset), k.Length), k.Hash)
	return wire.Int(wire.Bytes(b, k.last), k.heads)
}

func readBlock(r *wire.Reader) block {
	return block{extent{int(r.Int()), r.Int(), r.Int(), r.Fixed()}, r.Text(), int(r.Int())}
}

func (l *layer) key(pack int) string {
	return withRun(fmt.Sprintf("%s/%016x-%d", layersFolder, l.ID, pack), l.Run)
}

func (l *layer) blockKey(k block) string { return fmt.Sprint(l.key(k.Pack), "@", k.Offset) }

func (l *layer) keys() (keys []string) {
	for pack := range l.Directory.Pack + 1 {
		keys = append(keys, l.key(pack))
	}
	return keys
}

// writeLayer stores pieces that are in order. Unless they are very many, that takes one request.
func writeLayer(ctx context.Context, place Place, run string, pieces iter.Seq2[piece, error]) (*layer, error) {
	l := &layer{ID: rand.Uint64(), Run: run}
	var (
		pack   []byte
		packs  int
		blocks []block
		open   block
	)
	text := []byte{layerFormat}
	seal := func() extent {
		start := len(pack)
		pack, text = compressor.EncodeAll(text, pack), text[:1]
		return extent{packs, int64(start), int64(len(pack) - start), xxh3.Hash(pack[start:])}
	}
	endBlock := func() {
		open.extent = seal()
		blocks, open = append(blocks, open), block{}
	}
	for p, err := range pieces {
		if err != nil {
			return nil, err
		}
		if text, open.last = p.append(text), p.Name; p.Head != nil {
			open.heads++
		}
		if len(text) >= blockBytes || open.heads == blockNames {
			endBlock()
		}
		if len(pack) >= packBytes {
			if err := place.Put(ctx, l.key(packs), pack); err != nil {
				return nil, err
			}
			pack, packs = nil, packs+1
		}
	}
	if open.last != "" {
		endBlock()
	}
	for _, k := range blocks {
		text = k.append(text)
	}
	l.Directory = seal()
	l.blocks.Store(&blocks)
	return l, place.Put(ctx, l.key(packs), pack)
}

// fetch reads all from one extent to a later one in the same pack.
func (l *layer) fetch(ctx context.Context, place Place, first, last extent) ([]byte, error) {
	data := make([]byte, last.Offset+last.Length-first.Offset)
	if err := place.ReadAt(ctx, l.key(first.Pack), first.Offset, data); err != nil {
		return nil, fmt.Errorf("reading %s: %w", l.key(first.Pack), err)
	}
	return data, nil
}

// unpack decodes the stored bytes of an extent.
func unpack[T any](l *layer, at extent, stored []byte, read func(*wire.Reader) T) (all []T, _ error) {
	if xxh3.Hash(stored) != at.Hash {
		return nil, fmt.Errorf("%s %w", l.key(at.Pack), errDamaged)
	}
	text, err := decompressor.DecodeAll(stored, nil)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(text)
	for r.Version("a layer of a backup", layerFormat); r.More() && r.Err() == nil; {
		all = append(all, read(r))
	}
	return all, r.Close()
}

func (l *layer) directory(ctx context.Context, place Place) ([]block, error) {
	if blocks := l.blocks.Load(); blocks != nil {
		return *blocks, nil
	}
	stored, err := l.fetch(ctx, place, l.Directory, l.Directory)
	if err != nil {
		return nil, err
	}
	blocks, err := unpack(l, l.Directory, stored, readBlock)
	if err == nil {
		l.blocks.Store(&blocks)
	}
	return blocks, err
}

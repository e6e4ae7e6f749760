package pagefile

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// A FileID names a file. A lease belongs to one process, which numbers its files upward, so no
// name is used twice and a tenant's files sort in the order in which they were written.
type FileID struct {
	Lease  lease.Number // 0: no file
	Seq    uint64
	Shared bool // the file belongs to the tenant's template
}

// nextSeq starts at random, since storage that has gone back to an old copy grants the same leases again,
// and a backup or a cache may still have their earlier files.
func (s *Store) nextSeq() uint64 {
	s.lastSeq.CompareAndSwap(0, 1<<28+rand.Uint64N(1<<34))
	return s.lastSeq.Add(1)
}

// encryptedSeq is added to the number of a file that is encrypted, so its name says so. A tenant never goes back to plain files.
const encryptedSeq = 1 << 48

// Encrypted says whether the file's pieces are encrypted, and its blocks are envelopes: see [crypt.Key.Enclose].
func (id FileID) Encrypted() bool { return id.Seq >= encryptedSeq }

// IsPlain says whether a name is that of a page file which isn't encrypted.
func IsPlain(file string) bool {
	id, ok := parseFileID(file)
	return ok && !id.Encrypted()
}

func (id FileID) String() string { return fmt.Sprintf("%d-%d", id.Lease, id.Seq) }

// Compare orders files by when they were written.
func (id FileID) Compare(o FileID) int {
	return cmp.Or(cmp.Compare(id.Lease, o.Lease), cmp.Compare(id.Seq, o.Seq))
}

func parseFileID(name string) (FileID, bool) {
	first, second, _ := strings.Cut(name, "-")
	n, err1 := strconv.ParseUint(first, 10, 64)
	seq, err2 := strconv.ParseUint(second, 10, 64)
	return FileID{Lease: lease.Number(n), Seq: seq}, err1 == nil && err2 == nil
}

func (id FileID) append(b []byte) []byte {
	return wire.Bool(wire.Uint(wire.Uint(b, id.Lease), id.Seq), id.Shared)
}

func readFileID(r *wire.Reader) FileID {
	return FileID{Lease: lease.Number(r.Uint()), Seq: r.Uint(), Shared: r.Bool()}
}

// An extent is the bytes of a file from start up to end.
type extent struct{ start, end uint32 }

func (e extent) len() int { return int(e.end - e.start) }

func (e extent) append(b []byte) []byte { return wire.Uint(wire.Uint(b, e.start), e.end-e.start) }

func readExtent(r *wire.Reader) extent {
	start, n := r.Uint(), r.Uint()
	if start > storage.MaxFile || n > storage.MaxFile-start {
		r.Fail(wire.ErrMalformed)
		return extent{}
	}
	return extent{uint32(start), uint32(start + n)}
}

// A Block is a compressed, checksummed run of bytes in a file. The zero Block is no block.
type Block struct {
	file FileID
	at   extent
	hash uint64 // of the stored bytes
}

// Lease returns the number under which the block was stored.
func (k Block) Lease() lease.Number { return k.file.Lease }

// Plain says whether the block lies in a file of the tenant's own that isn't encrypted.
func (k Block) Plain() bool { return k.file.plain() }

func (id FileID) plain() bool { return id.Lease != 0 && !id.Shared && !id.Encrypted() }

// Append encodes the block's address onto b.
func (k Block) Append(b []byte) []byte { return wire.Fixed(k.at.append(k.file.append(b)), k.hash) }

// ReadBlock decodes what [Block.Append] wrote.
func ReadBlock(r *wire.Reader) Block { return Block{readFileID(r), readExtent(r), r.Fixed()} }

func appendBlocks(b []byte, blocks []Block) []byte {
	b = wire.Len(b, len(blocks))
	for _, k := range blocks {
		b = k.Append(b)
	}
	return b
}

func readBlocks(r *wire.Reader) (blocks []Block) {
	for range r.Len() {
		blocks = append(blocks, ReadBlock(r))
	}
	return blocks
}

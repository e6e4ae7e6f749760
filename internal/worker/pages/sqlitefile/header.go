// Package sqlitefile knows as much of SQLite's file format as it takes to accept a user's file: it
// receives an upload, refuses what isn't a whole database, and says why. It also starts exports.
package sqlitefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

var (
	// ErrInvalid means that a file is not a sound SQLite database that Paddock can serve.
	ErrInvalid = errors.New("not a usable SQLite database")
	// ErrTooLarge means that a file is larger than a database may be.
	ErrTooLarge = errors.New("the file is too large")
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// A Header is the start of a database file.
type Header [100]byte

// Offsets of the header's fields.
const (
	pageSizeAt      = 16
	writeVersionAt  = 18 // 1 with a rollback journal, 2 in WAL mode
	readVersionAt   = 19
	reservedAt      = 20 // bytes at the end of each page
	changeCounterAt = 24
	pageCountAt     = 28
	schemaCookieAt  = 40
	encodingAt      = 56 // 1 for UTF-8, 2 and 3 for UTF-16; 0 before the first table
	validForAt      = 92 // the change counter at which the page count was right
)

const (
	magic = "SQLite format 3\x00"
	// checksumBytes reserved in each page switch on checksums, which our edits to a header would break.
	checksumBytes = 8
)

func (h *Header) field(at int) uint32       { return binary.BigEndian.Uint32(h[at:]) }
func (h *Header) setField(at int, v uint32) { binary.BigEndian.PutUint32(h[at:], v) }

func (h *Header) pageSize() int64 {
	if n := int64(binary.BigEndian.Uint16(h[pageSizeAt:])); n != 1 {
		return n
	}
	return 1 << 16
}

// size returns the file's size according to the header, or 0 if it doesn't say.
func (h *Header) size() int64 {
	if h.field(changeCounterAt) != h.field(validForAt) {
		return 0
	}
	return int64(h.field(pageCountAt)) * h.pageSize()
}

// check looks at the first n bytes of a file.
func (h *Header) check(n int) error {
	switch size := h.pageSize(); {
	case !bytes.HasPrefix(h[:n], []byte(magic)):
		return invalid("%s", describe(h[:n]))
	case n < len(h):
		return invalid("the file ends after %d bytes, inside its header; copy it again", n)
	case size < 512 || bits.OnesCount64(uint64(size)) != 1:
		return invalid("its header is damaged: it gives a page size of %d", size)
	case h[readVersionAt] > 2 || h[writeVersionAt] > 2:
		return invalid("it is in a later version of SQLite's file format; import a dump of it instead")
	case h[reservedAt] == checksumBytes:
		return invalid("its pages end in checksums of SQLite's checksum extension; import a dump of it instead: sqlite3 FILE .dump | paddock tenant import NAME -%s", h.CopyAdvice())
	case h.field(encodingAt) > 1:
		return invalid("its text is UTF-16; import a dump of it instead: sqlite3 FILE .dump | paddock tenant import NAME -%s", h.CopyAdvice())
	case h.InWAL() && h.field(schemaCookieAt) == 0:
		// So it is until its first checkpoint. After that, nothing in the file tells whether its log has more.
		return invalid("it is in WAL mode and has no tables, so all that it holds is in the -wal file beside it; send a whole copy, "+
			"from: sqlite3 FILE \"VACUUM INTO 'copy.db'\"%s", h.CopyAdvice())
	}
	return nil
}

// describe says what a file that lacks SQLite's magic seems to be, and what to do about it.
func describe(start []byte) string {
	switch {
	case startsWith(start, gzipMagic, "\x28\xb5\x2f\xfd", "PK\x03\x04", "\xfd7zXZ", "BZh"):
		return "it is compressed, and not just with gzip; unpack it first"
	case startsWith(start, "\x37\x7f\x06"):
		return "it is a database's -wal file; send the database itself, after: sqlite3 DATABASE 'PRAGMA wal_checkpoint(TRUNCATE)'"
	}
	return "it is no SQL text, and doesn't start with SQLite's header; if it is encrypted, decrypt it first"
}

// InWAL says whether the file is a database in WAL mode.
func (h *Header) InWAL() bool { return startsWith(h[:], magic) && h[writeVersionAt] == 2 }

// leaveWAL marks the file as using a rollback journal. Once its log has been checkpointed, that is
// all that sets a file in WAL mode apart.
func (h *Header) leaveWAL() { h[writeVersionAt], h[readVersionAt] = 1, 1 }

// EnterWAL marks the file as being in WAL mode.
func (h *Header) EnterWAL() { h[writeVersionAt], h[readVersionAt] = 2, 2 }

// Supersede gives the header a change counter and a schema cookie beyond those of the file that it
// replaces, so that open connections drop their caches and prepared statements.
func (h *Header) Supersede(replaced *Header) {
	counter := beyond(h.field(changeCounterAt), replaced.field(changeCounterAt))
	if h.size() != 0 {
		h.setField(validForAt, counter)
	}
	h.setField(changeCounterAt, counter)
	h.setField(schemaCookieAt, beyond(h.field(schemaCookieAt), replaced.field(schemaCookieAt)))
}

// beyond returns the value after the later of two readings of a counter that wraps.
func beyond(a, b uint32) uint32 {
	if int32(a-b) > 0 {
		return a + 1
	}
	return b + 1
}

// ForbidWrites gives the file a write version that no SQLite knows, so that SQL can only read it.
func (h *Header) ForbidWrites() { h[writeVersionAt] = 3 }

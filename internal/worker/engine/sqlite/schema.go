package sqlite

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"paddock/internal/base/wire"
)

// A Schema is a fingerprint of everything that SQLite keeps when it parses a database's schema.
// Databases with the same fingerprint can share prepared statements.
type Schema struct {
	sum     fingerprint
	cookie  uint32
	layout  layout
	virtual bool   // has virtual tables, so no other database has this sum
	owner   uint64 // the Version.Database that it was read from
}

type fingerprint [sha256.Size]byte

// A layout is what a connection learns from a file's header once, and keeps for good.
type layout struct {
	pageSize                int
	reserved, encoding      byte
	autoVacuum, incremental bool
}

const headerBytes = 100

type header [headerBytes]byte

func readHeader(ctx context.Context, pages Pages, h *header) error {
	if _, err := pages.ReadAt(ctx, h[:], 0); errors.Is(err, io.EOF) {
		*h = header{16: 0x10} // an empty file gets pages of 4,096 bytes
	} else if err != nil {
		return err
	}
	return nil
}

func (h *header) cookie() uint32 { return binary.BigEndian.Uint32(h[40:]) }

func (h *header) layout() layout {
	return layout{
		pageSize:    int(h[16])<<8 | int(h[17])<<16,
		reserved:    h[20],
		encoding:    max(h[59], 1),
		autoVacuum:  binary.BigEndian.Uint32(h[52:]) != 0,
		incremental: h[67] != 0,
	}
}

// A Probe is room for [Schema.Fits] to read into.
type Probe header

// Fits says whether pages, a later or earlier state of the database that s was read from, have the
// same schema. Every change of a schema raises its cookie.
func (s *Schema) Fits(ctx context.Context, pages Pages, room *Probe) (bool, error) {
	h := (*header)(room)
	err := readHeader(ctx, pages, h)
	return err == nil && h.cookie() == s.cookie && h.layout() == s.layout, err
}

// ReadSchema takes the fingerprint of the database that Version.Database calls owner. It reads the
// b-trees itself, as that is many times cheaper than having SQLite parse them.
func ReadSchema(ctx context.Context, pages Pages, owner uint64) (Schema, error) {
	var h header
	if err := readHeader(ctx, pages, &h); err != nil {
		return Schema{}, err
	}
	s := Schema{cookie: h.cookie(), layout: h.layout(), owner: owner}
	sum := sha256.New()
	sum.Write([]byte{h[16], h[17], h[20]})
	sum.Write(h[40:60]) // the cookie, the schema format, the cache size, auto-vacuum and the encoding
	sum.Write(h[64:68])
	add := func(row []byte) {
		sum.Write(wire.Len(nil, len(row)))
		sum.Write(row)
	}

	file := btrees{ctx: ctx, pages: pages, layout: s.layout, budget: maxSchemaPages}
	var statistics []uint32
	if pages.Size() > 0 {
		file.scan(1, func(row []byte) {
			add(row)
			switch kind, name, root := schemaRow(row); {
			case kind == "table" && root == 0:
				s.virtual = true
			case kind == "table" && bytes.HasPrefix(bytes.ToLower(name), []byte("sqlite_stat")):
				statistics = append(statistics, root)
			}
		})
	}
	for _, root := range statistics {
		add(nil)
		file.scan(root, add)
	}
	if file.unreadable {
		s.virtual = true // assume the worst, and let SQLite judge the file
	}
	if s.virtual {
		add(wire.Fixed(nil, owner))
	}
	sum.Sum(s.sum[:0])
	return s, file.err
}

// schemaRow picks three columns out of a row of sqlite_schema. It drops zero bytes, which makes
// ASCII of the UTF-16 that matters here.
func schemaRow(row []byte) (kind string, name []byte, root uint32) {
	headerSize, n := varint(row)
	if headerSize < uint64(n) || headerSize > uint64(len(row)) {
		return "", nil, 0
	}
	types, body := row[n:headerSize], row[headerSize:]
	var columns [4][]byte
	for i := range columns {
		serial, n := varint(types)
		size := min(serialSize(serial), uint64(len(body)))
		types, columns[i], body = types[n:], body[:size], body[size:]
	}
	for _, b := range columns[3] {
		root = root<<8 | uint32(b)
	}
	ascii := func(b []byte) []byte { return bytes.ReplaceAll(b, []byte{0}, nil) }
	return string(ascii(columns[0])), ascii(columns[1]), root
}

// serialSize returns the bytes that a record's column of the given serial type takes.
func serialSize(serial uint64) uint64 {
	if serial >= 12 {
		return (serial - 12) / 2
	}
	return [12]uint64{1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8, 7: 8}[serial]
}

package sqlitefile

import (
	"bytes"
	"io"
)

// Export returns the file to give a user for a database of size bytes. That is the database, scrubbed,
// unless it was never written: other programs take a file of no bytes for a failed download.
// It says how it spells floats, so that an import knows, whichever SQLite has written to it since.
func Export(database io.ReaderAt, size int64) io.Reader {
	if size > 0 {
		return &scrubber{layout: layout{file: io.NewSectionReader(database, 0, size)}, marks: true}
	}
	return bytes.NewReader(Empty())
}

// Empty returns the smallest database that has a header.
func Empty() []byte {
	var h Header
	copy(h[:], magic+"\x10\x00\x01\x01\x00\x40\x20\x20") // 4096-byte pages, and the fixed fields
	h.setField(pageCountAt, 1)
	page := make([]byte, h.pageSize())
	copy(page[copy(page, h[:]):], "\x0d\x00\x00\x00\x00\x10\x00") // the schema: a table's leaf with no cells
	return page
}

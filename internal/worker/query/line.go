package query

import (
	"bytes"
	"fmt"
	"io"

	"paddock/internal/base/fsutil"
)

// maxLineInMemory is the longest line that waits there. Each batch under way may have one, and a client may read slowly.
const maxLineInMemory = 2 << 20

// A line is one tenant's part of an answer, on its way to the client. Whoever has it last closes it.
type line struct {
	size int
	text []byte
	file *fsutil.TempFile // in place of a long text
}

// keepLine moves a long text to the disk.
func (f *Fleet) keepLine(text []byte) (line, error) {
	if len(text) <= maxLineInMemory {
		return line{size: len(text), text: text}, nil
	}
	return f.readLine(bytes.NewReader(text), len(text))
}

// readLine returns the next so many bytes, if they all come.
func (f *Fleet) readLine(from io.Reader, size int) (l line, err error) {
	if l.size = size; size <= maxLineInMemory {
		l.text = make([]byte, size)
		_, err = io.ReadFull(from, l.text)
		return l, err
	}
	if l.file, err = fsutil.CreateTemp(f.TempDir, "result-"); err == nil {
		_, err = io.CopyN(l.file, from, int64(size))
	}
	if err != nil {
		l.close()
		return line{}, fmt.Errorf("keeping a large result on the disk: %w", err)
	}
	return l, nil
}

func (l line) writeTo(w io.Writer) (err error) {
	if l.file == nil {
		_, err = w.Write(l.text)
	} else {
		_, err = io.Copy(w, io.NewSectionReader(l.file, 0, int64(l.size)))
	}
	return err
}

func (l line) close() {
	if l.file != nil {
		_ = l.file.Close() // it has no name, so nothing is lost
	}
}

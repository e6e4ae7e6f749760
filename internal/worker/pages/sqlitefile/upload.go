package sqlitefile

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"slices"
)

const gzipMagic = "\x1f\x8b"

func startsWith(b []byte, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(p string) bool { return bytes.HasPrefix(b, []byte(p)) })
}

// LooksLikeUpload says whether a body that starts so is a database or a dump, whatever it is labelled as.
func LooksLikeUpload(start []byte) bool {
	text := bytes.ToUpper(bytes.TrimSpace(bytes.TrimPrefix(start, []byte("\ufeff"))))
	return startsWith(start, magic, gzipMagic) || startsWith(text, "PRAGMA ", "BEGIN", "CREATE ", "DROP ", "--", "/*")
}

// Unpack returns an upload without its gzip, if it has that, and says whether it is text, and so a dump.
func Unpack(body io.Reader) (_ io.Reader, isDump bool, _ error) {
	content := bufio.NewReader(body)
	start, err := content.Peek(len(Header{}))
	if startsWith(start, gzipMagic) {
		unpacked, failure := gzip.NewReader(content)
		if failure != nil {
			return nil, false, brokenUpload(failure, 0)
		}
		content = bufio.NewReader(unpacked)
		start, err = content.Peek(len(Header{}))
	}
	if err != nil && err != io.EOF {
		return nil, false, brokenUpload(err, int64(len(start)))
	}
	isBinary := slices.ContainsFunc(start, func(c byte) bool { return c < '\t' || c > '\r' && c < ' ' })
	return content, len(start) > 0 && !isBinary || startsWith(start, "\xff\xfe", "\xfe\xff"), nil // or UTF-16
}

// PeekHeader returns the first bytes of an upload, without its gzip, and leaves them to be read. Those that it lacks are zeros.
func PeekHeader(upload *bufio.Reader) (h Header) {
	start, _ := upload.Peek(upload.Size()) // whoever reads the upload meets any fault again
	if content, _, err := Unpack(bytes.NewReader(start)); err == nil {
		_, _ = io.ReadFull(content, h[:])
	}
	return h
}

// brokenUpload explains an error of reading one, after so many bytes.
func brokenUpload(err error, size int64) error {
	_, isCorrupt := errors.AsType[flate.CorruptInputError](err)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF), err == io.EOF:
		return invalid("the upload broke off after %d bytes; send it again", size)
	case isCorrupt, errors.Is(err, gzip.ErrChecksum), errors.Is(err, gzip.ErrHeader):
		return invalid("its gzip is damaged: %v", err)
	}
	return fmt.Errorf("receive the file: %w", err)
}

// Package textfile reads text files as people save them.
package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ErrDamaged is for UTF-16 that can't be decoded. The decoder marks such places with U+FFFD, so that character counts too.
var ErrDamaged = errors.New("the file's UTF-16 is damaged or cut short, or has U+FFFD: save it again as UTF-8")

// NewReader drops a byte order mark, and converts UTF-16 that has one to UTF-8. Other bytes pass unchecked.
func NewReader(file io.Reader) io.Reader {
	raw := bufio.NewReader(file)
	decode := unicode.BOMOverride(transform.Nop)
	mark, err := raw.Peek(1) // UTF-8 has neither 0xfe nor 0xff
	if err == nil && mark[0] >= 0xfe {
		decode = transform.Chain(decode, undamaged{})
	} else if err != nil {
		return failed{err}
	}
	return transform.NewReader(raw, decode)
}

type failed struct{ err error }

func (f failed) Read([]byte) (int, error) { return 0, f.err }

// undamaged copies whole characters up to the first U+FFFD.
type undamaged struct{ transform.NopResetter }

func (undamaged) Transform(dst, src []byte, _ bool) (written, read int, _ error) {
	sound, _, damaged := bytes.Cut(src, []byte(string(utf8.RuneError)))
	switch n := copy(dst, sound); {
	case n < len(sound):
		return n, n, transform.ErrShortDst
	case damaged:
		return n, n, ErrDamaged
	default:
		return n, n, nil
	}
}

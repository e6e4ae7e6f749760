// Package jsonstr writes and measures JSON's strings, eight bytes at a time.
package jsonstr

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"paddock/internal/base/buffer"
)

// PlainRun counts the leading bytes of b that are ASCII and stand for themselves in a JSON string.
func PlainRun(b []byte) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	n := 0
	for ; n+8 <= len(b); n += 8 {
		w := binary.LittleEndian.Uint64(b[n:])
		if special := (w | (w - ones*' ') | (w ^ ones*'"' - ones) | (w ^ ones*'\\' - ones)) & highs; special != 0 {
			return n + bits.TrailingZeros64(special)/8
		}
	}
	for n < len(b) && b[n] >= ' ' && b[n] < utf8.RuneSelf && b[n] != '"' && b[n] != '\\' {
		n++
	}
	return n
}

// AppendOptional writes an empty string as null.
func AppendOptional(b, s []byte) []byte {
	if len(s) == 0 {
		return append(b, "null"...)
	}
	return Append(b, s)
}

// EscapedLen returns how many bytes Append puts between the quotes, and whether s is valid UTF-8.
func EscapedLen(s []byte) (length int, valid bool) {
	for valid = true; ; {
		n := PlainRun(s)
		length, s = length+n, s[n:]
		if len(s) == 0 {
			return length, valid
		}
		r, size := utf8.DecodeRune(s)
		s = s[size:]
		switch {
		case r == '"' || r == '\\' || r == '\n':
			length += 2
		case r < ' ':
			length += 6
		default:
			length, valid = length+utf8.RuneLen(r), valid && (r != utf8.RuneError || size > 1)
		}
	}
}

// Append writes each byte that is not valid UTF-8 as U+FFFD.
func Append(b, s []byte) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	for {
		n := PlainRun(s)
		b, s = buffer.Append(b, s[:n]), s[n:]
		if len(s) == 0 {
			return append(b, '"')
		}
		r, size := utf8.DecodeRune(s)
		s = s[size:]
		switch {
		case r == '"' || r == '\\':
			b = append(b, '\\', byte(r))
		case r == '\n':
			b = append(b, '\\', 'n')
		case r < ' ':
			b = append(b, '\\', 'u', '0', '0', hex[r>>4], hex[r&15])
		default:
			b = utf8.AppendRune(b, r)
		}
	}
}

// AppendText is Append for a string.
func AppendText(b []byte, text string) []byte { return Append(b, []byte(text)) }

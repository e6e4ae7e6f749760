package django

import (
	"math"
	"unicode/utf8"

	"paddock/internal/base/sqlcall"
)

// first returns the first n characters of s.
func first(s []byte, n int64) []byte {
	end := 0
	for ; n > 0 && end < len(s); n-- {
		_, size := utf8.DecodeRune(s[end:])
		end += size
	}
	return s[:end]
}

// repeated returns the size of so many copies of s, or one that is over any limit.
func repeated(s []byte, count int64) int64 { return int64(len(s)) * min(max(count, 0), math.MaxInt32) }

func fill(room, with []byte) {
	for n := copy(room, with); n < len(room); {
		n += copy(room[n:], room[:n])
	}
}

func repeat(s Sandbox, args []value) (value, error) {
	if !have(args, sqlcall.Text, sqlcall.Integer) {
		return value{}, errType
	}
	room, err := s.Room(repeated(args[0].Bytes, args[1].Int))
	fill(room, args[0].Bytes)
	return text(room), err
}

func pad(left bool) func(Sandbox, []value) (value, error) {
	return func(s Sandbox, args []value) (value, error) {
		if !have(args, sqlcall.Text, sqlcall.Integer, sqlcall.Text) {
			return value{}, errType
		}
		middle, length, filler := args[0].Bytes, args[1].Int, args[2].Bytes
		has, each := int64(utf8.RuneCount(middle)), int64(utf8.RuneCount(filler))
		if length < 0 { // counts from the end
			length += has
		}
		if length <= has || each == 0 {
			return text(first(middle, length)), nil
		}
		padding := repeated(filler, (length-has)/each) + int64(len(first(filler, (length-has)%each)))
		room, err := s.Room(padding + int64(len(middle)))
		switch {
		case err != nil:
		case left:
			fill(room[:padding], filler)
			copy(room[padding:], middle)
		default:
			fill(room[copy(room, middle):], filler)
		}
		return text(room), err
	}
}

func reverse(s Sandbox, args []value) (value, error) {
	if !have(args, sqlcall.Text) {
		return value{}, errType
	}
	rest := args[0].Bytes
	room, err := s.Room(int64(len(rest)))
	for err == nil && len(rest) > 0 {
		_, size := utf8.DecodeRune(rest)
		copy(room[len(rest)-size:], rest[:size])
		rest = rest[size:]
	}
	return text(room), err
}

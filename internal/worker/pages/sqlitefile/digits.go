package sqlitefile

import (
	"cmp"
	"fmt"

	"paddock/api"
)

// A database keeps the number of digits with which its floats become text, since its rows and indexes may hold such
// text. That is in the header's suggested cache size, which SQLite needn't heed, and copies even in a VACUUM. Only the
// magnitude counts there, and SQLite never writes a negative one, so -2015 and -2017 are free to mean 15 and 17.
const (
	cacheSizeAt = 48
	versionAt   = 96 // of the SQLite that last wrote the file
	digitsBase  = -2000
	// longFloatsSince is the first version that spelled floats with up to 17 digits.
	longFloatsSince = 3_052_000
)

// markedDigits returns 0 if the header has no mark.
func (h *Header) markedDigits() int {
	if digits := digitsBase - int(int32(h.field(cacheSizeAt))); digits == api.ShortFloats || digits == api.LongFloats {
		return digits
	}
	return 0
}

// FloatDigits returns those of a tenant's content.
func (h *Header) FloatDigits() int {
	if h.markedDigits() == api.ShortFloats {
		return api.ShortFloats
	}
	return api.LongFloats
}

// versionDigits returns those of the SQLite that last wrote the file. One that noted no version is older than 3.7.0.
func (h *Header) versionDigits() int {
	if h.field(versionAt) < longFloatsSince {
		return api.ShortFloats
	}
	return api.LongFloats
}

// writersDigits returns those of a file that comes from elsewhere. One that has never had a table is as good as new.
func (h *Header) writersDigits() int {
	if h.field(schemaCookieAt) == 0 {
		return h.FloatDigits()
	}
	return cmp.Or(h.markedDigits(), h.versionDigits())
}

// CopyAdvice ends any advice to import a copy or a dump of the file, which would tell of the SQLite that made the copy, be it older or newer.
func (h *Header) CopyAdvice() string {
	if !startsWith(h[:], magic) {
		return ""
	}
	return fmt.Sprintf(" (import it with --float-digits %d, which this file's writer had)", cmp.Or(h.markedDigits(), h.versionDigits()))
}

func (h *Header) markDigits(digits int) { h.setField(cacheSizeAt, uint32(int32(digitsBase-digits))) }

// EmptyIn returns the smallest database whose floats have so many digits.
func EmptyIn(floatDigits int) []byte {
	file := Empty()
	(*Header)(file).markDigits(floatDigits)
	return file
}

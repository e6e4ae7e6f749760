package sqlitefile

import "paddock/api"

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

// writersDigits returns those of a file that comes from elsewhere. SQLite has noted its version since 3.7.0.
func (h *Header) writersDigits() int {
	switch isEmpty := h.field(schemaCookieAt) == 0; {
	case h.markedDigits() != 0:
		return h.markedDigits()
	case h.field(versionAt) < longFloatsSince && !isEmpty:
		return api.ShortFloats
	}
	return api.LongFloats
}

func (h *Header) markDigits(digits int) { h.setField(cacheSizeAt, uint32(int32(digitsBase-digits))) }

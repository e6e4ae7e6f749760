package clock

import (
	"math"

	"paddock/internal/base/wire"
)

// A Date says when something happened, in Unix microseconds. Its ends are the same, unless the
// machines' clocks left that in doubt.
type Date struct{ Earliest, Latest int64 }

// Unbounded is the Latest of a date that no second machine vouches for.
const Unbounded = math.MaxInt64

// At returns a date that isn't in doubt.
func At(micros int64) Date { return Date{micros, micros} }

// Sure says whether the date isn't in doubt.
func (d Date) Sure() bool { return d.Earliest == d.Latest }

// After returns d, fresh from a [Clock], as the date of what follows before. So Earliest never goes down.
func (d Date) After(before Date) Date {
	if d.Latest != Unbounded && d.Earliest < before.Earliest-tolerance.Microseconds() {
		d.Earliest = d.Latest // of two clocks, one shows a time that had already passed
	}
	return Date{max(d.Earliest, before.Earliest), max(d.Latest, before.Earliest)}
}

// Before returns d, given that it was no later than after.
func (d Date) Before(after Date) Date {
	return Date{d.Earliest, max(d.Earliest, min(d.Latest, after.Latest))}
}

// Append appends Earliest, and then how much later Latest is if the format has room for doubt.
func (d Date) Append(b []byte, doubt bool) []byte {
	if b = wire.Int(b, d.Earliest); doubt {
		b = wire.Uint(b, uint64(d.Latest-d.Earliest))
	}
	return b
}

// ReadDate takes what [Date.Append] appended.
func ReadDate(r *wire.Reader, doubt bool) Date {
	d := At(r.Int())
	if doubt {
		d.Latest += int64(r.Uint())
	}
	if d.Latest < d.Earliest {
		r.Fail(wire.ErrMalformed)
	}
	return d
}

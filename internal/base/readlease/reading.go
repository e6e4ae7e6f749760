package readlease

import (
	"fmt"
	"strconv"
	"time"

	"paddock/internal/base/wire"
)

// A Machine is the first half of a boot id. Processes that share one may freeze together, so their clocks count as one. 0 is unknown.
type Machine uint64

// A Clock names a caller's monotonic clock.
type Clock struct {
	Machine Machine
	Process uint64 // is random
}

// A Reading is what a caller's clock said at some moment after the request had reached that caller (H2). The zero value is none.
type Reading struct {
	Clock
	Millis uint64
}

// Known says whether there is a reading.
func (r Reading) Known() bool { return r.Machine != 0 }

// Beside returns the reading if it can be the second clock of a holder on that machine, and else none.
func (r Reading) Beside(holder Machine) Reading {
	if holder == 0 || holder == r.Machine {
		return Reading{}
	}
	return r
}

// within says whether r is less than d after an earlier reading of the same clock.
func (r Reading) within(d time.Duration, since Reading) bool {
	return r.Known() && r.Clock == since.Clock && r.Millis >= since.Millis && r.Millis-since.Millis < uint64(d.Milliseconds())
}

// String returns the value of the header Paddock-Clock.
func (r Reading) String() string {
	return fmt.Sprintf("%016x-%016x-%d", r.Machine, r.Process, r.Millis)
}

// Parse reads that header. Anything else is no reading, which only leaves the request to be confirmed.
func Parse[Text string | []byte](header Text) Reading {
	const digits = 16
	if len(header) < 2*digits+3 || header[digits] != '-' || header[2*digits+1] != '-' {
		return Reading{}
	}
	machine, err1 := strconv.ParseUint(string(header[:digits]), 16, 64)
	process, err2 := strconv.ParseUint(string(header[digits+1:2*digits+1]), 16, 64)
	millis, err3 := strconv.ParseUint(string(header[2*digits+2:]), 10, 64)
	if err1 != nil || err2 != nil || err3 != nil || machine == 0 {
		return Reading{}
	}
	return Reading{Clock{Machine(machine), process}, millis}
}

// Append encodes the reading onto b.
func (r Reading) Append(b []byte) []byte {
	return wire.Uint(wire.Fixed(wire.Fixed(b, r.Machine), r.Process), r.Millis)
}

// Read decodes one.
func Read(r *wire.Reader) Reading { return Reading{Clock{Machine(r.Fixed()), r.Fixed()}, r.Uint()} }

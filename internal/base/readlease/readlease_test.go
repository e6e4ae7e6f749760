package readlease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/timing"
	"paddock/internal/base/wire"
)

const ms = time.Millisecond

func at(millis uint64) Reading { return Reading{Clock{1, 2}, millis} }

func TestBothClocksMustBeWithinAReadLease(t *testing.T) {
	var h Holder
	if h.Ask(1, 1000*ms, at(50)); h.Covers(1000*ms, at(50)) {
		t.Error("it is held before it was granted")
	}
	h.Granted(1, 0)
	for name, c := range map[string]struct {
		now    time.Duration
		caller Reading
		want   bool
	}{
		"at the last moment":            {1299 * ms, at(349), true},
		"late by the holder's clock":    {1300 * ms, at(50), false},
		"late by the caller's":          {1000 * ms, at(350), false},
		"from a clock that went back":   {1000 * ms, at(49), false},
		"from another process":          {1000 * ms, Reading{Clock{1, 3}, 50}, false},
		"from another machine":          {1000 * ms, Reading{Clock{4, 2}, 50}, false},
		"with no reading":               {1000 * ms, Reading{}, false},
		"from the holder's own machine": {1000 * ms, at(50).Beside(1), false},
		"to a holder with no machine":   {1000 * ms, at(50).Beside(0), false},
	} {
		if got := h.Covers(c.now, c.caller); got != c.want {
			t.Errorf("a statement %s is covered: %v", name, got)
		}
	}
	h.Ask(2, 1100*ms, at(150))
	h.End()
	if h.Granted(2, 0); h.Covers(1100*ms, at(150)) {
		t.Error("it outlasts its end")
	}
}

func TestARenewalIsAskedForOnceAndLeavesNoGap(t *testing.T) {
	var h Holder
	asked := uint64(0)
	for now := range uint64(1000) {
		if now%10 == 5 {
			h.Granted(asked, 0)
		}
		if h.Due(time.Duration(now)*ms, at(now)) {
			asked++
			h.Ask(asked, time.Duration(now)*ms, at(now))
		}
		if h.Granted(asked-1, 0); h.Covers(time.Duration(now)*ms, at(now)) != (now >= 5) {
			t.Fatalf("after %d ms, it is wrong about being held", now)
		}
	}
	if asked != 10 || h.Due(time.Hour, Reading{}) {
		t.Errorf("it asked %d times in a second, or asks with no second clock", asked)
	}
}

// The grantor's clock is a sixteenth fast, and one of the other two may stand still.
func TestNoStatementIsCoveredOnceTheGrantHasRunOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, name))
		}
		grantors := func(d time.Duration) time.Duration { return d * 17 / 16 }
		asked, queued := draw("asked", time.Second), draw("queued", 10*time.Second)
		granted := asked + queued + draw("travel", ms)
		late := granted + timing.ReadLeaseWait*16/17 + 1 + draw("late", ms)

		var h Holder
		h.Ask(1, asked, at(uint64(asked/ms)))
		h.Granted(1, grantors(queued))
		if left := Give(7, grantors(granted)).Left(grantors(late) + 2); left != 0 {
			t.Fatalf("the grantor waits %v longer", left)
		}
		if h.Covers(late, at(uint64(asked/ms))) || h.Covers(asked, at(uint64(late/ms))) {
			t.Error("it is covered")
		}
	})
}

func FuzzParse(f *testing.F) {
	const header = "00000000000000ab-0123456789abcdef-42"
	if got := Parse(header); got != (Reading{Clock{0xab, 0x0123456789abcdef}, 42}) || got.String() != header {
		f.Fatalf("%s is read as %v", header, got)
	}
	for _, bad := range []string{"", header[1:], header + ".5", header[:34], header[:34] + "-1", "0000000000000000" + header[16:], header + ", " + header} {
		if f.Add(bad); Parse(bad) != (Reading{}) {
			f.Errorf("%q passes for a reading", bad)
		}
	}
	f.Add(header)
	f.Fuzz(func(t *testing.T, text string) {
		r := Parse(text)
		if Parse([]byte(r.String())) != r || Read(wire.NewReader(r.Append(nil))) != r {
			t.Errorf("%v doesn't survive its encodings", r)
		}
	})
}

package sqlitefile

import (
	"cmp"
	"fmt"

	"paddock/api"
)

// A Dialect is how a database's SQL computes those values on which versions of SQLite disagree. Its rows, indexes
// and views depend on that, so the database keeps it. See journal/dialects.md.
type Dialect struct {
	FloatDigits int // with which floats become text
	Habits      Habits
}

// Habits are a set of departures from the usual [Dialect].
type Habits uint8

// The habits. Their numbers are stored. The defaults in question are those of the rows from before a column was added.
const (
	// PrintsDefaults reads TEXT DEFAULT 1.10 as '1.1', as SQLite does from 3.55.
	PrintsDefaults Habits = 1 << iota
	// SpellsDefaults reads it as '1.10'. That is the usual way, so this only says that it is known to be the right one.
	SpellsDefaults
	// WholeDefaults reads DEFAULT 1.0 as an integer in a column with no type, as SQLite did before 3.46.
	WholeDefaults
	// RoundsNearHalves rounds a float up if it is just below a half, as SQLite did from 3.29 to 3.42.
	RoundsNearHalves
	// KeepsNegativeZero has abs(-0.0) keep its sign, as SQLite did before 3.55.
	KeepsNegativeZero
	allHabits = 1<<iota - 1
)

// Declaration returns d as a dump names it. A dump has every value of every row, so the habits about defaults don't count.
func (d Dialect) Declaration() string {
	text := fmt.Sprintf("%d digits", d.FloatDigits)
	if d.Habits&RoundsNearHalves != 0 {
		text += ", rounds near halves"
	}
	if d.Habits&KeepsNegativeZero != 0 {
		text += ", keeps negative zero"
	}
	return text
}

// DeclaredBy returns the dialect that has a [Dialect.Declaration].
func DeclaredBy(text string) (_ Dialect, known bool) {
	for _, digits := range []int{api.ShortFloats, api.LongFloats} {
		for _, habits := range []Habits{0, RoundsNearHalves, KeepsNegativeZero, RoundsNearHalves | KeepsNegativeZero} {
			if d := (Dialect{digits, habits}); d.Declaration() == text {
				return d, true
			}
		}
	}
	return Dialect{}, false
}

// The dialect is marked in the header's suggested cache size, which SQLite needn't heed, and copies even in a VACUUM.
// Only the magnitude counts there, and SQLite never writes a negative one. The mark is -(2000 + 100 * habits + digits).
// A replica's has 50 more.
const (
	cacheSizeAt = 48
	versionAt   = 96 // of the SQLite that last wrote the file
	markBase    = -2000
	replicaMark = 50
)

// The first versions of SQLite that did something.
const (
	nearHalvesSince      = 3_029_000
	exactRoundingSince   = 3_043_000
	floatDefaultsSince   = 3_046_000
	longFloatsSince      = 3_052_000
	printedDefaultsSince = 3_055_000
)

// Paddock adds one of these to SQLite's version when it stamps a file. No release of SQLite has such a number.
const (
	// Unsettled is the stamp of release 0.4.0, which heeds no habit, and overlooked some indexes that had gone wrong.
	Unsettled = 900 + iota
	// Repairing says that the dialect is settled, but that indexes may not agree with it yet.
	Repairing
	// Checked says that they do, though one with LIKE may have been written with case_sensitive_like on.
	Checked
	// Rechecked says that they all do, with LIKE ignoring case. It came with the fourth level.
	Rechecked
	// Withholding says so too, and that the schema has called a function by one of Django's common names since before Paddock had those.
	Withholding
)

// Stamp returns the version of the SQLite that last wrote the file. One that noted none is older than 3.7.0.
func (h *Header) Stamp() uint32 { return h.field(versionAt) }

// Settled says whether the habits that are marked are in force.
func (h *Header) Settled() bool { return h.Stamp()%1000 > Unsettled }

// SameSchema says whether two states of a database have one schema and one dialect. A restore counts as a change.
func (h *Header) SameSchema(other *Header) bool {
	return h.field(schemaCookieAt) == other.field(schemaCookieAt) && h.Stamp() == other.Stamp() && h.marked() == other.marked()
}

func (h *Header) markNumber() int { return markBase - int(int32(h.field(cacheSizeAt))) }

// MarkAsReplica says the dialect as an export does, and also that the file is none: its tables are just as its tenant stored them.
func (h *Header) MarkAsReplica() {
	h.mark(h.Marking())
	h.setField(cacheSizeAt, h.field(cacheSizeAt)-replicaMark)
}

// MayBeReplica says whether the file has a replica's mark, or is in WAL mode, which is all that shows of an earlier release's replica.
func (h *Header) MayBeReplica() bool {
	return h.InWAL() || h.marked() != Dialect{} && h.markNumber()%100 > replicaMark
}

// marked returns the dialect that the header names, or the zero one.
func (h *Header) marked() Dialect {
	mark := h.markNumber()
	if digits := mark % replicaMark; mark/100 <= allHabits && (digits == api.ShortFloats || digits == api.LongFloats) {
		return Dialect{digits, Habits(mark / 100)}
	}
	return Dialect{}
}

// Dialect returns that of a tenant's content.
func (h *Header) Dialect() Dialect {
	d := h.Marking()
	if !h.Settled() {
		d.Habits = PrintsDefaults
	}
	return d
}

// Marking returns the mark that says the same as the header's, which may have none.
func (h *Header) Marking() Dialect { return cmp.Or(h.marked(), Dialect{FloatDigits: api.LongFloats}) }

// Writers returns the habits that the last writer is known to have had, or to have inherited.
func (h *Header) Writers() Habits {
	habits, stamp := h.marked().Habits, h.Stamp()
	switch {
	case habits&(PrintsDefaults|SpellsDefaults) != 0, stamp%1000 == Unsettled:
		return habits
	case h.Settled():
		return habits | SpellsDefaults
	case stamp < printedDefaultsSince:
		return habits | SpellsDefaults | KeepsNegativeZero
	}
	return habits | PrintsDefaults
}

// HasTwoReadings says whether the file is an export that is marked with one way to read defaults, and an SQLite that has the other has edited it.
func (h *Header) HasTwoReadings() bool {
	habits, stamp := h.marked().Habits, h.Stamp()
	if stamp < printedDefaultsSince {
		return habits&PrintsDefaults != 0
	}
	return stamp%1000 < Unsettled && habits&SpellsDefaults != 0
}

// arriving returns the mark for a file that comes from elsewhere. One that has never had a table is as good as new.
// Whoever names the digits says that the last writer only made a copy, so its other habits don't count either.
func (h *Header) arriving(floatDigits int) Dialect {
	d, version := h.Marking(), h.Stamp()
	if floatDigits != 0 || h.marked() == d || h.field(schemaCookieAt) == 0 {
		d.FloatDigits = cmp.Or(floatDigits, d.FloatDigits)
		return d
	}
	d.FloatDigits = h.versionDigits()
	if version < floatDefaultsSince {
		d.Habits |= WholeDefaults
	}
	if nearHalvesSince <= version && version < exactRoundingSince {
		d.Habits |= RoundsNearHalves
	}
	return d
}

func (h *Header) versionDigits() int {
	if h.Stamp() < longFloatsSince {
		return api.ShortFloats
	}
	return api.LongFloats
}

// CopyAdvice ends any advice to import a copy or a dump of the file, which would tell of the SQLite that made the copy, be it older or newer.
func (h *Header) CopyAdvice() string {
	if !startsWith(h[:], magic) {
		return ""
	}
	return fmt.Sprintf(" (import it with --float-digits %d, which this file's writer had)", cmp.Or(h.marked().FloatDigits, h.versionDigits()))
}

// Settle gives the header a mark and a stamp.
func (h *Header) Settle(d Dialect, stamp uint32) {
	h.mark(d)
	h.setField(versionAt, stamp)
}

func (h *Header) mark(d Dialect) {
	h.setField(cacheSizeAt, uint32(int32(markBase-100*int(d.Habits)-d.FloatDigits)))
}

// EmptyIn returns the smallest database that has a dialect.
func EmptyIn(d Dialect) []byte {
	file := Empty()
	(*Header)(file).Settle(d, Checked)
	return file
}

package migrate

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
)

func TestAProgressKeepsTheVersionTagsOfEachOfItsStandings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var at Progress
		want := []entry{{}}
		for txid := range lease.TXID(rapid.IntRange(1, 8).Draw(t, "entries")) {
			at.Standing = Standing{Level: rapid.IntRange(0, 2).Draw(t, "level")}
			for _, m := range rapid.SliceOfN(rapid.SampledFrom([]versionTag{0, 1, 255, 257, 1<<32 - 1}), 0, 3*at.Level).Draw(t, "marks") {
				at.versionTags = at.versionTags.with(m)
			}
			at, want = at.with(entry{from: txid}), append(want, entry{from: txid, Standing: at.Standing})
		}
		if got := ReadProgress(wire.NewReader(at.Append(nil))); got != at || !slices.Equal(got.past.entries(), want) {
			t.Fatalf("got %+v, want %+v", got.past.entries(), want)
		}
	})
}

func TestOnlyAVersionThatWasBothRolledBackAndReplacedIsOutdated(t *testing.T) {
	// The tenant takes the step at T. It is amended at A, and rolled back on other tenants at R.
	for events, want := range map[string]bool{
		"TA": false, "TR": false, "TRA": true, "TAR": true, "ATR": false, "ATRA": true,
		"RTA": false, "RAT": false, "RATA": false, "RATR": false, "RTRA": true, "TRAR": true,
	} {
		db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "b", second)
		for i, event := range events {
			switch event {
			case 'T':
				p.Steps[0].Paused = false
				db.catchUp(p)
			case 'A':
				p.amend(1, p.Steps[1].SQL+"; SELECT 1", 0)
			case 'R':
				db.must(p.rollBack("a", versionTag(100*i+1)))
			}
		}
		if got := p.Behind("acme", db.at); got != want {
			t.Errorf("%s: it is behind: %v", events, got)
		}
	}
}

func TestAReleaseVouchesOnlyForTheStepsThatItNames(t *testing.T) {
	for _, c := range []struct {
		has          string
		paused, held bool
	}{{"a", false, true}, {"a", true, true}, {"b", false, false}, {"b", true, true}} {
		db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first, "b", second)
		db.catchUp(p)
		db.must(p.rollBack("a", 1))
		p.amend(0, "SELECT 1", 0)
		p.Steps[0].Paused = c.paused
		db.note(p.Release(db.at, c.has))
		if p.amend(1, "SELECT 2", 0); p.Behind("acme", db.at) != c.held {
			t.Errorf("%+v: got %+v", c, db.at)
		}
	}
}

func TestABackupsCopyOfAnEarlierVersionIsRefusedOnlyIfItPredatesTheAmendment(t *testing.T) {
	early, late, p := newDatabase(t, "CREATE TABLE t(n)"), newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first)
	early.catchUp(p)
	steps, before, amended, after := slices.Clone(p.Steps), time.Unix(1, 0), time.Unix(2, 0), time.Unix(3, 0)
	p.amend(0, second, 0)
	p.date(steps, amended)
	late.catchUp(p)
	late.must(p.CheckCurrent(late.at, 100, before, p))
	early.must(p.CheckCurrent(early.at, 100, after, p))
	if p.CheckCurrent(early.at, 100, before, p) == nil {
		t.Error("a copy that may lack a rollback passes")
	}
}

func TestARestoredCopyIsOutdatedOnlyIfItMayLackARollbackAndItsStepIsAmended(t *testing.T) {
	// The tenant takes the step at T, and is copied at C. The step is amended at A, and paused at P. The cluster is restored
	// from that copy at L, or at M if the backup has missed the tenant. An operator vouches for it at V.
	for events, want := range map[string]bool{
		"TCL": false, "TCM": false, "TCPL": false, "TCLA": false, "TACL": false, "TACM": false, "ATCM": false, "TCALVA": false,
		"TCAL": true, "TCAM": true, "TCMA": true, "TCPLA": true, "ATCMA": true, "TCMVA": false,
	} {
		db, p := newDatabase(t, "CREATE TABLE t(n)"), planOf("a", first)
		var copied time.Time
		for i, event := range events {
			before, now := slices.Clone(p.Steps), time.Unix(int64(i), 0)
			switch event {
			case 'T':
				db.catchUp(p)
			case 'C':
				copied = now
			case 'A':
				p.amend(0, p.Steps[0].SQL+"; SELECT 1", 0)
			case 'P':
				p.Steps[0].Paused = true
			case 'L', 'M':
				db.at = p.Lagging(db.at, copied, event == 'M')
			case 'V':
				db.note(p.Release(db.at, "a"))
			}
			p.date(before, now)
		}
		if got := p.Behind("acme", db.at); got != want {
			t.Errorf("%s: it is behind: %v", events, got)
		}
		took := p.TookAt(db.at, 0)
		if want && p.outdated(p.Rewound(db.at, took, "")) != 0 || p.outdated(p.Rewound(db.at, took-1, "")) >= 0 {
			t.Errorf("%s: its earlier commits are misjudged", events)
		}
	}
}

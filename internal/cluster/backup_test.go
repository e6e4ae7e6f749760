package cluster

import (
	"errors"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

func TestALateNoteOfABackupLeavesTheLaterOne(t *testing.T) {
	now := time.Now()
	old, recent, ahead := Backup{Time: now.Add(-time.Hour), Due: time.Minute}, Backup{Time: now.Add(-time.Minute)}, Backup{Time: now.Add(time.Hour)}
	for _, c := range [][2]Backup{{old, recent}, {recent, old}, {ahead, recent}, {{}, recent}} {
		if got := c[0].With(c[1], now); got != recent {
			t.Errorf("%v and then %v gave %v", c[0], c[1], got)
		}
	}
}

func TestALagGoesOnlyByMarksOfOnePlaceThatHavePassed(t *testing.T) {
	r, now := &Records{storage: memory.New()}, time.Now()
	r.record.publish(&Record{Backup: Backup{Followers: 2}})
	const unknown = 0
	for i, step := range []struct {
		part      int
		place     uint64
		age, want float64
	}{
		{1, 7, 2, unknown},
		{2, 7, 3, 3},
		{2, 7, 30, 30}, // after the place has gone back
		{2, 7, unknown, unknown},
		{2, 8, 1, unknown},
		{1, 8, unknown, unknown}, // during the first copy to another place
		{1, 8, 5, 5},
		{2, 8, -60, unknown},
	} {
		mark := api.BackupMark{Part: step.part, Parts: 2, Place: step.place}
		if step.age != unknown {
			mark.Until = now.Add(-time.Duration(step.age) * time.Second)
		}
		noteErr := r.NoteMark(t.Context(), mark, now)
		marks, err := r.Marks(t.Context())
		if lag := Lag(marks, now); noteErr != nil || err != nil || lag.Seconds != step.want || lag.Until.IsZero() != (step.want == unknown) {
			t.Errorf("step %d gave %+v, %v, %v", i, lag, noteErr, err)
		}
	}
}

func TestPlacesThatAreFollowedSideBySideDontSpeakForEachOther(t *testing.T) {
	r, now := &Records{storage: memory.New()}, time.Now()
	r.record.publish(&Record{Backup: Backup{Followers: 1}})
	report := func(places ...uint64) {
		for _, place := range places {
			now = now.Add(time.Second)
			storagetest.Must(t, r.NoteMark(t.Context(), api.BackupMark{Part: 1, Parts: 1, Place: place, Until: now}, now))
		}
	}
	expect := func(when string, worst uint64, running int) {
		marks, err := r.Marks(t.Context())
		all, allErr := r.RunningMarks(t.Context(), now)
		if storagetest.Must(t, errors.Join(err, allErr)); Lag(marks, now).Place != worst || len(all) != running {
			t.Errorf("%s, the lag goes by %v, and %v may run", when, marks, all)
		}
	}
	report(6, 7)
	expect("right after a move", 7, 2)
	now = now.Add(time.Hour)
	report(7, 8, 7, 8, 7, 8)
	now = now.Add(time.Hour)
	report(8, 8)
	expect("long after one of two has died", 7, 2)
	if parts, err := r.Unfollow(t.Context(), 7); parts != 1 || err != nil {
		t.Errorf("the end of one left %d parts: %v", parts, err)
	}
	expect("after that one was ended", 8, 1)
	if parts, err := r.Unfollow(t.Context(), 8); parts != 0 || err != nil {
		t.Errorf("the end of both left %d parts: %v", parts, err)
	}
}

func TestOnlyItsOwnPlaceOrAnEmptyOneEndsASeries(t *testing.T) {
	for _, end := range []api.BackupNote{{Place: 7, Unfollowed: true}, {Unfollowed: true}} {
		var r Record
		began := time.Now()
		later := began.Add(time.Hour)
		r.NoteBackup(api.BackupNote{Time: began, DueS: 60, Place: 7, Unfollowed: true}, began)
		r.NoteBackup(api.BackupNote{Time: later, Place: 8}, later)
		if got := r.MostUrgentBackup(); got != (Backup{Time: began, Due: time.Minute}) || r.Portable().Series != nil {
			t.Errorf("after a snapshot in another place, the status goes by %+v", got)
		}
		end.Time = later
		if r.NoteBackup(end, later); r.MostUrgentBackup() != (Backup{Time: later}) {
			t.Errorf("after %+v, the status goes by %+v", end, r.MostUrgentBackup())
		}
	}
}

func TestOneOfTwoSeriesIsMissedWhenItDies(t *testing.T) {
	var r Record
	began := time.Now()
	for minute, place := range []uint64{7, 8, 7, 8, 8, 8} {
		at := began.Add(time.Duration(minute) * time.Minute)
		r.NoteBackup(api.BackupNote{Time: at, DueS: 60, Place: place, Unfollowed: true}, at)
		if got, want := r.MostUrgentBackup().Time.Sub(began), []time.Duration{0, 1, 1, 2, 2, 2}[minute]*time.Minute; got != want {
			t.Errorf("in minute %d the status goes by the backup at %v, want %v", minute, got, want)
		}
	}
}

func TestANewPlaceTakesOverOnlyFromOneInItsLocation(t *testing.T) {
	for where, counts := range map[string]uint64{"near": 7, "far": 8} {
		r, series, began := &Records{storage: memory.New()}, new(Record), time.Now()
		r.record.publish(&Record{Backup: Backup{Followers: 1}})
		times := map[uint64]time.Time{7: began, 8: began.Add(time.Hour)}
		for _, m := range []api.BackupMark{{Place: 7, Where: "far"}, {Place: 8, Where: where}} {
			m.Part, m.Parts, m.Until = 1, 1, times[m.Place]
			storagetest.Must(t, r.NoteMark(t.Context(), m, m.Until))
			series.NoteBackup(api.BackupNote{Time: m.Until, DueS: 60, Place: m.Place, Where: m.Where}, m.Until)
		}
		marks, err := r.Marks(t.Context())
		if storagetest.Must(t, err); Lag(marks, times[8]).Place != counts || !series.MostUrgentBackup().Time.Equal(times[counts]) {
			t.Errorf("with a new place that is %s, the status goes by %v and %+v", where, marks, series.MostUrgentBackup())
		}
	}
}

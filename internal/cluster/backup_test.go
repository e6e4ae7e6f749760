package cluster

import (
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/storage/memory"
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
		{2, 7, unknown, 3}, // after a restart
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

package cluster

import (
	"testing"
	"time"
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

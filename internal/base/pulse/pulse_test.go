package pulse

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresComeDueTogetherWheneverTheyStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var chores sync.WaitGroup
		often, rarely := map[time.Time]bool{}, map[time.Time]bool{}
		for period, times := range map[time.Duration]map[time.Time]bool{25 * time.Millisecond: often, 200 * time.Millisecond: rarely} {
			time.Sleep(7 * time.Millisecond)
			chores.Go(func() {
				for due := range Every(ctx, period) {
					times[due] = due.Equal(time.Now())
					time.Sleep(period / 3)
				}
			})
		}
		chores.Wait()
		if len(often) < 398 || len(rarely) < 49 {
			t.Errorf("they ran %d and %d times", len(often), len(rarely))
		}
		for due, onTime := range rarely {
			if !onTime || !often[due] {
				t.Errorf("the chore of %v woke the process by itself", due)
			}
		}
	})
}

package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoreThatRestartsIsNotTakenForTwo(t *testing.T) {
	for starts, want := range map[[3]uint64]bool{{1, 2, 1}: true, {1, 2, 2}: false, {1, 2, 0}: false, {1, 1, 1}: false, {1, 0, 1}: false, {0, 2, 0}: false} {
		looks := 0
		if got := twoRun(t.Context(), "a", "b", func(context.Context, string) uint64 { looks++; return starts[looks-1] }); got != want {
			t.Errorf("%v gave %v", starts, got)
		}
	}
}

func TestTwoDistantStoresAreToldApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eachWay = 400 * time.Millisecond
		peek := func(ctx context.Context, addr string) uint64 {
			select {
			case <-time.After(4 * eachWay):
				return map[string]uint64{"a": 1, "b": 2}[addr]
			case <-ctx.Done():
				return 0
			}
		}
		if !twoRun(t.Context(), "a", "b", peek) {
			t.Error("a look ran out of time, and its store counted as absent")
		}
	})
}

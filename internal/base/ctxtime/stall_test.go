package ctxtime

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStallEndsWorkThatTakesLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, moved, cancel := WithStall(t.Context(), 3*time.Second)
		defer cancel()
		for range 100 {
			if !Sleep(ctx, 2*time.Second) {
				t.Fatal("it ended while work went on")
			}
			moved()
		}
		if Sleep(ctx, 4*time.Second) {
			t.Error("it outlasted a stall")
		}
	})
}

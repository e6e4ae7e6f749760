package router

import (
	"context"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/ctxtime"
)

func TestAReportIsSentAgainWhenItsWriterFailsAfterTheHold(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"direct", "relayed"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			const hold = 5 * time.Second
			f := newFleet(t, onB, hold)
			f.routers["a"].table.Learn("acme", onB)
			if way == "relayed" {
				f.sever("a", "b")
			}
			f.on("b", func(ctx context.Context, req *call.Request) (call.Answer, error) {
				for began := time.Now(); time.Since(began) < hold+time.Second && ctxtime.Sleep(ctx, 100*time.Millisecond); {
					req.Report(time.Since(began))
				}
				f.setRoute(onC)
				f.pause("b")
				return call.Answer{}, call.Elsewhere(onC)
			})
			sameKey(t, f.expect(t, "c"))
		})
	}
}

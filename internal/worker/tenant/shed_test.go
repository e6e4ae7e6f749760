package tenant

import (
	"context"
	"testing"

	"paddock/internal/base/call"
)

func TestTheBalancerLeavesATenantWithAReportUnderWay(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	w := f.workers[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_, _ = w.Serve(ctx, request("a", call.PipelineV2, pipeline("", true, "SELECT count(*) FROM generate_series(1, 1e15)")))
	}()
	sql := w.lookup("a").data.Load().sql
	f.eventually("the report lasts", sql.Lasting)
	if w.Shed(t.Context(), "w1", 0, 1) != 0 {
		t.Fatal("it was moved")
	}
	cancel()
	f.eventually("the report ends", func() bool { return !sql.Lasting() })
	if w.Shed(t.Context(), "w1", 0, 1) != 1 {
		t.Error("it stays after its report")
	}
}

package tenant

import (
	"context"
	"sync"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/placement"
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

func TestReliefLeavesTheTenantThatFillsTheWorkerWithReads(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("reader")
	f.create("neighbour")
	w := f.workers[0]
	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel()
	reads.Go(func() {
		for ctx.Err() == nil {
			_, _ = w.Serve(ctx, request("reader", call.PipelineV2, pipeline("", true, "SELECT count(*) FROM generate_series(1, 1000)")))
		}
	})
	f.eventually("the reader is found out", func() bool { return culprit(w.Top(ctx, culpritWatch)) == "reader" })
	if moved := w.relieve(ctx, placement.Order{To: "w1", Tenants: 2}, true, "reader"); moved != 1 || f.head("neighbour").Route().Writer != "w1" {
		t.Errorf("moved %d, and the neighbour is at %v", moved, f.head("neighbour").Route())
	}
}

package routing

import (
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
)

func TestAWriterThatSeemedToFailAndStillWritesIsLeftOnlyForASuccessor(t *testing.T) {
	table, req := newTable(fakePeers{late: "b"}), request()
	trip := table.NewTrip(req, onB, 0)
	watchWriter := func() Watch {
		step := trip.Next(0)
		for ; step.Node != "b"; step = trip.Next(0) {
			if step.Node != "" {
				trip.Refused(call.Elsewhere(onB))
			}
		}
		w := table.NewWatch(step.Attempt, req, 0)
		w.Look(time.Second)
		return w
	}
	first := watchWriter()
	if first.Located(lease.Route{}, nil).Kind != GiveUp {
		t.Fatal("it waits for a writer that has failed")
	}
	trip.Refused(first.Refusal(nil))
	second := watchWriter()
	if second.Located(lease.Route{}, nil).Kind != Wait {
		t.Error("it cancels the attempt again")
	}
	if second.Located(lease.Route{Lease: 2, Writer: "c"}, nil).Kind != GiveUp {
		t.Error("it waits, though another writes")
	}
}

package protocol

import (
	"slices"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
)

func TestACrowdedWorkerKeepsItsTenantsAndStandsByForNoMore(t *testing.T) {
	const heard = int(2 * timing.Heartbeat / TickInterval)
	s := newScript(t, "a", "b", "c")
	s.beats = true
	s.workers["b"].cfg.MaxReplicas = 1
	writer := s.open("a")
	before := writer.tenure.Head()
	offered := func() bool {
		return slices.ContainsFunc(writer.pick("another", nil, nil), func(m lease.Member) bool { return m.Node == "b" })
	}

	s.tick(20 * heard)
	if head := writer.tenure.Head(); head.Lease != before.Lease || head.Rank("b") < 0 || writer.Status().Repairing > 0 {
		t.Errorf("%+v became %+v", before, head)
	}
	if offered() {
		t.Error("it is offered another tenant")
	}
	s.workers["b"].cfg.MaxReplicas = 2
	if s.tick(heard); !offered() {
		t.Error("with room again, it is offered none")
	}
}

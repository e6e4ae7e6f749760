package sim

import (
	"testing"
	"time"

	"paddock/internal/base/pace"
	"paddock/internal/base/timing"
)

func TestRepairsWaitForClientsOnlyBrieflyAndTheStatusSaysSo(t *testing.T) {
	const silentAt = 2 * time.Second
	putOff := 0
	inZones(t, 16*time.Second, true, func(w *world) {
		for _, k := range w.workers {
			k.node.GiveWayTo(func() pace.Outcome { return pace.Felt })
			k.every(timing.Heartbeat, k.health.NoteQueue)
		}
		repairing := func() (tenants int) {
			for i, k := range w.workers {
				if i%w.Zones != 0 {
					tenants += k.node.Status().Repairing
				}
			}
			return tenants
		}
		var atFirst int
		w.after(silentAt, func() { w.silence(0, time.Minute) })
		w.after(silentAt+3*timing.Silence, func() { atFirst = repairing(); putOff += atFirst })
		w.after(silentAt+timing.Recovery, func() {
			if got := repairing(); got != atFirst || got > 0 && w.saysRedundant() {
				w.fail("while clients wait, %d tenants need repair, after %d at first", got, atFirst)
			}
		})
		w.after(silentAt+timing.Recovery+2*timing.Silence, func() {
			if got := repairing(); got > 0 {
				w.fail("the repair of %d tenants is still put off", got)
			}
		})
	})
	if putOff == 0 && *seeds >= 30 {
		t.Error("no repair was put off")
	}
}

func TestRepairsBeginOnceTheBacklogHasGoneThoughClientsFeelThem(t *testing.T) {
	const silentAt = 2 * time.Second
	inZones(t, 8*time.Second, true, func(w *world) {
		for _, k := range w.workers {
			k.node.GiveWayTo(func() pace.Outcome { return pace.Felt })
		}
		w.after(silentAt, func() { w.silence(0, time.Minute) })
		w.after(silentAt+timing.Recovery/2, func() {
			for i, k := range w.workers {
				if got := k.node.Status().Repairing; i%w.Zones != 0 && got > 0 {
					w.fail("with no request queued, %s puts off the repair of %d tenants", k.name, got)
				}
			}
		})
	})
}

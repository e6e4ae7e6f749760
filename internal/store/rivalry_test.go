package store

import (
	"errors"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
)

func TestAMoverUndoesNoClaimOfTheMapAtFirstSight(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.seal(nil)
	known, err := r.currentMap(t.Context())
	must(t, err)
	_, err = r.Claim(t.Context(), storage.SlotMapName, known.head.Lease+1)
	must(t, err)
	m := idleNode(t, "d").mover
	m.client = r.Client
	if err := m.settle(t.Context(), known.head); !errors.Is(err, errRepublished) {
		t.Fatalf("settling gave %v", err)
	}
	if known.head.Lease++; r.Publish(t.Context(), storage.SlotMapName, known.head) != nil {
		t.Error("the rival's claim has been undone")
	}
}

func TestEachClaimThatIsUndoneDoublesTheNextOnesTurnUntilTheMapChanges(t *testing.T) {
	var r rivalry
	now := time.Unix(0, 0)
	for i, c := range []struct {
		content string
		turns   time.Duration
	}{{"sealed", 1}, {"sealed", 2}, {"sealed", 4}, {"open", 1}} {
		head := lease.Head{Version: lease.Version{Lease: lease.Number(i + 1)}, Content: lease.Content{Settings: []byte(c.content)}}
		end := now.Add(c.turns * timing.RivalTurn)
		if r.outwaited(head, now) || r.outwaited(head, end.Add(-1)) || !r.outwaited(head, end) {
			t.Errorf("claim %d didn't get %d turns", i, c.turns)
		}
		now = end
	}
}

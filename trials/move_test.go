package trials

import (
	"testing"
	"time"

	"paddock/internal/lab/verify"
)

// The target gives signs of life while it waits, so the call to it doesn't time out.
func TestAMoveGivesUpOnATargetWithoutStorage(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 1})
	client := tr.Client(0, firstWriter)
	tr.writeOn(0, firstWriter)
	tr.succeeds(client.Sleep()) // so that there is a checkpoint to fetch
	tr.writeOn(0, firstWriter)
	tr.script(func() {
		heal := tr.n.Network.Split(tr.n.Names("store"), []string{"worker-2"})
		defer heal()
		time.AfterFunc(15*time.Second, heal)
		if move := client.Move("worker-2"); move.OK() {
			t.Errorf("the move waited for the network to heal: %+v", move)
		}
		tr.succeeds(client.Move("worker-1"))
	})
	tr.keptEveryPromise()
}

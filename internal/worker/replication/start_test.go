package replication

import (
	"context"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/base/timing"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/replication/protocol"
)

func TestTheFirstOpeningAfterASlowStartHasAllItsTime(t *testing.T) {
	t.Parallel()
	heads := memory.New()
	_, err := storage.Update(t.Context(), heads, "acme", func(_ lease.Number, h lease.Head) (lease.Head, error) { return h, nil })
	must(t, err)
	slow := storage.Intercept(heads, func(ctx context.Context, call storage.Call, run func(context.Context) error) error {
		if call.Kind == "publish" {
			time.Sleep(5 * protocol.TickInterval)
		}
		return run(ctx)
	})
	r, err := Start(Config{Node: "a", Dir: t.TempDir(), LogBytes: 256 << 20, Peers: peertest.New(t).Start("a"), Storage: slow, Opened: func(*Tenure) {}})
	must(t, err)
	defer r.Close()
	time.Sleep(timing.Install)

	r.SetFleet([]Worker{{Name: "a", Up: true}}, nil)
	tenure, err := r.Open(t.Context(), "acme")
	must(t, err)
	must(t, tenure.Await(t.Context(), 0, false))
}

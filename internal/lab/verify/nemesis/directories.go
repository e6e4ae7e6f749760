package nemesis

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/lab/verify/check"
	"paddock/internal/lab/verify/history"
)

// otherDisk runs a node on an empty directory, as if its disk weren't mounted, and then gives it its own back.
func (s *strike) otherDisk() {
	s.n.must(s.victim.Unmount())
	s.n.must(s.victim.Start())
	s.hold()
	s.n.must(s.victim.Remount())
}

// EmptyStorage runs every store on an empty directory until the status says so, and for length more.
// The workers run on meanwhile, or restart. It says whether the cluster recovered with the stores' own directories.
func (n *Nemesis) EmptyStorage(ctx context.Context, restartWorkers bool, length time.Duration) bool {
	f := history.Fault{Kind: emptyStorage, Victims: n.Names(""), Silences: true, Compound: true}
	return n.Record(ctx, f, func(f *history.Fault) {
		stores := n.members("store")
		if restartWorkers {
			f.Detail = "after a blackout"
			n.Kill()
		}
		for _, store := range stores {
			n.must(store.Unmount())
		}
		for _, node := range n.members("") {
			n.must(node.Start())
		}
		if err := n.awaitProblem(ctx, "wrong storage"); err != nil {
			f.Error = err.Error()
		}
		ctxtime.Sleep(ctx, length)
		for _, store := range stores {
			store.Kill() // all first: one with its data would refill the others
		}
		for _, store := range stores {
			n.must(store.Remount())
		}
	})
}

// awaitProblem waits until some worker's status has the text.
func (n *Nemesis) awaitProblem(ctx context.Context, text string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), check.RepairLimit)
	defer cancel()
	for via := n.members("worker")[0]; ; {
		status, err := n.Call(ctx, http.MethodGet, via.URL+"/v1/status")
		if strings.Contains(string(status), text) {
			return nil
		}
		if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the status of %s doesn't say %q: %s %w", via.Name, text, status, err)
		}
	}
}

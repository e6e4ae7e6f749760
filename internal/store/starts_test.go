package store

import (
	"testing"
	"time"

	"paddock/internal/base/peer/peertest"
)

func TestAReplacedProcessIsRefusedByPeersThatHaveRestarted(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.stop("a")
	book := peertest.New(t) // nobody can dial the old process, as if it were paused between its calls
	old := &caller{Transport: book.Start("a")}
	for _, store := range first[1:] {
		book.Route(store, r.addrs[store])
		r.await("a report", func() bool {
			_, err := askReport(t.Context(), old, store)
			return err == nil
		})
	}
	r.start("a")
	r.awaitUp()
	r.stop("b")
	r.start("b")
	r.awaitUp()
	r.wipe("c")
	r.awaitUp()
	for _, store := range first[1:] {
		book.Route(store, r.addrs[store])
		for range retries.Within(time.Second).Tries(t.Context()) { // the first may not get as far as a dial
			if _, err := askReport(t.Context(), old, store); err == nil {
				t.Fatalf("%s has answered the replaced process", store)
			}
		}
	}
	r.fill(0, 5)
	r.awaitUp()
}

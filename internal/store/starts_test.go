package store

import (
	"testing"
	"time"

	"paddock/internal/base/peer/peertest"
	"paddock/internal/storage"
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

// A directory that ran for a moment in another cluster must not come home with its own peers as replaced.
func TestANamesakeOfOtherStorageReplacesNoPeerForGood(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	identity, err := storage.Identify(t.Context(), r.Client)
	must(t, err)
	r.Bind(identity.ID)
	r.fill(0, 5)
	r.await("b to know its storage", func() bool {
		report, err := askReport(t.Context(), r.stores.peers, "b")
		return err == nil && report.Storage == identity.ID
	})
	r.stop("a")
	book := peertest.New(t)
	own, stranger := &caller{Transport: book.Start("a")}, &caller{Transport: book.Start("a")}
	own.bound.Store(uint64(identity.ID))
	stranger.bound.Store(uint64(identity.ID + 1))
	isAnswered := func(a *caller) {
		book.Route("b", r.addrs["b"])
		for range retries.Within(time.Minute).Tries(t.Context()) {
			if _, err = askReport(t.Context(), a, "b"); err == nil {
				break
			}
		}
		must(t, err)
	}
	isAnswered(own)
	isAnswered(stranger)
	r.stop("b")
	must(t, stranger.Close())
	r.start("b")
	isAnswered(own)
}

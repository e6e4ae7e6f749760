package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/olddisk"
	"paddock/internal/base/peer"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
)

// newFoundedRig has a storage identity, which all its stores have recorded with their roster.
func newFoundedRig(t *testing.T) *rig {
	r := newRig(t, first)
	r.found()
	r.Bind(rigID)
	r.fill(0, 1)
	for _, store := range first {
		r.await("the roster of "+store, func() bool { return len(r.report(store).Roster) == len(first) })
	}
	return r
}

// report is empty if the store doesn't answer.
func (r *rig) report(store string) report {
	if got, err := askReport(r.Context(), r.stores.peers, store); err == nil {
		return *got
	}
	return report{}
}

// unmount stops stores, and leaves them with empty directories.
func (r *rig) unmount(stores ...string) {
	for _, store := range stores {
		r.stop(store)
		must(r, os.Rename(r.path(store), r.path(store+".own")))
	}
}

func (r *rig) remount(store string) {
	r.stop(store)
	must(r, errors.Join(os.RemoveAll(r.path(store)), os.Rename(r.path(store+".own"), r.path(store))))
	r.start(store)
}

// mustWaitFor checks that the group names these stores, and says nothing about a tenant that c lacks.
func (r *rig) mustWaitFor(stores ...string) {
	r.Helper()
	r.await("the group to wait", func() bool {
		ctx, cancel := context.WithTimeout(r.Context(), 500*time.Millisecond)
		defer cancel()
		if state, err := r.Read(ctx, tenant(9)); err == nil {
			r.Fatalf("with %v on empty directories, the group answered %+v", stores, state)
		}
		all, err := r.Status(r.Context())
		must(r, err)
		return slices.ContainsFunc(all, func(s NodeStatus) bool { return s.State != Up && slices.Equal(s.Awaited, stores) })
	})
}

func TestTwoStoresOnEmptyDirectoriesWaitUntilOneHasItsOwn(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.stop("c")
	r.fill(1, 10)
	r.unmount("a", "b")
	for _, store := range first {
		r.start(store)
	}
	r.mustWaitFor("a", "b")
	r.remount("b")
	r.check(10)
	r.awaitUp()
	r.wipe("b") // a has caught up, so this is one loss
	r.check(10)
}

func TestAGroupOnEmptyDirectoriesWaitsUntilTwoHaveTheirOwn(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.stop("c")
	r.fill(1, 10)
	r.unmount(first...)
	for _, store := range first {
		r.start(store)
	}
	r.awaitUp()
	r.remount("c")
	r.mustWaitFor("a", "b")
	r.remount("a")
	r.awaitUp()
	r.check(10)
}

func TestConsentLetsAGroupGoOnAndCoversNoLaterLoss(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.fill(1, 10)
	for range 2 {
		r.stop("c")
		r.start("c")
		r.awaitUp() // c has everything
		if accepted, err := r.AcceptLoss(t.Context()); err != nil || len(accepted) > 0 {
			t.Fatalf("a sound group accepted the loss of %v: %v", accepted, err)
		}
		r.stop("b")
		r.wipe("a")
		r.wipe("b")
		r.mustWaitFor("a", "b")
		if accepted, err := r.AcceptLoss(t.Context()); err != nil || !slices.Equal(accepted, first[:2]) {
			t.Fatalf("accepted the loss of %v: %v", accepted, err)
		}
		r.check(10)
		r.awaitUp()
	}
}

func TestConsentIsNeverSaidToBeNeedlessWhileAGroupWaits(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delay    time.Duration
		accepted []string
	}{"the stores are slow": {statusTimeout * 3 / 5, first[:2]}, "they have just lost touch": {0, nil}} {
		network := peertest.New(t)
		for _, store := range first {
			network.Start(store).Handle(peer.Store, func(r *peer.Request) error {
				_, body := cutLabel(r.Body)
				switch q, err := decodeRequest(body); {
				case err == nil && q.op == opStatus:
					time.Sleep(c.delay)
					return r.Reply(encodeReply(json.Marshal(report{Trouble: "it waits", Card: olddisk.Card{Awaited: first[:2]}}))...)
				case err == nil && q.op == opAcceptLoss:
					return r.Reply(encodeReply(json.Marshal(c.accepted))...)
				}
				return r.Reply(encodeReply(nil, errUnavailable)...)
			})
		}
		client, err := NewClient(network.Start("client"), first)
		must(t, err)
		if accepted, err := client.AcceptLoss(t.Context()); err == nil && len(accepted) == 0 {
			t.Errorf("when %s, no group is said to wait", name)
		}
	}
}

// A worker with an empty directory takes no call until storage answers, so a store must take the consent by itself.
func TestAStoreTakesConsentToOneLossAtItsStart(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.fill(1, 10)
	for range 2 {
		r.stop("c")
		r.start("c") // the second time, it still has the first code
		r.awaitUp()
		r.stop("b")
		r.wipe("a")
		r.wipe("b")
		r.mustWaitFor("a", "b")
		now := olddisk.Directories{}
		for _, store := range first {
			r.await("a report", func() bool {
				now[store] = r.report(store).Directory
				return now[store] != 0
			})
		}
		r.stop("c")
		r.start("c")
		var roster olddisk.Roster
		r.await("c to wait too", func() bool {
			got := r.report("c")
			roster = got.Roster
			return len(got.Awaited) > 0
		})
		r.consent = roster.LossCode(now)
		r.stop("c")
		r.start("c")
		r.check(10)
		r.awaitUp()
	}
}

// backdate stops a store, and leaves its directory with no id, as earlier releases did.
func (r *rig) backdate(store string) {
	r.stop(store)
	db, err := pebble.Open(r.path(store, "index"), nil)
	must(r, err)
	keys, err := db.NewIter(nil)
	must(r, err)
	for keys.First(); keys.Valid(); keys.Next() {
		if bytes.Equal(keys.Key()[1:], []byte("directory")) {
			must(r, db.Delete(keys.Key(), pebble.Sync))
		}
	}
	must(r, errors.Join(keys.Close(), db.Close()))
}

func TestAGroupFromBeforeIdentitiesWaitsForTwoDirectoriesOrForConsent(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	r.fill(0, 10)
	r.stop("c")
	r.start("c")
	r.awaitUp() // c has everything
	r.backdate("c")
	r.unmount("a", "b")
	for _, store := range first {
		r.start(store)
	}
	r.mustWaitFor("a", "b")
	if accepted, err := r.AcceptLoss(t.Context()); err != nil || !slices.Equal(accepted, first[:2]) {
		t.Fatalf("accepted the loss of %v: %v", accepted, err)
	}
	r.check(10)
	r.awaitUp()
}

func TestACallThatWasGivenUpIsNotMadeWhenTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.stop("c")
	r.unmount("a", "b")
	for _, store := range first {
		r.start(store)
	}
	r.mustWaitFor("a", "b")
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if r.Publish(ctx, tenant(1), storagetest.Head(1, 1)) == nil {
		t.Fatal("a group that waits took a head")
	}
	time.Sleep(time.Second) // for the cancellation to arrive
	r.await("consent", func() bool { accepted, _ := r.AcceptLoss(t.Context()); return len(accepted) > 0 })
	r.awaitUp()
	if state, err := r.Read(t.Context(), tenant(1)); err != nil || state.Head.Exists() {
		t.Fatalf("the tenant has %+v: %v", state, err)
	}
}

func TestASpareStoreOfAnEarlierReleaseTakesNoPeerForLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.fill(0, 10)
	r.backdate("f")
	r.start("f")
	r.mustNotWait("f")
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	r.check(10)
}

func (r *rig) mustNotWait(store string) {
	r.Helper()
	r.await("the store to give its verdict", func() bool { got := r.report(store); return got.Able || len(got.Awaited) > 0 })
	if awaited := r.report(store).Awaited; len(awaited) > 0 {
		r.Fatalf("it waits for the directories of %q", awaited)
	}
}

func TestASpareStoreOfAnEarlierReleaseThatDiesAsItIsAddedTakesNoPeerForLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	r.fill(0, 10)
	r.found()
	r.backdate("f")
	r.start("f")
	r.mustNotWait("f")
	r.stop("f")
	d, err := disk.Open(r.path("f"), "store f (group d,e,f; first group a,b,c)", slog.Default())
	must(t, err)
	d.SetStorage(rigID) // the last thing that it did
	must(t, errors.Join(d.Sync(), d.Close()))
	r.start("f")
	r.mustNotWait("f")
	r.seal(nil)
	r.awaitUp()
	r.check(10)
}

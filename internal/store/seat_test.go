package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"paddock/internal/base/olddisk"
	"paddock/internal/base/witness"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/storagetest"
)

// reboot stops a store while it still reaches its peers, and checks that it leaves no witness.
func (r *rig) reboot(store string) {
	pattern := fmt.Sprintf("%s/%s-%016x-*", witness.Folder, store, r.report(store).Directory^uint64(rigID))
	must(r, errors.Join(r.cleanStops[store](), r.stops[store]()))
	left, err := filepath.Glob(pattern)
	if must(r, err); len(left) > 0 {
		r.Fatalf("a store that has left a ticket has kept %v", left)
	}
}

func TestAStoreThatRestartsWhileAnotherIsDownServesAtOnceOnlyOnItsOwnDisk(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, end := range map[string]func(*rig, string){"crash": (*rig).stop, "reboot": (*rig).reboot} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newFoundedRig(t)
			r.awaitUp()
			r.stop("c")
			for i, store := range []string{"b", "a", "b", "a"} {
				if end(r, store); i == 3 {
					must(t, os.CopyFS(r.path("copy"), os.DirFS(r.path(store))))
				}
				r.start(store)
				r.fill(i+1, i+2)
				r.check(i + 2)
			}
			if files, err := r.ListFiles(t.Context(), tenant(1)); err != nil || len(files) != 1 {
				t.Fatalf("two proved stores list %v: %v", files, err)
			}

			end(r, "a")
			must(t, errors.Join(os.RemoveAll(r.path("a")), os.Rename(r.path("copy"), r.path("a"))))
			for range 2 {
				r.start("a")
				r.await("a to answer", func() bool { return r.report("a").Start != 0 })
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if r.Publish(ctx, tenant(9), storagetest.Head(1, 9)) == nil {
					t.Fatal("a copy counts while a peer is down")
				}
				cancel()
				r.stop("a")
			}
			r.start("a")
			r.start("c")
			r.check(5)
			r.awaitUp()
		})
	}
}

func TestAStoreThatStopsStillTakesTheTicketThatItAgreedToHold(t *testing.T) {
	t.Parallel()
	r := newFoundedRig(t)
	r.awaitUp()
	r.stop("a")
	a, ticket := &caller{Transport: r.network.Start("a")}, olddisk.Position{Incarnation: 9, Start: 1, Count: 1}
	a.bound.Store(uint64(rigID))
	announce := func() (*report, error) { return tradeCard(t.Context(), a, "b", &olddisk.Card{Stops: true}) }
	holder, err := announce()
	must(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- r.cleanStops["b"]() }()
	r.await("b to agree to no more tickets", func() bool {
		_, err := announce()
		return err != nil
	})
	holder, err = tradeCard(t.Context(), a, "b", &olddisk.Card{Leaves: ticket, With: holder.Start})
	if must(t, errors.Join(err, <-stopped)); holder.Tickets["a"] != ticket {
		t.Errorf("it holds %v", holder.Tickets)
	}
}

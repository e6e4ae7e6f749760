package store

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

// A history is the second group's first move, which the first group can forget. The test itself is the mover,
// so that it can stop between any two calls: the group is in no map, and its own movers have nothing to do.
type history struct {
	*rig
	mover   *mover
	name    string // a tenant in the batch
	batch   []int
	putBack func()
}

func newHistory(t *testing.T) *history {
	r := newRig(t, first, second)
	batch, numbers := firstBatch(t, 1)
	m := &mover{node: &node{Config: Config{First: first, Group: second}}, client: r.newClient("mover")}
	return &history{r, m, tenant(numbers[0]), batch, r.copyGroup(first)}
}

// handOver gives the batch to a group of which no store runs.
func (h *history) handOver(m *slots.Map) (*slots.Map, error) {
	m, err := m.With(third)
	if err == nil {
		m, err = m.Seal(h.batch, 0, 1)
	}
	if err != nil {
		return nil, err
	}
	return m.Open(h.batch, 1), nil
}

func (h *history) goBack() {
	h.putBack()
	must(h, h.Publish(h.Context(), h.name, storagetest.Head(2, 0)))
}

func (h *history) wantTenantInFirstGroup() {
	h.Helper()
	if must(h, h.ReadMap(h.Context())); h.GroupOf(h.name) != 0 {
		h.Fatal("the first group has taken a map from the history that was given up")
	}
	if state, err := h.Read(h.Context(), h.name); err != nil || state.Head.Lease != 2 {
		h.Fatalf("the tenant has %+v: %v", state, err)
	}
}

func mapHead(n lease.Number, m *slots.Map) lease.Head {
	head := storagetest.Head(n, 0)
	head.Settings = m.Encode()
	return head
}

func TestAMapThatWasClaimedBeforeTheFirstGroupWentBackIsNotPublished(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	_, err := h.updateMap(t.Context(), h.handOver)
	must(t, err)
	_, err = h.mover.changeMap(t.Context(), func(m *slots.Map) (*slots.Map, error) {
		if len(m.Groups) > 1 {
			h.goBack()
		}
		return m, nil
	})
	must(t, err)
	h.wantTenantInFirstGroup()
}

func TestAMapThatWasReadBeforeTheFirstGroupWentBackIsNotSettled(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	_, err := h.updateMap(t.Context(), h.handOver)
	must(t, err)
	read, err := h.readMapAt(t.Context(), first)
	must(t, err)
	h.goBack()
	must(t, h.retry(t.Context(), func(ctx context.Context, _ *slots.Map) error { return h.mover.updateCopy(ctx, read) }))
	h.wantTenantInFirstGroup()
}

func TestAStoreThatMissedAClaimDoesNotUndoIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	usual := r.newClient("fresh").stores.order(first, storage.SlotMapName)[0] // the rig's may take that one for slow
	r.stop(usual)
	c := &claimant{Client: r.Client}
	_, err := c.Claim(t.Context(), storage.SlotMapName, 1)
	must(t, err)
	r.start(usual)
	r.awaitUp()
	c.Client = r.newClient("another") // which holds nothing against that store
	r.await("the store to be tried first", func() bool { return c.stores.order(first, storage.SlotMapName)[0] == usual })
	must(t, c.Publish(t.Context(), storage.SlotMapName, mapHead(1, slots.First(first))))
}

func TestAGroupThatGetsAheadWhileAMoverWaitsStopsIt(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.awaitVerdicts()
	ahead, err := h.handOver(slots.First(first))
	must(t, err)
	waited := false
	_, err = h.mover.changeMap(t.Context(), func(m *slots.Map) (*slots.Map, error) {
		if waited {
			t.Error("the map was changed for a group that is ahead")
			return m, nil
		}
		waited = true
		h.tell(second, quorum.PublishOf(storage.SlotMapName, mapHead(1, ahead)))
		return nil, storage.ErrStale // as if a rival had claimed
	}, second)
	if !errors.Is(err, errAhead) {
		t.Fatalf("changing the map: %v", err)
	}
}

func (h *history) awaitVerdicts() {
	h.await("the second group to serve", func() bool {
		return !slices.ContainsFunc(second, func(store string) bool { r := h.report(store); return !r.Current || r.Trouble != "" })
	})
}

func TestALaterGroupTakesNoMapThatGoesBack(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.awaitVerdicts()
	ahead, err := h.handOver(slots.First(first))
	must(t, err)
	h.tell(second, quorum.PublishOf(storage.SlotMapName, mapHead(1, ahead)))
	if err := h.mover.announce(t.Context(), mapHead(2, slots.First(first)), second); err == nil || !strings.Contains(err.Error(), errAhead.Error()) {
		t.Errorf("announcing an earlier map under a later lease: %v", err)
	}
	if own, err := h.readMapAt(t.Context(), second); err != nil || !own.Covers(ahead) {
		t.Fatalf("the group's copy has gone back: %v", err)
	}
}

func TestABatchThatACopyHasSealedStaysWithTheGroupThatGotIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, first)
	batch, numbers := firstBatch(t, 1)
	name := tenant(numbers[0])
	r.seal(batch)
	putBack := r.copyGroup(first)
	for _, store := range second {
		r.start(store)
	}
	r.awaitUp()
	must(t, r.Publish(t.Context(), name, storagetest.Head(9, 0)))
	putBack()
	if state, err := r.Read(t.Context(), name); err != nil || state.Head.Lease != 9 {
		t.Fatalf("a tenant of the batch has %+v: %v", state, err)
	}
	if must(t, r.ReadMap(t.Context())); !slices.Equal(r.known.Load().Owned(1), batch) {
		t.Error("the second group has taken back slots that the first serves")
	}
}

func TestABatchThatWasSealedFromACopyUntilItsRestoreIsFinished(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, first), t.Context()
	batch, numbers := firstBatch(t, 3)
	r.fill(0, numbers[2]+1)
	r.seal(batch)
	putBack := r.copyGroup(first)
	lost, err := r.updateMap(ctx, func(m *slots.Map) (*slots.Map, error) { return m.With(third) })
	must(t, err)
	putBack()
	for _, store := range second { // which has heard of that map, and has got nowhere with its batch
		r.giveStates(store, map[string][]storage.State{storage.SlotMapName: {{Promised: lost.Lease, Head: lost}}})
	}
	r.all(second, r.start)
	r.check(numbers[2] + 1)
	if must(t, r.ReadMap(ctx)); !slices.Equal(r.known.Load().Owned(1), batch) {
		t.Error("the second group hasn't got just the batch")
	}
}

func TestSlotsThatWentFromOneLaterGroupToAnotherStayThere(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	_, err := r.updateMap(t.Context(), func(m *slots.Map) (*slots.Map, error) { return m.With(third) })
	must(t, errors.Join(err, r.ReadMap(t.Context())))
	i := 0
	for owed := r.known.Load().Owed(2); r.GroupOf(tenant(i)) != 1 || !slices.Contains(owed, slots.Of(tenant(i))); {
		i++
	}
	putBack := r.copyGroup(first)
	for _, store := range third {
		r.start(store)
	}
	r.awaitUp()
	must(t, r.Publish(t.Context(), tenant(i), storagetest.Head(9, 0)))
	putBack()
	if state, err := r.Read(t.Context(), tenant(i)); err != nil || state.Head.Lease != 9 {
		t.Fatalf("the tenant has %+v: %v", state, err)
	}
}

// If a third group took those slots, the second would seem to be an old copy, and stop serving.
func TestAThirdGroupTakesNoSlotThatAGroupWhichIsAheadServes(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, third)
	r.seal(nil)
	putBack := r.copyGroup(first)
	for _, store := range second {
		r.start(store)
	}
	r.awaitUp()
	putBack()
	must(t, r.AddGroup(t.Context(), third))
	var all []NodeStatus
	r.await("the move to be refused, or to harm the second group", func() bool {
		all, _ = r.Status(t.Context())
		g := r.report("g")
		return len(all) == 9 && (all[3].Detail == olddisk.ErrOldCopy.Error() || all[3].Detail == errAhead.Error() && g.Trouble == "" && g.Storage != 0 && !g.Leads)
	})
	kept, err := r.readMapAt(t.Context(), second)
	must(t, err)
	now, err := r.readMapAt(t.Context(), first)
	must(t, err)
	if slices.ContainsFunc(kept.Owned(1), func(slot int) bool { return now.Next[slot] == 2 }) {
		t.Fatalf("the third group has taken slots that the second serves, whose status is %q", all[3].Detail)
	}
}

func TestAGroupThatNeverCameHoldsUpNoLaterOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, third)
	r.seal(nil)
	must(t, r.AddGroup(t.Context(), third))
	r.await("the third group to have its slots", func() bool { return r.ReadMap(t.Context()) == nil && len(r.known.Load().Owed(2)) == 0 })
}

// The maps agree until the seal, so nothing would stop this move.
func TestADeletionThatWasGivenUpTakesNoFileFromAMove(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	batch, numbers := firstBatch(t, 1)
	name := tenant(numbers[0])
	must(t, r.PutFile(t.Context(), name, 1, "1-a", content(0)))
	putBack := r.copyGroup(first)
	must(t, r.DeleteFiles(t.Context(), name, 1, []string{"1-a"}))
	r.stop("d")
	r.copyBeforeTheSeal("d", batch)
	r.start("d")
	putBack()
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	r.mustHave(numbers)
}

// copyBeforeTheSeal runs a store of the second group, for as long as it takes to do that part of a move.
func (r *rig) copyBeforeTheSeal(store string, batch []int, thinksCopied ...string) {
	cfg := Config{First: first, Group: second, Dir: r.path(store), Peers: r.network.Start(store), Metrics: prometheus.NewRegistry()}
	must(r, cfg.complete())
	defer cfg.Peers.Close()
	d, err := disk.Open(cfg.Dir, cfg.owner(), cfg.Logger)
	must(r, err)
	n, err := newNode(r.Context(), cfg, d, newMetrics(cfg.Metrics), false)
	must(r, err)
	files := &copier{mover: n.mover, source: first, batch: batch}
	for _, key := range thinksCopied {
		files.copied.Store(key, nil)
	}
	r.await("the files to be copied", func() bool { return files.run(r.Context(), false) == nil })
	must(r, errors.Join(d.Sync(), d.Close()))
}

// A batch may wait long for its seal, and what is purged meanwhile must not stay.
func TestACopyOfADeletedFileGoesBeforeTheSeal(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	batch, numbers := firstBatch(t, 1)
	name := tenant(numbers[0])
	must(t, r.PutFile(t.Context(), name, 1, "1-a", content(0)))
	r.plant(second[:1], numbers)
	putBack := r.copyGroup(first)
	must(t, r.DeleteFiles(t.Context(), name, 1, []string{"1-a"}))
	r.stop("d")
	r.copyBeforeTheSeal("d", batch)
	r.stop("e") // or a peer might bring it back
	r.start("d")
	var err error
	r.await("the store to answer", func() bool {
		_, err = askReport(t.Context(), r.stores.peers, "d")
		return err == nil
	})
	if _, err = ask(t.Context(), r.stores.peers, "d", fileRequest(opFetch, disk.FileKey(name, "1-a"), nil)); err == nil {
		t.Error("the new group still has the file")
	}
	r.start("e")
	putBack()
	must(t, r.AddGroup(t.Context(), second))
	r.awaitUp()
	r.mustHave(numbers)
}

// The second group has copied a batch, of which some slots are then owed to a third that gets nowhere.
func TestACopyOfADeletedFileGoesThoughItsSlotIsNowOwedToALaterGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	addBoth := func(m *slots.Map) (*slots.Map, error) {
		m, err := m.With(second)
		if err != nil {
			return nil, err
		}
		return m.With(third)
	}
	later, err := addBoth(slots.First(first))
	must(t, err)
	_, numbers := firstBatch(t, 30)
	owed := later.Owed(2)
	numbers = slices.DeleteFunc(numbers, func(i int) bool { return !slices.Contains(owed, slots.Of(tenant(i))) })
	purged, kept := tenant(numbers[0]), tenant(numbers[1])
	r.plant(slices.Concat(first, second), numbers)
	r.found()
	_, err = r.updateMap(t.Context(), addBoth)
	must(t, err)
	r.await("the second group to have its slots", func() bool {
		return r.ReadMap(t.Context()) == nil && len(r.known.Load().Owned(1)) == len(later.Owed(1))
	})
	putBack := r.copyGroup(first)
	must(t, r.DeleteFiles(t.Context(), purged, 1, []string{"1-a"}))
	for _, store := range second {
		fetch := func(name string) error {
			_, err := ask(t.Context(), r.stores.peers, store, fileRequest(opFetch, disk.FileKey(name, "1-a"), nil))
			return err
		}
		r.await(store+" to drop its copy, and leave no mark", func() bool { return errors.Is(fetch(purged), storage.ErrNoFile) })
		must(t, fetch(kept)) // a mover with an earlier map may count on it
	}
	putBack()
	for _, store := range third {
		r.start(store)
	}
	r.awaitUp()
	r.mustHave(numbers)
}

// The new group gets nowhere with its first batch, as when its disks are full, and has copies from another.
func TestACopyOfADeletedFileGoesThoughNobodyWorksOnItsSlot(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	batch, stuck := firstBatch(t, 1)
	r.plant(second, stuck)
	must(t, r.PutFile(t.Context(), tenant(stuck[0]), 1, "1-a", content(1)))
	planned, err := slots.First(first).With(second)
	must(t, err)
	var numbers []int
	for i, later := 0, planned.Owed(1)[len(batch):]; len(numbers) < 2; i++ {
		if slices.Contains(later, slots.Of(tenant(i))) {
			numbers = append(numbers, i)
		}
	}
	purged, kept := tenant(numbers[0]), tenant(numbers[1])
	r.plant(slices.Concat(first, second), numbers)
	must(t, r.AddGroup(t.Context(), second))
	must(t, r.DeleteFiles(t.Context(), purged, 1, []string{"1-a"}))
	for _, store := range second {
		fetch := func(name string) error {
			_, err := ask(t.Context(), r.stores.peers, store, fileRequest(opFetch, disk.FileKey(name, "1-a"), nil))
			return err
		}
		r.await(store+" to drop its copy", func() bool { return errors.Is(fetch(purged), storage.ErrNoFile) })
		must(t, fetch(kept))
	}
	if must(t, r.ReadMap(t.Context())); len(r.known.Load().Owned(1)) > 0 {
		t.Error("the move got on, so this showed nothing")
	}
}

// While a mover is paused, its peers may drop their copies of a deleted file, and the first group may then go back to having it.
func TestAMoverCountsOnNoCopyThatItSawBeforeTheSourceRestarted(t *testing.T) {
	t.Parallel()
	r := newRig(t, first, second)
	batch, numbers := firstBatch(t, 1)
	key := disk.FileKey(tenant(numbers[0]), "1-a")
	r.plant(slices.Concat(first, second[:1]), numbers)
	r.stop("d")
	r.copyBeforeTheSeal("d", batch, key)
	has := func(store string) bool {
		_, err := ask(t.Context(), r.stores.peers, store, fileRequest(opFetch, key, nil))
		return err == nil
	}
	if !slices.ContainsFunc(second[1:], has) {
		t.Error("the file is on one store of the new group")
	}
}

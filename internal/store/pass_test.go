package store

import (
	"errors"
	"os"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"paddock/internal/base/lease"
	"paddock/internal/base/peer/peertest"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// idleNode returns a seated store of the second group, with a log, that does nothing by itself.
func idleNode(t *testing.T, name string) *node {
	cfg := Config{Cluster: rigID, First: first, Group: second, Dir: t.TempDir(), Peers: peertest.New(t).Start(name)}
	must(t, cfg.complete())
	d, err := disk.Open(cfg.Dir, cfg.owner(), cfg.Logger)
	must(t, err)
	n, err := newNode(t.Context(), cfg, d, newMetrics(prometheus.NewRegistry()), false)
	must(t, err)
	t.Cleanup(func() { must(t, d.Close()); n.witness.Close() })
	d.BeginLog()
	n.seated.Store(true)
	return n
}

// movedAll returns the map in which a group has got all that the other owed it.
func movedAll(t *testing.T, m *slots.Map, from, to int) *slots.Map {
	m, err := m.Seal(m.Owed(to), from, to)
	must(t, err)
	return m.Open(m.Arriving(to), to)
}

// A page of the log names a key once, at its first entry, which may be from before its slot left.
func TestAHeadThatHasReturnedIsTakenFromALogThatAlsoHasItsLastStay(t *testing.T) {
	peer, own := idleNode(t, "d"), idleNode(t, "f")
	state := func(n lease.Number, settings []byte) storage.State {
		head := storagetest.Head(n, 0)
		head.Settings = settings
		return storage.State{Promised: n, Head: head}
	}
	added, err := slots.First(first).With(second)
	must(t, err)
	added = movedAll(t, added, 0, 1)
	drained, err := added.Weigh(1, 0)
	must(t, err)
	drained = movedAll(t, drained, 1, 0)
	back, err := drained.Weigh(1, DefaultWeight)
	must(t, err)
	back = movedAll(t, back, 0, 1)
	var name string
	for i := 0; !added.Serves(1, slots.Of(name)) || !back.Serves(1, slots.Of(name)); i++ {
		name = tenant(i)
	}

	peer.heads.takeIn(storage.SlotMapName, state(1, added.Encode()))
	cursor, _ := peer.disk.LogEnd()
	peer.heads.takeIn(name, state(1, nil))
	for _, n := range []*node{peer, own} { // which then stops, with its cursor some seconds behind
		n.heads.takeIn(storage.SlotMapName, state(2, drained.Encode()))
	}
	peer.heads.takeIn(storage.SlotMapName, state(3, back.Encode()))
	peer.heads.takeIn(name, state(9, nil))

	end, _ := peer.disk.LogEnd()
	q := logSpan(cursor, end)
	got, err := peer.logPage(q, true)
	must(t, err)
	_, err = newPass(own, own.links[0], q, end).takeHeads(got.rows)
	if must(t, err); own.disk.State(name).Head.Lease != 9 {
		t.Errorf("the store has passed over the head, and has %+v", own.disk.State(name))
	}
}

func TestAStoreThatCanTakeNoFileStillTakesTheDeletionsThatItHasMissed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	r, ctx := newRig(t, first), t.Context()
	r.await("the store to follow its peers' logs", func() bool {
		cursors := r.report("c").Cursors
		return cursors["a"].Start != 0 && cursors["b"].Start != 0
	})
	must(t, os.Remove(r.path("c", "packs"))) // so that it can store no file
	must(t, r.PutFile(ctx, tenant(1), 1, "1-a", content(1)))
	r.await("the store to keep asking both peers for that file", func() bool { return min(r.calls("a", opFetch), r.calls("b", opFetch)) > 2 })

	key := disk.FileKey(tenant(0), "1-a")
	for _, store := range first[:2] {
		deletion := fileRequest(opErase, key, nil)
		deletion.moving = true
		_, err := ask(ctx, r.stores.peers, store, deletion)
		must(t, err)
	}
	r.await("the deletion to arrive", func() bool {
		_, err := ask(ctx, r.stores.peers, "c", fileRequest(opFetch, key, nil))
		return errors.Is(err, disk.ErrDeleted)
	})
}

package store

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/base/voting"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

// counter returns one that has no labels, of a store's present start.
func (r *rig) counter(store, name string) int {
	r.await(store+" to run", func() bool { return r.report(store).Group != nil })
	families, err := r.registries[store].Gather()
	must(r, err)
	for _, family := range families {
		if family.GetName() == name {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	r.Fatalf("there is no counter %s", name)
	return 0
}

func (r *rig) fullPasses(stores ...string) (n int) {
	for _, store := range stores {
		n += r.counter(store, "paddock_store_full_passes_total")
	}
	return n
}

// awaitCursors waits until each store has taken the others' logs to their ends. It does so twice, since
// a store shows a cursor during a full pass too.
func (r *rig) awaitCursors(group []string) {
	r.Helper()
	r.awaitUp()
	for range 2 {
		_, err := storage.Update(r.Context(), r.Client, "any", func(_ lease.Number, head lease.Head) (lease.Head, error) { return head, nil })
		must(r, err)
		for _, store := range group {
			for _, peer := range voting.Peers(group, store) {
				r.await(store+" to take the log of "+peer, func() bool {
					end := r.report(peer).Log
					return end != nil && end.Start != 0 && r.report(store).Cursors[peer] == *end
				})
			}
		}
	}
}

// hasAll checks the first store by itself: it has the tenants' heads, and their files but for the first few, which are deleted.
func (r *rig) hasAll(deleted, tenants int) {
	const store = "a"
	r.Helper()
	r.each(0, tenants, func(ctx context.Context, i int) error {
		var state storage.State
		reply, err := ask(ctx, r.stores.peers, store, headRequest(quorum.Request{Op: quorum.Look, Name: tenant(i)}))
		if err == nil {
			state, err = disk.DecodeState(reply)
		}
		if err != nil || !state.Head.Exists() {
			return errors.Join(errors.New(store+" lacks the head of "+tenant(i)), err)
		}
		data, err := ask(ctx, r.stores.peers, store, fileRequest(opFetch, disk.FileKey(tenant(i), "1-a"), nil))
		if i < deleted && !errors.Is(err, disk.ErrDeleted) || i >= deleted && !bytes.Equal(data, content(i)) {
			return errors.Join(errors.New(store+" is wrong about the file of "+tenant(i)), err)
		}
		return nil
	})
}

func (r *rig) deleteFiles(tenants int) {
	r.each(0, tenants, func(ctx context.Context, i int) error { return r.DeleteFiles(ctx, tenant(i), 1, []string{"1-a"}) })
}

func (r *rig) inDirectory(store string, use func(*disk.Disk)) {
	group := r.groups[slices.IndexFunc(r.groups, func(group []string) bool { return slices.Contains(group, store) })]
	d, err := disk.Open(r.path(store), "store "+store+" (group "+strings.Join(group, ",")+"; first group a,b,c)", slog.Default())
	must(r, err)
	use(d)
	must(r, errors.Join(d.Sync(), d.Close()))
}

func TestAProvedStoreTakesOnlyWhatItMissed(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for name, group := range map[string][]string{"three": first, "six": wideFirst} {
		t.Run(name, func(t *testing.T) {
			r := foundWide(t, group)
			r.fill(0, 40)
			r.awaitCursors(group)
			before := r.fullPasses(group[1:]...)
			r.stop("a")
			r.fill(40, 80)
			r.deleteFiles(10)
			r.start("a")
			r.awaitUp()
			r.hasAll(10, 80)
			if more := r.fullPasses(group...) - before; more > 0 {
				t.Errorf("the restart has cost %d full passes", more)
			}
		})
	}
}

func TestPeersThatRestartMeanwhileStillKnowWhatAStoreMissed(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, first)
	r.fill(0, 10)
	r.awaitCursors(first)
	must(t, r.cleanStops["a"]())
	r.stop("a")
	r.fill(10, 40)
	r.deleteFiles(5)
	for _, store := range []string{"b", "c"} {
		r.stop(store)
		r.start(store)
		r.await(store+" to be proved", func() bool { return r.report(store).Sure })
	}
	r.start("a")
	r.awaitUp()
	r.hasAll(5, 40)
	if passes := r.fullPasses(first...); passes > 0 {
		t.Errorf("there were %d full passes", passes)
	}
}

func TestAPeerThatHasLostItsLogIsComparedInFull(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, first)
	r.awaitCursors(first)
	r.stop("a")
	r.fill(0, 40)
	for _, store := range []string{"b", "c"} {
		r.stop(store)
	}
	r.inDirectory("b", (*disk.Disk).BeginLog)
	r.inDirectory("c", func(d *disk.Disk) { d.TrimLog(1 << 60) })
	for _, store := range first {
		r.start(store)
	}
	r.awaitUp()
	r.hasAll(0, 40)
	if passes := r.fullPasses("a"); passes != 2 {
		t.Errorf("the store has made %d full passes", passes)
	}
}

func TestACopyOfADiskIsComparedInFullBothWays(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, first)
	r.fill(0, 20)
	r.awaitCursors(first)
	r.stop("a")
	must(t, os.CopyFS(r.path("old"), os.DirFS(r.path("a"))))
	r.start("a")
	r.fill(20, 40)
	r.deleteFiles(5)
	r.awaitUp()
	before := r.fullPasses("b", "c")
	r.stop("a")
	must(t, errors.Join(os.RemoveAll(r.path("a")), os.Rename(r.path("old"), r.path("a"))))
	r.spoil("a") // as a copy may be whose packs and index are from different moments
	r.start("a")
	r.awaitUp()
	r.hasAll(5, 40)
	if own, peers := r.fullPasses("a"), r.fullPasses("b", "c")-before; own != 2 || peers != 2 {
		t.Errorf("the store has made %d full passes, and its peers %d", own, peers)
	}
}

// spoil damages most large files of a store, and leaves its packs their lengths.
func (r *rig) spoil(store string) {
	for _, path := range r.packs(store) {
		data, err := os.ReadFile(path)
		for i := 0; i < len(data); i += 30_000 {
			data[i] ^= 1
		}
		must(r, errors.Join(err, os.WriteFile(path, data, 0o600)))
	}
}

func TestAProvedStoreChecksItsFilesInTheBackground(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, first)
	r.fill(0, 40)
	r.awaitCursors(first)
	r.stop("a")
	r.spoil("a")
	r.start("a")
	r.await("the damage to be found with no read", func() bool { return r.counter("a", "paddock_store_damaged_reads_total") > 0 })
	r.awaitUp()
	r.hasAll(0, 40)
}

func TestARestartForgetsNoDoubtAboutFiles(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, first)
	r.fill(1, 2)
	r.awaitCursors(first)
	for _, store := range first {
		r.losePacks(store)
	}
	for _, store := range first {
		r.start(store)
	}
	for range 2 {
		r.await("the file to be named", func() bool {
			got := r.report("a")
			if got.Group != nil && got.Trouble == "" {
				t.Fatal("the store has no trouble")
			}
			return strings.Contains(got.Trouble, "1-a of "+tenant(1))
		})
		r.stop("a")
		r.start("a")
	}
}

// A store that has found no sound copy of a file moves its cursor past it, and so must hear of it again.
func TestPacksThatAreBroughtBackReachAStoreThatCaughtUpWithoutThem(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	for _, when := range []string{"running", "stopped"} {
		t.Run(when, func(t *testing.T) {
			const tenants = 10
			r := foundWide(t, first)
			r.awaitCursors(first)
			r.stop("c")
			r.fill(0, tenants)
			r.stop("a")
			must(t, os.CopyFS(r.path("packs"), os.DirFS(r.path("a", "packs"))))
			r.losePacks("a")
			r.losePacks("b")
			r.all(first, r.start)
			r.await("the files to be given up", func() bool {
				return strings.Contains(r.report("a").Trouble, "10 of its files") && strings.Contains(r.report("b").Trouble, "10 of its files") && r.report("c").Sure && r.report("c").Trouble == ""
			})
			r.stop("b") // or its repair would tell the third store
			if when != "running" {
				r.stop("a")
			}
			must(t, os.CopyFS(r.path("a", "packs"), os.DirFS(r.path("packs"))))
			if when != "running" {
				r.start("a")
			}
			r.await("the third store to have the files", func() bool { return r.largeFiles("c") >= tenants/2 })
		})
	}
}

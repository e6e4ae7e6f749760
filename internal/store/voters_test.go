package store

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

var (
	wideFirst  = []string{"a", "b", "c", "u", "v", "w"}
	wideSecond = []string{"d", "e", "f", "x", "y", "z"}
)

// foundWide returns a rig whose stores all know their storage, as they do a moment after `paddock init`.
func foundWide(t *testing.T, groups ...[]string) *rig {
	t.Parallel()
	r := newRig(t, groups...)
	r.bind()
	return r
}

func (r *rig) bind() {
	r.found()
	r.Bind(rigID)
	r.await("the stores to know their storage", func() bool {
		_, err := r.Read(r.Context(), "t")
		return err == nil && !slices.ContainsFunc(r.groups[0], func(store string) bool { return len(r.report(store).Roster) < len(r.groups[0]) })
	})
}

func (r *rig) all(stores []string, do func(string)) {
	for _, store := range stores {
		do(store)
	}
}

func (r *rig) wantSilent() {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	if state, err := r.Read(ctx, tenant(0)); !errors.Is(err, context.DeadlineExceeded) {
		r.Fatalf("a read gave %+v: %v", state, err)
	}
}

func (r *rig) wantListed(tenants int) {
	r.Helper()
	page, err := r.List(r.Context(), storage.Query{Prefix: "tenant-", Limit: tenants + 1})
	if must(r, err); len(page.Entries) != tenants || slices.ContainsFunc(page.Entries, func(e storage.Entry) bool { return e.Doubt != storage.Settled }) {
		r.Fatalf("want %d settled heads, and got %+v", tenants, page.Entries)
	}
}

func TestSixStoresKeepTheContract(t *testing.T) {
	t.Parallel()
	r := newRig(t, wideFirst)
	r.all([]string{"b", "v"}, r.stop)
	storagetest.Run(t, r.Client)
}

func TestSixStoresServeAfterAPowerCutWithoutAZoneAndWithAnOldDisk(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, wideFirst)
	r.fill(0, 10)
	r.stop("v")
	must(t, os.CopyFS(r.path("copy"), os.DirFS(r.path("v"))))
	r.start("v")
	r.all([]string{"c", "w"}, r.stop)
	r.fill(10, 30)
	r.all([]string{"a", "b", "u", "v"}, r.stop)
	must(t, errors.Join(os.RemoveAll(r.path("v")), os.Rename(r.path("copy"), r.path("v"))))

	r.all([]string{"c", "v", "w"}, r.start) // none of which has the later heads
	r.wantSilent()
	r.start("b")
	r.check(30)
	r.wantListed(30)
	r.fill(30, 40)
	if files, err := r.ListFiles(t.Context(), tenant(20)); !errors.Is(err, storage.ErrUnlisted) {
		t.Errorf("two holders that haven't caught up listed %v: %v", files, err)
	}
	if files, err := r.ListFiles(t.Context(), tenant(20), storage.MayBeIncomplete); err != nil || len(files) != 1 {
		t.Errorf("they have %v at hand: %v", files, err)
	}
	if trouble := r.report("b").Trouble; !strings.Contains(trouble, "purges") {
		t.Errorf("a holder that lists no files says %q", trouble)
	}

	must(t, os.RemoveAll(r.path("a")))
	r.all([]string{"a", "u"}, r.start)
	r.awaitUp()
	r.all([]string{"b", "v"}, r.stop)
	r.check(40)
	if files := r.largeFiles("u") + r.largeFiles("v") + r.largeFiles("w"); files > 0 {
		t.Errorf("the stores that only vote have %d files", files)
	}
}

func TestEmptyDirectoriesMakeNoQuorumOfSix(t *testing.T) {
	r := foundWide(t, wideFirst)
	r.all([]string{"c", "w"}, r.stop)
	r.fill(0, 10)
	r.all([]string{"b", "v"}, r.stop)
	r.all([]string{"a", "u"}, r.wipe)
	r.all([]string{"c", "w"}, r.start)
	r.wantSilent()
	r.all([]string{"b", "v"}, r.start)
	r.await("the loss to be noticed", func() bool {
		all, _ := r.Status(t.Context())
		return slices.Equal(all[0].Awaited, []string{"a", "u"})
	})
	_, err := r.AcceptLoss(t.Context())
	must(t, err)
	r.awaitUp()
	r.check(10)
}

func TestAGroupOfThreeGrowsToSixAndNeverShrinks(t *testing.T) {
	r := foundWide(t, first)
	r.fill(0, 10)
	r.groups = [][]string{wideFirst}
	r.stop("a")
	r.all([]string{"a", "u", "v", "w"}, r.start) // four of six, which must not serve beside two of three
	r.fill(10, 20)
	r.await("the status to name the lists", func() bool {
		all, _ := r.Status(t.Context())
		return len(all) == 6 && strings.Contains(all[0].Detail, "another list")
	})
	r.all([]string{"b", "c"}, r.stop)
	r.wantSilent()
	r.all([]string{"b", "c"}, r.start)
	r.check(20)
	r.awaitUp()

	r.all(wideFirst, r.stop)
	r.groups = nil
	r.start("b")
	if err := r.cleanStops["b"](); err == nil || !strings.Contains(err.Error(), "list all six") {
		t.Errorf("a start as one of three gave %v", err)
	}
	r.groups = [][]string{wideFirst}
	r.all([]string{"a", "c", "u", "w"}, r.start)
	r.check(20)
}

func TestSlotsMoveBetweenGroupsOfSixAndOfThree(t *testing.T) {
	devtest.Long(t)
	r := foundWide(t, wideFirst, wideSecond, third)
	r.fill(0, 100)
	if err := r.AddGroup(t.Context(), second); !errors.Is(err, ErrBadGroup) {
		t.Errorf("adding half a group gave %v", err)
	}
	must(t, r.AddGroup(t.Context(), wideSecond))
	r.all([]string{"u", "z"}, r.stop)
	r.fill(100, 200)
	must(t, r.AddGroup(t.Context(), third))
	r.fill(200, 300)
	r.all([]string{"u", "z"}, r.start)
	r.awaitUp()

	r.all(slices.Concat(wideFirst, wideSecond), r.stop)
	r.all(slices.Concat(wideFirst[1:], wideSecond[1:]), r.start)
	r.check(300)
	r.wantListed(300)
}

// Holders may have missed a seal, so without a quorum they must confirm, deny and list no file (V5).
func TestHoldersAloneSayNothingFinalAboutFiles(t *testing.T) {
	r := foundWide(t, wideFirst)
	r.all([]string{"u", "v", "w"}, r.stop)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	r.each(0, 3, func(_ context.Context, i int) error {
		var err error
		switch i {
		case 0:
			err = r.PutFile(ctx, "t", 1, "1-a", storagetest.Bytes(10))
		case 1:
			err = r.ReadFile(ctx, "t", "1-b", 0, make([]byte, 1))
		default:
			_, err = r.ListFiles(ctx, "t")
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("call %d gave %v", i, err)
		}
		return nil
	})
}

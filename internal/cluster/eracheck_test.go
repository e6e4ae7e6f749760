package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"paddock/internal/storage"
	"paddock/internal/storage/storagetest"
)

// withWorker runs a worker while it does something, and stops it cleanly.
func withWorker(t *testing.T, name, dir string, s storage.Storage, do func(*EraCheck, *Records)) {
	t.Helper()
	n, err := Join(config(name, dir))
	must(t, err)
	defer n.Close()
	b, err := n.UseStorage(unchecked{s}, "")
	must(t, err)
	r := open(t, n, b.Storage())
	a := b.CheckEras(r)
	<-r.Enrolled()
	<-a.enrolled
	do(a, r)
}

func change(t *testing.T, r *Records, edit func(*Record)) {
	t.Helper()
	_, err := r.Update(t.Context(), func(r *Record) error { edit(r); return nil })
	must(t, err)
}

func TestAnEraEndsOnceAfterTheMarksWereDeleted(t *testing.T) {
	t.Parallel()
	eraEndsOnceAfter(t, os.Remove)
}

func TestAnEraEndsOnceAfterTheMarksWereDamaged(t *testing.T) {
	t.Parallel()
	eraEndsOnceAfter(t, func(path string) error { return os.Truncate(path, 0) })
}

func eraEndsOnceAfter(t *testing.T, lose func(path string) error) {
	t.Helper()
	dir, s := t.TempDir(), founded(t)
	era := func() (era string) {
		withWorker(t, "a", dir, s, func(a *EraCheck, r *Records) {
			change(t, r, func(r *Record) { r.Used = true })
			must(t, a.Ensure(t.Context()))
			era = r.Current().Era("acme")
		})
		return era
	}
	first := new(Record).Era("acme")
	if created, restarted := era(), era(); created != first || restarted != first {
		t.Errorf("a new cluster went from era %q to %q and %q", first, created, restarted)
	}
	must(t, lose(filepath.Join(dir, "cluster", "mark")))
	work(t, dir, s, "x") // which serves no replica
	if second, restarted := era(), era(); second == first || restarted != second {
		t.Errorf("the era went from %q to %q and %q", first, second, restarted)
	}
}

func TestAnAmnesiacThatIsAloneNeitherServesReplicasNorEndsTheirEra(t *testing.T) {
	t.Parallel()
	s := founded(t)
	withWorker(t, "a", t.TempDir(), s, func(_ *EraCheck, r *Records) { change(t, r, func(r *Record) { r.Used = true }) })
	withWorker(t, "b", t.TempDir(), s, func(a *EraCheck, r *Records) {
		if err := a.Ensure(t.Context()); err == nil || !strings.Contains(err.Error(), "accept-loss --all") || len(r.Current().Losses) > 0 {
			t.Errorf("got %v, and the losses %v", err, r.Current().Losses)
		}
		change(t, r, func(r *Record) { r.AcceptLoss() })
		must(t, a.Ensure(t.Context()))
	})
}

// The record of release 0.3 doesn't say that the cluster is used.
func TestACopyFromBeforeTheUpgradeIsNoNewCluster(t *testing.T) {
	t.Parallel()
	s := founded(t)
	must(t, s.Publish(t.Context(), "acme", storagetest.Head(1, 1)))
	withWorker(t, "a", t.TempDir(), s, func(a *EraCheck, r *Records) {
		if must(t, a.Ensure(t.Context())); r.Current().Era("acme") == new(Record).Era("acme") {
			t.Error("no era has begun")
		}
	})
}

func TestANewClustersWorkerVouchesBeforeItHasRaisedItsMark(t *testing.T) {
	t.Parallel()
	s := founded(t)
	withWorker(t, "a", t.TempDir(), s, func(_ *EraCheck, r *Records) { change(t, r, func(r *Record) { r.Used = true }) })
	first := unwatched(t, "a", unchecked{s})
	first.EndAmnesia()
	late := dial(t, "b", Worker, first.node)
	learnsOf(t, late, first.node)
	b, err := late.UseStorage(unchecked{s}, "")
	must(t, err)
	r := open(t, late, b.Storage())
	if err := b.CheckEras(r).Ensure(t.Context()); err != nil || len(r.Current().Losses) > 0 {
		t.Errorf("got %v, and the losses %v", err, r.Current().Losses)
	}
}

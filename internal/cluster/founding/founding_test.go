package founding

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"paddock/internal/base/clusterid"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/storage/storagetest"
)

var must = storagetest.Must

func drawn(t *testing.T) (Files, clusterid.ID) {
	f := Files(filepath.Join(t.TempDir(), "secret"))
	id, err := f.Draw(t.Context())
	must(t, err)
	return f, id
}

func clusterOf(t *testing.T, s storage.Storage) clusterid.ID {
	identity, err := storage.ReadIdentity(t.Context(), s)
	must(t, err)
	return identity.Cluster
}

// cutOff fails every call after the first so many. If applied, the first of those takes effect all the same.
func cutOff(s storage.Storage, calls int, applied bool) storage.Storage {
	return storage.Intercept(s, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		if calls--; calls >= 0 {
			return run(ctx)
		} else if calls == -1 && applied {
			_ = run(ctx)
		}
		return errors.New("cut off")
	})
}

func TestAnInterruptedFoundingEndsOnExactlyOneStorage(t *testing.T) {
	t.Parallel()
	for _, applied := range []bool{false, true} {
		for calls, finished := 0, false; !finished; calls++ {
			f, id := drawn(t)
			first, second := memory.New(), memory.New()
			finished = f.Found(t.Context(), cutOff(first, calls, applied)) == nil
			if err := f.Found(t.Context(), second); err != nil && !errors.Is(err, storage.ErrNotReserved) {
				t.Fatal(err)
			}
			must(t, f.Found(t.Context(), first))
			unfounded, err := f.Unfounded()
			if a, b := clusterOf(t, first), clusterOf(t, second); (a == id) == (b == id) || unfounded || err != nil {
				t.Errorf("cut off after %d calls, %v was founded as %v and %v; unfounded is %v, %v", calls, id, a, b, unfounded, err)
			}
		}
	}
}

func TestRivalsDrawOneSecretAndOneIDAndFoundItOnce(t *testing.T) {
	t.Parallel()
	f, places := Files(filepath.Join(t.TempDir(), "secret")), []storage.Storage{memory.New(), memory.New()}
	var rivals sync.WaitGroup
	var keys [8]string
	for i := range keys {
		rivals.Go(func() {
			secret, secretErr := f.KeepSecret(t.Context())
			id, idErr := f.Draw(t.Context())
			if err := errors.Join(secretErr, idErr, f.Found(t.Context(), places[i%2])); err != nil {
				t.Error(err)
			}
			keys[i] = string(id.Key(secret))
		})
	}
	rivals.Wait()
	for _, key := range keys {
		if key != keys[0] {
			t.Fatal("they have different keys")
		}
	}
	if id, _ := f.ID(); (clusterOf(t, places[0]) == id) == (clusterOf(t, places[1]) == id) {
		t.Errorf("%v was founded as %v and %v", id, clusterOf(t, places[0]), clusterOf(t, places[1]))
	}
}

func TestStorageThatIsTakenIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	founded, ofFirstRelease := storagetest.Found(t, memory.New(), storagetest.Cluster), memory.New()
	must(t, ofFirstRelease.Publish(t.Context(), "acme", storagetest.Head(1, 1)))
	f, id := drawn(t)
	for _, s := range []storage.Storage{founded, ofFirstRelease} {
		before, _ := s.Read(t.Context(), storage.IdentityName)
		err := f.Found(t.Context(), s)
		if after, _ := s.Read(t.Context(), storage.IdentityName); !errors.Is(err, storage.ErrInUse) || after.Promised != before.Promised {
			t.Errorf("got %v, and %+v became %+v", err, before, after)
		}
	}
	empty := memory.New()
	if err := f.Found(t.Context(), empty); err != nil || clusterOf(t, empty) != id {
		t.Errorf("on empty storage it then gave %v, and founded %v", err, clusterOf(t, empty))
	}
}

func TestACopyOfThePermitIsUsedUpOnceItMeetsItsCluster(t *testing.T) {
	t.Parallel()
	f, id := drawn(t)
	copied, own, empty := Files(filepath.Join(t.TempDir(), "secret")), memory.New(), memory.New()
	must(t, os.CopyFS(filepath.Dir(string(copied)), os.DirFS(filepath.Dir(string(f)))))
	must(t, errors.Join(f.Found(t.Context(), own), own.Publish(t.Context(), "acme", storagetest.Head(1, 1))))
	err := errors.Join(copied.Found(t.Context(), own), copied.Found(t.Context(), empty))
	if err != nil || clusterOf(t, own) != id || clusterOf(t, empty).Number != 0 {
		t.Errorf("got %v, and %v was founded as %v and %v", err, id, clusterOf(t, own), clusterOf(t, empty))
	}
}

func TestOnlyAnIDThatWasDrawnHereIsFounded(t *testing.T) {
	t.Parallel()
	f, _ := drawn(t)
	must(t, os.WriteFile(f.IDFile(), []byte("\uFEFF"+storagetest.Cluster.String()+"\r\n"), 0o600)) // beside another id's permit
	copied := Files(filepath.Join(t.TempDir(), "secret"))
	if _, err := copied.ID(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("with no file, got %v", err)
	}
	_, err := copied.Adopt(t.Context(), storagetest.Cluster)
	must(t, err)
	for _, f := range []Files{f, copied} {
		s := memory.New()
		id, err := f.Draw(t.Context())
		if err = errors.Join(err, f.Found(t.Context(), s)); err != nil || id != storagetest.Cluster || clusterOf(t, s).Number != 0 {
			t.Errorf("got %v and %v, and founded %v", id, err, clusterOf(t, s))
		}
	}
}

func TestAPermitRaisesNoLevelOfAClusterThatHasRun(t *testing.T) {
	t.Parallel()
	f, id := drawn(t)
	s := storagetest.Found(t, memory.New(), id) // by an earlier release, which was cut off
	must(t, errors.Join(s.Publish(t.Context(), ".worker.a", storagetest.Head(1, 1)), f.Found(t.Context(), s)))
	record, err := s.Read(t.Context(), ".cluster")
	if unfounded, _ := f.Unfounded(); err != nil || record.Head.Lease != 0 || unfounded {
		t.Errorf("the record is %q (%v), and the permit is left: %v", record.Head.Settings, err, unfounded)
	}
}

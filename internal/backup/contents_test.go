package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/storage/s3"
	"paddock/internal/storage/s3/s3test"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/restore"
)

var (
	glacier     = s3test.Condition{Class: "GLACIER", Refusal: "InvalidObjectState"}
	disabledKey = s3test.Condition{Refusal: "KMS.DisabledException"}

	unreadables = map[string]s3test.Condition{
		"Glacier":          glacier,
		"an archive tier":  {Class: "INTELLIGENT_TIERING", Refusal: "InvalidObjectState"},
		"a disabled key":   disabledKey,
		"a denying policy": {Class: "STANDARD", Refusal: "AccessDenied"},
	}
)

func newRigOnBucket(t *testing.T) (*rig, *s3test.Mock) {
	r, bucket := newRig(t), s3test.StartMock(t)
	var err error
	r.used, err = openPlace(t.Context(), s3test.Location(bucket.Endpoint, ""), &api.BucketKeys{ID: "id", Secret: "secret"})
	r.must(err)
	return r, bucket
}

func TestARunCopiesAgainWhatThePlaceWontGiveAtOnce(t *testing.T) {
	t.Parallel()
	for name, condition := range unreadables {
		for _, prefix := range []string{filesFolder, partsFolder} {
			t.Run(name+"/"+prefix, func(t *testing.T) {
				t.Parallel()
				r, bucket := newRigOnBucket(t)
				r.touch("idle", "busy")
				r.fromNewTemplate("instance")
				r.mustRun()
				bucket.Set(prefix, condition)
				r.touch("busy")
				r.fromTemplate("late")
				d := new(diary)
				_, err := Run(t.Context(), r.cluster, r.used, 0, slog.New(slog.NewTextHandler(d, nil)))
				r.must(err)
				if r.must(r.holds("", r.tenants)); !d.has("lifecycle rule") {
					t.Error("it didn't warn")
				}
				if again := r.mustRun(); again.CopiedBytes != 0 {
					t.Errorf("the next run copied %d bytes", again.CopiedBytes)
				}
				r.prune()
				r.must(r.holds("", r.tenants))
			})
		}
	}
}

func TestOnlyAClassThatArchivesIsCopiedAgain(t *testing.T) {
	t.Parallel()
	for class, again := range map[string]bool{"STANDARD_IA": false, "GLACIER_IR": false, "INTELLIGENT_TIERING": false, "WARM": false, "GLACIER": true, "DEEP_ARCHIVE": true} {
		r, bucket := newRigOnBucket(t)
		r.touch("idle")
		r.mustRun()
		bucket.Set(filesFolder, s3test.Condition{Class: class}) // an archived one has been fetched, for some days
		if result := r.mustRun(); (result.CopiedBytes > 0) != again {
			t.Errorf("with %s a run copied %d bytes", class, result.CopiedBytes)
		}
	}
}

func TestARunFailsIfItCantMakeTheBackupReadable(t *testing.T) {
	t.Parallel()
	for says, spoil := range map[string]func(*rig, *s3test.Mock){
		"lacks the latest": func(r *rig, bucket *s3test.Mock) {
			bucket.Set(filesFolder, glacier)
			r.lose("a", r.files("a")...)
		},
		"won't give back": func(r *rig, bucket *s3test.Mock) {
			bucket.SetFresh(disabledKey)
			r.touch("a")
		},
		"KMS.DisabledException": func(_ *rig, bucket *s3test.Mock) { bucket.SetFresh(disabledKey) },
		"choose an empty place": func(_ *rig, bucket *s3test.Mock) { bucket.Set(snapshotsFolder, glacier) },
	} {
		r, bucket := newRigOnBucket(t)
		r.touch("a")
		r.mustRun()
		spoil(r, bucket)
		if _, err := r.run(); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("a run gave %v, and not %q", err, says)
		}
	}
}

func TestNothingIsPrunedOrGivenUpWhileTheLatestSnapshotIsArchived(t *testing.T) {
	t.Parallel()
	r, bucket := newRigOnBucket(t)
	r.touch("a")
	r.mustRun()
	bucket.Set(filesFolder, glacier)
	if _, err := Prune(t.Context(), r.cluster, r.used, 0); !errors.Is(err, errNotWhole) {
		t.Errorf("a prune gave %v", err)
	}
	view, err := viewOf(t.Context(), r.used, r.reader("").snapshot)
	r.must(err)
	found, _, err := view.Find(t.Context(), "a")
	r.must(err)
	if _, err := found.ReadFile(t.Context(), found.Files[0].Name); !errors.Is(err, s3.ErrRefused) || errors.Is(err, restore.ErrDamaged) {
		t.Errorf("a restore, which should wait for the file, gets %v", err)
	}
}

// sampleNone stands for a place so large that a sample misses the one object that is spoilt.
func sampleNone(t *testing.T) {
	usual := sampled
	t.Cleanup(func() { sampled = usual })
	sampled = 0
}

// spoilings are the ways in which one of a place's objects may stop being of use, short of damage to its bytes.
func spoilings(r *rig, bucket *s3test.Mock) map[string]func(key string) {
	keepOnly := func(size int) func(string) {
		return func(key string) {
			data, err := r.used.Get(r.Context(), key)
			r.must(errors.Join(err, r.used.Put(r.Context(), key, data[:size])))
		}
	}
	return map[string]func(string){
		"lost":      func(key string) { r.must(r.used.Delete(r.Context(), key)) },
		"emptied":   keepOnly(0),
		"cut short": keepOnly(10),
		"archived":  func(key string) { bucket.Set(key, glacier) },
		"refused":   func(key string) { bucket.Set(key, disabledKey) },
	}
}

// neededFile returns the key of one that the newest snapshot has of a name.
func (r *rig) neededFile(name string) string {
	s, err := Load(r.Context(), r.used, "")
	r.must(err)
	e, err := s.find(r.Context(), r.used, name)
	r.must(err)
	return e.fileKey(e.Files[len(e.Files)-1])
}

func TestEveryRunToALargePlaceMakesASnapshotThatRestores(t *testing.T) {
	asIfLarge(t)
	sampleNone(t)
	r, bucket := newRigOnBucket(t)
	r.touch("idle", "busy")
	r.mustRun()
	for how, spoil := range spoilings(r, bucket) {
		if r.mustRun().LastFull.IsZero() {
			t.Fatal("a run to a sound place is a full pass")
		}
		spoil(r.neededFile("idle"))
		r.touch("busy")
		if err := r.holds(r.mustRun().Snapshot, r.tenants); err != nil {
			t.Errorf("after a file was %s: %v", how, err)
		}
	}
}

func TestEveryRunBesideAFollowerMakesASnapshotThatRestores(t *testing.T) {
	sampleNone(t)
	r, bucket := newRigOnBucket(t)
	c := chaseOn(r, 0)
	c.withColdAndOpen()
	c.snapshotAfterRepair()
	for _, how := range []string{"cut short", "refused"} {
		spoilings(r, bucket)[how](r.neededFile("cold"))
		c.snapshotAfterRepair()
		if err := c.holds("", c.tenants); err != nil {
			t.Errorf("after a file was %s: %v", how, err)
		}
	}
}

// BenchmarkTryingAnObject gives the cost of a run for each object in a large place.
func BenchmarkTryingAnObject(b *testing.B) {
	const objects = 20_000
	for kind, location := range map[string]func() string{
		"directory": b.TempDir,
		"bucket":    func() string { return s3test.Location(s3test.Start(b), "place") },
	} {
		place, err := OpenPlace(b.Context(), location())
		if err == nil {
			err = parallel.Times(b.Context(), 64, objects, func(ctx context.Context, i int) error {
				return place.Put(ctx, fmt.Sprintf("%s/%02x/%d", filesFolder, i%256, i), []byte("content"))
			})
		}
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				if present, failure := contents(b.Context(), place, slog.Default()); len(present) != objects {
					b.Fatal(len(present), err, failure)
				}
			}
			b.ReportMetric(float64(b.N*objects)/b.Elapsed().Seconds(), "objects/s")
		})
	}
}

func TestALargePlaceIsSampledUntilOneObjectIsRefused(t *testing.T) {
	usual := sampled
	t.Cleanup(func() { sampled = usual })
	sampled = 10
	r, bucket := newRigOnBucket(t)
	for i := range 100 {
		r.must(r.used.Put(t.Context(), fmt.Sprintf("%s/%02d", filesFolder, i), []byte{1}))
	}
	expect := func(readable, reads int) {
		t.Helper()
		before := bucket.Reads()
		present, err := sampleContents(t.Context(), r.used, slog.New(slog.DiscardHandler))
		if err != nil || len(present) != readable || bucket.Reads()-before != reads {
			t.Errorf("%d objects are readable after %d reads, and not %d after %d: %v", len(present), bucket.Reads()-before, readable, reads, err)
		}
	}
	expect(100, 10)
	bucket.Set(filesFolder+"/00", unreadables["an archive tier"])
	bucket.Set(filesFolder+"/01", glacier)
	expect(98, 11)
	bucket.Set(filesFolder, disabledKey)
	bucket.Set(filesFolder+"/99", s3test.Condition{})
	expect(1, 110)
}

func TestAFollowerCopiesAgainWhatThePlaceWontGiveAtOnce(t *testing.T) {
	t.Parallel()
	for name, condition := range unreadables {
		for _, prefix := range []string{filesFolder, layersFolder} {
			t.Run(name+"/"+prefix, func(t *testing.T) {
				t.Parallel()
				r, bucket := newRigOnBucket(t)
				c := chaseOn(r, 0)
				c.withColdAndOpen()
				before := c.followers[0].placeID
				bucket.Set(prefix, condition)
				bucket.Set(placeIDKey, condition)
				c.snapshotAfterRepair()
				if c.must(c.holds("", c.tenants)); c.followers[0].placeID == before {
					t.Error("marks from before still count")
				}
			})
		}
	}
}

func TestAFollowerGoesOnWithATenantWhoseOldFileIsRefused(t *testing.T) {
	t.Parallel()
	r, bucket := newRigOnBucket(t)
	c := chaseOn(r, 0)
	c.withColdAndOpen()
	bucket.Set(filesFolder, disabledKey)
	c.mu.Lock()
	c.write(c.writer("cold"), 1, pages.PageSize)
	c.mu.Unlock()
	c.sleep("cold")
	c.roundsUntil(func() bool {
		e, err := c.reader("").snapshot.find(t.Context(), c.used, "cold")
		return err == nil && e.head.TXID == c.tenants["cold"].txid
	})
}

func TestNoTipDropsACopyThatThePlaceRefusesForAWhile(t *testing.T) {
	t.Parallel()
	r, bucket := newRigOnBucket(t)
	c := chaseOn(r, 0)
	c.withColdAndOpen()
	f := c.followers[0]
	f.unsent, f.reach.doubted = map[string]piece{"cold": {row: row{Name: "cold"}, gone: true}}, []string{"cold"}
	bucket.Set(layersFolder, unreadables["a denying policy"])
	if err := f.step(f.ctx); !errors.Is(err, errOvertaken) {
		t.Errorf("a round gave %v", err)
	}
	bucket.Set(layersFolder, s3test.Condition{})
	c.must(c.holds("", c.tenants))
}

// Root may read any file, so this can't use a real one.
func TestADirectoryRefusesAFileThatItsModeOrItsDiskDenies(t *testing.T) {
	t.Parallel()
	for errno, refused := range map[syscall.Errno]bool{syscall.EACCES: true, syscall.EIO: true, syscall.ENOENT: false, syscall.EMFILE: false} {
		if err := readError(&fs.PathError{Op: "open", Err: errno}); errors.Is(err, s3.ErrRefused) != refused || !errors.Is(err, errno) {
			t.Errorf("%v gave %#v", errno, err)
		}
	}
}

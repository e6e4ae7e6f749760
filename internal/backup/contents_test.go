package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"paddock/api"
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
	if _, err := Prune(t.Context(), r.used, 0); !errors.Is(err, errNotWhole) {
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

func TestALargePlaceIsSampledUntilOneObjectIsRefused(t *testing.T) {
	usual := probedAtMost
	t.Cleanup(func() { probedAtMost = usual })
	probedAtMost = 10
	r, bucket := newRigOnBucket(t)
	for i := range 100 {
		r.must(r.used.Put(t.Context(), fmt.Sprintf("%s/%02d", filesFolder, i), []byte{1}))
	}
	expect := func(readable, reads int) {
		t.Helper()
		before := bucket.Reads()
		present, err := contents(t.Context(), r.used, slog.New(slog.DiscardHandler))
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

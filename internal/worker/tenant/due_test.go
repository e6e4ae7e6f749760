package tenant

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/pages/pagefile"
)

// stored returns the bytes of the files of the tenant "a".
func (f *fleet) stored() (size int64) {
	for _, file := range must(f.storage.ListFiles(f.Context(), "a")) {
		size += file.Size
	}
	return size
}

// retaining returns a fleet whose retention is an hour, until the returned function makes it next to nothing.
func retaining(t *testing.T) (_ *fleet, lower func()) {
	var lowered atomic.Bool
	return newFleet(t, 3, Config{Cluster: stub{retention: func() time.Duration {
		if lowered.Load() {
			return time.Millisecond
		}
		return time.Hour
	}}}), func() { lowered.Store(true) }
}

func TestMovesDoNotPutOffACheckpoint(t *testing.T) {
	f := newFleet(t, 3, Config{CheckpointAfter: 4 * time.Second})
	f.create("a")
	moves := 0
	f.eventually("the commit is stored", func() bool {
		moves++
		f.admin("a", call.Move, fmt.Sprintf(`{"to":"w%d"}`, moves%3))
		time.Sleep(time.Second)
		return f.head("a").TXID > 0
	})
}

func TestAnOpenTenantExpiresItsHistoryWithoutWriting(t *testing.T) {
	devtest.Long(t)
	f, lower := retaining(t)
	f.create("a")
	tenant := f.workers[0].lookup("a")
	f.expect("a", "INSERT INTO t VALUES (randomblob(3000000))", "")
	must(tenant.saver.checkpoint(t.Context()))
	f.expect("a", "DELETE FROM t", "")
	f.expect("a", "VACUUM", "")
	must(tenant.saver.checkpoint(t.Context()))
	lower()
	f.eventually("the files are gone", func() bool { return f.stored() < 1e5 })
	if d := tenant.data.Load(); ended(tenant.tenure) {
		t.Error("the tenant was put to sleep")
	} else {
		f.eventually("nothing more is due", func() bool { return !d.db.Untidy(-time.Hour) })
	}
	f.expect("a", "SELECT count(*) FROM t", "0")
}

func TestATenantThatShrinksAndSleepsKeepsOnlyItsContent(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (randomblob(3000000))", "")
	f.expect("a", "DELETE FROM t", "")
	f.expect("a", "VACUUM", "")
	must(f.workers[0].lookup("a").saver.checkpoint(t.Context()))
	f.admin("a", call.Sleep, "")
	needs := pagefile.Needs{}
	must(0, f.workers[0].cfg.Pages.AddLatest(t.Context(), needs, "a", f.head("a")))
	for file, size := range needs {
		if size > 1e6 {
			t.Errorf("it will keep %d bytes of file %s for good", size, file)
		}
	}
}

func TestTheFilesOfAChangeThatWasNeverLoggedExpire(t *testing.T) {
	f, lower := retaining(t)
	f.create("a")
	tenant := f.workers[0].lookup("a")
	must(tenant.saver.checkpoint(t.Context()))
	before := f.stored()
	w := tenant.data.Load().db.Writer()
	noise := make([]byte, 3e6)
	must(rand.Read(noise))
	must(0, w.WriteAt(t.Context(), noise, 1<<20))
	w.Commit()
	must(w.Seal(t.Context(), nil))
	w.Discard()
	if f.stored() < before+3e6 {
		t.Fatal("nothing was uploaded")
	}
	lower()
	f.eventually("the files are gone", func() bool {
		must(tenant.saver.checkpoint(t.Context()))
		return f.stored() < 1e5
	})
}

func TestExpiryWaitsForAnExportOfThePast(t *testing.T) {
	devtest.Long(t)
	f, lower := retaining(t)
	f.create("a")
	tenant := f.workers[0].lookup("a")
	f.expect("a", "INSERT INTO t VALUES (randomblob(3000000))", "")
	f.expect("a", "DELETE FROM t", "")
	f.expect("a", "VACUUM", "")
	export := must(f.workers[0].Serve(t.Context(), request("a", call.Export, `{"at_txid":2}`)))
	lower()
	time.Sleep(2 * time.Second) // expiry goes by whole seconds
	must(tenant.saver.checkpoint(t.Context()))
	f.refused(request("a", call.Export, `{"at_txid":2}`), api.OutOfRange)
	must(f.workers[0].provisioner.FromFile(t.Context(), "copy", bytes.NewReader(rest(export)), api.Import{MaxBytes: 1 << 30}, nil))
	f.expect("copy", "SELECT length(n) FROM t", "3000000")
	f.eventually("the files are gone", func() bool { return f.stored() < 1e5 })
}

func TestAWriterThatMissedARaiseOfTheRetentionKeepsItsHistory(t *testing.T) {
	var reachable, raised atomic.Bool
	f := newFleet(t, 3, Config{Cluster: stub{
		retention: func() time.Duration {
			if raised.Load() {
				return time.Hour
			}
			return time.Millisecond
		},
		reread: func(context.Context) error {
			if !reachable.Load() {
				return errors.New("cut off")
			}
			raised.Store(true)
			return nil
		},
	}})
	f.create("a")
	tenant := f.workers[0].lookup("a")
	oldest := func() any {
		return must(pagefile.ParseManifest(must(tenant.saver.checkpoint(t.Context())).Manifest)).Oldest.Number
	}
	before := oldest()
	f.expect("a", "INSERT INTO t VALUES (1)", "")
	oldest()
	f.eventually("history is due to expire", func() bool { return tenant.data.Load().db.Untidy(time.Millisecond) })
	for _, state := range []bool{false, true} {
		reachable.Store(state)
		if now := oldest(); now != before {
			t.Fatalf("the history began at checkpoint %v, and now begins at %v", before, now)
		}
	}
}

func TestARestoreThatAppliedIsNotRefusedOnceItsPointHasExpired(t *testing.T) {
	f, lower := retaining(t)
	f.create("a")
	then := must(f.send(insert("a", "first"))).TXID
	must(f.send(insert("a", "second")))
	restore := func(key string) error {
		_, err := f.send(keyed(request("a", call.Restore, fmt.Sprintf(`{"at_txid":%d}`, then)), key))
		return err
	}
	if err := restore("restore"); err != nil {
		t.Fatal(err)
	}
	lower()
	f.eventually("the point has expired", func() bool {
		_, err := f.send(request("a", call.Fork, fmt.Sprintf(`{"name":"b%s","at_txid":%d}`, strings.ToLower(rand.Text()), then)))
		return api.CodeOf(err) == api.OutOfRange
	})
	if err := restore("restore"); err != nil {
		t.Errorf("its repeat gave %v", err)
	}
}

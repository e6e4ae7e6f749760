package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3"
	"paddock/internal/storage/s3/s3test"
)

func startOnS3(t *testing.T, workers int, pick func(*http.Request) s3test.Fault) site {
	return startSite(t, devcluster.Config{
		Storage: s3test.Location(s3test.Proxy(t, s3test.Start(t), pick), "books"), Coordinators: 1, Workers: workers,
		Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) },
	})
}

// changesSince asks as a backup does, and stores the cursor as that of the snapshot next.
func (s site) changesSince(snapshot, next string) api.StoredChanges {
	s.t.Helper()
	changes := bodyOf[api.StoredChanges](s.admin("GET /v1/backup/changes?place=1&snapshot="+snapshot, "").is(http.StatusOK))
	cursor, err := json.Marshal(api.BackupCursor{Place: 1, Snapshot: next, Cursor: changes.Cursor})
	s.must(err)
	s.admin("PUT /v1/backup/cursor", string(cursor)).is(http.StatusOK)
	return changes
}

func TestOnS3LostLeasesAndChangesAreFoundWithoutReadingIdleTenants(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	var read sync.Map
	s := startOnS3(t, 3, func(r *http.Request) s3test.Fault {
		if _, name, ok := strings.Cut(r.URL.Path, "/heads/"); ok {
			read.Store(name, nil)
		}
		return s3test.None
	})
	for _, name := range []string{"idle", "changed", "deleted", "open"} {
		s.create(name, "")
	}
	s.soon("the lists are complete", func() bool { return s.changesSince("first", "first").Complete })
	s.soon("a clean stop has emptied the lists", func() bool {
		for _, w := range s.Role("worker") {
			s.must(w.Stop())
			s.start(w)
		}
		s.changesSince("first", "first")
		changes := s.changesSince("first", "first")
		return changes.Complete && len(changes.Tenants) == 0
	})

	read.Clear()
	s.sqlAt(s.AdminToken, "changed", "CREATE TABLE t(x)").gives("")
	s.admin("POST /v1/tenants/changed/sleep", "").is(http.StatusOK)
	s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
	s.create("new", "")
	s.sqlAt(s.AdminToken, "open", "CREATE TABLE t(x)").gives("")
	s.unmountWorkers()
	s.awaitStatus(false, "storage their heads: open.")
	if changes := s.changesSince("first", "second"); !changes.Complete || !slices.Equal(changes.Tenants, []string{"changed", "deleted", "new", "open"}) {
		t.Errorf("after every worker has lost its disk, the changes are %+v", changes)
	}
	if _, ok := read.Load("idle"); ok {
		t.Error("the idle tenant's head was read")
	}

	s.terminal().Prints("open", "accept-loss --all --yes")
	if s.changesSince("second", "third").Complete {
		t.Error("a cursor outlasted an accepted loss")
	}
	s.soon("the lists are complete again", func() bool { return s.changesSince("third", "third").Complete })
}

func TestOnS3AllWorkersExpireHistoryAndKeepTagsAndHoldsThoughSomeAreKilled(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startOnS3(t, 4, func(*http.Request) s3test.Fault { return s3test.None })
	s.admin("PUT /v1/groups/books", "").is(http.StatusOK)
	s.migrateBooks("lines", "CREATE TABLE lines(cents, scan)")
	var names []string
	for i := range 24 {
		names = append(names, fmt.Sprint("t", i))
	}
	bookAll := func(cents string) {
		for _, name := range names {
			s.book(name, cents)
			s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
		}
	}
	bookAll("1")
	bookAll("20")
	december := s.clusterNow()
	bookAll("300")
	s.admin("PUT /v1/tenants/t0/legal-hold", `{"reason": "a case"}`).is(http.StatusOK)
	cli := s.terminal()
	cli.Prints("Tagged", "tag create december --group books --at-time "+december.Format(time.RFC3339Nano))
	cli.Prints("", "retention 1s --yes")

	visitors := map[string]bool{}
	s.soon("two workers have made visits", func() bool {
		for _, w := range s.Role("worker") {
			if !strings.Contains(string(s.sendTo(w.URL, s.AdminToken, "GET /metrics", "").is(http.StatusOK).body), "\npaddock_janitor_visits_total 0\n") {
				visitors[w.Name] = true
			}
		}
		return len(visitors) > 1
	})
	for _, w := range s.Role("worker") { // so the one that finds the work too
		w.Kill()
		s.start(w)
	}
	for _, name := range names {
		if s.awaitSealed(name, "december"); name != "t0" {
			s.awaitGone(name, "2")
		}
		s.sqlAt(s.AdminToken, name+"@december", sumOfLines).gives("21")
		s.sqlAt(s.AdminToken, name, sumOfLines).gives("321")
	}
	s.sqlAt(s.AdminToken, "t0@txid-2", sumOfLines).gives("1")
}

func TestOnS3NoCursorOutlastsAnOldCopyOfTheBucket(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	location := s3test.Location(s3test.Start(t), "books")
	s := startSite(t, devcluster.Config{Storage: location, Coordinators: 1, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }})
	bucket, err := s3.OpenBucket(t.Context(), location)
	s.must(err)
	eachObject := func(do func(key string) error) {
		for _, folder := range []string{"heads", "leases", "files", "due"} {
			s.must(bucket.List(t.Context(), folder, func(key string, _ s3.Tier) error { return do(key) }))
		}
	}
	s.create("acme", "")
	s.soon("the lists are complete", func() bool { return s.changesSince("first", "first").Complete })
	s.Kill()
	copied := map[string][]byte{}
	eachObject(func(key string) (err error) {
		copied[key], err = bucket.Get(t.Context(), key)
		return err
	})
	s.must(s.Restart(t.Context()))
	s.create("later", "")
	if changes := s.changesSince("first", "second"); !changes.Complete || !slices.Contains(changes.Tenants, "later") {
		t.Fatalf("after a power cut the changes are %+v", changes)
	}

	s.Kill()
	eachObject(func(key string) error { return bucket.Delete(t.Context(), key) })
	for key, data := range copied {
		s.must(bucket.Put(t.Context(), key, data))
	}
	for _, w := range s.Role(api.RoleWorker) {
		s.must(w.Wipe())
	}
	s.must(s.Restart(t.Context()))
	if changes := s.changesSince("second", "third"); changes.Complete {
		t.Errorf("the changes are %+v", changes)
	}
}

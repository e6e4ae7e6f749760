package engine_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

const storageCall = 30 * time.Millisecond

// storedRows returns 5 MB of rows by random keys, in storage.
func storedRows(t *testing.T) *pagestest.Tenant {
	s := memory.New()
	stored := pagestest.Open(t, pagestest.NewCache(t, s), s, "acme")
	newTenantOn(t, newEngine(t), stored.DB, `CREATE TABLE t(id PRIMARY KEY, filler) WITHOUT ROWID; CREATE TABLE counter AS SELECT 0 AS n;
		CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('word');
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 7000) INSERT INTO t SELECT randomblob(8), randomblob(700) FROM n`)
	_, err := stored.Save(t.Context(), pages.CheckpointOptions{Retention: time.Hour})
	must(t, err)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for what runs in the background
	return stored
}

// coldTenant opens them on slow storage. Its share of the disk cache is too small to fetch them whole.
func coldTenant(t *testing.T, stored *pagestest.Tenant) *tenant {
	slow := storage.Intercept(stored.Storage, func(ctx context.Context, _ storage.Call, run func(context.Context) error) error {
		time.Sleep(storageCall)
		return run(ctx)
	})
	cache, err := pages.NewCache(pages.Config{Storage: slow, Dir: t.TempDir(), MemoryBytes: 64 << 20, DiskBytes: 8 << 20})
	must(t, err)
	t.Cleanup(func() { must(t, cache.Close()) })
	db, err := cache.Open(t.Context(), stored.Source())
	must(t, err)
	return newTenantOn(t, newEngine(t), db, "SELECT 1")
}

func TestWritesWaitForStorageSideBySide(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		const writers = 100
		tn := coldTenant(t, storedRows(t))
		start := time.Now()
		var all sync.WaitGroup
		for range writers {
			all.Go(func() {
				tn.stream().script(`BEGIN; INSERT INTO t VALUES (randomblob(8), 'new'); UPDATE counter SET n = n + 1; COMMIT`)
			})
		}
		all.Wait()
		if calls := time.Since(start) / storageCall; calls > writers/4 {
			t.Errorf("%d writes took as long as %d calls to storage in turn", writers, calls)
		}
		tn.stream().want(`SELECT n, (SELECT count(*) FROM t WHERE filler = 'new') FROM counter`, fmt.Sprint(writers, ",", writers))
	})
}

// Each request is rehearsed, and must still do just what it does otherwise.
func TestARehearsalLeavesNoTrace(t *testing.T) {
	const insert = `INSERT INTO t VALUES (randomblob(8), 'new');`
	scripts := []string{
		`UPDATE counter SET n = n + 1; COMMIT; UPDATE counter SET n = n + 1`,
		`UPDATE counter SET n = n + 1; INSERT OR ROLLBACK INTO t SELECT * FROM t LIMIT 1; UPDATE counter SET n = n + 1`,
		`SAVEPOINT a; ` + insert + ` RELEASE a; PRAGMA foreign_keys = OFF; ` + insert,
		`CREATE TEMP TABLE more AS SELECT 5 AS n; UPDATE counter SET n = (SELECT n FROM more)`,
		`UPDATE counter SET n = length(randomblob(1500000))`,
		`UPDATE t SET filler = 'new' WHERE id < x'40' AND length(filler) = 0; UPDATE counter SET n = (SELECT count(*) FROM t)`,
		`INSERT INTO search VALUES ('word'); INSERT INTO search(search) VALUES ('integrity-check'); UPDATE counter SET n = (SELECT count(*) FROM search('word'))`,
		strings.Repeat(insert, 400),
	}
	inBubble(t, func(t *testing.T) {
		stored := storedRows(t)
		for _, sql := range scripts {
			outcome := func(quietFor time.Duration) string {
				tn := coldTenant(t, stored)
				time.Sleep(quietFor)
				equal(t, tn.pages.Stalling(), quietFor == 0)
				return fmt.Sprint(tn.stream().send(object{"type": "sequence", "sql": sql},
					execute(`SELECT n, total_changes(), (SELECT count(*) FROM t WHERE filler = 'new') FROM counter`), closeStream))
			}
			equal(t, outcome(0), outcome(time.Minute))
		}
	})
}

// A workLog notes the times at which a request says that it is at work.
type workLog struct {
	requestLog
	at *[]time.Time
}

func (l workLog) Running() { l.Busy() }

func (l workLog) Busy() { *l.at = append(*l.at, time.Now()) }

// The worker that forwarded a request may give it up, if it has had no such word.
func TestSQLThatReadsFewPagesSlowlySaysThatItIsAtWork(t *testing.T) {
	var keys []string
	for first := 0; first < 256; first += 10 {
		keys = append(keys, fmt.Sprintf(`(SELECT length(filler) FROM t WHERE id > x'%02x' LIMIT 1)`, first))
	}
	sum := strings.Join(keys, "+")
	for name, sql := range map[string]string{"in one step": `SELECT ` + sum, "in a rehearsal": `UPDATE counter SET n = ` + sum} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				tn, at := coldTenant(t, storedRows(t)), []time.Time{}
				req := tn.request("", tn.stream().body(execute(sql), closeStream))
				req.Log, at = workLog{requestLog{tenant: tn}, &at}, append(at, time.Now())
				_, _, err := tn.Serve(pages.WithWait(t.Context(), func(bool) { req.Waited(storageCall / 2) }), req, nil)
				must(t, err)
				at = append(at, time.Now())
				if took := time.Since(at[0]); took < 750*time.Millisecond {
					t.Fatalf("it took only %v", took)
				}
				for i, then := range at[1:] {
					if gap := then.Sub(at[i]); gap > 600*time.Millisecond {
						t.Errorf("it was silent for %v", gap)
					}
				}
			})
		})
	}
}

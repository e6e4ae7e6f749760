package engine_test

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

// allocated returns how many bytes of Go's heap the process allocates during fn, so its tests aren't parallel.
func allocated(fn func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fn()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestWhatGrowsWhenItIsEscapedIsMeasuredFirst(t *testing.T) {
	tn := newTenant(t, newEngine(t), `CREATE TABLE wide("`+strings.Repeat("\x01", 100_000)+`");
		CREATE TABLE t(v); CREATE TRIGGER fails BEFORE INSERT ON t BEGIN SELECT RAISE(ABORT, new.v); END`)
	tn.SetLimits(engine.Limits{ResultBytes: 8 << 20})
	for sql, want := range map[string]string{
		`SELECT CAST(zeroblob(8000000) AS TEXT)`:                 "RESPONSE_TOO_LARGE",
		`SELECT ` + strings.Repeat("*, ", 70) + `* FROM wide`:    "RESPONSE_TOO_LARGE",
		`INSERT INTO t VALUES (printf('%.6000000c', char(1)))`:   "SQLITE_CONSTRAINT",
		`SELECT length(CAST(zeroblob(8000000) AS TEXT)) IS NULL`: "0",
	} {
		if took := allocated(func() { tn.stream().want(sql, want) }); took > 32<<20 {
			t.Errorf("%.60s took %d MB", sql, took>>20)
		}
	}
}

// holdOverdraft runs a script that keeps the only claim that may be of any size, until end is called.
func holdOverdraft(t *testing.T, e *engine.Engine) (end func()) {
	holder, held, release, ended := newTenant(t, e, counter), make(chan bool), make(chan bool), make(chan error)
	go func() {
		_, err := holder.View(t.Context(), func(s *engine.Script) error {
			_, err := s.Query(`SELECT length(randomblob(5e6))`)
			close(held)
			<-release
			return err
		})
		ended <- err
	}()
	<-held
	return func() {
		close(release)
		must(t, <-ended)
	}
}

func TestAnAnswerIsClaimedBeforeItIsWritten(t *testing.T) {
	e := newSmallEngine(t, 8<<20)
	release := holdOverdraft(t, e)
	const nuls = `SELECT CAST(zeroblob(400000) AS TEXT)` // which SQLite may have with no claim
	tn := newTenant(t, e, counter)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	var err error
	took := allocated(func() { _, _, err = tn.Serve(ctx, tn.request("", tn.stream().body(execute(nuls))), nil) })
	release()
	is(t, err, context.DeadlineExceeded)
	equal(t, took < 2<<20, true)
	tn.stream().want(nuls, strings.Repeat("\x00", 400000))
}

func TestARequestWhoseErrorsOutgrowItsAnswerIsRefusedWhole(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
	steps := append([]object{{"stmt": stmt(increment)}}, slices.Repeat([]object{{"stmt": stmt(`SELECT 1`)}}, 100_000)...)
	for _, requests := range [][]object{
		append([]object{execute(increment)}, slices.Repeat([]object{execute(`SELECT 1`)}, 100_000)...),
		append([]object{execute(increment)}, slices.Repeat([]object{closeStream}, 100_000)...),
		{{"type": "batch", "batch": object{"steps": steps}}},
	} {
		_, err := tn.stream().try(requests...)
		equal(t, api.CodeOf(err), api.TooLarge)
		equal(t, strings.Contains(err.Error(), "result_bytes = 1048576"), true)
		tn.stream().want(count, "0")
	}
}

func TestABodyThatCanNeverBeDecodedIsRefusedByName(t *testing.T) {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), StatementMemory: 8 << 20})
	must(t, err)
	t.Cleanup(e.Close)
	tn := newTenant(t, e, counter)
	equal(t, len(tn.stream().send(slices.Repeat([]object{execute(`SELECT 1`)}, 40_000)...)), 40_000)
	_, err = tn.stream().try(slices.Repeat([]object{execute(increment)}, 50_000)...)
	equal(t, api.CodeOf(err), api.TooLarge)
	equal(t, strings.Contains(err.Error(), "--memory"), true)
	tn.stream().want(count, "0")
}

func TestATransactionThatItsWorkerCanNeverHoldIsLostByName(t *testing.T) {
	s := memory.New()
	cache, err := pages.NewCache(pages.Config{Storage: s, Dir: t.TempDir(), MemoryBytes: 4 << 20, DiskBytes: 8 << 20})
	must(t, err)
	t.Cleanup(func() { must(t, cache.Close()) })
	tn := newTenantOn(t, newEngine(t), pagestest.Open(t, cache, s, "acme").DB, counter+`; CREATE TABLE big(v)`)
	client := tn.stream().script(`BEGIN;` + increment)
	got := client.want(`INSERT INTO big SELECT randomblob(4000) FROM generate_series(1, 10000)`, "TRANSACTION_TOO_LARGE")
	equal(t, strings.Contains(got.Error.Message, "--cache-disk"), true)
	client.want(`COMMIT`, "STREAM_EXPIRED")
	client.script(`ROLLBACK;`+increment).want(count, "1")
}

package pages_test

import (
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/lease"
	"paddock/internal/lab/ledger"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

var (
	storedMB       = flag.Int64("stored-mb", 0, "the size of BenchmarkStoredBytes's table with random keys; 0 is the plain ledger")
	storedCommits  = flag.Int("stored-commits", 184*128, "how many commits it makes")
	storedEvery    = flag.Int("stored-every", 184, "after how many it makes a checkpoint, or after 2 MiB of log")
	storedDatabase = flag.String("stored-database", "", "a file that keeps its database from run to run")
)

// books is a ledger that takes real postings.
type books struct {
	*pagestest.Tenant
	t    testing.TB
	sql  *engine.Database
	book *ledger.Book
}

func openBooks(t testing.TB, tenant *pagestest.Tenant, path string, payments ledger.Payments) *books {
	if _, err := os.Stat(path); err != nil {
		var extra string
		if payments.Size > 0 {
			extra = payments.SQL("lines")
		}
		must(t, ledger.WriteFile(path, 1e6, extra))
	}
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	for piece := make([]byte, 64<<20); err == nil; {
		var n int
		n, err = io.ReadFull(file, piece)
		must(t, tenant.Write(t.Context(), piece[:n], tenant.Size()))
	}
	save(t, tenant)
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir()})
	must(t, err)
	t.Cleanup(e.Close)
	b := &books{tenant, t, e.Open(tenant.Name, lease.TenantID{}, tenant.DB, engine.Limits{}), ledger.NewBook(1, 0)}
	t.Cleanup(b.sql.Close)
	return b
}

// post returns the size of its change.
func (b *books) post() int {
	p := b.book.Next()
	script := fmt.Sprintf(`BEGIN;
		INSERT INTO entries(ref, posted_at, memo) VALUES ('%s', %d, '%s');
		INSERT INTO lines(entry_id, account_id, amount) SELECT max(id), %[4]d, %[6]d FROM entries;
		INSERT INTO lines(entry_id, account_id, amount) SELECT max(id), %[5]d, - %[6]d FROM entries;
		UPDATE accounts SET balance = balance + %[6]d WHERE id = %[4]d;
		UPDATE accounts SET balance = balance - %[6]d WHERE id = %[5]d;
		COMMIT`, p.Ref, 1.8e9+b.TXID(), p.Memo, p.Debit, p.Credit, p.Amount)
	var change []byte
	_, err := b.sql.Update(b.t.Context(), func(s *engine.Script) error { return s.Exec(script) }, func(*pages.Writer) (_ lease.TXID, err error) {
		change, err = b.Record(b.t.Context())
		return b.TXID(), err
	})
	must(b.t, err)
	return len(change)
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// BenchmarkStoredBytes prints, for each eighth of a run, all that checkpoints store for a commit. It also
// takes the tenant over with half a checkpoint's log to replay, and counts the reads from storage. At the
// end it reads the whole tenant, as a fork would.
func BenchmarkStoredBytes(b *testing.B) {
	runtime.LockOSThread()
	tenant, s := open(b, pages.Config{MemoryBytes: 1 << 30, DiskBytes: 16 << 30})
	path := *storedDatabase
	if path == "" {
		path = filepath.Join(b.TempDir(), "books.db")
	}
	books := openBooks(b, tenant, path, ledger.Payments{Size: *storedMB * 1e6, Keys: ledger.UUID4})
	for range 8 {
		var commits, logged, checkpoints int
		var cpu, takingOver time.Duration
		var takeovers, reads, readBytes int64
		s.puts.Store(0)
		s.putBytes.Store(0)
		for ; commits < *storedCommits/8; checkpoints++ {
			for n, full := 0, logged+2<<20; n < *storedEvery && logged < full; n++ {
				logged += books.post()
				commits++
				if n == min(*storedEvery, 1000)/2 && (*storedMB == 0 || checkpoints%8 == 0) {
					s.reads.Store(0)
					s.readBytes.Store(0)
					takeovers, takingOver = takeovers+1, takingOver+takeOver(b, tenant)
					reads, readBytes = reads+s.reads.Load(), readBytes+s.readBytes.Load()
				}
			}
			start := threadTime()
			_, err := tenant.Save(b.Context(), pages.CheckpointOptions{Retention: time.Second})
			must(b, err)
			cpu += threadTime() - start
		}
		files, err := s.ListFiles(b.Context(), tenant.Name)
		must(b, err)
		fmt.Printf("%4d MB: %5d B stored and %4d B logged a commit, %5.1f µs; %.1f files a checkpoint, %d kept; a takeover reads %d KB in %.1f calls and %.0f ms\n",
			tenant.Size()/1e6, s.putBytes.Load()/int64(commits), logged/commits, cpu.Seconds()*1e6/float64(commits),
			float64(s.puts.Load())/float64(checkpoints), len(files), readBytes/1000/max(takeovers, 1), float64(reads)/float64(takeovers),
			takingOver.Seconds()*1000/float64(takeovers))
	}
	moveAway(b, tenant)
	snapshot, start := tenant.Snapshot(), time.Now()
	defer snapshot.Release()
	size, err := io.Copy(io.Discard, snapshot.Reader(b.Context()))
	must(b, err)
	fmt.Printf("a cold copy reads %.0f MB/s\n", float64(size)/1e6/time.Since(start).Seconds())
}

// takeOver opens a second copy of the tenant on a worker with empty caches, and returns how long that took.
func takeOver(t testing.TB, tenant *pagestest.Tenant) time.Duration {
	dir := t.TempDir()
	defer os.RemoveAll(dir)
	cache := newCache(t, pages.Config{Storage: tenant.Storage, Dir: dir})
	began := time.Now()
	_, err := cache.Open(t.Context(), tenant.Source())
	took := time.Since(began)
	must(t, err)
	must(t, cache.Close())
	return took
}

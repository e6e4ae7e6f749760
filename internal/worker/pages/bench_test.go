package pages_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/lab/ledger"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

// A trace is what SQLite did to a ledger of about 1 MB over a run of postings.
type trace struct {
	start   []byte
	commits [][]written
	changes [][]byte
}

type written struct {
	offset int64
	page   []byte
}

func record(b *testing.B, postings int) (tr trace) {
	tenant, _ := open(b, pages.Config{})
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: b.TempDir()})
	must(b, err)
	defer e.Close()
	db := e.Open(tenant.Name, lease.TenantID{}, tenant.DB, engine.Limits{})
	defer db.Close()
	run := func(sql string) (change []byte) {
		_, err := db.Update(b.Context(), func(s *engine.Script) error { return s.Exec(sql) }, func(*pages.Writer) (_ lease.TXID, err error) {
			change, err = tenant.Record(b.Context())
			return tenant.TXID(), err
		})
		must(b, err)
		return change
	}
	random := rand.New(rand.NewPCG(1, 2))
	post := func() []byte {
		from, to, amount := 1+random.IntN(ledger.Accounts), 1+random.IntN(ledger.Accounts), random.IntN(100_000)
		return run(fmt.Sprintf(`BEGIN;
			INSERT INTO entries(ref, posted_at, memo) VALUES ('%[4]x', %[5]d, 'Invoice %08[3]d, paid by bank transfer %.8[4]x EUR');
			INSERT INTO lines(entry_id, account_id, amount) SELECT max(id), %[1]d, %[3]d FROM entries;
			INSERT INTO lines(entry_id, account_id, amount) SELECT max(id), %[2]d, -%[3]d FROM entries;
			UPDATE accounts SET balance = balance + %[3]d WHERE id = %[1]d;
			UPDATE accounts SET balance = balance - %[3]d WHERE id = %[2]d;
			COMMIT`, from, to, amount, noise(random.Uint64(), 16), time.Now().UnixMilli()))
	}
	run(ledger.Schema)
	for tenant.Size() < 1e6 {
		post()
	}
	tr.start, err = pagestest.Bytes(b.Context(), tenant.DB)
	must(b, err)
	for range postings {
		before := tenant.Snapshot()
		tr.changes = append(tr.changes, post())
		tr.commits = append(tr.commits, difference(b, before, tenant.DB))
		before.Release()
	}
	return tr
}

func difference(b *testing.B, before *pages.Snapshot, db *pages.DB) (pagesWritten []written) {
	after := db.Snapshot()
	defer after.Release()
	for number := range uint32(after.Size() / pageSize) {
		was, _ := before.PageHash(b.Context(), number)
		if is, _ := after.PageHash(b.Context(), number); is != was {
			page, err := readPage(b, db, int64(number)*pageSize)
			must(b, err)
			pagesWritten = append(pagesWritten, written{int64(number) * pageSize, page})
		}
	}
	return pagesWritten
}

// BenchmarkPosting is all that this package does for a posting: its reads, its writes, its change
// and its share of a checkpoint. Tenants take turns, so their pages aren't in the CPU's caches.
// Each checkpoints every 184 commits, as 8,000 do that share 24,500 commits a second.
func BenchmarkPosting(b *testing.B) {
	const tenants, perCheckpoint, rounds = 500, 184, 3
	tr := record(b, rounds*perCheckpoint)
	for _, memory := range []int64{1 << 30, tenants * 128 << 10} {
		b.Run(fmt.Sprintf("memory per tenant %d KiB", memory/tenants>>10), func(b *testing.B) {
			var committing, checkpointing time.Duration
			var stored int64
			for b.Loop() {
				s := newProbe()
				cache := newCache(b, pages.Config{Storage: s, MemoryBytes: memory})
				var all []*pagestest.Tenant
				for i := range tenants {
					all = append(all, pagestest.Open(b, cache, s, fmt.Sprint(i)))
					must(b, all[i].Write(b.Context(), tr.start, 0))
					save(b, all[i])
				}
				stored -= s.putBytes.Load()
				for round := range rounds {
					start := time.Now()
					for _, commit := range tr.commits[round*perCheckpoint:][:perCheckpoint] {
						for _, tenant := range all {
							perform(b, tenant, commit)
						}
					}
					middle := time.Now()
					for _, tenant := range all {
						save(b, tenant)
					}
					committing, checkpointing = committing+middle.Sub(start), checkpointing+time.Since(middle)
				}
				stored += s.putBytes.Load()
				must(b, cache.Close())
			}
			commits := float64(b.N * tenants * len(tr.commits))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(committing)/commits, "commit-ns")
			b.ReportMetric(float64(checkpointing)/commits, "checkpoint-ns/commit")
			b.ReportMetric(float64(stored)/commits, "stored-B/commit")
			b.ReportMetric(float64(len(bytes.Join(tr.changes, nil)))/float64(len(tr.changes)), "change-B")
		})
	}
}

var scratch [pageSize]byte

func perform(b *testing.B, tenant *pagestest.Tenant, commit []written) {
	ctx, w := b.Context(), tenant.Writer()
	for _, p := range commit {
		for range 2 { // SQLite reads about twice as many pages as it writes
			_, _ = w.ReadAt(ctx, scratch[:], p.offset) // a new page is past the end
		}
	}
	for _, p := range commit {
		if err := w.WriteAt(ctx, p.page, p.offset); err != nil {
			b.Fatal(err)
		}
	}
	w.Commit()
	if _, err := tenant.Record(ctx); err != nil {
		b.Fatal(err)
	}
}

func BenchmarkReplay(b *testing.B) {
	tr := record(b, 20_000)
	s := newProbe()
	cache := newCache(b, pages.Config{Storage: s})
	tenant := pagestest.Open(b, cache, s, "books")
	must(b, tenant.Write(b.Context(), tr.start, 0))
	head := save(b, tenant)
	for _, n := range []int{1, 100, len(tr.changes)} {
		b.Run(fmt.Sprint(n, " postings"), func(b *testing.B) {
			b.SetBytes(int64(len(bytes.Join(tr.changes[:n], nil))))
			for b.Loop() {
				db, err := replay(b.Context(), cache, head, tr.changes[:n]...)
				must(b, err)
				db.Close()
			}
		})
	}
}

func BenchmarkReadFromMemory(b *testing.B) {
	s := newProbe()
	cache := newCache(b, pages.Config{Storage: s})
	b.RunParallel(func(pb *testing.PB) {
		tenant := pagestest.Open(b, cache, s, lease.NewTenantID().String())
		must(b, tenant.Write(b.Context(), noise(1, 16*pageSize), 0))
		snapshot, page := tenant.Snapshot(), make([]byte, pageSize)
		for i := int64(0); pb.Next(); i++ {
			if _, err := snapshot.ReadAt(b.Context(), page, i%16*pageSize); err != nil {
				b.Error(err)
			}
		}
	})
}

func BenchmarkColdScan(b *testing.B) {
	tenant, s := open(b, pages.Config{})
	const copies = 512
	ledger := record(b, 0).start
	for i := range copies {
		must(b, tenant.Writer().WriteAt(b.Context(), ledger, int64(i*len(ledger))))
	}
	tenant.Writer().Commit()
	_, err := tenant.Record(b.Context())
	must(b, err)
	save(b, tenant)
	for _, s.delay = range []time.Duration{0, 30 * time.Millisecond} {
		b.Run(fmt.Sprint("storage takes ", s.delay), func(b *testing.B) {
			b.SetBytes(tenant.Size())
			for b.Loop() {
				moveAway(b, tenant)
				_, err := io.Copy(io.Discard, tenant.Snapshot().Reader(b.Context()))
				must(b, err)
			}
		})
	}
}

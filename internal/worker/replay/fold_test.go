package replay_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/history"
)

// A backedUp is a tenant as a continuous backup has it: a head, and the records after that.
type backedUp struct {
	*testing.T
	writer   *pagestest.Tenant
	random   *rand.ChaCha8
	head     lease.Head
	records  [][]byte
	contents map[lease.TXID][]byte
}

func newBackedUp(t *testing.T) *backedUp {
	s := memory.New()
	b := &backedUp{T: t, writer: pagestest.Open(t, pagestest.NewCache(t, s), s, "acme"), random: rand.NewChaCha8([32]byte{}), contents: map[lease.TXID][]byte{}}
	var err error
	b.head, err = b.writer.Save(t.Context(), pages.CheckpointOptions{Retention: replay.Forever})
	b.check(err)
	return b
}

func (b *backedUp) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b *backedUp) noise(size int) []byte {
	data := make([]byte, size)
	_, _ = b.random.Read(data)
	return data
}

func (b *backedUp) cache() *pages.Cache { return pagestest.NewCache(b, b.writer.Storage) }

func (b *backedUp) write(size int) {
	b.check(b.writer.Writer().WriteAt(b.Context(), b.noise(size), 0))
	b.writer.Writer().Commit()
	b.log(receipt.Receipt{})
	content, err := pagestest.Bytes(b.Context(), b.writer.DB)
	b.check(err)
	b.contents[b.writer.TXID()] = content
}

func (b *backedUp) log(r receipt.Receipt) {
	change, err := b.writer.Record(b.Context())
	b.check(err)
	b.records = append(b.records, record.Encode(record.Record{Receipt: r, Change: change}, nil))
}

// restore folds the records under a new lease. A cut forces a checkpoint after so many, where 0.4.0 made one.
func (b *backedUp) restore(cuts ...int) lease.Head {
	head, err := storage.Update(b.Context(), b.writer.Storage, "acme", func(lease.Number, lease.Head) (lease.Head, error) { return b.head, nil })
	b.check(err)
	cache := b.cache()
	for _, end := range append(cuts, len(b.records)) {
		head.Content, err = replay.Fold(b.Context(), cache, "acme", head, b.records[head.TXID:end], func() (lease.Number, error) { return head.Lease, nil })
		b.check(err)
	}
	return head
}

func (b *backedUp) wantAt(head lease.Head, at history.Point, txid lease.TXID) {
	b.Helper()
	db, err := history.At(b.Context(), b.cache(), "acme", head, at, replay.Forever)
	b.check(err)
	defer db.Close()
	if got, err := pagestest.Bytes(b.Context(), db); err != nil || !bytes.Equal(got, b.contents[txid]) {
		b.Fatalf("txid %d lacks the content of txid %d (%v)", db.TXID(), txid, err)
	}
}

func TestARestoredTenantOutlivesEveryExpiry(t *testing.T) {
	t.Parallel()
	for name, cuts := range map[string][]int{"restored now": nil, "restored by 0.4.0": {12, 26}} {
		t.Run(name, func(t *testing.T) {
			b := newBackedUp(t)
			for range 2 {
				for range 12 {
					b.write(180 << 10)
				}
				b.write(1500 << 10)
				b.write(1500 << 10)
			}
			head := b.restore(cuts...)
			files, m, err := b.cache().Files("acme", head)
			if b.check(err); cuts == nil && m.Latest.Number != m.Oldest.Number+1 {
				t.Errorf("%d checkpoints come before the last uploaded change", m.Latest.Number-m.Oldest.Number-1)
			}
			for m.Oldest != m.Latest {
				m.Oldest, _, err = files.Search(t.Context(), m, func(l pagefile.Link) bool { return l.Number > m.Oldest.Number+1 })
				b.check(err)
				b.check(pages.SweepCold(t.Context(), files, head.Lease, m))
				head.Manifest = m.Bytes()
				for _, txid := range []lease.TXID{13, 14, 26, 27, 28} {
					if txid >= m.Oldest.TXID {
						b.wantAt(head, history.Point{TXID: &txid}, txid)
					}
				}
			}
		})
	}
}

func TestASweepSparesThePastOfARestoreWithMoreCheckpointsThanItReads(t *testing.T) {
	t.Parallel()
	b := newBackedUp(t)
	var cuts []int
	for len(cuts) < 70 {
		b.write(100)
		cuts = append(cuts, len(b.records))
	}
	b.write(1500 << 10)
	overwritten := b.writer.TXID()
	b.write(1500 << 10)
	_, err := b.writer.Storage.Claim(t.Context(), "acme", b.head.Lease+lease.RestoreGap)
	b.check(err)
	head := b.restore(cuts...)
	files, m, err := b.cache().Files("acme", head)
	b.check(err)
	m.Oldest, _, err = files.Search(t.Context(), m, func(l pagefile.Link) bool { return l.TXID > 1 })
	b.check(err)
	b.check(pages.SweepCold(t.Context(), files, head.Lease, m))
	head.Manifest = m.Bytes()
	b.wantAt(head, history.Point{TXID: &overwritten}, overwritten)
}

func TestARestoredTenantHasItsCommitsAtTheirTimes(t *testing.T) {
	t.Parallel()
	b := newBackedUp(t)
	b.write(100)
	for size := 0; size < replay.SpanBytes; size += len(b.records[len(b.records)-1]) {
		b.log(receipt.New(receipt.Key{Class: receipt.Plain, ID: [16]byte(b.noise(16))}, receipt.Print{}, b.noise(8<<10), nil))
	}
	idle := len(b.records)
	b.write(100)
	time.Sleep(2 * time.Millisecond)
	at, txid := time.Now(), b.writer.TXID()
	time.Sleep(2 * time.Millisecond)
	b.write(100)
	b.wantAt(b.restore(), history.Point{Time: at}, txid)
	b.wantAt(b.restore(idle), history.Point{Time: at}, txid)
}

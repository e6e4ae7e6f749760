package receipt

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/lease"
)

// postingAnswer is what a stock client gets for one posting.
func postingAnswer(n int) []byte {
	step := func(affected int, rowID string) string {
		return fmt.Sprintf(`{"cols":[],"rows":[],"affected_row_count":%d,"last_insert_rowid":%s},`, affected, rowID)
	}
	inserted := func(id int) string { return step(1, strconv.Quote(strconv.Itoa(id))) }
	return []byte(`{"results":[` + strings.Repeat(`{"type":"ok","response":{"type":"store_sql"}},`, 3) +
		`{"type":"ok","response":{"type":"batch","result":{"step_results":[` +
		step(0, "null") + inserted(n) + inserted(2*n) + inserted(2*n+1) + step(1, "null") + step(1, "null") + step(0, "null") +
		`null],"step_errors":[null,null,null,null,null,null,null,null]}}},{"type":"ok","response":{"type":"close"}}],"baton":null,"base_url":null}`)
}

// BenchmarkPosting times all that one posting's receipt costs, with a checkpoint every 200 postings.
func BenchmarkPosting(b *testing.B) {
	var answers [1000][]byte
	for i := range answers {
		answers[i] = postingAnswer(7000 + i)
	}
	for name, class := range map[string]Class{"made": Made, "stamped": Stamped, "plain": Plain} {
		b.Run(name, func(b *testing.B) {
			w, minter, scratch := newWorld(b), NewMinter(), make([]byte, 4096)
			var record []byte
			var txid lease.TXID
			for b.Loop() {
				txid++
				w.elapsed += 300
				key := minter.Begin("t", w.now().Wall)
				minter.End("t", key)
				if class != Made {
					key = ClientKey(class, strconv.Itoa(int(txid)), key.Stamp)
				}
				if _, found, err := w.book.Find(context.Background(), key, w.now()); found || err != nil {
					b.Fatal(found, err)
				}
				r := New(key, Hash(key.ID[:]), answers[txid%1000], scratch)
				record = r.Append(record[:0])
				w.book.Add(txid, r, w.now())
				if txid%200 == 0 {
					w.checkpoint(txid, true)
				}
			}
			b.ReportMetric(float64(len(answers[0])), "answer-B")
			b.ReportMetric(float64(len(record)), "log-B")
			if s := w.book.partition(class); s.keys > 0 {
				b.ReportMetric(float64(s.stored)/float64(s.keys), "stored-B")
			}
		})
	}
}

// BenchmarkPlainKeys times a posting's receipt at 500 a second, once so many are held, with a checkpoint
// every 3,500. It also reports the book's memory, and what a new writer reads before its first answer.
func BenchmarkPlainKeys(b *testing.B) {
	w, scratch, answer := newWorld(b), make([]byte, 4096), postingAnswer(7000)
	var txid lease.TXID
	post := func(b *testing.B) {
		txid++
		w.elapsed += 2
		key := ClientKey(Plain, strconv.Itoa(int(txid)), w.now().Wall)
		if _, found, err := w.book.Find(context.Background(), key, w.now()); found || err != nil {
			b.Fatal(found, err)
		}
		w.book.Add(txid, New(key, Hash(key.ID[:]), answer, scratch), w.now())
		if txid%3500 == 0 {
			w.checkpoint(txid, true)
		}
	}
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	for _, held := range []lease.TXID{0, 1_000_000, 4_600_000, 15_000_000, 46_000_000} {
		b.Run(fmt.Sprint(held), func(b *testing.B) {
			for txid < held {
				post(b)
			}
			for b.Loop() {
				post(b)
			}
			w.checkpoint(txid, true)
			var read atomic.Int64
			start := time.Now()
			book, err := OpenBook(b.Context(), func(_ context.Context, name string) ([]byte, error) {
				read.Add(int64(len(w.sections[name])))
				return bytes.Clone(w.sections[name]), nil
			})
			if err == nil {
				_, _, err = book.Find(b.Context(), ClientKey(Plain, "new", w.now().Wall), w.now())
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
			b.ReportMetric(float64(read.Load())/1e6, "open-MB")
			with := heap()
			runtime.KeepAlive(book)
			b.ReportMetric((with-heap())/1e6, "heap-MB")
			b.ReportMetric(float64(len(w.sections)), "sections")
		})
	}
}

package tenant

import (
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
)

// A record can commit before its writer has applied it, if that goroutine is held up.
func TestNoAnswerNamesATXIDThatAReadCannotSeeYet(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	txidOf := func(sql string) lease.TXID {
		return must(f.send(request("a", call.PipelineV2, pipeline("", false, sql)))).TXID
	}
	a := f.workers[0].lookup("a")
	d := a.data.Load()
	must(a.append(d, receipt.Receipt{}.Append([]byte{recordFormat}), receipt.Receipt{}, nil, func(txid lease.TXID) {
		if first, second := txidOf("BEGIN CONCURRENT"), txidOf("SELECT * FROM t"); second < first {
			t.Errorf("txid %d came after %d", second, first)
		}
		d.db.Advance(txid)
	}))
}

func TestATransactionsAnswersNameItsSnapshot(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	for _, begin := range []string{"BEGIN TRANSACTION READONLY", "BEGIN", "BEGIN CONCURRENT"} {
		answer := must(f.send(request("a", call.PipelineV2, pipeline("", false, begin, "SELECT count(*) FROM t"))))
		next := func(want lease.TXID, sql ...string) {
			t.Helper()
			if answer = must(f.send(request("a", call.PipelineV2, pipeline(parse(answer).Baton, false, sql...)))); answer.TXID != want {
				t.Errorf("after %s, %q got txid %d, want %d", begin, sql, answer.TXID, want)
			}
		}
		snapshot, later := answer.TXID, must(f.send(insert("a", begin))).TXID
		next(snapshot, "SELECT count(*) FROM t")
		next(snapshot, "SELECT 1")
		next(snapshot, "INSERT INTO t VALUES (1)", "SELECT count(*) FROM t")
		next(snapshot, "SELECT count(*) FROM t", "ROLLBACK")
		next(later, "SELECT count(*) FROM t")
	}
}

func TestARepeatedAnswerNamesItsOwnCommit(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	made := insert("a", "")
	made.Key = receipt.NewMinter().Begin("a", time.Now().UnixMilli())
	both := func() (txids [2]lease.TXID) {
		again := *made
		return [2]lease.TXID{must(f.workers[0].Serve(t.Context(), &again)).TXID, must(f.send(insert("a", "key"))).TXID}
	}
	first := both()
	for _, after := range []string{"a commit", "a sleep"} {
		must(f.send(insert("a", after)))
		if after == "a sleep" {
			f.admin("a", call.Sleep, "")
		}
		if again := both(); again != first {
			t.Errorf("after %s got the txids %v, want %v", after, again, first)
		}
	}
}

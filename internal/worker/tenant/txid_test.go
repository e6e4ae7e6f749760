package tenant

import (
	"slices"
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/record"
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
	must(d.append(record.Encode(record.Record{}, nil), receipt.Receipt{}, nil, func(txid lease.TXID) {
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

func TestASnapshotFromBeforeTheFirstCommitNamesNone(t *testing.T) {
	const tables = "SELECT count(*) FROM sqlite_schema"
	f := newFleet(t, 3, Config{})
	must(f.workers[0].provisioner.Empty(t.Context(), "a", nil))
	first := must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN TRANSACTION READONLY", tables))))
	must(f.send(request("a", call.PipelineV2, pipeline("", true, "CREATE TABLE t(n)"))))
	if second := must(f.send(request("a", call.PipelineV2, pipeline(parse(first).Baton, false, tables)))); first.TXID != 0 || second.TXID != 0 {
		t.Errorf("the answers name txids %d and %d", first.TXID, second.TXID)
	}
}

// Such a request leaves a receipt, in a record that comes after commits which it never saw.
func TestAFailedWriteNamesItsSnapshotEveryTime(t *testing.T) {
	const read, write = "SELECT count(*) FROM t", "INSERT INTO t VALUES (1)"
	f := newFleet(t, 4, Config{})
	f.create("a")
	writer, resends := 0, map[string]func(when string){}
	resend := func(when string) {
		for _, again := range resends {
			again(when)
		}
	}
	for _, begin := range []string{"BEGIN TRANSACTION READONLY", "BEGIN", "BEGIN CONCURRENT"} {
		now := time.Now().UnixMilli()
		for whose, key := range map[string]receipt.Key{"worker": receipt.NewMinter().Begin("a", now), "client": receipt.ClientKey(receipt.Plain, begin, now)} {
			name := begin + " with a key of the " + whose
			first := must(f.send(request("a", call.PipelineV2, pipeline("", false, begin, read))))
			must(f.send(insert("a", "after "+name)))
			resends[name] = func(when string) {
				r := request("a", call.PipelineV2, pipeline(parse(first).Baton, false, read, write, "COMMIT"))
				r.Key = key
				if got := must(f.workers[writer].Serve(t.Context(), r)).TXID; got != first.TXID {
					t.Errorf("%s got txid %d %s, want %d", name, got, when, first.TXID)
				}
			}
			resends[name]("at first")
		}
	}
	resend("when it was resent")
	f.kill(0)
	f.expect("a", read, "6")
	writer = slices.IndexFunc(f.workers[1:], func(w *worker) bool { return w.lookup("a") != nil }) + 1
	resend("after a failover")
	f.admin("a", call.Sleep, "")
	resend("after a sleep")
}

func TestAFailedWriteKeepsItsTransactionsTXID(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	answer := must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN", "SAVEPOINT s", "SELECT count(*) FROM t"))))
	snapshot := answer.TXID
	must(f.send(insert("a", "key")))
	for _, sql := range [][]string{{"INSERT INTO t VALUES (1)", "RELEASE s"}, {"SELECT count(*) FROM t"}} {
		if answer = must(f.send(request("a", call.PipelineV2, pipeline(parse(answer).Baton, false, sql...)))); answer.TXID != snapshot {
			t.Errorf("%q got txid %d, want %d", sql, answer.TXID, snapshot)
		}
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

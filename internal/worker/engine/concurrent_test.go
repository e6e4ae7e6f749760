package engine_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
)

const (
	bank = `CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance CHECK (balance >= 0)); INSERT INTO accounts VALUES (1, 10), (2, 10), (3, 10);
		CREATE TABLE entries(id INTEGER PRIMARY KEY AUTOINCREMENT, memo UNIQUE); CREATE TABLE lines(id INTEGER PRIMARY KEY, entry);`
	balances = `SELECT group_concat(balance) FROM accounts`
)

// atBank runs a test on fake time, and fails it if anything had to wait.
func atBank(t *testing.T, test func(*testing.T, *tenant)) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		tn.stream().script(bank)
		start := time.Now()
		test(t, tn)
		equal(t, time.Since(start), 0)
		equal(t, tn.Busy(), false)
	})
}

func (tn *tenant) concurrent() *stream { return tn.stream().script(`BEGIN CONCURRENT`) }

func (s *stream) wantConflict(sql string) {
	s.tn.t.Helper()
	got := s.want(sql, "SQLITE_BUSY").Error
	equal(s.tn.t, got.Extended, "SQLITE_BUSY_SNAPSHOT")
	equal(s.tn.t, strings.Contains(got.Message, got.Code), true) // which is all that one stock client shows
	s.want(increment, "STREAM_EXPIRED")
	s.want(`ROLLBACK`, "")
}

func TestConcurrentTransactionsShareRowsThatTheyDontRead(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		a, b := tn.concurrent(), tn.concurrent()
		for id, s := range []*stream{a, b} {
			s.want(`SELECT balance FROM accounts WHERE id = ?`, "10", id+1)
			s.want(`UPDATE accounts SET balance = 9 WHERE id = ?`, "", id+1)
			s.want(`UPDATE accounts SET balance = balance + 1 WHERE id = 3`, "")
			s.want(`SELECT balance FROM accounts WHERE id = ?`, "9", id+1)
		}
		tn.stream().want(balances, "10,10,10")
		tn.stream().want(increment, "")
		b.want(`COMMIT`, "")
		a.want(`COMMIT`, "")
		a.want(balances, "9,9,12")
	})
}

func TestConcurrentTransactionConflicts(t *testing.T) {
	for name, c := range map[string]struct{ mine, theirs string }{
		"lost update":    {`SELECT balance FROM accounts WHERE id = 1; UPDATE accounts SET balance = 5 WHERE id = 1`, `UPDATE accounts SET balance = 7 WHERE id = 1`},
		"write skew":     {`SELECT balance FROM accounts WHERE id = 1; UPDATE accounts SET balance = 0 WHERE id = 2`, `UPDATE accounts SET balance = 0 WHERE id = 1`},
		"phantom":        {`SELECT * FROM entries; INSERT INTO lines VALUES (1, 1)`, `INSERT INTO entries VALUES (7, 'a')`},
		"check":          {`UPDATE accounts SET balance = balance - 6 WHERE id = 1`, `UPDATE accounts SET balance = balance - 6 WHERE id = 1`},
		"unique":         {`INSERT INTO entries(memo) VALUES ('a')`, `INSERT INTO entries(memo) VALUES ('a')`},
		"count of rows":  {`UPDATE accounts SET balance = 0 WHERE id > 1`, `DELETE FROM accounts WHERE id = 3`},
		"error is gone":  {`INSERT INTO accounts VALUES (1, 0); INSERT INTO lines VALUES (1, 1)`, `DELETE FROM accounts WHERE id = 1`},
		"rowid is taken": {`INSERT INTO lines(entry) VALUES (1)`, `INSERT INTO lines VALUES (1, 2)`},
		"table is gone":  {`INSERT INTO lines(entry) VALUES (1)`, `ALTER TABLE lines RENAME entry TO other`},
		"undone read":    {`SAVEPOINT a; ` + balances + `; ROLLBACK TO a; RELEASE a; DELETE FROM lines`, `UPDATE accounts SET balance = 1`},
		"latest row":     {`INSERT INTO entries(memo) VALUES ('a'); INSERT INTO lines(entry) VALUES ((SELECT max(id) FROM entries))`, `INSERT INTO entries(memo) VALUES ('b')`},
	} {
		t.Run(name, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) {
				const all = `SELECT (` + balances + `), (SELECT count(*) FROM entries), (SELECT count(*) FROM lines)`
				s := tn.concurrent()
				for sql := range strings.SplitSeq(c.mine, "; ") {
					s.run(sql)
				}
				before := tn.stream().script(c.theirs).run(all).String()
				s.wantConflict(`COMMIT`)
				s.want(all, before)
			})
		})
	}
}

func TestConcurrentTransactionsKeepTheirRowIDs(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		post := func(s *stream, id string) *stream {
			s.want(`INSERT INTO entries(memo) VALUES (?) RETURNING id`, id, id)
			s.want(`INSERT INTO lines(entry) VALUES (last_insert_rowid()), (?)`, "", id)
			return s
		}
		a, b, undone := post(tn.concurrent(), "1"), post(tn.concurrent(), "2"), post(tn.concurrent(), "3")
		post(tn.stream(), "4")
		b.want(`COMMIT`, "")
		undone.want(`ROLLBACK`, "")
		a.want(`COMMIT`, "")
		a.want(`SELECT group_concat(id || '=' || memo), (SELECT seq FROM sqlite_sequence) FROM entries`, "1=1,2=2,4=4,4")
		a.want(`SELECT group_concat(id || '=' || entry) FROM lines`, "1=1,2=1,3=2,4=2,7=4,8=4")

		// Alone, one that is rolled back leaves no gap.
		post(tn.concurrent(), "5").want(`ROLLBACK`, "")
		post(tn.stream(), "5").want(`PRAGMA integrity_check`, "ok")

		// A new table starts from 1, though it has an old one's root page.
		a.script(`DROP TABLE lines; CREATE TABLE fresh(id INTEGER PRIMARY KEY)`)
		tn.concurrent().script(`INSERT INTO fresh DEFAULT VALUES`).script(`COMMIT`).want(`SELECT id FROM fresh`, "1")
	})
}

func TestConcurrentTransactionKeepsItsTimeAndLuck(t *testing.T) {
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		s := tn.concurrent()
		saw := s.run(`UPDATE counter SET n = random() || hex(randomblob(9)) || strftime('%f') || CURRENT_TIMESTAMP RETURNING n`).String()
		time.Sleep(3 * time.Second)
		s.want(`COMMIT`, "")
		s.want(count, saw)
	})
}

func TestConcurrentTransactionTakesTheTurnForWhatItCantDoAlone(t *testing.T) {
	for _, sql := range []string{`CREATE TABLE extra(a)`, `CREATE TEMP TABLE extra(a)`, `UPDATE lines SET entry = '` + strings.Repeat("x", 5<<20) + `'`} {
		onFakeTime(t, func(t *testing.T, tn *tenant) {
			s := tn.stream().script(bank).script(`BEGIN CONCURRENT;` + increment)
			tn.stream().script(increment)
			s.script(sql).want(count, "2")
			time.AfterFunc(time.Second, func() { s.script(`COMMIT`) })
			start := time.Now()
			tn.stream().want(increment+` RETURNING n`, "3")
			equal(t, time.Since(start), time.Second)
		})
	}
}

func TestConcurrentTransactionOutgrowsSQLitesCache(t *testing.T) {
	const fill = `INSERT INTO lines(entry) SELECT randomblob(3000) FROM generate_series(1, 3000)`
	tn := newTenant(t, newEngine(t), counter+bank)
	s := tn.concurrent().script(fill + `; SAVEPOINT a;` + fill + `; ROLLBACK TO a`)
	s.want(`PRAGMA quick_check`, "ok")
	tn.stream().script(increment).want(`SELECT count(*) FROM lines`, "0")
	s.want(`COMMIT`, "")
	s.want(`SELECT count(*) FROM lines`, "3000")

	tn.SetLimits(engine.Limits{MemoryBytes: 16 << 20})
	tn.concurrent().want(strings.Replace(fill, "1, 3000", "1, 200000", 1), "SQLITE_NOMEM")
	tn.stream().want(`SELECT count(*), (SELECT * FROM pragma_quick_check) FROM lines`, "3000,ok")
}

func TestConcurrentCommitAppliesOnce(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.concurrent().script(increment)
		s.fork("a").want(`COMMIT`, "")
		s.fork("a").want(`COMMIT`, "")
		lost := tn.concurrent().script(increment)
		tn.moveTo(newEngine(t))
		s.fork("a").want(`COMMIT`, "")
		wantLost(t, lost)
		lost.want(count, "1")
	})
}

func TestASettingMakesTransactionsConcurrent(t *testing.T) {
	atBank(t, func(t *testing.T, tn *tenant) {
		var open []*stream
		for _, begin := range []string{`BEGIN`, `BEGIN DEFERRED`, `begin immediate transaction`} {
			s := tn.stream()
			s.concurrent = true
			open = append(open, s.script(begin+`;`+increment))
		}
		for _, s := range open {
			s.want(`COMMIT`, "")
		}
		s := open[0].script(`BEGIN IMMEDIATE;` + increment + `; COMMIT; BEGIN EXCLUSIVE`)
		s.want(count, "4")
		other := tn.stream()
		other.patience = -1
		_, err := other.try(execute(increment))
		is(t, err, engine.ErrOverloaded)
		s.want(`ROLLBACK`, "")
	})
}

func TestAStatementThatKeepsConflictingTakesTheTurn(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		tn.stream().script(bank)
		var conflicts atomic.Int64
		var clients sync.WaitGroup
		start := time.Now()
		for range 10 {
			clients.Go(func() {
				for committed := 0; committed < 30; {
					s := tn.stream()
					s.concurrent = true
					s.script(`BEGIN; INSERT INTO entries DEFAULT VALUES`)
					time.Sleep(9 * time.Millisecond)
					s.run(increment + ` RETURNING n`)
					time.Sleep(time.Millisecond)
					if s.send(execute(`COMMIT`), closeStream)[0].Error == nil {
						committed++
					} else {
						conflicts.Add(1)
					}
				}
			})
		}
		clients.Wait()
		tn.stream().want(`SELECT n, (SELECT count(*) FROM entries) FROM counter`, "300,300")
		if took := time.Since(start); conflicts.Load() > 20 || took > 400*time.Millisecond { // one at a time takes 3 s
			t.Errorf("%d conflicts, in %v", conflicts.Load(), took)
		}
	})
}

func TestNoSubqueryMistakesAnothersRowForTheLatest(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		s := tn.concurrent().script(`INSERT INTO entries(memo) VALUES ('mine')`)
		tn.stream().script(`INSERT INTO entries(memo) VALUES ('theirs')`)
		s.script(`CREATE TABLE extra(a)`).wantConflict(`INSERT INTO lines(entry) SELECT max(id) FROM entries RETURNING entry`)
		s.want(`SELECT group_concat(memo), (SELECT count(*) FROM lines) FROM entries`, "theirs,0")
	})
}

// Whatever commits must be what plain SQLite would have answered, had it run each transaction at its commit.
func TestConcurrentTransactionsAreSerializable(t *testing.T) {
	statements := rapid.Custom(func(t *rapid.T) string {
		sql := rapid.SampledFrom([]string{
			`SELECT balance FROM accounts WHERE id = #`, `SELECT count(*) FROM accounts WHERE balance > #`,
			`UPDATE accounts SET balance = balance - #  WHERE id = #`, `UPDATE accounts SET balance = balance + # WHERE id = # RETURNING balance`,
			`UPDATE accounts SET balance = (SELECT max(balance) FROM accounts) WHERE id = #`,
			`INSERT INTO accounts VALUES (#, #)`, `INSERT OR FAIL INTO accounts VALUES (#, #), (#, #)`, `DELETE FROM accounts WHERE id = # RETURNING id`,
			`SAVEPOINT a`, `ROLLBACK TO a`, `RELEASE a`, `SELECT changes()`,
		}).Draw(t, "sql")
		for strings.Contains(sql, "#") {
			sql = strings.Replace(sql, "#", fmt.Sprint(rapid.IntRange(1, 6).Draw(t, "n")), 1)
		}
		return sql
	})
	e := newEngine(t)
	rapid.Check(t, func(rt *rapid.T) {
		tn, plain := newTenant(t, e, enginetest.Schema+bank), enginetest.NewPlain(t)
		tn.t = rt
		defer tn.Close()
		for sql := range strings.SplitSeq(strings.TrimSuffix(bank, ";"), ";") {
			must(rt, plain.Agrees(sql, ""))
		}
		var open [3]struct {
			*stream
			said [][2]string
		}
		for range 60 {
			tx := &open[rapid.IntRange(0, len(open)-1).Draw(rt, "client")]
			sql := statements.Draw(rt, "statement")
			switch {
			case tx.stream == nil:
				tx.stream, tx.said, sql = tn.concurrent(), nil, `DELETE FROM lines` // so that it writes
			case rapid.IntRange(0, 3).Draw(rt, "ends") == 0:
				sql = `COMMIT`
			}
			got := tx.run(sql)
			text := got.String()
			if got.Error != nil {
				text += ": " + got.Error.Message
			}
			tx.said = append(tx.said, [2]string{sql, text})
			if sql != `COMMIT` {
				continue
			}
			if text == "" {
				plain.Reconnect()
				for _, step := range append([][2]string{{`BEGIN`}}, tx.said...) {
					must(rt, plain.Agrees(step[0], step[1]))
				}
			}
			tx.send(closeStream)
			tx.stream = nil
			must(rt, plain.Agrees(`SELECT * FROM accounts`, tn.stream().run(`SELECT * FROM accounts`).String()))
		}
	})
}

// Whatever its SQL, a transaction commits what it saw, and meets no conflict with writes to another table.
func TestUnrelatedCommitsCauseNoConflict(t *testing.T) {
	const audit = `SELECT (SELECT group_concat(id || name || n) FROM parents), (SELECT group_concat(id || note) FROM children), (SELECT group_concat(rowid) FROM trail)`
	e := newEngine(t)
	rapid.Check(t, func(rt *rapid.T) {
		tn := newTenant(t, e, enginetest.Schema+counter+`CREATE VIRTUAL TABLE search USING fts5(body)`)
		tn.t = rt
		defer tn.Close()
		for range 4 {
			s, other := tn.concurrent(), tn.stream()
			other.patience = -1 // the transaction may have taken the turn
			for _, sql := range rapid.SliceOfN(enginetest.Statements("secret"), 1, 12).Draw(rt, "statements") {
				if got := s.run(sql); got.String() == "SQLITE_BUSY" {
					rt.Fatalf("%s: %+v", sql, got.Error)
				}
				_, _ = other.try(execute(increment))
			}
			saw := s.run(audit).String()
			got := s.send(execute(`COMMIT`), closeStream)[0]
			if got.String() == "SQLITE_BUSY" {
				rt.Fatalf("%+v", got.Error)
			}
			if got.Error == nil {
				s.want(audit, saw)
			}
		}
	})
}

// readers teaches the tenant that transactions which begin with the query only read.
func (tn *tenant) readers(query string) {
	for range 4 {
		tn.stream().script(`BEGIN;` + query).script(`COMMIT`)
	}
}

func TestTransactionsThatUsuallyReadRunSideBySide(t *testing.T) {
	atBank(t, func(_ *testing.T, tn *tenant) {
		tn.readers(`SELECT balance FROM accounts WHERE id = 1`)
		var open []*stream
		for range 50 {
			open = append(open, tn.stream().script(`BEGIN`).script(`select balance from accounts where id = 2`))
			tn.stream().script(increment)
		}
		for i, s := range open {
			s.want(count, fmt.Sprint(i))
			s.want(`COMMIT`, "")
		}
	})
}

func TestAWrongGuessCostsNoUpdate(t *testing.T) {
	const read, write = `SELECT balance FROM accounts WHERE id = ?`, `UPDATE accounts SET balance = ? + 1 WHERE id = ?`
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		tn.stream().script(bank)
		tn.readers(`SELECT balance FROM accounts WHERE id = 1`)
		var open []*stream
		for _, id := range []int{1, 1, 2} {
			s := tn.stream().script(`BEGIN`)
			s.want(read, "10", id)
			open = append(open, s)
		}
		open[0].want(write, "", 10, 1)
		open[0].want(`COMMIT`, "")
		open[1].want(write, "SQLITE_BUSY", 10, 1)
		open[1].want(balances, "10,10,10")
		open[2].want(write, "", 10, 2) // what it read still holds
		open[2].want(`COMMIT`, "")

		// From now on they queue.
		var clients sync.WaitGroup
		for range 20 {
			clients.Go(func() {
				s := tn.stream().script(`BEGIN`)
				n := s.run(read, 3).String()
				time.Sleep(time.Millisecond)
				s.want(write, "", n, 3)
				s.want(`COMMIT`, "")
			})
		}
		clients.Wait()
		tn.stream().want(balances, "11,11,30")
	})
}

func TestEveryAnswerFromASnapshotNeedsProof(t *testing.T) {
	atBank(t, func(t *testing.T, tn *tenant) {
		for _, begin := range []string{`BEGIN TRANSACTION READONLY`, `BEGIN CONCURRENT`, `BEGIN`, `BEGIN IMMEDIATE`} {
			s, snapshot := tn.stream().script(begin), tn.pages.TXID()
			for _, sql := range []string{count, count, `ROLLBACK`} {
				s.run(sql)
				want := engine.Basis{TXID: snapshot}
				if begin == `BEGIN IMMEDIATE` && sql == count { // its proof may be a read lease
					want.Transaction = s.basis.Transaction
				}
				equal(t, s.basis, want)
				if begin == `BEGIN TRANSACTION READONLY` || begin == `BEGIN CONCURRENT` { // neither holds the turn
					tn.stream().script(increment)
				}
			}
		}
	})
}

func TestATransactionWaitsForLaterRecordsOnlyIfItCanTellOfThem(t *testing.T) {
	atBank(t, func(t *testing.T, tn *tenant) {
		tn.readers(count)
		s, deferred, snapshot := tn.concurrent().script(count), tn.stream().script(`BEGIN`), tn.pages.TXID()
		deferred.want(count, "0")
		tn.stream().script(increment)
		equal(t, s.script(increment).basis, engine.Basis{TXID: snapshot})
		tn.pages.Advance(snapshot + 2) // as a change of settings does
		for range 3 {
			equal(t, s.script(count).basis, engine.Basis{TXID: snapshot + 2, Unseen: 2})
			tn.stream().script(increment)
		}
		s.want(`ROLLBACK`, "")
		deferred.want(increment, "SQLITE_BUSY")
		equal(t, deferred.basis, engine.Basis{TXID: snapshot + 5, Unseen: 5})
		deferred.want(`ROLLBACK`, "")
	})
}

func TestATransactionThatCatchesUpForAHotStatementShowsAndNamesTheLatest(t *testing.T) {
	atBank(t, func(t *testing.T, tn *tenant) {
		begin := func(read string) *stream {
			s := tn.stream()
			s.concurrent = true
			return s.script(`BEGIN;` + read)
		}
		for range 8 { // until it is hot
			s := begin(`SELECT 1 FROM entries`)
			tn.stream().script(`UPDATE accounts SET balance = 20`)
			if s.run(balances).String() == "20,20,20" {
				equal(t, s.basis.Shown(), tn.pages.TXID())
				s.script(`ROLLBACK`)
				return
			}
			equal(t, s.basis.Shown(), tn.pages.TXID()-1)
			s.script(`INSERT INTO lines(entry) VALUES (1)`).want(`COMMIT`, "SQLITE_BUSY")
			s.script(`ROLLBACK`)
			tn.stream().script(`UPDATE accounts SET balance = 10`)
		}
		t.Error("it never caught up")
	})
}

func TestALoneTransactionCommitsAfterAQueryWasCutOff(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(n); INSERT INTO t VALUES (1)`)
	tn.SetLimits(engine.Limits{ResultBytes: 1 << 20})
	for query, refusal := range map[string]string{
		`SELECT zeroblob(1000) FROM t, generate_series(1, 5000)`:   "RESPONSE_TOO_LARGE",
		`SELECT CAST(x'ff' AS TEXT) FROM t, generate_series(1, 2)`: "SQLITE_MISMATCH",
	} {
		s := tn.stream().script(`BEGIN CONCURRENT`)
		s.want(query, refusal)
		s.script(`INSERT INTO t VALUES (2)`).want(`COMMIT`, "")
	}
	s := tn.stream().script(`BEGIN CONCURRENT`)
	s.want(`SELECT CAST(x'ff' AS TEXT) FROM t WHERE n = 1`, "SQLITE_MISMATCH")
	tn.stream().script(`DELETE FROM t`)
	s.script(`INSERT INTO t VALUES (2)`).want(`COMMIT`, "SQLITE_BUSY")
}

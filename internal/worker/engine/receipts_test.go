package engine_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/hrana"
	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine"
)

// keyed sends a request of the transaction that a key stands for.
func (s *stream) keyed(key string, requests ...object) ([]result, error) {
	body := append([]byte(`{"keyed_transaction":true,`), s.body(requests...)[1:]...)
	answer, _, err := s.tn.Serve(s.tn.t.(*testing.T).Context(), s.tn.request(key, body), nil)
	if err != nil {
		return nil, err
	}
	return s.take(answer)
}

func TestAKeyedTransactionHasNoReceiptBeforeItsCommit(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream()
		send := func(key string, requests ...object) []result {
			t.Helper()
			results, err := s.keyed(key, requests...)
			must(t, err)
			return results
		}
		savepoint := []object{execute(`SAVEPOINT a`), execute(increment), execute(`RELEASE a`)}
		send("k", batch(`BEGIN IMMEDIATE`, `SELECT nonsense`), closeStream) // a run that fails uses up no key
		for range 2 {
			send("k", append([]object{execute(`BEGIN IMMEDIATE`)}, savepoint...)...)
			if s.baton != nil {
				send("k", savepoint...)
				send("k", execute(`COMMIT`), closeStream)
			}
			tn.stream().want(count, "2")
		}

		_, err := s.keyed("early", execute(increment), execute(`BEGIN IMMEDIATE`))
		is(t, err, engine.ErrBadRequest)
		tn.stream().want(count, "2")

		// The receipt of a COMMIT that fails would answer the next one.
		tn.stream().script(lineage)
		send("failing", execute(`BEGIN IMMEDIATE`), execute(`PRAGMA defer_foreign_keys = on`), execute(`INSERT INTO child VALUES (1)`))
		equal(t, send("failing", execute(`COMMIT`))[0].String(), "SQLITE_CONSTRAINT")
		wantLost(t, s)
	})
}

func TestAWriteAfterABeginThatMayBeSkippedHasAReceipt(t *testing.T) {
	const probe = `SELECT * FROM gate`
	for name, requests := range map[string][]object{
		"by its condition": {{"type": "batch", "batch": object{"steps": []object{
			{"stmt": stmt(probe)}, {"stmt": stmt(`BEGIN`), "condition": object{"type": "ok", "step": 0}}, {"stmt": stmt(increment)},
		}}}},
		"by its script": {{"type": "sequence", "sql": probe + `; BEGIN`}, execute(increment)},
	} {
		t.Run(name, func(t *testing.T) {
			tn := newTenant(t, newEngine(t), counter+`CREATE TABLE gate(a)`)
			s := tn.stream().fork("k")
			s.send(requests...)
			s.send(closeStream)
			s.script(`DROP TABLE gate`)
			tn.stream().fork("k").send(requests...)
			s.want(count, "0")
		})
	}
}

func TestAReadThatOpensATransactionIgnoresItsKey(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	for _, want := range []string{"0", "1"} {
		equal(t, tn.stream().fork("k").send(execute(`BEGIN TRANSACTION READONLY`), execute(count))[1].String(), want)
		tn.stream().script(increment)
	}
}

func TestACommitThatIsResentWithoutAKeyIsNotCalledRolledBack(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script(`BEGIN IMMEDIATE;` + increment)
	s.fork("").want(`COMMIT`, "")
	s.fork("").want(`COMMIT`, "OUTCOME_UNKNOWN")
	tn.moveTo(newEngine(t))
	equal(t, strings.Contains(s.want(`COMMIT`, "STREAM_EXPIRED").Error.Message, "Unless you have sent its COMMIT before"), true)
}

func TestNoStatementAfterAnUnansweredCommitIsToldOfARollback(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script(`BEGIN IMMEDIATE;` + increment)
	s.fork("").want(`COMMIT`, "")
	goOn := func(code, words string) {
		again := s.fork("")
		for _, sql := range []string{count, increment, `COMMIT`} {
			if got := again.want(sql, code).Error.Message; !strings.Contains(got, words) {
				t.Errorf("%s got %q", sql, got)
			}
		}
		again.script(`ROLLBACK`).want(count, "1")
		if got := s.fork("").send(execute(increment), closeStream)[0].Error.Message; !strings.Contains(got, words) {
			t.Errorf("a write that closes its stream got %q", got)
		}
	}
	goOn("OUTCOME_UNKNOWN", "may have committed")
	tn.moveTo(newEngine(t))
	goOn("STREAM_EXPIRED", "Unless you have sent its COMMIT before")
}

func TestAResendLeavesItsFirstSendsTransactionOpen(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		tn.stream().script(lineage)
		script := object{"type": "sequence", "sql": `BEGIN; PRAGMA defer_foreign_keys = on; INSERT INTO child VALUES (1); COMMIT`}
		s, start := tn.stream(), time.Now()
		for range 2 {
			s.baton, s.key = nil, "k"
			equal(t, s.send(script)[0].String(), "SQLITE_CONSTRAINT")
		}
		s.script(`INSERT INTO parent VALUES (1); COMMIT`)
		equal(t, time.Since(start), 0)
	})
}

func TestAResentStatementThatEndedItsTransactionGetsItsFirstAnswer(t *testing.T) {
	for _, begin := range []string{`BEGIN IMMEDIATE`, `BEGIN CONCURRENT`} {
		tn := newTenant(t, newEngine(t), bank)
		s := tn.stream().script(begin)
		var resent *stream
		for range 2 {
			resent = s.fork("k")
			resent.want(`INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`, "SQLITE_CONSTRAINT")
		}
		resent.key = ""
		wantLost(t, resent)
		equal(t, tn.Busy(), false)
	}
}

func TestAResentWriteThatItsRequestRolledBackGetsItsFirstAnswer(t *testing.T) {
	write := execute(`INSERT INTO accounts VALUES (99, random()) RETURNING *`)
	for _, begin := range []string{`BEGIN IMMEDIATE`, `BEGIN CONCURRENT`} {
		for _, requests := range [][]object{{write, execute(`ROLLBACK`)}, {write, execute(`ROLLBACK`), closeStream}} {
			onFakeTime(t, func(t *testing.T, tn *tenant) {
				tn.stream().script(bank)
				var earliest *stream
				for i := range 300 { // more than a tenant has room for
					s, key := tn.stream().script(begin).script(balances), fmt.Sprint(i)
					first := s.fork(key)
					equal(t, first.send(requests...)[0].String(), s.fork(key).send(requests...)[0].String())
					earliest = cmp.Or(earliest, first)
					time.Sleep(time.Millisecond)
				}
				earliest.want(`SELECT count(*) FROM accounts WHERE id = 99`, "0")
				equal(t, tn.Busy(), false) // so it may sleep
				for range 256 {
					tn.stream().script(`BEGIN`)
				}
			})
		}
	}
}

func TestAResendWhoseAnswerWasTooLargeToKeepFreesTheTurn(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream().script(`BEGIN IMMEDIATE`)
	s.fork("k").run(`SELECT zeroblob(2e6)`)
	s.fork("k").want(`SELECT zeroblob(2e6)`, "STREAM_EXPIRED")
	equal(t, tn.Busy(), false)
}

func TestAKeyedTransactionCanBeASavepoint(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	send := func(s *stream, key string, statements ...string) error {
		var requests []object
		for _, sql := range statements {
			requests = append(requests, execute(sql))
		}
		_, err := s.keyed(key, requests...)
		return err
	}
	for range 2 {
		must(t, send(tn.stream(), "whole", `SAVEPOINT a`, `SAVEPOINT a`, increment, `RELEASE a`, `RELEASE SAVEPOINT A`))
		s := tn.stream()
		must(t, send(s, "in parts", `SAVEPOINT a`, increment))
		if tn.Busy() {
			must(t, send(s, "in parts", `RELEASE a`))
		}
		tn.stream().want(count, "2")
	}
	is(t, send(tn.stream(), "two", `SAVEPOINT a`, increment, `RELEASE a`, `SAVEPOINT b`), engine.ErrBadRequest)
}

func TestAKeyedTransactionThatWasSilentCanRunAgain(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream()
		for _, silence := range []time.Duration{2 * time.Minute, 0} {
			s = tn.stream()
			_, err := s.keyed("k", execute(`BEGIN IMMEDIATE`), execute(`CREATE TEMP TABLE mine(a)`))
			must(t, err)
			time.Sleep(silence)
		}
		_, err := s.keyed("k", execute(increment), execute(`COMMIT`), closeStream)
		must(t, err)
		tn.stream().want(count, "1")
	})
}

func TestAClientThatMissedAnAnswerCanEndItsTransaction(t *testing.T) {
	for _, end := range []object{execute(`ROLLBACK`), closeStream} {
		tn := newTenant(t, newEngine(t), counter)
		s := tn.stream().script(`BEGIN IMMEDIATE`)
		s.fork("").want(increment, "")
		equal(t, s.send(end)[0].Error, nil)
		equal(t, tn.Busy(), false)
		tn.stream().want(count, "0")
	}
}

func TestAKeyedTransactionThatWasLostCanRunAgain(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	for _, want := range []string{"STREAM_EXPIRED", ""} {
		s := tn.stream()
		_, err := s.keyed("k", execute(`BEGIN IMMEDIATE`))
		must(t, err)
		if want != "" {
			tn.moveTo(newEngine(t))
		}
		results, err := s.keyed("k", execute(increment), execute(`COMMIT`), closeStream)
		must(t, err)
		equal(t, results[1].String(), want)
	}
	tn.stream().want(count, "1")
}

func TestTransactionsThatEndedThemselvesLeaveRoomForOthers(t *testing.T) {
	onFakeTime(t, func(_ *testing.T, tn *tenant) {
		tn.stream().script(bank)
		const breaks = `INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`
		var streams []*stream
		for range 300 {
			s := tn.stream().script(`BEGIN CONCURRENT`)
			streams = append(streams, s)
			for range 2 {
				s.fork("k").want(breaks, "SQLITE_CONSTRAINT")
			}
			time.Sleep(time.Millisecond)
		}
		streams[300-8].fork("k").want(breaks, "SQLITE_CONSTRAINT")
		streams[300-9].fork("k").want(breaks, "STREAM_EXPIRED")
		equal(t, tn.Busy(), false) // so it may sleep
		tn.stream().script(`BEGIN IMMEDIATE`).script(increment).script(`COMMIT`)
	})
}

func TestTransactionsThatEndedThemselvesLeaveTheirMemoryToOthers(t *testing.T) {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir(), BusyMemory: 32 << 20})
	must(t, err)
	t.Cleanup(e.Close)
	for range 40 {
		tn := newTenant(t, e, bank)
		for range 8 {
			s := tn.stream().script(`BEGIN CONCURRENT`).script(balances)
			s.want(`INSERT OR ROLLBACK INTO accounts VALUES (1, 0)`, "SQLITE_CONSTRAINT")
		}
	}
}

func TestADisownedBeginHoldsNobodyUpForLongUnlessItHasAClient(t *testing.T) {
	for _, story := range []string{"disown", "resend disown", "disown resend", "continue disown", "disown continue", "stranger"} {
		onFakeTime(t, func(t *testing.T, tn *tenant) {
			s := tn.stream()
			serve := func(req *engine.Request) []byte {
				answer, _, err := tn.Serve(t.Context(), req, nil)
				must(t, err)
				return answer
			}
			begin := s.body(execute(`BEGIN IMMEDIATE`))
			first := serve(tn.request("key", begin))
			_, err := s.take(first)
			must(t, err)
			for step := range strings.FieldsSeq(story) {
				switch step {
				case "resend":
					serve(tn.request("key", begin))
				case "continue":
					s.script(increment)
				default:
					req := tn.request("", hrana.Disown(sqlcall.Header{}, first, hungUp{}))
					req.ReadOnly = step == "stranger"
					serve(req)
				}
			}
			start := time.Now()
			tn.stream().script(increment)
			if waited := time.Since(start); waited < time.Second != (story == "disown") {
				t.Errorf("after %q the next write waited for %v", story, waited)
			}
			if story == "disown" {
				_, err = s.take(serve(tn.request("key", begin)))
				must(t, err)
				s.script(increment).want(`COMMIT`, "")
			}
		})
	}
}

func TestALateCopyOfABeginHoldsNobodyUpForLong(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		begin := func(key string) *stream {
			s := tn.stream()
			s.key = key
			s.send(execute(`BEGIN IMMEDIATE`))
			s.key = ""
			return s
		}
		waitBehind := func() time.Duration {
			start := time.Now()
			tn.stream().script(increment)
			return time.Since(start)
		}
		begin("k").script(increment + `; COMMIT`)
		begin("k")
		equal(t, waitBehind() < time.Second, true)

		begin("k").script(increment) // it has a client after all
		equal(t, waitBehind() >= 5*time.Second, true)
	})
}

package engine_test

import (
	"testing"

	"paddock/internal/base/hrana"
)

// refused has sql refused on its way to the writer, and returns the error that the client then sees.
func (s *stream) refused(sql string) string {
	answer, ok := hrana.Abort(s.body(execute(sql)), nil, false, hrana.Refusal{Code: "UNAVAILABLE", Message: "no writer"})
	if !ok {
		return "a status"
	}
	results, err := s.take(answer)
	must(s.tn.t, err)
	return results[0].String()
}

func TestARefusalAnywhereLosesTheTransaction(t *testing.T) {
	tn := newTenant(t, newEngine(t), counter)
	equal(t, tn.stream().script(count).refused(increment), "a status")
	s := tn.stream().script(`BEGIN;` + increment)
	equal(t, s.refused(increment), "STREAM_EXPIRED")
	equal(t, s.refused(`COMMIT`), "STREAM_EXPIRED")
	wantLost(t, s)
	equal(t, tn.Busy(), false)
	s.want(count, "0")
}

func TestARefusedRollbackEndsTheTransaction(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		s := tn.stream().script(`PRAGMA foreign_keys = off; BEGIN;` + increment)
		equal(t, s.refused(`ROLLBACK`), "")
		equal(t, s.refused(increment), "a status")
		s.want(`PRAGMA foreign_keys`, "0")
		s.want(count, "0")

		// With its temporary tables gone, the stream's statements could mean other tables.
		s = tn.stream().script(`CREATE TEMP TABLE counter(n); BEGIN`)
		equal(t, s.refused(`ROLLBACK`), "")
		s.want(increment, "STREAM_EXPIRED")
	})
}

// libsql-client-go sends a script so, inside the application's transaction too.
func TestARollbackThatTheClientAddsLosesTheTransaction(t *testing.T) {
	script := func(sql string) object {
		failed := object{"type": "not", "cond": object{"type": "ok", "step": 0}}
		return object{"type": "batch", "batch": object{"steps": []object{{"stmt": stmt(sql)}, {"stmt": stmt(`ROLLBACK`), "condition": failed}}}}
	}
	tn := newTenant(t, newEngine(t), counter+`CREATE TABLE child(parent REFERENCES child(id) DEFERRABLE INITIALLY DEFERRED, id INTEGER PRIMARY KEY)`)
	s := tn.stream().script(`BEGIN;` + increment)
	s.send(script(`SELECT nonsense`))
	s.send(script(increment))
	answer, _ := hrana.Abort(s.body(script(increment)), nil, false, hrana.Refusal{Code: "UNAVAILABLE"})
	_, err := s.take(answer)
	must(t, err)
	wantLost(t, s)
	s.want(count, "0")

	// Whoever sends COMMIT means to end the transaction.
	s.script(`BEGIN; INSERT INTO child VALUES (7, 1)`).send(script(`COMMIT`))
	s.want(`SELECT count(*) FROM child`, "0")
}

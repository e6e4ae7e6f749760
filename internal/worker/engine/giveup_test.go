package engine_test

import (
	"errors"
	"testing"

	"paddock/internal/base/hrana"
	"paddock/internal/worker/engine"
)

func TestOnlyTheLatestBatonRollsATransactionBack(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	tn := newTenant(t, e, `CREATE TABLE t(v)`)
	s := tn.stream().script(`CREATE TEMP TABLE mine(v); BEGIN; INSERT INTO t VALUES (1)`)
	stale := *s.baton
	s.want(`INSERT INTO t VALUES (2)`, "")
	_, name := hrana.CutName([]byte(stale))
	for baton, signed := range map[string]bool{stale: true, "+A" + (*s.baton)[2:20] + "/" + string(name): false, "!/" + string(name): false} {
		equal(t, e.Signed("acme", []byte(baton)), signed)
		equal(t, errors.Is(tn.RollBack(t.Context(), []byte(baton)), engine.ErrNotRolledBack), true)
	}
	equal(t, e.Signed("other", []byte(*s.baton)), false)
	s.want(`SELECT count(*) FROM t`, "2")

	must(t, tn.RollBack(t.Context(), []byte(*s.baton)))
	tn.stream().want(`INSERT INTO t VALUES (3) RETURNING (SELECT count(*) FROM t WHERE v < 3)`, "0")
	s.want(`COMMIT`, "STREAM_EXPIRED")
	s.want(`ROLLBACK`, "")
	s.want(`SELECT count(*) FROM mine`, "0")
}

func TestACommittedTransactionIsNotCalledRolledBack(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(v)`)
	s := tn.stream().script(`BEGIN; INSERT INTO t VALUES (1)`)
	baton := *s.baton
	s.want(`COMMIT`, "")
	equal(t, errors.Is(tn.RollBack(t.Context(), []byte(baton)), engine.ErrNotRolledBack), true)
}

// Names stand in URLs, and so in access logs.
func TestANameRunsNothingAndEndsOnlyATransactionOfTheSameRights(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE t(v)`)
	s := tn.stream().script(`BEGIN; INSERT INTO t VALUES (1)`)
	_, name := hrana.CutName([]byte(*s.baton))
	use := func(sign string, readOnly bool) {
		other := &stream{tn: tn, baton: new(sign + string(name)), readOnly: readOnly}
		_, err := other.try(execute(`COMMIT`))
		equal(t, errors.Is(err, engine.ErrBadRequest), true)
	}
	use("!/", true)
	use("+/", false)
	s.want(`SELECT count(*) FROM t`, "1")
	use("!/", false)
	s.want(`COMMIT`, "STREAM_EXPIRED")
	tn.stream().want(`SELECT count(*) FROM t`, "0")
}

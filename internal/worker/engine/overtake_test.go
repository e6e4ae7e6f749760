package engine_test

import (
	"testing"

	"paddock/internal/worker/engine"
)

func TestACommitOvertakesOnlyUnnoticed(t *testing.T) {
	atBank(t, func(t *testing.T, tn *tenant) {
		holder, other := tn.stream(), tn.stream()
		other.patience = -1
		holder.send(execute(`BEGIN IMMEDIATE`), execute(count))
		_, err := other.try(execute(increment))
		is(t, err, engine.ErrOverloaded)
		other.want(`INSERT INTO entries(memo) VALUES ('a') RETURNING id`, "1")
		holder.want(`INSERT INTO entries(memo) VALUES ('b') RETURNING id`, "2")
		holder.want(`COMMIT`, "")
		holder.want(count, "0")
	})
}

// This is why the design lost. In SQLite the insert would wait, and its row would survive.
func TestOvertakingLosesARowToAProgramThatTakesTheTurnAsALock(t *testing.T) {
	const entries = `SELECT count(*) FROM entries`
	atBank(t, func(_ *testing.T, tn *tenant) {
		archiver := tn.stream()
		archiver.send(execute(`BEGIN IMMEDIATE`), execute(count))
		tn.stream().want(entries, "0") // its copy, by another connection
		tn.stream().script(`INSERT INTO entries(memo) VALUES ('a')`)
		archiver.script(`DELETE FROM entries; COMMIT`).want(entries, "0")
	})
}

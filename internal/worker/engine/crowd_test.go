package engine_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

const crowdSchema = `
	CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance); INSERT INTO accounts SELECT value, 100 FROM generate_series(1, 60);
	CREATE TABLE entries(id INTEGER PRIMARY KEY AUTOINCREMENT, tag UNIQUE);
	CREATE TABLE lines(id INTEGER PRIMARY KEY, entry REFERENCES entries, tag); CREATE INDEX by_entry ON lines(entry);
	CREATE TABLE copies(id INTEGER PRIMARY KEY, balance); CREATE TABLE notes(tag PRIMARY KEY, body) WITHOUT ROWID;
	CREATE VIRTUAL TABLE search USING fts5(tag); CREATE VIRTUAL TABLE spans USING rtree(id, first, last)`

// Every kind of transaction at once, on real threads, with the tenant's setting and without.
func TestACrowdOfTransactionsKeepsTheBooks(t *testing.T) {
	tn := newTenant(t, newEngine(t), crowdSchema)
	var committed atomic.Int64
	var clients sync.WaitGroup
	for c := range 10 {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(c)))
			for i := range 60 {
				s := tn.stream()
				s.concurrent = c%2 == 0
				if transfer(t, s, random, fmt.Sprint("t", c, "_", i)) {
					committed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	tn.stream().want(`SELECT sum(balance), (SELECT count(*) FROM entries), (SELECT count(*) / 2 FROM lines JOIN entries e ON e.id = entry AND e.tag = lines.tag),
		(SELECT * FROM pragma_integrity_check) FROM accounts`, fmt.Sprintf("6000,%d,%[1]d,ok", committed.Load()))
	equal(t, committed.Load() > 60 && !tn.Busy(), true)
}

// transfer moves 1 between two accounts, books an entry with two lines, and says whether it committed.
func transfer(t *testing.T, s *stream, random *rand.Rand, tag string) bool {
	defer s.send(closeStream)
	conflicted := false
	do := func(sql string, args ...any) string {
		if conflicted {
			return ""
		}
		got := s.run(sql, args...)
		conflicted = got.Error != nil
		if conflicted && got.Error.Code != "SQLITE_BUSY" {
			t.Errorf("%s: %+v", sql, got.Error)
		}
		return got.String()
	}
	oneOf := func(sql ...string) string { return sql[random.IntN(len(sql))] }

	do(oneOf(`BEGIN`, `BEGIN IMMEDIATE`, `BEGIN CONCURRENT`, `BEGIN CONCURRENT`))
	from, to := 1+random.IntN(30), 31+random.IntN(30)
	balance := do(`SELECT balance FROM accounts WHERE id = ?`, from)
	entry := do(`INSERT INTO entries(tag) VALUES (?) RETURNING id`, tag)
	if random.IntN(3) == 0 {
		do(oneOf(`CREATE TABLE `+tag+`(a)`, `DELETE FROM copies`, `REPLACE INTO copies SELECT * FROM accounts`, `INSERT INTO search VALUES ('a')`,
			`INSERT INTO spans VALUES (NULL, 1, 2)`, `INSERT INTO notes VALUES (random(), zeroblob(9000))`, `DELETE FROM notes WHERE tag = (SELECT max(tag) FROM notes)`))
	}
	do(oneOf(`INSERT INTO lines(entry, tag) VALUES (?1 + 0, ?2), (?1 + 0, ?2)`,
		`INSERT INTO lines(entry, tag) SELECT (SELECT max(id) FROM entries), ?2 FROM generate_series(1, 2)`), entry, tag)
	do(`UPDATE accounts SET balance = ? - 1 WHERE id = ?`, balance, from)
	do(`UPDATE accounts SET balance = balance + 1 WHERE id = ?`, to)
	do(`COMMIT`)
	return !conflicted
}

package migrate

import (
	"testing"

	"paddock/api"
	"paddock/internal/base/lease"
)

// forgetting returns a database with that content, restored to it across more changes than its timeline keeps.
func forgetting(t *testing.T, p *Plan, content string) *database {
	db := newDatabase(t, content)
	db.at, db.txid = afterSteps(len(p.Steps)), 200
	restore := func(source lease.TXID) {
		then := p.Rewound(db.at, source, api.HeldRestore)
		db.commit(func(txid lease.TXID) Progress { return then.Restore(source, txid) })
	}
	for range maxEntries {
		restore(db.txid)
	}
	restore(100)
	db.catchUp(p)
	return db
}

// waits fails unless the database has run no step, and runs none until an operator says what it has.
func (db *database) waits(p *Plan) {
	db.Helper()
	db.catchUp(p)
	if _, err := p.Release(db.at, ""); api.CodeOf(err) != api.Conflict || db.at.Held() == "" || db.value("SELECT count(*) FROM t") != "0" {
		db.Fatalf("it is at %+v, and a plain release gives %v", db.at, err)
	}
}

func (db *database) runsAfter(p *Plan, has, want string) {
	db.Helper()
	db.note(p.Release(db.at, has))
	db.catchUp(p)
	if ran := db.value("SELECT group_concat(n, '') FROM t"); ran != want || db.at.Held() != "" {
		db.Errorf("after %s it ran %q, want %q, and is at %+v", has, ran, want, db.at)
	}
}

func TestOnlyAnOperatorSpeaksForForgottenContent(t *testing.T) {
	const prisma = `CREATE TABLE _prisma_migrations(migration_name, finished_at, rolled_back_at); INSERT INTO _prisma_migrations VALUES ('a', 1, NULL), ('b', 1, NULL);`
	contents := map[string]struct{ sql, has, runs string }{
		"a true list":    {listing("a", "b"), "b", "c"},
		"added rows":     {listing("a", "b", "c"), "a", "bc"},
		"only added":     {listing("a"), api.HasNone, "abc"},
		"no list":        {"CREATE TABLE t(n)", "b", "c"},
		"another tool's": {listing("a") + prisma, "a", "bc"},
	}
	for way, goes := range map[string]func(*database){
		"restored": func(*database) {},
		"copied":   func(db *database) { db.at = db.at.OfCopy() },
		"exported": func(db *database) {
			db.must(abc.RepairList(db.Query, db.at))
			db.note(abc.Imported(""))
		},
	} {
		for name, c := range contents {
			t.Run(way+" with "+name, func(t *testing.T) {
				db := forgetting(t, abc, c.sql)
				goes(db)
				db.waits(abc)
				db.runsAfter(abc, c.has, c.runs)
			})
		}
	}
}

// A file may list migrations that its cluster has yet to get.
func TestForgottenContentTakesNoLaterStepThatItMayHave(t *testing.T) {
	db := forgetting(t, new(Plan), listing("a", "b"))
	if db.at.Held() != "" {
		t.Errorf("with no migrations it is at %+v", db.at)
	}
	db.waits(abc)
	db.runsAfter(abc, "b", "c")

	first := &Plan{Steps: abc.Steps[:1]}
	db = forgetting(t, first, listing("a", "b"))
	db.runsAfter(first, "a", "")
	db.waits(abc)
	db.runsAfter(abc, "b", "c")

	db = forgetting(t, first, listing("a"))
	db.runsAfter(first, "a", "")
	db.catchUp(abc)
	if db.at.Level != 3 {
		t.Errorf("with no row beyond its release it is at %+v", db.at)
	}
}

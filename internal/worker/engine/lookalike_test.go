package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine/enginetest"
)

var lookAlikeSeeds = flag.Uint64("look-alikes", 120, "how many seeds TestLookAlikeTenantsBehaveLikePlainSQLite runs")

// In library, what a statement does to the virtual tables depends on the switches that it was compiled under.
const library = `
	CREATE TABLE folders(id INTEGER PRIMARY KEY, size CHECK (size < 7));
	CREATE TABLE notes(id INTEGER PRIMARY KEY, folder REFERENCES folders ON DELETE CASCADE, body, slot UNIQUE);
	CREATE TABLE pins(id INTEGER PRIMARY KEY, folder REFERENCES folders ON DELETE RESTRICT);
	CREATE TABLE log(what);
	CREATE VIRTUAL TABLE words USING fts5(body, content = notes, content_rowid = id);
	CREATE VIRTUAL TABLE boxes USING rtree_i32(id, low, high);
	CREATE TRIGGER added AFTER INSERT ON notes BEGIN
		INSERT INTO words(rowid, body) VALUES (new.id, new.body);
		INSERT INTO boxes SELECT new.id, new.id, new.id + 1 WHERE new.id NOT IN (SELECT id FROM boxes);
	END;
	CREATE TRIGGER removed AFTER DELETE ON notes BEGIN
		INSERT INTO words(words, rowid, body) VALUES ('delete', old.id, old.body);
		DELETE FROM boxes WHERE id = old.id;
	END;
	INSERT INTO folders SELECT value, 0 FROM generate_series(1, 8);
	INSERT INTO notes(folder, body, slot) SELECT 1 + value % 8, 'common w' || value, value FROM generate_series(1, 24);`

// Each ? gets a small number, so that all tenants send the same texts.
var (
	libraryAudit = []string{
		`SELECT * FROM folders ORDER BY id`, `SELECT * FROM notes ORDER BY id`, `SELECT folder FROM pins ORDER BY id`,
		`SELECT * FROM log ORDER BY rowid`, `SELECT * FROM boxes ORDER BY id`,
		`SELECT rowid, round(rank * 1e9) || '' FROM words('common') ORDER BY rowid`,
	}
	everyday = append([]string{
		`INSERT INTO notes(id, folder, body) VALUES ((SELECT max(id) + 1 FROM notes), ?, 'common common new')`, `INSERT INTO notes(id, folder, body) VALUES ((SELECT max(id) + 1 FROM notes), ?, 'common common new')`,
		`DELETE FROM folders WHERE id = ?`, `DELETE FROM folders WHERE id = ?`, `INSERT OR IGNORE INTO folders VALUES (?, 0)`,
		`INSERT OR IGNORE INTO folders VALUES (?, 0); INSERT INTO notes(id, folder, body) SELECT max(id) + 1, ?, 'common' FROM notes`,
		`UPDATE OR REPLACE notes SET slot = ? WHERE id = (SELECT max(id) FROM notes)`, `UPDATE OR REPLACE notes SET slot = ? WHERE id = ? + 8`, `UPDATE folders SET size = ? WHERE id = ?`,
		`SELECT count(*) FROM words('common')`, `SELECT count(*) FROM words('common')`, `SELECT id FROM notes WHERE body LIKE 'COMMON%'`,
	}, libraryAudit...)
	transactions = []string{`BEGIN`, `BEGIN IMMEDIATE`, `BEGIN CONCURRENT`, `COMMIT`, `COMMIT`, `ROLLBACK`, `ROLLBACK`}
	// A seed takes some of these, so that the statements of each meet often. Bars separate requests, and semicolons the statements of one.
	themes = [][]string{
		{`PRAGMA foreign_keys = off`, `PRAGMA foreign_keys = on`, `PRAGMA foreign_keys = off; DELETE FROM folders WHERE id = ?; PRAGMA foreign_keys = on`},
		{`PRAGMA recursive_triggers = on`, `PRAGMA recursive_triggers = off; UPDATE OR REPLACE notes SET slot = ? WHERE id = ? + 8; PRAGMA recursive_triggers = on`},
		switching("ignore_check_constraints", "case_sensitive_like", "reverse_unordered_selects", "automatic_index", "legacy_alter_table", "query_only"),
		transactions,
		append([]string{`SAVEPOINT a`, `RELEASE a`, `ROLLBACK TO a`}, transactions...),
		append([]string{
			`PRAGMA defer_foreign_keys = on; BEGIN; INSERT INTO pins(folder) VALUES (? + 2)`, `BEGIN; INSERT INTO pins(folder) VALUES (? + 2)`,
			`BEGIN; PRAGMA defer_foreign_keys = on; INSERT INTO pins(folder) VALUES (? + 2); ROLLBACK; BEGIN; INSERT INTO pins(folder) VALUES (? + 2)`,
			`DELETE FROM pins`,
		}, transactions...),
		append([]string{
			`CREATE TEMP TABLE log(what)`, `BEGIN; DROP TABLE temp.log | INSERT INTO log VALUES (?)`,
			`CREATE TEMP TABLE log(what) | BEGIN; DROP TABLE temp.log | INSERT INTO log VALUES (?) | ROLLBACK | INSERT INTO log VALUES (?)`, `INSERT INTO log VALUES (?)`, `INSERT INTO log VALUES (?)`,
			`BEGIN; CREATE TEMP TRIGGER traced AFTER UPDATE ON main.folders BEGIN INSERT INTO log VALUES ('traced') /**/;END | UPDATE folders SET size = ? WHERE id = ?`,
			`DROP TRIGGER temp.traced`, `UPDATE folders SET size = ? WHERE id = ?`,
		}, transactions...),
		append([]string{
			`BEGIN; CREATE VIRTUAL TABLE temp.drafts USING fts5(body); INSERT INTO drafts VALUES ('common')`,
			`INSERT INTO drafts VALUES ('common')`, `SELECT count(*) FROM drafts('common')`, `DROP TABLE drafts`,
		}, transactions...),
		append([]string{
			`INSERT OR ROLLBACK INTO folders VALUES (?, 0)`, `INSERT INTO boxes VALUES (100 + ?, 1, 2), (100 + ?, 1, 2)`,
			tooBig, cancel, cancelledQuery,
		}, transactions...),
		{rerank, undoneRerank},
	}
)

// These need more of the test than sending them.
const (
	tooBig         = `INSERT INTO main.log VALUES (randomblob(2e9))`
	cancel         = `an operator cancels`
	cancelledQuery = endless + `SELECT max(i) FROM n`
	rerank         = `INSERT INTO words(words, rank) VALUES ('rank', 'bm25(' || ? || ')')`
	undoneRerank   = `BEGIN; ` + rerank + `; ROLLBACK`
)

func switching(pragmas ...string) (statements []string) {
	for _, name := range pragmas {
		statements = append(statements, "PRAGMA "+name+" = on", "PRAGMA "+name+" = off")
	}
	return statements
}

// Tenants of one schema share connections and statements. Whatever their switches, temporary objects, rollbacks,
// limits and cancels, each must answer as a plain SQLite database of its own does.
func TestLookAlikeTenantsBehaveLikePlainSQLite(t *testing.T) {
	compareLookAlikes(t, *lookAlikeSeeds, 0)
}

// Nor may they notice a neighbour's malformed statements, whether it runs or describes them.
func TestLookAlikeTenantsIgnoreANeighboursMalformedSQL(t *testing.T) {
	compareLookAlikes(t, *lookAlikeSeeds/10, 2)
}

// compareLookAlikes has a neighbour send so many mutated statements before each step.
func compareLookAlikes(t *testing.T, seeds uint64, mutations int) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, e := rand.New(rand.NewPCG(seed, 0)), newEngine(t)
			var all []*lookAlike
			for i := range 3 {
				l := &lookAlike{twin: twin{tenant: newTenant(t, e, strings.Repeat(ownTable(i), i/2)+shifted(i, library)), plain: enginetest.NewPlain(t)}, random: random}
				l.plain.Exec(library)
				l.client = l.stream()
				all = append(all, l)
			}
			unusual := slices.Concat(themes[seed%uint64(len(themes))], themes[random.IntN(len(themes))])
			l, vandal := all[0], (*tenant)(nil)
			if mutations > 0 {
				vandal = newTenant(t, e, library)
			}
			for step := range 200 {
				for range mutations {
					sql := mutated(random)
					vandal.stream().send([]object{execute(sql), {"type": "describe", "sql": sql}}[random.IntN(2)], closeStream)
				}
				if random.IntN(8) == 0 {
					l = all[random.IntN(len(all))]
				}
				// What is left behind shows in calm spells, since many an unusual statement clears it away.
				switch dice, calm := random.IntN(30), step/20%2 == 1; {
				case dice == 0:
					l.reconnect()
				case dice == 1:
					l.tune()
				case dice < 20 && !calm:
					l.do(unusual[random.IntN(len(unusual))])
				default:
					l.do(everyday[random.IntN(len(everyday))])
				}
			}
			for _, l := range all {
				l.reconnect()
				l.moveTo(newEngine(t))
				l.compare(strings.Join(libraryAudit, "; ") + `; PRAGMA foreign_key_check; PRAGMA integrity_check`)
			}
		})
	}
}

// mutated returns a statement that is most likely malformed, with pieces that SQLite would act on if it came to read them otherwise.
func mutated(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	setting := pick("foreign_keys(0)", "ignore_check_constraints(1)", "case_sensitive_like(1)", "recursive_triggers=1", "query_only=1", "writable_schema(1)")
	sound := pick(pick(everyday...), pick(transactions...), "PRAGMA "+setting, "DELETE FROM log", "UPDATE log SET what=1")
	words := strings.Fields(strings.ReplaceAll(sound, "?", "1"))
	at := random.IntN(len(words))
	piece := pick(setting, setting, "PRAGMA "+setting, pick("main", "temp", "EXPLAIN", "'", `"`, "(", ")", "$a(')", "/*", "--", "\x00", ""))
	words[at] = piece + pick(".", ".", ";", " ") + pick(words[at], words[at], "")
	return strings.Join(words, " ") + pick("", " LIMIT 1", " RETURNING * ORDER BY 1 LIMIT 1")
}

type lookAlike struct {
	twin
	random *rand.Rand
}

// tune sets one of the PRAGMAs that do nothing here.
func (l *lookAlike) tune() {
	name := unlikePlain[l.random.IntN(len(unlikePlain))]
	if name != "defer_foreign_keys" {
		l.client.run(fmt.Sprintf("PRAGMA %s = %d", name, l.random.IntN(2)))
	}
}

func (l *lookAlike) do(what string) {
	switch what {
	case cancel:
		l.Activity(api.Cancel{All: true})
		l.lose()
	case cancelledQuery:
		if !l.lost {
			l.client.wantCancelled(cancelledQuery)
			l.lose()
		}
	case tooBig:
		if queryOnly, _ := l.plain.Run(`PRAGMA query_only`); !l.lost && queryOnly == "0" {
			l.client.want(tooBig, "SQLITE_TOOBIG")
			l.lose()
		}
	case rerank, undoneRerank: // a plain connection keeps a rank that was rolled back
		l.reconnect()
		l.compare(what)
		l.reconnect()
	case `PRAGMA case_sensitive_like = on`, `PRAGMA case_sensitive_like = off`, `BEGIN IMMEDIATE`:
		// In a transaction, an R*Tree's open node makes plain SQLite ignore the PRAGMA. The BEGIN has two ways to fail.
		if !l.plain.InTransaction() {
			l.compare(what)
		}
	default:
		for request := range strings.SplitSeq(what, " | ") {
			l.compare(request)
		}
	}
}

// compare sends statements in one request.
func (l *lookAlike) compare(script string) {
	statements := strings.Split(script, "; ")
	args := make([][]any, len(statements))
	for i, sql := range statements {
		for range strings.Count(sql, "?") {
			args[i] = append(args[i], 1+l.random.IntN(8))
		}
	}
	l.request(statements, args...)
}

// wantCancelled runs an endless statement, and cancels everything as soon as an operator can see it.
func (s *stream) wantCancelled(sql string) {
	s.tn.t.Helper()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for !slices.ContainsFunc(s.tn.Activity(api.Cancel{}).Running, func(r api.Running) bool { return r.SQL != "" }) {
			time.Sleep(time.Millisecond)
		}
		s.tn.Activity(api.Cancel{All: true})
	}()
	s.want(sql, "SQLITE_INTERRUPT")
	<-done
}

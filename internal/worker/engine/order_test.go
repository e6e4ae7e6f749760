package engine_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
)

const (
	journal = `CREATE TABLE posts(id INTEGER PRIMARY KEY AUTOINCREMENT, memo UNIQUE, account, previous, latest DEFAULT 1);
		CREATE INDEX by_account ON posts(account);
		CREATE TABLE items(id INTEGER PRIMARY KEY, post REFERENCES posts, memo); CREATE INDEX by_post ON items(post);
		CREATE TABLE tags(account, post, PRIMARY KEY (account, post)) WITHOUT ROWID;
		CREATE VIRTUAL TABLE words USING fts5(memo);
		CREATE TABLE calls(n, account, memo, a, b, c, d); INSERT INTO calls(n) VALUES (0);
		CREATE VIEW newest AS SELECT memo FROM posts ORDER BY id DESC LIMIT 1;`
	// catchUp changes nothing, but takes the turn.
	catchUp = `CREATE TABLE IF NOT EXISTS posts(id)`
	// ownPost is the id of the transaction's post, as its client would send it.
	ownPost = `(SELECT id FROM posts WHERE memo = '@')`
)

// In these, # is an account and @ is the transaction's memo. None shows an id, so they can be compared with SQLite's.
var orderStatements = []string{
	catchUp,
	`INSERT INTO items(post, memo) VALUES (` + ownPost + `, '@')`,
	`INSERT OR IGNORE INTO tags VALUES (#, ` + ownPost + `)`,
	`INSERT OR REPLACE INTO words(rowid, memo) VALUES (` + ownPost + `, '@')`,
	`SELECT memo FROM posts WHERE id = ` + ownPost,
	`SELECT memo FROM items WHERE post = ` + ownPost,
	`SELECT memo FROM newest`,
	`SELECT memo FROM posts ORDER BY id LIMIT 1`,
	`SELECT memo FROM posts WHERE id = (SELECT max(id) FROM posts)`,
	`SELECT memo FROM posts WHERE id = (SELECT seq FROM sqlite_sequence WHERE name = 'posts')`,
	`SELECT memo FROM posts WHERE id < ` + ownPost + ` ORDER BY id DESC LIMIT 1`,
	`SELECT count(*) FROM posts WHERE id <= ` + ownPost,
	`SELECT memo FROM posts WHERE account = # ORDER BY id LIMIT 1`,
	`SELECT memo FROM posts WHERE account = # ORDER BY id DESC LIMIT 1`,
	`SELECT memo FROM posts WHERE id = (SELECT rowid FROM words ORDER BY rowid DESC LIMIT 1)`,
	`UPDATE posts SET latest = 0 WHERE id < ` + ownPost,
	`UPDATE posts SET previous = (SELECT memo FROM posts AS p WHERE p.account = posts.account AND p.id < posts.id ORDER BY id DESC LIMIT 1) WHERE memo = '@'`,
	`UPDATE posts SET latest = latest WHERE memo = '@' RETURNING (SELECT memo FROM newest)`,
	`INSERT INTO mine SELECT max(id) FROM posts`,
	`INSERT INTO items(post, memo) SELECT max(id), '@' FROM posts`,
	`INSERT OR IGNORE INTO tags VALUES (#, ` + ownPost + `); SELECT memo FROM posts WHERE id = (SELECT max(post) FROM tags)`,
	`INSERT INTO items(post, memo) VALUES (` + ownPost + `, '@'); SELECT memo FROM items ORDER BY post DESC, memo LIMIT 1`,
}

var orderAudit = []string{
	`SELECT memo, account, previous, latest FROM posts ORDER BY memo`,
	`SELECT i.memo, p.memo FROM items AS i JOIN posts AS p ON p.id = post ORDER BY 1, 2`,
	`SELECT memo FROM mine JOIN posts USING (id) ORDER BY 1`,
	`SELECT memo FROM words ORDER BY 1`,
}

// copyJournal gives plain the tenant's rows, with their ids.
func copyJournal(tn *tenant, plain *enginetest.Plain) {
	plain.Exec(`DELETE FROM items; DELETE FROM posts; DELETE FROM tags; DELETE FROM words; DELETE FROM sqlite_sequence`)
	for _, query := range []string{
		`SELECT format('INSERT INTO posts VALUES (%d, %Q, %d, %Q, %d)', id, memo, account, previous, latest) FROM posts`,
		`SELECT format('INSERT INTO items VALUES (%d, %d, %Q)', id, post, memo) FROM items`,
		`SELECT format('REPLACE INTO calls(rowid, n) VALUES (1, %d)', n) FROM calls`,
		`SELECT format('INSERT INTO tags VALUES (%d, %d)', account, post) FROM tags`,
		`SELECT format('INSERT INTO words(rowid, memo) VALUES (%d, %Q)', rowid, memo) FROM words`,
	} {
		plain.Exec(tn.stream().run(query).String() + `;`)
	}
}

// A mix is what the transactions of one run do. A few kinds of statement in each run let many of them commit.
type mix struct {
	schema, opening string
	kinds           []string
}

const addPost = `INSERT INTO posts(memo, account) VALUES ('@', #)`

// blindMix has writes with no subquery. They are in triggers, which hide their counts, so only a watch on the order can stop them.
func blindMix(rt *rapid.T) mix {
	pick := func(from ...string) string { return rapid.SampledFrom(from).Draw(rt, "part") }
	m := mix{schema: strings.Replace(journal, "AUTOINCREMENT", pick("AUTOINCREMENT", ""), 1)}
	m.schema = strings.Replace(m.schema, "posts(account)", pick("posts(account, latest)", "posts(account, previous, latest DESC)", "posts(account)"), 1)
	hide := func(column, sql string) string {
		m.schema += fmt.Sprintf(`CREATE TRIGGER on_%s AFTER UPDATE OF %[1]s ON calls BEGIN %s; END;`,
			column, strings.NewReplacer(`'@'`, `new.memo`, `#`, `new.account`).Replace(sql))
		return `UPDATE calls SET n = n + 1, account = #, memo = '@', ` + column + ` = 1`
	}
	const (
		upsert  = `INSERT INTO posts(memo, account) VALUES ('shared' || (new.n / 8), #) ON CONFLICT DO UPDATE SET `
		oddPost = `INSERT OR IGNORE INTO posts(memo, account) SELECT '@' || new.n, # WHERE new.n % 2` // perhaps in only one of two runs
		addWord = `INSERT OR REPLACE INTO words(rowid, memo) VALUES (last_insert_rowid(), 'w')`
	)
	where := func() string {
		return pick(` WHERE account = #`, ` WHERE account IN (1, 2)`, ` WHERE account = # AND latest = 1`)
	}
	rewrite := func() string {
		return `UPDATE posts SET ` + pick(`latest = 0`, `latest = latest`, `account = 3 - account`) + where()
	}
	byOrder := func() string {
		set, order := pick(`previous = '@'`, `latest = latest + 2`), pick(`+id <`, `id <`, `+id >`)+` last_insert_rowid()`
		return pick(`UPDATE posts SET `+set+where()+` AND `+order, `DELETE FROM posts`+where()+` AND `+order, upsert+set+` WHERE `+order,
			`UPDATE words SET memo = 'w ' || '@' WHERE words MATCH 'w' AND +rowid < last_insert_rowid()`)
	}
	m.opening = hide("a", pick(rewrite(), oddPost, upsert+`latest = 0`)) + `; ` + addPost + pick(``, `; `+addWord)
	m.kinds = []string{hide("b", byOrder()), hide("c", byOrder()), pick(hide("d", pick(rewrite(), oddPost)), rewrite())}
	return m
}

// A transaction that commits has answered and written as SQLite would have, which gives new rows the highest rowids.
func TestTransactionsWithNewRowIDsAreSerializable(t *testing.T) {
	devtest.Long(t)
	t.Run("with queries", func(t *testing.T) {
		checkSerializable(t, func(rt *rapid.T) mix {
			return mix{journal, addPost, rapid.Permutation(orderStatements).Draw(rt, "kinds")[:3]}
		})
	})
	t.Run("with blind writes", func(t *testing.T) { checkSerializable(t, blindMix) })
}

func checkSerializable(t *testing.T, draw func(*rapid.T) mix) {
	const temp = `CREATE TEMP TABLE mine(id)`
	e := newEngine(t)
	rapid.Check(t, func(rt *rapid.T) {
		m := draw(rt)
		tn, plain := newTenant(t, e, m.schema), enginetest.NewPlain(t)
		tn.t = rt
		defer tn.Close()
		plain.Exec(m.schema)
		kinds := append([]string{catchUp, `COMMIT`, `COMMIT`}, m.kinds...)
		var open [3]struct {
			*stream
			memo string
			said [][2]string
		}
		for i := range open {
			open[i].stream = tn.stream().script(temp)
			open[i].patience = -1
		}
		for i := range 60 {
			tx := &open[rapid.IntRange(0, len(open)-1).Draw(rt, "client")]
			script := rapid.SampledFrom(kinds).Draw(rt, "statement")
			if tx.said == nil {
				tx.script(`BEGIN CONCURRENT; DELETE FROM mine`)
				tx.memo, script = fmt.Sprint("m", i, "."), m.opening
			}
			script = strings.NewReplacer("@", tx.memo, "#", fmt.Sprint(rapid.IntRange(1, 2).Draw(rt, "account"))).Replace(script)
			if script == `COMMIT` {
				copyJournal(tn, plain)
			}
			for sql := range strings.SplitSeq(script, "; ") {
				got, err := tx.try(execute(sql))
				if errors.Is(err, engine.ErrOverloaded) { // another has caught up
					break
				}
				must(rt, err)
				if got[0].Error != nil {
					equal(rt, got[0].Error.Extended, "SQLITE_BUSY_SNAPSHOT")
				} else if tx.said = append(tx.said, [2]string{sql, got[0].String()}); sql != `COMMIT` {
					continue
				} else {
					plain.Reconnect()
					plain.Exec(temp + `; BEGIN`)
					for _, step := range tx.said {
						must(rt, plain.Agrees(step[0], step[1]))
					}
					for _, query := range orderAudit {
						must(rt, plain.Agrees(query, tx.run(query).String()))
					}
				}
				tx.run(`ROLLBACK`)
				tx.said = nil
				break
			}
			if other := tn.stream(); i%10 == 0 {
				other.patience = -1
				_, _ = other.try(execute(`INSERT INTO posts(memo, account) VALUES (?, 1)`, fmt.Sprint("o", i)))
			}
		}
	})
}

// overtaken returns a transaction whose post 2, with its items, is below another's that has committed.
func overtaken(tn *tenant, schema string) *stream {
	const post = `INSERT INTO posts(memo, account) VALUES ('%s', %d); INSERT INTO items(post) VALUES (%d), (%[3]d)`
	s := tn.stream().script(journal + schema + fmt.Sprintf(post, "old", 1, 1)).script(`BEGIN CONCURRENT`).script(fmt.Sprintf(post, "mine", 1, 2))
	tn.stream().script(fmt.Sprintf(post, "theirs", 2, 3))
	return s
}

func TestAnOvertakenTransactionCanLookUpItsRows(t *testing.T) {
	for _, first := range []string{`SELECT 1`, catchUp} {
		atBank(t, func(_ *testing.T, tn *tenant) {
			s := overtaken(tn, ``).script(first)
			s.want(`SELECT memo FROM posts WHERE id = 2 LIMIT 1`, "mine")
			s.want(`SELECT id FROM posts WHERE memo = 'mine'`, "2")
			s.want(`SELECT id FROM items WHERE post IN (2) ORDER BY id`, "3;4")
			s.want(`SELECT group_concat(memo) FROM posts WHERE account = 1`, "old,mine")
			s.want(`UPDATE posts SET latest = 0 WHERE id = 2 RETURNING memo`, "mine")
			s.want(`INSERT INTO tags VALUES (1, 2), (2, 2)`, "")
			s.want(`SELECT account FROM tags WHERE account = 1`, "1")
			s.want(balances, "10,10,10")
			s.want(`COMMIT`, "")
		})
	}
}

func TestAnOvertakenTransactionCantGoByTheOrderOfRowIDs(t *testing.T) {
	for _, sql := range []string{
		`SELECT max(id) FROM posts`,
		`SELECT id FROM posts WHERE id < 1e30 ORDER BY id DESC`,
		`SELECT id FROM posts WHERE account = 2`,
		`SELECT max(post) FROM items`,
		`SELECT seq FROM sqlite_sequence`,
		`UPDATE items SET post = 1 WHERE +id < 4`,
		`DELETE FROM items WHERE +id < 4`,
		`UPDATE posts SET memo = 'old' WHERE id > 2`, // fails by itself
		`SELECT memo FROM posts WHERE id = 3`,
		`INSERT INTO posts(memo) VALUES ('theirs') ON CONFLICT DO UPDATE SET latest = 0 WHERE id < 2`,
		`DELETE FROM words WHERE words MATCH 'a' AND rowid < 2`,
		`DROP TABLE tags`, // which may move a root page
		`CREATE TABLE copied AS SELECT max(id) FROM posts`,
	} {
		t.Run(sql, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) { overtaken(tn, ``).script(catchUp).wantConflict(sql) })
		})
	}
	t.Run("in a copy of a whole table, which SQLite makes without a SELECT", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			overtaken(tn, `CREATE TABLE copied(name, seq);`).script(catchUp).wantConflict(`INSERT INTO copied SELECT * FROM sqlite_sequence`)
		})
	})
	t.Run("in a table without rowids", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			overtaken(tn, ``).script(catchUp + `; INSERT INTO tags VALUES (1, 2)`).wantConflict(`SELECT max(post) FROM tags`)
		})
	})
	t.Run("in one that got its row by a REPLACE with a trigger", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			s := overtaken(tn, `CREATE TRIGGER t BEFORE INSERT ON tags BEGIN SELECT 1; END; CREATE UNIQUE INDEX one ON tags(post);`)
			s.script(catchUp + `; REPLACE INTO tags VALUES (1, 2)`).wantConflict(`SELECT max(post) FROM tags`)
		})
	})
	for name, before := range map[string]string{
		"after it has updated the other's row": `UPDATE posts SET account = 1 WHERE account = 2`,
		"among its own rows":                   `INSERT INTO posts(account) SELECT 1 WHERE new.n = 2`,
	} {
		t.Run(name, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) {
				tn.stream().script(journal + `CREATE TRIGGER t AFTER UPDATE OF a ON calls BEGIN ` + before + `; END`)
				s := tn.concurrent().script(`UPDATE calls SET n = n + 1, a = 1; INSERT INTO posts(account) VALUES (1);
					UPDATE posts SET latest = 0 WHERE account = 1 AND +id < last_insert_rowid()`)
				tn.stream().script(`UPDATE calls SET n = n + 1; INSERT INTO posts(account) VALUES (2)`)
				s.wantConflict(`COMMIT`)
			})
		})
	}
	for _, sql := range []string{`SELECT * FROM counted`, `UPDATE counted SET seq = 0`} {
		t.Run(sql, func(t *testing.T) {
			atBank(t, func(_ *testing.T, tn *tenant) {
				overtaken(tn, `CREATE VIEW counted AS SELECT seq FROM sqlite_sequence;
					CREATE TRIGGER t INSTEAD OF UPDATE ON counted BEGIN SELECT 1; END;`).script(catchUp).wantConflict(sql)
			})
		})
	}
	t.Run("in a trigger", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			overtaken(tn, `CREATE TRIGGER t AFTER INSERT ON posts BEGIN UPDATE posts SET latest = 0 WHERE id < new.id; END;`).wantConflict(`COMMIT`)
		})
	})
	t.Run("into a temporary table", func(t *testing.T) {
		atBank(t, func(_ *testing.T, tn *tenant) {
			s := overtaken(tn, `CREATE TEMP TABLE mine(id); CREATE TRIGGER t AFTER INSERT ON posts BEGIN UPDATE counter SET n = max(n, new.id); END;`)
			s.script(`INSERT INTO mine SELECT n FROM counter`).wantConflict(`COMMIT`)
			s.send(closeStream)
		})
	})
}

func TestClientsThatReadBackTheHighestIDGetTheirOwn(t *testing.T) {
	onFakeTime(t, func(t *testing.T, tn *tenant) {
		tn.stream().script(journal)
		var clients sync.WaitGroup
		for who := range 4 {
			clients.Go(func() {
				conflicts := 0
				for range 50 {
					s := tn.stream()
					s.concurrent = true
					s.script(`BEGIN IMMEDIATE`).run(`INSERT INTO posts(account) VALUES (?)`, who)
					time.Sleep(time.Duration(1+2*who) * time.Millisecond)
					s.run(`INSERT INTO items(post, memo) VALUES (?, ?)`, s.run(`SELECT max(id) FROM posts`).String(), who)
					if s.send(execute(`COMMIT`), closeStream)[0].Error != nil {
						conflicts++
					}
				}
				if conflicts > 15 {
					t.Errorf("%d conflicts", conflicts)
				}
			})
		}
		clients.Wait()
		tn.stream().want(`SELECT count(*) FROM items JOIN posts ON posts.id = post WHERE items.memo <> account`, "0")
	})
}

package engine_test

import (
	"strings"
	"testing"

	"paddock/internal/base/rights"
	"paddock/internal/worker/engine"
)

func TestAPragmaThatFailedHasNoEffectWhenItsTransactionRunsAgain(t *testing.T) {
	t.Parallel()
	for _, failing := range []object{
		sequence("PRAGMA ignore_check_constraints=ON; UPDATE account SET balance = 100; COMMIT"),
		execute("PRAGMA ignore_check_constraints=ON", 1), // it has no parameter
	} {
		tn := newTenant(t, newEngine(t), `CREATE TABLE account(balance CHECK (balance >= 0)); INSERT INTO account VALUES (100)`)
		s := tn.stock()
		s.want("BEGIN CONCURRENT", "")
		equal(t, s.send(failing)[0].Error != nil, true)
		s.want("UPDATE account SET balance = balance - 80", "")
		tn.stream().want("UPDATE account SET balance = balance - 70", "")
		s.want("COMMIT", "SQLITE_BUSY")
		tn.stream().want("SELECT balance FROM account", "30")
	}
}

func TestACursorsBatonHasTheSwitchesOfItsLastStep(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"", ";", "/* */ ; -- \n;"} {
		tn := newTenant(t, newEngine(t), booksSchema)
		s := &stream{tn: tn, rights: rights.NoSchema}
		body := object{"batch": object{"steps": []object{
			{"stmt": stmt(`SELECT value FROM generate_series(1, 20000)`)}, {"stmt": stmt(before + keysOff)}, {"stmt": stmt("BEGIN")},
		}}}
		_, err := s.cursor(t, body)
		must(t, err)
		s.want(`INSERT INTO entries(account, amount) VALUES (99, 1)`, "SQLITE_AUTH")
		s.want(`PRAGMA foreign_keys`, "0")
	}
}

const guardedSchema = `
	CREATE TABLE posted(id INTEGER PRIMARY KEY, cents);
	CREATE TABLE numbered(id INTEGER PRIMARY KEY, number UNIQUE, cents);
	CREATE INDEX by_cents ON numbered(cents);
	CREATE TABLE keyed(id PRIMARY KEY ON CONFLICT REPLACE, cents) WITHOUT ROWID;
	CREATE TABLE drafts(id INTEGER PRIMARY KEY, cents);
	CREATE TABLE total(cents NOT NULL DEFAULT 0 CHECK (cents >= 0));
	CREATE TABLE latest(id INTEGER PRIMARY KEY, draft);
	INSERT INTO posted VALUES (1, 100); INSERT INTO numbered VALUES (1, 1, 100), (2, 2, 100); INSERT INTO keyed VALUES (1, 100);
	INSERT INTO drafts VALUES (1, 100); INSERT INTO total VALUES (100); INSERT INTO latest VALUES (1, 1);
	CREATE TRIGGER a BEFORE DELETE ON posted BEGIN SELECT RAISE(ABORT, 'posted'); END;
	CREATE TRIGGER b AFTER DELETE ON numbered BEGIN SELECT RAISE(ABORT, 'posted'); END;
	CREATE TRIGGER c BEFORE DELETE ON keyed BEGIN SELECT RAISE(ABORT, 'posted'); END;
	CREATE TRIGGER d AFTER INSERT ON drafts BEGIN UPDATE total SET cents = cents + new.cents; REPLACE INTO latest VALUES (1, new.id); END;
	CREATE TRIGGER e AFTER DELETE ON latest BEGIN SELECT 1; END;
	CREATE TABLE orders(id INTEGER PRIMARY KEY, cents);
	CREATE TABLE inbox(id INTEGER PRIMARY KEY, cents);
	CREATE TRIGGER f AFTER INSERT ON orders BEGIN INSERT INTO posted VALUES (new.id, new.cents); END;
	CREATE TRIGGER g AFTER INSERT ON inbox BEGIN INSERT INTO orders VALUES (new.id, new.cents); END;
	CREATE VIEW api AS SELECT * FROM keyed;
	CREATE TRIGGER h INSTEAD OF INSERT ON api BEGIN INSERT INTO keyed VALUES (new.id, new.cents); END;`

const guardedState = `SELECT (SELECT group_concat(id || ':' || cents) FROM posted), (SELECT group_concat(id || ':' || cents) FROM numbered),
	(SELECT group_concat(id || ':' || cents) FROM keyed), (SELECT count(*) FROM drafts), cents, integrity_check FROM total, pragma_integrity_check`

// A full token runs each statement first, so that it is prepared, and again afterwards.
func TestNoPolicyOnConflictsTakesALimitedTokenAroundATrigger(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), guardedSchema)
	before := tn.stream().run(guardedState).told()
	const silent = "without firing its DELETE triggers"
	for sql, want := range map[string]string{
		`REPLACE INTO posted VALUES (1, 5)`:                                            silent,
		`INSERT OR REPLACE INTO posted VALUES (2, 5), (1, 5) RETURNING id`:             silent,
		`REPLACE INTO posted SELECT * FROM latest`:                                     silent,
		`REPLACE INTO numbered VALUES (1, 7, 5)`:                                       silent,
		`REPLACE INTO numbered VALUES (7, 1, 5)`:                                       silent,
		`REPLACE INTO numbered VALUES (7, 1, 5) ON CONFLICT (id) DO UPDATE SET id = 8`: silent,
		`UPDATE OR REPLACE numbered SET number = 1 WHERE id = 2`:                       silent,
		`UPDATE OR REPLACE numbered SET id = 1 WHERE id = 2`:                           silent,
		`REPLACE INTO drafts VALUES (1, 2)`:                                            silent,
		`REPLACE INTO orders VALUES (1, 5)`:                                            silent,
		`REPLACE INTO inbox VALUES (1, 5)`:                                             silent,
		`INSERT INTO api VALUES (1, 5)`:                                                silent,
		`INSERT INTO keyed VALUES (1, 5)`:                                              silent,
		`INSERT OR IGNORE INTO drafts VALUES (2, -500)`:                                "CHECK constraint failed",
		`INSERT OR FAIL INTO drafts VALUES (2, -500)`:                                  "CHECK constraint failed",
		`INSERT OR REPLACE INTO drafts VALUES (2, NULL)`:                               "NOT NULL constraint failed",
	} {
		full, limited := tn.stream(), &stream{tn: tn, rights: rights.NoSchema}
		for range 2 {
			full.want("BEGIN IMMEDIATE", "")
			if got := full.run(sql); full.run(guardedState).told() == before {
				t.Errorf("with all rights, %s gave %q and changed nothing", sql, got.told())
			}
			full.want("ROLLBACK", "")
			limited.want("BEGIN IMMEDIATE", "")
			if got := limited.run(sql).told(); !strings.Contains(got, want) {
				t.Errorf("%s gave %q", sql, got)
			}
			limited.want("COMMIT", "")
			equal(t, tn.stream().run(guardedState).told(), before)
		}
	}
}

// One statement fires the trigger "record" under both the schema's REPLACE and the sender's, in either order.
func TestASendersReplaceIsToldFromTheSchemasInOneTrigger(t *testing.T) {
	t.Parallel()
	const clean, post = `DELETE FROM drafts WHERE id = new.id;`, `INSERT INTO events VALUES (new.id, new.cents);`
	for _, steps := range []string{clean + post, post + clean} {
		tn := newTenant(t, newEngine(t), `
			CREATE TABLE orders(id INTEGER PRIMARY KEY, cents);
			CREATE TABLE drafts(id);
			CREATE TABLE events(ref, cents);
			CREATE TABLE ledger(ref UNIQUE, cents);
			INSERT INTO ledger VALUES (1, 100), ('draft 2', 100);
			INSERT INTO drafts VALUES (2);
			CREATE TRIGGER keep BEFORE DELETE ON ledger BEGIN SELECT RAISE(ABORT, 'posted'); END;
			CREATE TRIGGER record AFTER INSERT ON events BEGIN INSERT INTO ledger VALUES (new.ref, new.cents); END;
			CREATE TRIGGER dropped AFTER DELETE ON drafts BEGIN REPLACE INTO events VALUES ('draft ' || old.id, 0); END;
			CREATE TRIGGER ordered AFTER INSERT ON orders BEGIN `+steps+` END`)
		s := &stream{tn: tn, rights: rights.NoSchema}
		if got := s.run(`REPLACE INTO orders VALUES (1, 5)`).told(); !strings.Contains(got, "without firing its DELETE triggers") {
			t.Errorf("with %s the sender's REPLACE gave %q", steps, got)
		}
		s.want(`REPLACE INTO orders VALUES (2, 7)`, "")
		s.want(`SELECT cents FROM ledger ORDER BY ref`, "100;7;0")
	}
}

func TestALimitedTokensUpsertsWork(t *testing.T) {
	t.Parallel()
	s := &stream{tn: newTenant(t, newEngine(t), guardedSchema), rights: rights.NoSchema}
	s.script(`INSERT INTO posted VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET cents = excluded.cents;
		INSERT INTO posted VALUES (1, 6) ON CONFLICT DO NOTHING;
		INSERT OR IGNORE INTO posted VALUES (1, 7);
		REPLACE INTO posted VALUES (2, 8);
		REPLACE INTO numbered VALUES (1, 9, 9) ON CONFLICT (id) DO UPDATE SET id = 3, cents = 9;
		INSERT INTO keyed VALUES (2, 10);
		INSERT OR IGNORE INTO drafts VALUES (1, 1), (2, 1);
		REPLACE INTO inbox VALUES (3, 2)`)
	s.want(guardedState, "1:5,2:8,3:2,3:9,2:100,1:100,2:10,2,101,ok")
	s.script("PRAGMA recursive_triggers = ON")
	equal(t, strings.HasSuffix(s.run(`REPLACE INTO posted VALUES (1, 0)`).told(), "posted"), true)
}

func TestALimitedTokenCannotChangeAKeyByAnotherName(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE TABLE posted(id INTEGER PRIMARY KEY, memo); CREATE TABLE plain(id INTEGER PRIMARY KEY);
		INSERT INTO posted VALUES (1, ''); INSERT INTO plain VALUES (1);
		CREATE TRIGGER fixed BEFORE UPDATE OF id ON posted BEGIN SELECT RAISE(ABORT, 'posted'); END`)
	s := &stream{tn: tn, rights: rights.NoSchema}
	for _, sql := range []string{`UPDATE posted SET rowid = 2`, `UPDATE posted SET (memo, "OID") = ('', 2)`, `INSERT INTO posted VALUES (1, '') ON CONFLICT DO UPDATE SET _rowid_ = 2`} {
		s.want(sql, "SQLITE_CONSTRAINT")
	}
	s.script(`UPDATE plain SET rowid = 2; UPDATE posted SET memo = 'paid' WHERE rowid = 1`)
	s.want(`SELECT * FROM posted, plain`, "1,paid,2")
}

func TestAQueryWithAQuotedStringRunsAgainAsItFirstDid(t *testing.T) {
	t.Parallel()
	for _, begin := range []string{"BEGIN", "BEGIN CONCURRENT"} {
		tn := newTenant(t, newEngine(t), `CREATE TABLE job(state); CREATE TABLE other(n); INSERT INTO job VALUES ('new')`)
		tn.SetLimits(engine.Limits{QuotedStrings: true})
		s := tn.stream().script(begin)
		s.want(`SELECT count(*) FROM job WHERE state = "new"`, "1")
		tn.stream().want(`INSERT INTO other VALUES (1)`, "")
		s.want(`INSERT INTO job VALUES ('done')`, "")
		s.want(`INSERT INTO job VALUES ("text")`, "SQLITE_ERROR")
		s.want(`COMMIT`, "")
	}
}

func TestALimitedTokensNullGetsNoDefaultBehindABeforeTrigger(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `
		CREATE TABLE entries(id INTEGER PRIMARY KEY, state NOT NULL DEFAULT 'draft', cents NOT NULL ON CONFLICT REPLACE DEFAULT 0);
		CREATE TABLE trailed(state NOT NULL DEFAULT 'draft'); CREATE TABLE trail(state);
		INSERT INTO entries VALUES (1, 'posted', 100);
		CREATE TRIGGER a BEFORE UPDATE ON entries WHEN new.state <> 'posted' OR new.cents <> old.cents BEGIN SELECT RAISE(ABORT, 'posted'); END;
		CREATE TRIGGER b BEFORE INSERT ON entries WHEN new.cents <= 0 BEGIN SELECT RAISE(ABORT, 'no amount'); END;
		CREATE TRIGGER c AFTER INSERT ON trailed BEGIN INSERT INTO trail VALUES (new.state); END;
		CREATE VIEW api AS SELECT * FROM entries;
		CREATE TRIGGER d INSTEAD OF INSERT ON api BEGIN INSERT INTO entries VALUES (new.id, 'posted', new.cents); END;
		CREATE TRIGGER e INSTEAD OF UPDATE ON api BEGIN UPDATE OR REPLACE entries SET state = new.state; END`)
	full, limited := tn.stream(), &stream{tn: tn, rights: rights.NoSchema}
	for _, sql := range []string{
		`UPDATE OR REPLACE entries SET state = NULL`, `UPDATE entries SET cents = NULL`,
		`REPLACE INTO entries VALUES (2, 'posted', NULL)`, `INSERT INTO entries VALUES (2, 'posted', 1), (3, 'posted', NULL) RETURNING id`,
		`INSERT INTO api(id) VALUES (2)`, `UPDATE api SET state = NULL`,
	} {
		full.script("BEGIN IMMEDIATE;" + sql + "; ROLLBACK")
		limited.script("BEGIN IMMEDIATE").want(sql, "SQLITE_CONSTRAINT")
		limited.script("COMMIT").want(`SELECT * FROM entries`, "1,posted,100")
	}
	limited.script(`REPLACE INTO entries(id, cents) VALUES (2, 5); REPLACE INTO trailed VALUES (NULL) RETURNING state`)
	limited.want(`SELECT * FROM entries, trail WHERE id = 2`, "2,draft,5,draft")
}

func TestALimitedTokensUpsertMayHaveASubqueryWithALimit(t *testing.T) {
	t.Parallel()
	s := &stream{tn: newTenant(t, newEngine(t), guardedSchema), rights: rights.NoSchema}
	s.script(`INSERT INTO drafts VALUES (2, 50), (3, 20);
		REPLACE INTO numbered VALUES (1, 9, 9) ON CONFLICT (id) DO UPDATE SET cents = (SELECT cents FROM drafts ORDER BY cents LIMIT 1)`)
	s.want(`SELECT cents FROM numbered WHERE id = 1`, "20")
}

func TestATriggerOnAKeyFiresForALimitedTokenUnderEachOfItsNames(t *testing.T) {
	t.Parallel()
	for definition, names := range map[string][]string{
		"id INTEGER PRIMARY KEY": {"id", "rowid", "OID", "_rowid_"}, "id": {"rowid", "OID", "_rowid_"},
	} {
		for _, watched := range names {
			tn := newTenant(t, newEngine(t), `CREATE TABLE t(memo, `+definition+`); INSERT INTO t(memo) VALUES (''); CREATE TABLE trail(old, new);
				CREATE TRIGGER moved AFTER UPDATE OF `+watched+` ON t BEGIN INSERT INTO trail VALUES (old.rowid, new.rowid); END`)
			s := &stream{tn: tn, rights: rights.NoSchema}
			for _, set := range names {
				s.script(`UPDATE t SET memo = 'paid'; DELETE FROM trail; UPDATE t SET rowid = 1; DELETE FROM trail; UPDATE t SET ` + set + ` = 2; UPDATE t SET memo = ''`)
				s.want(`SELECT * FROM trail`, "1,2")
			}
		}
	}
}

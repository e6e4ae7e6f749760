package engine_test

import (
	"errors"
	"strings"
	"testing"

	"paddock/internal/base/rights"
	"paddock/internal/worker/engine"
)

const booksSchema = `
	CREATE TABLE accounts(id INTEGER PRIMARY KEY, name TEXT, balance INTEGER DEFAULT 0);
	CREATE TABLE entries(id INTEGER PRIMARY KEY AUTOINCREMENT, account REFERENCES accounts ON DELETE CASCADE, amount CHECK (amount <> 0), "" CHECK ("" NOT LIKE 'void'));
	CREATE TABLE trail(entry UNIQUE, what);
	CREATE TRIGGER posted AFTER INSERT ON entries BEGIN
		UPDATE accounts SET balance = balance + new.amount WHERE id = new.account;
		INSERT INTO trail VALUES (new.id, 'posted');
	END;
	CREATE VIEW soundness AS SELECT * FROM pragma_quick_check;
	CREATE TABLE checked(id INTEGER PRIMARY KEY);
	CREATE TRIGGER sound AFTER INSERT ON checked BEGIN
		SELECT RAISE(ABORT, 'broken') FROM pragma_foreign_key_check('entries');
		SELECT RAISE(ABORT, 'damaged') FROM pragma_quick_check WHERE quick_check <> 'ok';
		INSERT INTO trail VALUES (-new.id, 'checked');
	END;
	CREATE TABLE payroll(name TEXT, salary);
	CREATE INDEX by_salary ON payroll(salary);
	CREATE TABLE notes(name TEXT, salary);
	CREATE TABLE tags(name PRIMARY KEY, v) WITHOUT ROWID;
	CREATE TABLE latest(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, v);
	CREATE TABLE options(name PRIMARY KEY ON CONFLICT REPLACE, v) WITHOUT ROWID;
	CREATE VIEW pay AS SELECT name FROM payroll;
	CREATE VIEW sums AS SELECT sum(amount) AS total FROM entries;
	CREATE TRIGGER hired INSTEAD OF INSERT ON pay BEGIN INSERT INTO payroll VALUES (new.name, 0); END;
	CREATE VIRTUAL TABLE search USING fts5(name, content = payroll);
	CREATE VIRTUAL TABLE places USING rtree(id, x0, x1);
	INSERT INTO accounts(id) VALUES (1), (2);
	INSERT INTO entries(account, amount) VALUES (1, 5);
	INSERT INTO payroll VALUES ('Ann', 9000);
	INSERT INTO search(search) VALUES ('rebuild');
	ANALYZE;`

func allow(t testingT, texts string) rights.Rights {
	allowed, err := rights.Parse(strings.Fields(texts))
	must(t, err)
	return allowed
}

// Each statement runs with just the rights that it needs, and is refused with any one of them missing. That holds when
// it is compiled, and again when a full token has left it prepared.
func TestAStatementNeedsJustItsRights(t *testing.T) {
	e := newEngine(t)
	for sql, needs := range map[string]string{
		`SELECT 1`:                           ``,
		`SELECT count(*) FROM sqlite_schema`: ``,
		`SELECT * FROM json_each('[1]'), generate_series(1, 2)`: ``,
		`SELECT * FROM pragma_table_info('payroll')`:            ``,
		`PRAGMA table_list`:                         ``,
		`SELECT count(*) FROM pragma_table_list`:    ``,
		`PRAGMA table_info(pay)`:                    ``,
		`PRAGMA table_xinfo(search)`:                ``,
		`SELECT * FROM pragma_table_info('places')`: ``,
		`SELECT count(*) FROM sqlite_schema AS s, pragma_table_info(s.name), pragma_index_list(s.name)`: ``,
		`EXPLAIN QUERY PLAN DELETE FROM payroll`:                                                        `payroll:delete`,
		`SELECT * FROM search('Ann') ORDER BY rank`:                                                     `search:read`,
		`INSERT INTO places VALUES (1, 2, 3)`:                                                           `places:insert places:update places:delete`,
		`PRAGMA table_info(payroll)`:                                                                    ``,
		`WITH payroll AS (SELECT 1) SELECT count(*) FROM payroll`:                                       ``,
		`SELECT count(*) FROM PayRoll`:                                                                  `payroll:read`,
		`SELECT 1 FROM notes NATURAL JOIN payroll`:                                                      `notes:read payroll:read`,
		`SELECT notes.name FROM notes JOIN payroll USING (salary)`:                                      `notes:read payroll:read`,
		`SELECT ('Ann', 9000) IN payroll`:                                                               `payroll:read`,
		`WITH posted AS (SELECT * FROM payroll) SELECT * FROM posted`:                                   `payroll:read`,
		`EXPLAIN QUERY PLAN SELECT * FROM payroll WHERE salary = 1`:                                     `payroll:read`,
		`SELECT * FROM pay`:                                                                             `payroll:read`,
		`SELECT * FROM sums`:                                                                            `entries:read`,
		`SELECT * FROM sqlite_sequence`:                                                                 `sqlite_sequence:read`,
		`SELECT * FROM sqlite_stat4`:                                                                    `sqlite_stat4:read`,
		`SELECT * FROM search('Ann')`:                                                                   `search:read`,
		`SELECT * FROM search_data`:                                                                     `search_data:read`,
		`SELECT * FROM places`:                                                                          `places:read`,
		`SELECT rtreecheck('places')`:                                                                   `*:read`,
		`PRAGMA integrity_check`:                                                                        `*:read`,
		`PRAGMA foreign_key_check`:                                                                      `*:read`,
		`SELECT * FROM pragma_quick_check`:                                                              `*:read`,
		`SELECT 'ok' IN PRAGMA_quick_check`:                                                             `*:read`,
		`SELECT count(*) FROM temp.pragma_foreign_key_check('entries')`:                                 `*:read`,
		`SELECT * FROM soundness`:                                                                       `*:read`,
		`INSERT INTO notes SELECT 1, * FROM pragma_integrity_check`:                                     `notes:insert *:read`,
		`INSERT INTO notes VALUES (1, 2) RETURNING (SELECT * FROM pragma_quick_check)`:                  `notes:insert *:read`,
		`INSERT INTO checked SELECT count(*) FROM soundness`:                                            `checked:insert *:read`,
		`UPDATE notes SET name = (SELECT * FROM "Pragma_Integrity_Check"('payroll'))`:                   `notes:update *:read`,
		`INSERT INTO checked VALUES (1)`:                                                                `checked:insert`,
		`REPLACE INTO checked VALUES (1) RETURNING id`:                                                  `checked:insert checked:read checked:delete trail:delete`,
		`INSERT INTO notes SELECT * FROM payroll`:                                                       `notes:insert payroll:read`,
		`INSERT INTO entries(account, amount) VALUES (1, 7)`:                                            `entries:insert`,
		`INSERT INTO entries(amount) VALUES (7) RETURNING id`:                                           `entries:insert entries:read`,
		`INSERT INTO notes VALUES (1, 2) RETURNING (SELECT name FROM pay)`:                              `notes:insert notes:read payroll:read`,
		`INSERT OR REPLACE INTO entries(id, amount) VALUES (1, 7)`:                                      `entries:insert entries:delete trail:delete`,
		`REPLACE INTO accounts(id) VALUES (2)`:                                                          `accounts:insert accounts:delete`,
		`REPLACE INTO tags VALUES (1, 2)`:                                                               `tags:insert tags:delete`,
		`INSERT INTO tags VALUES (1, 2)`:                                                                `tags:insert`,
		`INSERT INTO latest VALUES (1, 2)`:                                                              `latest:insert latest:delete`,
		`INSERT INTO options VALUES (1, 2)`:                                                             `options:insert options:delete`,
		`INSERT OR ABORT INTO options VALUES (1, 2)`:                                                    `options:insert`,
		`INSERT INTO tags VALUES (1, 2) ON CONFLICT DO NOTHING`:                                         `tags:insert`,
		`INSERT INTO tags VALUES (1, 2) ON CONFLICT DO UPDATE SET v = 1`:                                `tags:insert tags:update`,
		`INSERT INTO tags VALUES (1, 2) ON CONFLICT DO UPDATE SET v = v`:                                `tags:insert tags:update tags:read`,
		`INSERT INTO pay VALUES ('Bo')`:                                                                 `pay:insert`,
		`INSERT INTO search(search) VALUES ('delete-all')`:                                              `search:insert search:update search:delete`,
		`UPDATE payroll SET salary = 1`:                                                                 `payroll:update`,
		`UPDATE payroll SET salary = salary + 1`:                                                        `payroll:update payroll:read`,
		`UPDATE payroll SET salary = 1 RETURNING name`:                                                  `payroll:update payroll:read`,
		`UPDATE entries SET amount = 1 WHERE "" = 1`:                                                    `entries:update entries:read`,
		`UPDATE notes SET salary = p.salary FROM payroll AS p`:                                          `notes:update notes:read payroll:read`,
		`UPDATE OR REPLACE trail SET entry = 1`:                                                         `trail:update trail:delete`,
		`DELETE FROM payroll`:                                                                           `payroll:delete`,
		`DELETE FROM payroll WHERE rowid = 1`:                                                           `payroll:delete payroll:read`,
		`DELETE FROM payroll ORDER BY salary LIMIT 1`:                                                   `payroll:delete payroll:read`,
		`DELETE FROM accounts`:                                                                          `accounts:delete`,
		`DELETE FROM sqlite_sequence`:                                                                   `sqlite_sequence:delete`,
	} {
		tn, needed := newTenant(t, e, booksSchema), strings.Fields(needs)
		run := func(allowed rights.Rights) string {
			s := &stream{tn: tn, rights: allowed}
			s.run("BEGIN")
			defer s.run("ROLLBACK")
			return s.run(sql).told()
		}
		for range 2 {
			for i, missing := range needed {
				table, action, _ := strings.Cut(missing, ":")
				want := "lacks the right " + action + " on the table " + table
				if table == "*" {
					want = "lacks the right read on every table"
				}
				if got := run(allow(t, strings.Join(needed[:i], " ")+" "+strings.Join(needed[i+1:], " "))); !strings.HasSuffix(got, want) && !strings.Contains(got, want+",") {
					t.Errorf("without %s, %s gave %q", missing, sql, got)
				}
			}
			if got, want := run(allow(t, needs)), run(rights.Full); got != want || strings.Contains(got, "SQLITE_") {
				t.Errorf("with %s, %s gave %q, and with all rights %q", needs, sql, got, want)
			}
		}
	}
}

func TestOnlyAFullTokenChangesTheSchemaOrGetsAroundIt(t *testing.T) {
	tn := newTenant(t, newEngine(t), booksSchema)
	const state = `SELECT (SELECT group_concat(sql) FROM sqlite_schema), * FROM pragma_user_version, pragma_schema_version, (SELECT count(*) FROM entries)`
	before := tn.stream().run(state).told()
	for _, script := range []string{
		`DROP TRIGGER posted`, `DROP TABLE payroll`, `CREATE TABLE t(a)`, `CREATE INDEX i ON notes(name)`, `ALTER TABLE notes ADD b`,
		`ALTER TABLE notes ALTER COLUMN name TO name BLOB`, `CREATE TEMP TABLE t(a)`, `CREATE VIRTUAL TABLE temp.v USING fts5vocab(main, search, row)`,
		`CREATE TEMP TRIGGER t AFTER INSERT ON entries BEGIN SELECT RAISE(IGNORE); END`, `EXPLAIN DROP TABLE payroll`,
		`VACUUM`, `ANALYZE`, `REINDEX`, `PRAGMA optimize`, `PRAGMA user_version = 7`, `PRAGMA main.application_id(7)`,
		`PRAGMA foreign_keys = OFF; INSERT INTO entries(account, amount) VALUES (9, 1)`,
		`PRAGMA ignore_check_constraints = ON; INSERT INTO entries(amount) VALUES (0)`,
		`PRAGMA case_sensitive_like = ON; INSERT INTO entries(amount, "") VALUES (1, 'VOID')`,
		`BEGIN; PRAGMA defer_foreign_keys = ON; INSERT INTO entries(account, amount) VALUES (9, 1); PRAGMA defer_foreign_keys = OFF; COMMIT`,
		`PRAGMA writable_schema = ON; INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','v','v',0,'CREATE VIRTUAL TABLE v USING fts5(a)')`,
		`PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = ''`,
	} {
		s := &stream{tn: tn, rights: rights.NoSchema}
		got := s.send(object{"type": "sequence", "sql": script + "; SELECT 1"}, object{"type": "close"})[0].told()
		if !strings.Contains(got, "lacks the right to change the schema") && !strings.Contains(got, "may not be modified") {
			t.Errorf("%s gave %q", script, got)
		}
		equal(t, tn.stream().run(state).told(), before)
	}
}

func TestARefusalLeavesItsTransactionAsItWas(t *testing.T) {
	for _, begin := range []string{"BEGIN IMMEDIATE", "BEGIN", "BEGIN CONCURRENT"} {
		tn := newTenant(t, newEngine(t), booksSchema)
		s := &stream{tn: tn, rights: allow(t, "entries:insert")}
		s.want(begin, "")
		if begin == "BEGIN CONCURRENT" { // so that its COMMIT runs it all again
			defer tn.stream().want(`SELECT count(*) FROM notes`, "1")
		}
		s.want(`INSERT INTO entries(id, account, amount) VALUES (10, 2, 7)`, "")
		for _, sql := range []string{`DELETE FROM entries`, `SELECT * FROM payroll`, `DROP TRIGGER posted`} {
			if got := s.run(sql).told(); !strings.Contains(got, "SQLITE_AUTH") {
				t.Errorf("%s gave %q", sql, got)
			}
		}
		if begin == "BEGIN CONCURRENT" {
			tn.stream().want(`INSERT INTO notes VALUES (1, 2)`, "")
		}
		s.want(`COMMIT`, "")
		tn.stream().want(`SELECT count(*), (SELECT balance FROM accounts WHERE id = 2) FROM entries`, "2,7")
	}
}

func TestAStreamServesOnlyTheRightsAndTheSubjectThatOpenedIt(t *testing.T) {
	tn := newTenant(t, newEngine(t), booksSchema)
	s := tn.stream()
	s.want(`BEGIN IMMEDIATE`, "")
	s.want(`DROP TRIGGER posted`, "")
	for _, other := range []stream{{rights: rights.NoSchema}, {subject: "ann"}} {
		other.tn, other.baton = tn, s.baton
		if _, err := other.try(execute(`COMMIT`)); !errors.Is(err, engine.ErrBadRequest) {
			t.Errorf("a token with %q and the subject %q got %v", other.rights.Texts(), other.subject, err)
		}
	}
	s.want(`ROLLBACK`, "")
}

// The same text reads another table once a view has changed, or in another tenant.
func TestAPreparedStatementsRightsFollowTheSchema(t *testing.T) {
	e := newEngine(t)
	const tables = `CREATE TABLE open(a); CREATE TABLE shut(a); INSERT INTO open VALUES (1); INSERT INTO shut VALUES (2); `
	one, other := newTenant(t, e, tables+`CREATE VIEW v AS SELECT a FROM open`), newTenant(t, e, tables+`CREATE VIEW v AS SELECT a FROM shut`)
	read := func(tn *tenant) string {
		return (&stream{tn: tn, rights: allow(t, "open:read")}).run(`SELECT * FROM v`).told()
	}
	for range 3 {
		equal(t, read(one), "1")
		other.stream().want(`SELECT * FROM v`, "2")
		equal(t, strings.HasSuffix(read(other), "read on the table shut"), true)
	}
	one.stream().script(`DROP VIEW v; CREATE VIEW v AS SELECT a FROM shut`)
	equal(t, strings.HasSuffix(read(one), "read on the table shut"), true)
}

// told is String with an error's message.
func (r result) told() string {
	if r.Error != nil {
		return r.Error.Code + ": " + r.Error.Message
	}
	return r.String()
}

package e2e

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
)

func TestAGoProgramsSwitchesBindOnlyItsOwnPool(t *testing.T) {
	t.Parallel()
	s, ctx := startQuerySite(t, devcluster.Config{}), t.Context()
	token := s.create("acme", "")
	s.script("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)")
	db := s.c.Tenant("acme").WithToken(token)
	const off, on, cascade = "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON", "BEGIN; DELETE FROM p; ROLLBACK"
	const legacy, rename = "PRAGMA legacy_alter_table=ON", "BEGIN; ALTER TABLE p RENAME TO q; ROLLBACK"
	exec := func(c interface {
		ExecContext(context.Context, string, ...any) (sql.Result, error)
	}, query, refusal string) {
		t.Helper()
		if _, err := c.ExecContext(ctx, query); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%s gave %v", query, err)
		}
		if left := s.show("acme").LonePragmas; left != nil { // which an exit would leave behind
			t.Fatalf("%s left %q", query, left)
		}
	}
	open := func() *sql.DB {
		pool := sql.OpenDB(db.Connector())
		t.Cleanup(func() { pool.Close() })
		pool.SetMaxIdleConns(0)
		return pool
	}

	s.must(db.Session().Script(ctx, off+";"+legacy))
	pool := open()
	exec(pool, cascade, "")

	conn, err := pool.Conn(ctx)
	s.must(err)
	exec(conn, off, "")
	exec(conn, legacy, "")
	exec(pool, on, "")
	exec(pool, cascade, "foreign_keys=OFF")
	exec(pool, rename, "legacy_alter_table")
	exec(pool, on+";"+cascade, "")
	exec(open(), cascade, "")
	exec(conn, on+";"+cascade, "")
	tx, err := conn.BeginTx(ctx, nil)
	s.must(err)
	exec(tx, "PRAGMA legacy_alter_table=OFF; SELECT 1", "")
	s.must(errors.Join(tx.Commit(), conn.Close()))
	exec(pool, cascade+";"+rename, "")

	for _, script := range []string{off, off + "; SELECT 1", off + "; SELECT nonsense", off + "; BEGIN; DELETE FROM c",
		off + "; WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n"} {
		pool, limit := open(), time.Minute
		if strings.Contains(script, "RECURSIVE") {
			limit = time.Second
		}
		short, cancel := context.WithTimeout(ctx, limit)
		_, _ = pool.ExecContext(short, script)
		cancel()
		exec(pool, "DELETE FROM p", "foreign_keys=OFF")
		exec(pool, "DROP TABLE p", "FOREIGN KEY")
		tx, err := pool.Begin()
		s.must(err)
		exec(tx, "REPLACE INTO p VALUES (1)", "foreign_keys=OFF")
		s.must(tx.Rollback())
	}
	for range 200 { // by when the writer knows the request's shape
		pool := open()
		exec(pool, off, "")
		if _, err := pool.ExecContext(ctx, "REPLACE INTO p VALUES (?)", 1); !strings.Contains(fmt.Sprint(err), "foreign_keys=OFF") {
			t.Fatalf("the REPLACE gave %v", err)
		}
	}
	s.sql(token, "SELECT count(*) FROM c").gives("1")
}

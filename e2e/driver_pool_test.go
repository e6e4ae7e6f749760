package e2e

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"strings"
	"testing"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

func TestAPoolKeepsOnlyConnectionsThatCommit(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.create("acme", "")
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	s.must(err)
	defer c.Close()
	tenant := c.Tenant("acme")
	db := sql.OpenDB(tenant.Connector())
	defer db.Close()
	db.SetMaxOpenConns(1)
	_, err = db.Exec("CREATE TABLE t(n UNIQUE); CREATE TABLE acknowledged(after)")
	s.must(err)

	for _, opens := range []string{"BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES (1); COMMIT", "BEGIN", "SAVEPOINT s"} {
		_, _ = db.Exec(opens)
		_, err := db.Exec("INSERT INTO acknowledged VALUES (?)", opens)
		s.must(err)
		var n int
		if err := tenant.QueryRow(t.Context(), "SELECT count(*) FROM acknowledged WHERE after = ?", opens).Scan(&n); err != nil || n != 1 {
			t.Errorf("after %q, an INSERT left %d rows: %v", opens, n, err)
		}
	}

	// The driver can't tell a connection that its user holds from the pool's.
	conn, err := db.Conn(t.Context())
	s.must(err)
	tx, err := conn.BeginTx(t.Context(), nil)
	s.must(err)
	_, err = tx.Exec("INSERT INTO t VALUES (2)")
	s.must(errors.Join(err, tx.Commit()))
	for _, statement := range []string{"BEGIN", "INSERT INTO t VALUES (3)"} { // from a program that ignores the first error
		if _, err := conn.ExecContext(t.Context(), statement); err == nil {
			t.Errorf("%s succeeded", statement)
		}
	}
	s.must(conn.Close())
	var rows string
	if err := db.QueryRow("SELECT group_concat(n) FROM t").Scan(&rows); err != nil || rows != "2" {
		t.Errorf("the table holds %s: %v", rows, err)
	}

	s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
	s.admin("POST /v1/tenants/acme/undelete", "").is(http.StatusCreated)
	_ = db.Ping() // with the baton of the earlier tenant
	if err := db.Ping(); err != nil {
		t.Errorf("the pool has kept a connection that no worker takes: %v", err)
	}
}

func TestATransactionOfTheGoClientLeavesNoPragmaBehindAndDropsNoKey(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(n CHECK (n > 0))").gives("")
	tenant, ctx := s.clientOf(s.URLs()...).Tenant("acme"), t.Context()
	pool := sql.OpenDB(tenant.Connector())
	defer pool.Close()
	refused := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "key") && !strings.Contains(err.Error(), "CHECK") {
			t.Errorf("%s got %v", what, err)
		}
	}
	const insert = "INSERT INTO t VALUES (1)"
	keyed := client.WithKey(ctx, "invoice-1041")

	pooled, err := pool.Begin()
	s.must(err)
	_, err = pooled.ExecContext(keyed, insert)
	refused("a key in the pool's transaction", err)
	_, err = pooled.Exec("PRAGMA ignore_check_constraints = ON")
	s.must(errors.Join(err, pooled.Commit()))
	_, err = pool.Exec("INSERT INTO t VALUES (-1)")
	refused("the pool's next user", err)

	refused("a key that Transact lacks", tenant.Transact(ctx, func(tx *client.Tx) error {
		_, err := tx.Exec(keyed, insert)
		return err
	}))
	for range 2 {
		tx, err := tenant.Begin(keyed)
		s.must(err)
		_, err = tx.Exec(ctx, insert)
		s.must(err)
		_, err = tx.Exec(client.WithKey(ctx, "another"), insert)
		refused("a second key", err)
		_, err = tx.Exec(ctx, "COMMIT")
		refused("a COMMIT statement", err)
		refused("a Commit without the key", tx.Commit(ctx))
		s.must(tx.Commit(keyed))
	}
	s.sql(token, "SELECT group_concat(n) FROM t").gives("1")
}

func TestNothingCommitsWithoutAKeyOrAStatementThatWasLostOnTheWay(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{Coordinators: 1})
	token := s.create("acme", "")
	s.sql(token, "CREATE TABLE t(n)").gives("")
	for _, front := range []string{s.url(), s.startProxy().URL} {
		s.sendTo(front, token, "POST /v2/pipeline", statements(nil, "INSERT INTO t VALUES (1)"), "Content-Type", api.ContentKeyed).refused(api.BadRequest).has(api.HeaderKey)
	}

	tx, err := s.clientOf(s.URLs()...).Tenant("acme").WithToken(token).Begin(t.Context())
	s.must(err)
	_, err = tx.Exec(t.Context(), "INSERT INTO t VALUES (-500)")
	s.must(err)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err = tx.Exec(ended, "INSERT INTO t VALUES (500)"); err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("a statement that was never sent got %v", err)
	}
	if err := tx.Commit(t.Context()); err == nil {
		t.Error("the rest was committed")
	}
	s.must(tx.Rollback(t.Context()))
	s.sql(token, "SELECT count(*) FROM t").gives("0")
}

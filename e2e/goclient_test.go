package e2e

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestGoClient(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Coordinators: 1})
	ctx := t.Context()
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: cluster.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.CreateTenant(ctx, "acme")
	db := c.Tenant("acme")
	if err := errors.Join(err, db.Script(ctx, "CREATE TABLE t(n UNIQUE); INSERT INTO t VALUES (0)")); err != nil {
		t.Fatal(err)
	}
	insert := func(n int) client.Statement { return client.SQL("INSERT INTO t VALUES (:n)", sql.Named("n", n)) }
	holds := func(t *testing.T, want string) {
		t.Helper()
		var got string
		if err := db.QueryRow(ctx, "SELECT group_concat(n ORDER BY n) FROM t").Scan(&got); err != nil || got != want {
			t.Fatalf("the table holds %s, and should hold %s: %v", got, want, err)
		}
	}

	t.Run("Transact runs again after a conflict", func(t *testing.T) {
		_, err := c.CreateTenant(ctx, "busy")
		_, limitErr := c.SetLimits(ctx, "busy", api.Limits{Concurrent: true})
		_, sleepErr := c.SleepTenant(ctx, "busy") // so that the setting comes from storage
		busy, runs, n := c.Tenant("busy"), 0, 0
		err = errors.Join(err, limitErr, sleepErr, busy.Script(ctx, "CREATE TABLE t(n); INSERT INTO t VALUES (1)"), busy.Transact(ctx, func(tx *client.Tx) error {
			runs++
			err := tx.QueryRow(ctx, "SELECT n FROM t").Scan(&n)
			_, updateErr := tx.Exec(ctx, "UPDATE t SET n = ?", n+1)
			if runs == 1 {
				err = errors.Join(err, busy.Script(ctx, "UPDATE t SET n = 10"))
			}
			return errors.Join(err, updateErr)
		}), busy.QueryRow(ctx, "SELECT n FROM t").Scan(&n))
		if err != nil || runs != 2 || n != 11 {
			t.Fatalf("%d runs left %d: %v", runs, n, err)
		}
	})

	t.Run("a transaction with a statement that is too large runs once", func(t *testing.T) {
		_, err := c.CreateTenant(ctx, "narrow")
		_, limitErr := c.SetLimits(ctx, "narrow", api.Limits{RequestBytes: 10_000})
		runs := 0
		tooLarge := c.Tenant("narrow").Transact(ctx, func(tx *client.Tx) error {
			runs++
			_, first := tx.Exec(ctx, "CREATE TABLE t(n)")
			_, second := tx.Exec(ctx, "INSERT INTO t VALUES (?)", strings.Repeat("a", 20_000))
			return cmp.Or(first, second)
		})
		if err != nil || limitErr != nil || runs != 1 || !strings.Contains(fmt.Sprint(tooLarge), "request_bytes") {
			t.Fatalf("%d runs gave %v, after %v and %v", runs, tooLarge, err, limitErr)
		}
	})

	t.Run("no argument goes to another number", func(t *testing.T) {
		var got string
		if err := db.QueryRow(ctx, "SELECT $2 || $1", "a", "b").Scan(&got); !strings.Contains(fmt.Sprint(err), "write ?2") {
			t.Fatalf("%q, %v", got, err)
		}
		if err := db.QueryRow(ctx, "SELECT $1 || $2 || $1", "a", "b").Scan(&got); err != nil || got != "aba" {
			t.Fatalf("%q, %v", got, err)
		}
	})

	t.Run("values come back exactly", func(t *testing.T) {
		values := []any{nil, int64(math.MinInt64), 0.1, math.Inf(1), "", "a\x00<é>", []byte{}, []byte{0, 255}}
		result, err := db.Query(ctx, "SELECT ?, ?, ?, ?, ?, ?, ?, ?", values...)
		if err != nil || !reflect.DeepEqual(result.Rows[0].Values, values) {
			t.Fatalf("%#v, %v", result.Rows, err)
		}
	})
	t.Run("a batch is all or nothing", func(t *testing.T) {
		if _, err := db.Batch(ctx, insert(1), insert(0)); client.Code(err) != "SQLITE_CONSTRAINT" || !strings.HasPrefix(err.Error(), "statement 2") {
			t.Fatal(err)
		}
		holds(t, "0")
	})
	t.Run("the caller's key applies once", func(t *testing.T) {
		for range 2 {
			if results, err := db.Batch(client.WithKey(ctx, "one"), insert(1)); err != nil || results[0].LastInsertID != 2 {
				t.Fatal(results, err)
			}
		}
		holds(t, "0,1")
	})
	t.Run("a cursor streams a large result", func(t *testing.T) {
		cursor, err := db.Cursor(ctx, "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) SELECT i FROM n", 50_000)
		if err != nil {
			t.Fatal(err)
		}
		defer cursor.Close()
		var rows int64
		for cursor.Next() && cursor.Row().Values[0] == rows+1 {
			rows++
		}
		if rows != 50_000 || cursor.Err() != nil {
			t.Fatal(rows, cursor.Err())
		}
	})
	t.Run("a transaction holds its first statement, however that ends", func(t *testing.T) {
		undo := errors.New("undo")
		for _, first := range []func(*client.Tx){
			func(*client.Tx) {},
			func(tx *client.Tx) { _ = tx.Script(ctx, "INSERT INTO t VALUES (7)") },
			func(tx *client.Tx) { _, _ = tx.Exec(ctx, "INSERT INTO t VALUES (0)") },
			func(tx *client.Tx) { _, _ = tx.Exec(ctx, "SELECT ?", "\xff") },
		} {
			err := db.Transact(ctx, func(tx *client.Tx) error {
				first(tx)
				_, err := tx.Exec(ctx, "INSERT INTO t VALUES (8)")
				return cmp.Or(err, undo)
			})
			if !errors.Is(err, undo) {
				t.Fatal(err)
			}
		}
		if err := db.Transact(ctx, func(*client.Tx) error { return nil }); err != nil {
			t.Fatal(err)
		}
		holds(t, "0,1")
	})
	t.Run("a script that leaves its transaction open fails", func(t *testing.T) {
		for script, open := range map[string]bool{
			"BEGIN; INSERT INTO t VALUES (7)":                                            true,
			"BEGIN; COMMIT; BEGIN IMMEDIATE; SAVEPOINT a; DELETE FROM t; RELEASE a;":     true,
			"SAVEPOINT a; SAVEPOINT A; DELETE FROM t; RELEASE a -- COMMIT":               true,
			"SAVEPOINT a; ROLLBACK TO a; DELETE FROM t":                                  true,
			"BEGIN; DELETE FROM t; ROLLBACK":                                             false,
			"SAVEPOINT a; SAVEPOINT b; END":                                              false,
			"SAVEPOINT a; SAVEPOINT b; DELETE FROM t; ROLLBACK TO a; RELEASE \"A\"":      false,
			"CREATE TRIGGER r AFTER UPDATE ON t BEGIN SELECT 1; END; DROP TRIGGER r; --": false,
		} {
			if err := db.Script(ctx, script); (err != nil) != open || open && !strings.Contains(err.Error(), "COMMIT missing") {
				t.Errorf("%s gave %v", script, err)
			}
		}
		holds(t, "0,1")
	})
	t.Run("a transaction whose writer dies runs again", func(t *testing.T) {
		tries := 0
		err := db.Transact(ctx, func(tx *client.Tx) error {
			tries++
			if _, err := tx.Exec(ctx, "INSERT INTO t VALUES (?)", 10*tries); err != nil {
				return err
			}
			if tries == 1 {
				cluster.Node(db.Route().Writer).Kill()
			}
			_, err := tx.Exec(ctx, "INSERT INTO t VALUES (?)", 10*tries+1)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		holds(t, "0,1,20,21")
	})
	t.Run("a transaction with the caller's key applies once", func(t *testing.T) {
		if err := errors.Join(cluster.Restart(ctx), db.Script(ctx, `CREATE TABLE paid(n); CREATE TABLE parent(id INTEGER PRIMARY KEY);
			CREATE TABLE child(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`)); err != nil {
			t.Fatal(err)
		}
		var calls atomic.Int64
		transact := func(key, sql string, then func() error) error {
			ctx := client.WithKey(ctx, key)
			return db.Transact(ctx, func(tx *client.Tx) error {
				calls.Add(1)
				if _, err := tx.Exec(ctx, sql); err != nil {
					return err
				}
				return then()
			})
		}
		const pay = "INSERT INTO paid VALUES (1)"
		nothing := func() error { return nil }
		expect := func(what string, err, wantErr error, wantCalls, wantRows int64) {
			t.Helper()
			var rows int64
			readErr := db.QueryRow(ctx, "SELECT count(*) FROM paid").Scan(&rows)
			if got := calls.Swap(0); !errors.Is(err, wantErr) || readErr != nil || got != wantCalls || rows != wantRows {
				t.Fatalf("%s: %v after %d calls, and %d rows (%v); want %v, %d and %d", what, err, got, rows, readErr, wantErr, wantCalls, wantRows)
			}
		}

		undo := errors.New("undo")
		expect("undone", transact("first", pay, func() error { return undo }), undo, 1, 0)
		var rivals errgroup.Group
		for range 8 {
			rivals.Go(func() error { return transact("first", pay, nothing) })
		}
		expect("eight at once", rivals.Wait(), nil, 1, 1)
		_, err := c.SleepTenant(ctx, "acme")
		expect("after a sleep", errors.Join(err, transact("first", pay, nothing)), nil, 0, 1)

		err = transact("second", pay, func() error {
			if calls.Load() == 1 {
				cluster.Node(db.Route().Writer).Kill()
			}
			return nil
		})
		expect("lost before its COMMIT", errors.Join(err, transact("second", pay, nothing)), nil, 2, 2)

		for range 2 {
			if err := transact("third", "INSERT INTO child VALUES (1)", nothing); client.Code(err) != "SQLITE_CONSTRAINT" {
				t.Fatalf("a COMMIT that fails gave %v", err)
			}
		}
		if err := transact("one", pay, nothing); client.Code(err) != api.KeyReused {
			t.Fatalf("a batch's key gave %v", err)
		}
		expect("failures", nil, nil, 1, 2)
	})
}

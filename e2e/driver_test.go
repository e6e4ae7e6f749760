package e2e

import (
	"database/sql"
	"database/sql/driver"
	"go/build"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

func TestSQLDriver(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	urls := s.URLs()
	source := urls[0] + "/db/acme/?authToken=" + s.create("acme", "") + "&worker=" + urls[1]
	db, err := sql.Open("paddock", source)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	db.SetMaxOpenConns(1) // so that whatever one use leaves on the connection meets the next
	must := func(t *testing.T, errs ...error) {
		t.Helper()
		for _, err := range errs {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	exec := func(on interface {
		Exec(string, ...any) (sql.Result, error)
	}, query string, args ...any) error {
		_, err := on.Exec(query, args...)
		return err
	}
	holds := func(t *testing.T, want string) {
		t.Helper()
		other, err := sql.Open("paddock", source)
		must(t, err)
		defer other.Close()
		var got string
		if err := other.QueryRow("SELECT group_concat(n ORDER BY n) FROM t").Scan(&got); err != nil || got != want {
			t.Fatalf("the table holds %s, and should hold %s: %v", got, want, err)
		}
	}
	must(t, db.Ping(), exec(db, `CREATE TABLE t(n INTEGER PRIMARY KEY, boss REFERENCES t DEFERRABLE INITIALLY DEFERRED);
		CREATE TABLE times(declared DATETIME, text TEXT, made TIMESTAMP DEFAULT '2027-01-02 03:04:05', note TEXT DEFAULT '2027-01-02')`))

	t.Run("times come back", func(t *testing.T) {
		at := time.Date(2027, 3, 4, 5, 6, 7, 890, time.FixedZone("", 2*3600))
		must(t, exec(db, "INSERT INTO times(declared, text) VALUES (:at, :at)", sql.Named("at", at)))
		var declared, text, latest, made time.Time
		var spelled string
		var note any
		must(t, db.QueryRow("SELECT declared, text, max(text), made, note FROM times").Scan(&declared, &text, &latest, &made, &note))
		if !declared.Equal(at) || !text.Equal(at) || !latest.Equal(at) || made.Format(time.RFC3339) != "2027-01-02T03:04:05Z" || note != "2027-01-02" {
			t.Fatal(declared, text, latest, made, note)
		}
		err := db.QueryRow("SELECT text FROM times").Scan(&spelled)
		if !slices.Contains(build.Default.ReleaseTags, "go1.27") { // an earlier package sql would respell it
			if err == nil {
				t.Fatal("a time was scanned as", spelled)
			}
			err = db.QueryRow("SELECT CAST(text AS BLOB) FROM times").Scan(&spelled)
		}
		if err != nil || spelled != "2027-03-04T03:06:07.000000890-00:00" {
			t.Fatal(spelled, err)
		}
	})
	t.Run("a prepared statement reports its effect", func(t *testing.T) {
		stmt, err := db.Prepare("INSERT INTO t(n) VALUES (?)")
		must(t, err)
		defer stmt.Close()
		result, err := stmt.Exec(1)
		must(t, err)
		id, _ := result.LastInsertId()
		if rows, _ := result.RowsAffected(); id != 1 || rows != 1 {
			t.Fatal(id, rows)
		}
	})
	t.Run("a transaction leaves nothing on its connection, however it ends", func(t *testing.T) {
		begin := func(options *sql.TxOptions) *sql.Tx {
			tx, err := db.BeginTx(t.Context(), options)
			must(t, err)
			return tx
		}
		must(t, begin(nil).Commit())
		tx := begin(nil)
		must(t, exec(tx, "INSERT INTO t(n) VALUES (20)"), tx.Rollback())
		tx = begin(&sql.TxOptions{ReadOnly: true})
		if err := exec(tx, "INSERT INTO t(n) VALUES (21)"); client.Code(err) != "SQLITE_READONLY" {
			t.Fatal(err)
		}
		must(t, tx.Commit())
		tx = begin(nil)
		must(t, exec(tx, "INSERT INTO t VALUES (22, 99)"))
		if err := tx.Commit(); client.Code(err) != "SQLITE_CONSTRAINT" {
			t.Fatal(err)
		}
		must(t, exec(db, "INSERT INTO t(n) VALUES (2)"))
		tx = begin(nil)
		must(t, exec(tx, "INSERT INTO t(n) VALUES (3)"), tx.Commit())
		holds(t, "1,2,3")
	})
	t.Run("a Conn goes on after a Commit that fails", func(t *testing.T) {
		conn, err := db.Conn(t.Context())
		must(t, err)
		defer conn.Close()
		_, err = conn.ExecContext(t.Context(), "CREATE TEMP TABLE kept(n)")
		must(t, err)
		tx, err := conn.BeginTx(t.Context(), nil)
		must(t, err)
		must(t, exec(tx, "INSERT INTO t VALUES (22, 99)"))
		if err := tx.Commit(); client.Code(err) != "SQLITE_CONSTRAINT" {
			t.Fatal(err)
		}
		tx, err = conn.BeginTx(t.Context(), nil)
		must(t, err)
		must(t, exec(tx, "DROP TABLE kept"), tx.Commit())
		holds(t, "1,2,3")
		_ = conn.Raw(func(any) error { return driver.ErrBadConn }) // so that the tests below get a new session
	})
	t.Run("a key is refused, not ignored", func(t *testing.T) {
		keyed := client.WithKey(t.Context(), "k")
		_, execErr := db.ExecContext(keyed, "INSERT INTO t(n) VALUES (23)")
		if _, err := db.BeginTx(keyed, nil); err == nil || execErr == nil {
			t.Fatal(execErr, err)
		}
	})
	t.Run("half a transaction never commits", func(t *testing.T) {
		s.admin("POST /v1/tenants/acme/move", `{"to": "worker-0"}`).is(200)
		tx, err := db.Begin()
		must(t, err, exec(tx, "INSERT INTO t(n) VALUES (24)"))
		s.Node("worker-0").Kill()
		if second, commit := exec(tx, "INSERT INTO t(n) VALUES (25)"), tx.Commit(); client.Code(second) != client.TransactionLost || client.Code(commit) != client.TransactionLost {
			t.Fatal(second, commit)
		}
		must(t, exec(db, "INSERT INTO t(n) VALUES (4)"))
		holds(t, "1,2,3,4")
	})
	t.Run("a bad source is refused without its token", func(t *testing.T) {
		for _, bad := range []string{"", "http://h/db/a/", "http://h/a?authToken=SECRET", "h:7400/db/a?authToken=SECRET", "http://h/db/a?authToken=SECRET&x=1", "http://h/%zz?authToken=SECRET"} {
			if _, err := sql.Open("paddock", bad); err == nil || strings.Contains(err.Error(), "SECRET") {
				t.Errorf("%q gave %v", bad, err)
			}
		}
	})
}

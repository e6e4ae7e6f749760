package e2e

import (
	"errors"
	"strings"
	"testing"

	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestOurClientsRunAllThatTheyAreGivenOrFail(t *testing.T) {
	t.Parallel()
	cluster, ctx := devtest.Start(t, devcluster.Config{Coordinators: 1}), t.Context()
	c, err := client.New(client.Config{URLs: cluster.URLs(), Token: cluster.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.CreateTenant(ctx, "acme"); err != nil {
		t.Fatal(err)
	}
	db := c.Tenant("acme")
	const insert = "INSERT INTO t VALUES (1);"
	leaves := func(name string, want int, test func(*testing.T, devtest.Terminal)) {
		t.Run(name, func(t *testing.T) {
			if err := db.Script(ctx, "DROP TABLE IF EXISTS t; CREATE TABLE t(n CHECK (n > 0))"); err != nil {
				t.Fatal(err)
			}
			test(t, devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + cluster.URLs()[0], "PADDOCK_TOKEN=" + cluster.AdminToken}})
			var rows int
			if err := db.QueryRow(ctx, "SELECT count(*) FROM t").Scan(&rows); err != nil || rows != want {
				t.Errorf("%d rows are left, and not %d: %v", rows, want, err)
			}
		})
	}

	leaves("a script can't step out of a Tx", 0, func(t *testing.T, _ devtest.Terminal) {
		for _, script := range []string{insert + "COMMIT; BEGIN;" + insert, "ROLLBACK;" + insert, "END; /**/ ;" + insert} {
			if db.Transact(ctx, func(tx *client.Tx) error { return tx.Script(ctx, script) }) == nil {
				t.Errorf("%s succeeded", script)
			}
		}
	})
	leaves("savepoints and triggers end no Tx", 1, func(t *testing.T, _ devtest.Terminal) {
		const script = "SAVEPOINT a; ROLLBACK TO a; CREATE TRIGGER r AFTER UPDATE ON t BEGIN SELECT 1; END;" + insert
		if err := db.Transact(ctx, func(tx *client.Tx) error { return tx.Script(ctx, script) }); err != nil {
			t.Error(err)
		}
	})
	leaves("a transaction with a key can't commit without it", 0, func(t *testing.T, _ devtest.Terminal) {
		if db.Transact(client.WithKey(ctx, "own"), func(tx *client.Tx) error {
			inserted := tx.Script(ctx, insert)
			_, err := tx.Exec(ctx, "COMMIT")
			return errors.Join(inserted, err)
		}) == nil {
			t.Error("it succeeded")
		}
	})
	leaves("Commit with a used key gets the first answer", 1, func(t *testing.T, _ devtest.Terminal) {
		for range 3 {
			tx, err := db.Begin(ctx)
			if err == nil {
				err = errors.Join(tx.Script(ctx, insert), tx.Commit(client.WithKey(ctx, "paid")))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	})
	leaves("OR FAIL keeps its earlier rows alone, but not in a batch", 1, func(t *testing.T, _ devtest.Terminal) {
		_, alone := db.Exec(ctx, "INSERT OR FAIL INTO t VALUES (1), (0)")
		_, batched := db.Batch(ctx, client.SQL("INSERT OR FAIL INTO t VALUES (2), (3), (0)"))
		_, atOnce := db.Exec(ctx, "INSERT OR FAIL INTO t VALUES (0), (4)")
		_, aborted := db.Exec(ctx, "INSERT INTO t VALUES (5), (0)")
		for i, err := range []error{alone, batched, atOnce, aborted} {
			if client.Code(err) != "SQLITE_CONSTRAINT" || errors.Is(err, client.ErrOutcomeUnknown) != (i == 0) {
				t.Errorf("call %d gave %v", i+1, err)
			}
		}
	})
	leaves("an indented command drops no statement", 2, func(_ *testing.T, cli devtest.Terminal) {
		cli.With("  BEGIN;\n  .schema t\n  "+insert+"\n  "+insert+"\n  COMMIT;\n  .exit 0\n").Prints("CREATE TABLE t", "shell acme")
	})
	leaves("a command drops no SQL on its line", 0, func(_ *testing.T, cli devtest.Terminal) {
		for _, command := range []string{".tables ", ".help ", ".schema t; ", ".schema t ", ".quit "} {
			cli.With(command+insert+"\n"+insert).Fails("INSERT", "shell acme")
		}
	})
	leaves("a script can exit with a failure", 0, func(_ *testing.T, cli devtest.Terminal) {
		cli.With(".exit 1\n"+insert).Fails("reports a failure", "shell acme")
	})
	leaves("a command may have a comment", 1, func(_ *testing.T, cli devtest.Terminal) {
		cli.With(".tables /* all; */\n.schema t -- look; first\n"+insert+"\n.quit -- done\n"+insert).Prints("CREATE TABLE t", "shell acme")
	})
	const d1 = "PRAGMA defer_foreign_keys=TRUE;\n"
	leaves("a dump that exits with a failure isn't loaded", 0, func(_ *testing.T, cli devtest.Terminal) {
		for _, rows := range []int{2, 600} {
			cli.With(d1+strings.Repeat(insert+"\n", rows)+".exit 1\n").Fails("reports a failure", "shell acme")
		}
	})
	leaves("a dump that quits is loaded", 602, func(_ *testing.T, cli devtest.Terminal) {
		for _, rows := range []int{2, 600} {
			cli.With(d1+strings.Repeat(insert+"\n", rows)+".quit\n").Prints("", "shell acme")
		}
	})
	leaves("a fix in a CRLF file is like a clean one", 1, func(_ *testing.T, cli devtest.Terminal) {
		cli.With("INSERT INTO t\r\nSELECT 1 WHERE length('a\r\nb') = 3;\r\n").Prints("", "query --all --write --key crlf")
	})
}

package e2e

import (
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tursodatabase/libsql-client-go/libsql"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
)

const (
	family = `CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(p REFERENCES p ON DELETE CASCADE);
		INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)`
	keysOff, keysOn, replaceParent = "PRAGMA foreign_keys=OFF", "PRAGMA foreign_keys=ON", "REPLACE INTO p VALUES (1)"
	countChildren                  = "SELECT count(*) FROM c"
)

// eachPool runs a test with Paddock's driver and with libsql-client-go, each on a tenant that has a parent and a child.
func eachPool(t *testing.T, test func(s querySite, tenant string, open func(token string) *sql.DB)) {
	s := startQuerySite(t, devcluster.Config{Coordinators: 1})
	for _, driver := range []string{"paddock", "libsql"} {
		s.create(driver, "")
		s.script(driver, family)
		s.run(driver, func(inner site) {
			test(querySite{inner, s.c}, driver, func(token string) *sql.DB {
				connector, err := libsql.NewConnector(s.url()+"/db/"+driver+"/", libsql.WithAuthToken(token))
				if inner.ok(err); driver == "paddock" {
					connector = s.c.Tenant(driver).WithToken(token).Connector()
				}
				pool := sql.OpenDB(connector)
				inner.t.Cleanup(func() { _ = pool.Close() })
				return pool
			})
		})
	}
}

// executes requires an error with the given text, or none.
func (s site) executes(pool *sql.DB, query, refusal string) {
	s.t.Helper()
	if _, err := pool.ExecContext(s.t.Context(), query); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
		s.t.Fatalf("%s gave %v, want %q", query, err, refusal)
	}
}

func TestAPoolTurnsKeysOffOnlyWithinACallOrWithASchemaToolsToken(t *testing.T) {
	t.Parallel()
	eachPool(t, func(s querySite, tenant string, open func(string) *sql.DB) {
		own := s.token(tenant, "")
		application := open(own)
		s.executes(application, keysOff, "--rebuild")
		s.executes(application, keysOff+";"+replaceParent, "--rebuild")
		s.executes(application, keysOff+";"+replaceParent+";"+keysOn, "")
		s.executes(application, keysOff+"; SELECT nonsense;"+keysOn, "nonsense")
		s.executes(application, "INSERT INTO c VALUES (404)", "FOREIGN KEY") // the pool's next user has keys on

		named := s.terminal().Prints("^paddock-admin-n", "token create --scope sql,rebuild", tenant)
		for _, token := range []string{s.terminal().Prints("^ey", "tenant token --rebuild", tenant), named} {
			tool := open(token)
			tool.SetMaxIdleConns(0) // so no call has the stream of the one before
			s.executes(tool, keysOff, "")
			s.executes(open(token), keysOn, "") // an application connects with the same token
			s.putToSleep(tenant)
			s.executes(tool, replaceParent, "schema tool's")
			for _, step := range []string{"CREATE TABLE new(id INTEGER PRIMARY KEY)", "INSERT INTO new SELECT * FROM p", "DROP TABLE p", "ALTER TABLE new RENAME TO p"} {
				s.executes(tool, step, "")
			}
			s.sql(own, countChildren).gives("1")
		}
		s.executes(application, "DELETE FROM p", "") // though no tool has turned keys on again
		s.sql(own, countChildren).gives("0")
	})
}

func TestAPoolsLoneBeginCausesAnError(t *testing.T) {
	t.Parallel()
	eachPool(t, func(s querySite, tenant string, open func(string) *sql.DB) {
		own, ctx := s.token(tenant, ""), s.t.Context()
		pool := open(own)
		for _, begin := range []string{"BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT a", "BEGIN; INSERT INTO p VALUES (2)"} {
			if tenant == "paddock" {
				s.executes(pool, begin, "use BeginTx")
			} else {
				s.executes(pool, begin, "")
				s.executes(pool, "DELETE FROM c", "your pool has dropped the transaction")
			}
			s.executes(pool, "UPDATE p SET id = id", "") // which waits until that transaction is gone
			s.sql(own, "SELECT count(*) FROM p, c").gives("1")
		}
		if tenant == "libsql" {
			s.executes(pool, "CREATE TEMP TABLE c(p)", "")
			s.executes(pool, "DELETE FROM c", "the temporary table")
		}

		// Transactions and connections of which the pool knows are as ever, and so are the calls after them.
		for _, end := range []func(*sql.Tx) error{(*sql.Tx).Commit, (*sql.Tx).Rollback} {
			for statements := range 3 {
				tx, err := pool.BeginTx(ctx, nil)
				s.must(err)
				for _, query := range []string{"SELECT nonsense", "UPDATE p SET id = id"}[:statements] {
					if _, err := tx.ExecContext(ctx, query); (err == nil) != (query[0] == 'U') {
						s.t.Fatalf("%s gave %v", query, err)
					}
				}
				s.must(end(tx))
				s.executes(pool, countChildren, "")
			}
		}
		conn, err := pool.Conn(ctx)
		s.must(err)
		_, made := conn.ExecContext(ctx, "CREATE TEMP TABLE scratch(n)")
		_, used := conn.ExecContext(ctx, "INSERT INTO scratch VALUES (1)")
		s.must(errors.Join(made, used, conn.Close()))
		s.executes(pool, countChildren, "")
		s.sql(own, countChildren).gives("1")
	})
}

func TestASessionKeepsItsKeysOffAndStopsNoOtherClientsCascade(t *testing.T) {
	t.Parallel()
	s, ctx := startQuerySite(t, devcluster.Config{Coordinators: 1}), t.Context()
	own := s.create("acme", "")
	s.script("acme", family)
	session := s.clientOf(s.startProxy().URL).Tenant("acme").WithToken(own).Session()
	s.must(session.Script(ctx, keysOff))
	s.putToSleep("acme")
	s.must(session.Script(ctx, replaceParent))
	s.sql(own, countChildren).gives("1")
	s.sql(own, "DELETE FROM p", countChildren).gives("0")
	s.must(session.Close(ctx))

	s.admin("POST /v1/tenants/acme/tokens", `{"read_only": true, "rebuild": true}`).is(http.StatusBadRequest).refused(api.BadRequest)
}

func TestAPoolGoesOnAfterAnEmptyTransactionIsLost(t *testing.T) {
	t.Parallel()
	eachPool(t, func(s querySite, tenant string, open func(string) *sql.DB) {
		pool := open(s.token(tenant, ""))
		tx, err := pool.BeginTx(s.t.Context(), nil)
		s.must(err)
		s.admin("POST /v1/tenants/"+tenant+"/move", fmt.Sprintf(`{"to": %q}`, s.show(tenant).Standbys[0])).is(http.StatusOK)
		if err := tx.Commit(); tenant == "libsql" && !strings.Contains(fmt.Sprint(err), "STREAM_EXPIRED") {
			s.t.Fatalf("the COMMIT gave %v", err)
		}
		s.executes(pool, "INSERT INTO p VALUES (2)", "")
	})
}

package e2e

import (
	"database/sql"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tursodatabase/libsql-client-go/libsql"

	"paddock/api"
	"paddock/internal/base/sqlcall"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// sqlAt runs SQL on a name, which may be a read-only one.
func (s site) sqlAt(token, name string, sql ...string) siteReply {
	s.t.Helper()
	return s.send(token, "POST /db/"+name+"/v3/pipeline", statements(nil, sql...))
}

// clusterNow returns a time that lies between the commits before the call and those after it.
func (s site) clusterNow() time.Time {
	const apart = 50 * time.Millisecond
	time.Sleep(apart)
	defer time.Sleep(apart)
	return bodyOf[api.Time](s.admin("GET /v1/time", "")).Time
}

func TestReadOnlyNames(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	s.admin("POST /v1/migrations", `{"name": "lines", "sql": "CREATE TABLE lines(cents)"}`).is(http.StatusCreated)
	cli, plain := s.terminal(), s.create("acme", "")
	past := cli.Prints("", "tenant token acme --past")
	const sum = "SELECT sum(cents) FROM lines"
	txid := s.sql(plain, "INSERT INTO lines VALUES (999)").header.Get(api.HeaderTXID)
	byTXID, byTime := "acme@txid-"+txid, api.Point{AtTime: new(s.clusterNow())}.Name("acme")
	s.sql(plain, "DELETE FROM lines", "INSERT INTO lines VALUES (5)").gives("")

	read := func(s site) {
		before := s.show("acme")
		for _, name := range []string{byTXID, byTime, url.QueryEscape(byTime)} {
			s.sqlAt(past, name, sum).gives("999")
			s.sqlAt(s.AdminToken, name, sum).gives("999")
		}
		s.sqlAt(past, fmt.Sprint("acme@txid-", before.TXID), sum).gives("5")
		if after := s.show("acme"); after.State != before.State || after.Lease != before.Lease || after.TXID != before.TXID {
			s.t.Fatalf("reading the past turned %+v into %+v", before, after)
		}
	}
	s.run("from the writer's log", read)
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.admin("POST /v1/migrations", `{"name": "cents", "sql": "UPDATE lines SET cents = cents * 100"}`).is(http.StatusCreated)
	s.run("from storage, with a migration due", read)

	s.run("the right to the past", func(s site) {
		s.sqlAt(plain, byTXID, sum).refused(api.Forbidden).has("--past")
		s.sqlAt(s.token(s.createNamed("other"), `{"past": true}`), byTXID, sum).refused(api.Forbidden)
		named := func(name, scopes string) string {
			return bodyOf[api.Token](s.admin("PUT /v1/tokens/named/"+name, `{"scopes": [`+scopes+`]}`).is(http.StatusCreated)).Token
		}
		s.sqlAt(named("present", `"sql"`), byTXID, sum).refused(api.Forbidden)
		s.sqlAt(named("both", `"sql", "data"`), byTXID, sum).gives("999")
		s.admin("GET /v1/audit?tenant=acme", "").has(`"SQL @txid-` + txid)
	})
	s.run("nothing is written", func(s site) {
		s.sqlAt(past, byTXID, "DELETE FROM lines").is(http.StatusOK).has("SQLITE_READONLY")
		s.sqlAt(s.AdminToken, byTXID, "BEGIN IMMEDIATE", "DELETE FROM lines", "COMMIT").is(http.StatusOK).has("SQLITE_READONLY")
		s.sqlAt(s.AdminToken, byTXID, "DELETE FROM lines").is(http.StatusOK).has("a tenant's past")
		s.sqlAt(past, byTXID, sum).gives("999")
		s.admin("DELETE /v1/tenants/"+byTXID, "").refused(api.BadRequest)
	})
	s.run("bad moments", func(s site) {
		s.sqlAt(past, "acme@txid-99", sum).refused(api.OutOfRange).has("from txid 0 to")
		s.sqlAt(past, "acme@2020-01-01T00:00:00Z", sum).refused(api.OutOfRange)
		s.sqlAt(past, "acme@2999-01-01T00:00:00Z", sum).refused(api.OutOfRange).has("yet to come")
		s.sqlAt(past, "acme@nothing", sum).refused(api.OutOfRange).has("no tag nothing")
		s.sqlAt(past, "acme@2026-12-31T23:59:59", sum).refused(api.BadRequest).has("with its zone")
		s.sqlAt(s.AdminToken, "nobody@txid-0", sum).refused(api.TenantNotFound)
		s.sqlAt(past, "acme@"+txid, sum).refused(api.BadRequest).has(byTXID)
		s.sqlAt(past, "acme@01", sum).refused(api.BadRequest).has("acme@txid-1")
		s.sqlAt(s.AdminToken, "acme@01041", sum).refused(api.TenantNotFound).has("acme@txid-1041")
		for _, front := range []string{s.url(), s.startProxy().URL} {
			for _, key := range []string{"", "k"} {
				s.sendTo(front, s.AdminToken, "POST /db/acme@1/v2/pipeline", statements(nil, sum), api.HeaderKey, key).refused(api.BadRequest).has("acme@txid-1")
			}
			s.sendTo(front, s.AdminToken, "POST /db/acme@01/v2/pipeline", statements(nil, "SELECT 7")).gives("7")

			// Release 0.6.0's clients send these.
			stamp := fmt.Sprint(time.Now().UnixMilli())
			s.sendTo(front, s.AdminToken, "POST /db/acme@1/v2/pipeline", statements(nil, "SELECT 7"), api.HeaderKey, "resend", api.HeaderStamp, stamp).gives("7")
		}
		s.send(s.AdminToken, "POST /db/acme@1/v2/pipeline", sqlcall.NoStatements).is(http.StatusOK)
		if _, err := s.clientOf(s.url()).Tenant("acme@1").Query(s.t.Context(), sum); api.CodeOf(err) != api.BadRequest {
			s.t.Errorf("the Go client gave %v", err)
		}
		s.terminal().Fails("no moment", "shell acme@01", sum)
	})
	s.run("a transaction goes through any worker", func(s site) {
		baton := bodyOf[siteResults](s.sqlAt(past, byTXID, "BEGIN", sum).gives("999")).Baton
		for _, worker := range s.URLs() {
			baton = bodyOf[siteResults](s.sendTo(worker, past, "POST /db/"+byTXID+"/v3/pipeline", statements(baton, sum)).gives("999")).Baton
		}
		s.send(past, "POST /db/acme/v3/pipeline", statements(baton, sum)).has("baton is damaged")
	})
	s.run("stock clients, the proxy and long cursors", func(s site) {
		for _, base := range []string{s.url(), s.startProxy().URL} {
			connector, err := libsql.NewConnector(base+"/db/"+byTime+"/", libsql.WithAuthToken(past))
			s.must(err)
			db, cents := sql.OpenDB(connector), 0
			tx, err := db.Begin()
			s.must(err)
			s.must(tx.QueryRow(sum).Scan(&cents))
			s.must(tx.Commit())
			if s.must(db.Close()); cents != 999 {
				s.t.Errorf("%s gives %d", base, cents)
			}
			for _, name := range []string{byTXID, byTime} {
				const long = `{"batch": {"steps": [{"stmt": {"sql": "SELECT value, cents FROM generate_series(1, 50000), lines"}}]}}`
				s.sendTo(base, past, "POST /db/"+name+"/v3/cursor", long).is(http.StatusOK).has(`"value":"50000"`).has("step_end")
			}
			s.sendTo(base, past, "POST /db/acme/v3/pipeline", statements(nil, sum)).gives("500")
		}
	})
	s.run("Node.js, also on a WebSocket", func(s site) {
		for _, base := range []string{s.url(), s.startProxy().URL} {
			for _, scheme := range []string{"http", "ws"} {
				application{s, strings.Replace(base, "http", scheme, 1) + "/db/" + byTime + "/", past}.run(`
					import { createClient } from "@libsql/client"; const db = createClient({ url, authToken });
					const tx = await db.transaction("read");
					await show(async () => (await tx.execute("`+sum+`")).rows);
					await tx.commit();
					await show(() => db.execute("DELETE FROM lines"));`, "999", "SQLITE_READONLY")
			}
		}
	})
	s.run("the commands", func(s site) {
		for i, name := range []string{"acme@" + txid, byTXID, byTime} {
			file := filepath.Join(s.t.TempDir(), fmt.Sprint(i, ".db"))
			cli.Prints(`^999\n$`, "shell "+name, sum)
			if cli.Prints("Wrote", "tenant export "+name, file); s.plainSQLite(file, "", sum) != "999" {
				s.t.Errorf("the export of %s has other rows", name)
			}
		}
		cli.Fails("names a moment already", "tenant export acme@1 x.db --at-txid 2")
	})
	s.run("a token's end ends its reading", func(s site) {
		s.admin("DELETE /v1/tenants/acme/tokens", "").is(http.StatusNoContent)
		s.sqlAt(past, byTXID, sum).refused(api.Unauthorized)
		renewed := s.token("acme", `{"past": true}`)
		s.sqlAt(renewed, byTXID, sum).gives("999")
		s.admin("DELETE /v1/tenants/acme", "").is(http.StatusNoContent)
		s.sqlAt(s.AdminToken, byTXID, sum).refused(api.TenantNotFound)
		s.admin("PUT /v1/tenants/acme", "").is(http.StatusCreated)
		s.sqlAt(renewed, "acme@txid-0", "SELECT 1").refused(api.Unauthorized)
		s.sqlAt(s.AdminToken, byTime, sum).refused(api.OutOfRange)
	})
}

// A report may wait or run for minutes. Here its last statement runs until the tenant's limit on time.
func TestARevocationHoldsForAReadOfThePastThatIsUnderWay(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	plain := s.create("acme", "")
	s.admin("PUT /v1/tenants/acme/limits", `{"sql_time_ms": 5000}`).is(http.StatusOK)
	name := "acme@txid-" + s.sql(plain, "CREATE TABLE lines AS SELECT 999 AS cents").header.Get(api.HeaderTXID)
	past := s.token("acme", `{"past": true}`)
	s.sqlAt(past, name, "SELECT cents FROM lines").gives("999")

	revoked := make(chan time.Time, 1)
	go func() {
		defer close(revoked)
		time.Sleep(500 * time.Millisecond)
		if s.admin("DELETE /v1/tenants/acme/tokens", "").status == http.StatusNoContent {
			revoked <- time.Now()
		}
	}()
	reply := s.sqlAt(past, name, "SELECT cents FROM lines", "SELECT count(*) FROM generate_series(1, 1e15)")
	answered := time.Now()
	if at, ok := <-revoked; !ok {
		t.Error("the revocation failed")
	} else if answered.Sub(at) > 3*time.Second { // or else the revocation may have come last
		reply.refused(api.Unauthorized)
	}
}

func (s site) createNamed(name string) string {
	s.create(name, "")
	return name
}

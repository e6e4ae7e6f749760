package e2e

import (
	"database/sql"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tursodatabase/libsql-client-go/libsql"

	"paddock/api"
	"paddock/internal/base/stock"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func (s site) decide(decision api.Decision, rules ...string) {
	s.t.Helper()
	for _, name := range rules {
		s.admin("PUT /v1/clients/"+name, fmt.Sprintf(`{"decision": %q}`, decision)).is(http.StatusOK)
	}
}

// An application calls one tenant from Node.js.
type application struct {
	site
	url, token string
}

// run takes a module that has url and authToken, and expects one line from each of its calls of show(), with those words in it.
func (a application) run(module string, want ...string) {
	a.t.Helper()
	needNode(a.t, jsClients)
	const prelude = `const [url, authToken] = process.argv.slice(1);
		const show = async (call) => { try { console.log("gave", JSON.stringify(await call())) } catch (e) { console.log("failed", e.message) } };`
	node := exec.CommandContext(a.t.Context(), "node", "--input-type=module", "-e", prelude+module+";process.exit()", a.url, a.token)
	node.Dir = jsClients
	out, err := node.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	if err != nil || !slices.EqualFunc(lines, want, strings.Contains) {
		a.t.Fatalf("%s\nprinted:\n%s\nwant %q (%v)", module, out, want, err)
	}
}

func lifts(rule string) string { return "`paddock clients allow " + rule + "`" }

const (
	nativeLibrary = `import Database from "libsql"; const db = new Database(url, { authToken });`
	nativeRead    = nativeLibrary + `await show(() => db.prepare("SELECT amount FROM t").all())`
	compatLayer   = `import { createClient } from "@tursodatabase/serverless/compat"; const db = createClient({ url, authToken });`
	serverless    = `import { connect } from "@tursodatabase/serverless"; const db = connect({ url, authToken });`
)

func ofVersion(module, version string) string {
	return strings.Replace(module, "@tursodatabase/serverless", "serverless-"+version, 1)
}

// Each check gets a tenant with one row in t, whose amount is 1, and must leave that so.
var realClients = map[string]func(application){
	"libsql": func(a application) {
		const calls = nativeLibrary + `
			await show(() => { db.exec("UPDATE t SET amount = amount + 1") });
			await show(() => db.prepare("SELECT amount FROM t").all());
			await show(() => db.transaction(() => { db.exec("UPDATE t SET amount = 1") })());
			await show(() => db.prepare("SELECT amount FROM t LIMIT 1, 2").all());`
		a.run(calls, slices.Repeat([]string{lifts("libsql")}, 4)...)
		a.decide(api.Allow, "libsql")
		a.run(calls, "gave", `[{"amount":2}]`, "gave", "numbers swapped")
		a.refusesReplica(0, "libsql")
	},
	"@tursodatabase/sync": func(a application) {
		replica := a.refusesReplica(1, "turso-sync")
		for _, version := range []string{"1.1.3", "1.2.3"} {
			a.run(ofVersion(compatLayer, version)+`import { connect } from "serverless-`+version+`"; const other = connect({ url, authToken });
				for (const _ of [1, 2]) await show(() => db.execute({ sql: "UPDATE t SET amount = :a - :b", args: { b: 1, a: 3 } }));
				await show(() => db.migrate(["DELETE FROM t"]));
				await show(async () => (await other.prepare("SELECT 9007199254740993")).all());`, slices.Repeat([]string{lifts("turso-sync")}, 4)...)
		}
		a.run(ofVersion(compatLayer, "1.1.3")+`for (const _ of [1, 2]) await show(() => db.executeMultiple("DELETE FROM t"));`, lifts("turso-sync"), lifts("turso-sync"))
		a.decide(api.Allow, "turso-sync")
		replica.fail("transaction UPDATE t SET amount = 5", "half of it").do("close")
		replica[0].More = map[string]any{"remoteWritesExperimental": false}
		replica.do("open", "exec UPDATE t SET amount = 6").fail("push", "takes no pushes")
	},
	"@tursodatabase/serverless": func(a application) {
		a.sql(a.token, "CREATE TABLE IF NOT EXISTS p(id INTEGER PRIMARY KEY)", "CREATE TABLE IF NOT EXISTS c(p REFERENCES p ON DELETE CASCADE)",
			"INSERT INTO p VALUES (1), (2)", "INSERT INTO c VALUES (1), (2)").gives("")
		const named = compatLayer + `await show(async () => (await db.execute({ sql: "SELECT :a - :b", args: { b: 1, a: 3 } })).rows);`
		a.run(named+`
			await show(async () => (await db.execute({ sql: "SELECT ? - ?, ':a'", args: [3, 1] })).rows);
			await show(async () => (await db.batch([{ sql: "SELECT :a - :b", args: { b: 1, a: 3 } }]))[0].rows);
			await show(() => db.batch([{ sql: "SELECT $2 - $1", args: { 1: 1, 2: 3 } }]));
			await show(() => db.migrate(["UPDATE t SET amount = 7", "DELETE FROM p WHERE id = 1"]));
			await show(async () => (await db.batch(["SELECT count(*) FROM c", "DELETE FROM p WHERE id = 1"], "deferred"))[0].rows);
			await show(() => db.migrate(["UPDATE t SET amount = amount"]));
			await show(() => db.execute("UPDATE t SET amount = 9007199254740993 RETURNING amount"));
			await show(async () => (await db.execute("SELECT amount FROM t")).rows);
			await show(async () => (await db.execute("SELECT 9007199254740992")).rows);
			const large = "INSERT INTO t(rowid, amount) VALUES (9007199254740993, 2)";
			await show(() => db.execute(large));
			await show(() => db.batch(["UPDATE t SET amount = 3", large]));
			const tx = await db.transaction("write");
			await show(() => tx.execute(large));
			await show(() => tx.commit());
			await show(() => db.executeMultiple("BEGIN; UPDATE t SET amount = 8; SELECT nonsense; COMMIT"));
			await show(() => db.execute("UPDATE t SET amount = 9"));
			await show(() => db.execute("ROLLBACK"));`,
			lifts("serverless-arguments"), "[[2,", ":2}]", lifts("serverless-arguments"), lifts("serverless-cascades"), ":2}]", "gave",
			lifts("serverless-integers"), "[[1]]", "[[9007199254740992]]", lifts("serverless-integers"), lifts("serverless-integers"),
			lifts("serverless-integers"), "STREAM_EXPIRED", "nonsense", "STREAM_EXPIRED", "gave")
		a.run(compatLayer+`await show(() => db.execute({ sql: "SELECT ?1 - ?2", args: { "?2": 1, "?1": 3 } }));`, lifts("serverless-arguments"))
		a.run(ofVersion(named, "1.4.0")+`await show(() => db.migrate(["DELETE FROM p WHERE id = 2"]));`, lifts("serverless-arguments"), lifts("serverless-cascades"))
		a.run(serverless+`
			await show(async () => (await db.prepare("SELECT $2 - $1 AS n")).all({ 1: 1, 2: 3 }));
			await show(async () => (await db.prepare("SELECT :a - :b AS n")).all({ b: 1, a: 3 }));`, lifts("serverless-arguments"), `[{"n":2}]`)
		rules := []string{"serverless-arguments", "serverless-cascades", "serverless-integers"}
		a.decide(api.Allow, rules...)
		a.run(named+`await show(() => db.migrate(["DELETE FROM p"])); await show(() => db.execute("SELECT 9007199254740993"));`, "[[-2]]", "gave", "gave")
		a.decide(api.Refuse, rules...)
	},
	"libsql-client-go": func(a application) {
		connector, err := libsql.NewConnector(a.url, libsql.WithAuthToken(a.token))
		a.must(err)
		db := sql.OpenDB(connector)
		defer db.Close()
		padding := strings.Repeat("UPDATE t SET amount = length('"+strings.Repeat("x", 4200)+"');", 5000)
		if _, err := db.Exec("BEGIN; SELECT nonsense;" + padding + "COMMIT;"); err == nil || !strings.Contains(err.Error(), "nonsense") {
			a.t.Errorf("a long script with a bad statement gave %v", err)
		}
	},
	"dbeaver-jdbc-libsql": func(a application) { // only Maven has that driver, so this is the body that it sends
		const call = `{"statements":[{"q":"SELECT amount + ? FROM t","params":[1]}]}`
		a.sendTo(a.url, a.token, "POST ", call).is(http.StatusBadRequest).has(lifts("dbeaver"))
		a.decide(api.Allow, "dbeaver")
		a.sendTo(a.url, a.token, "POST ", call).is(http.StatusOK).has("[[2]]")
		a.decide(api.Refuse, "dbeaver")
	},
	"knex": func(a application) {
		a.run(`import knex from "knex"; import Dialect from "knex/lib/dialects/sqlite3/index.js"; import driver from "@libsql/sqlite3";
			class client extends Dialect { _driver() { return driver } }
			const db = knex({ client, useNullAsDefault: true, connection: { filename: url.replace("http", "ws") + "?authToken=" + authToken } });
			await show(() => db.transaction((tx) => tx.raw("INSERT OR ROLLBACK INTO t(rowid) VALUES (1)").catch(() => {})));
			await show(() => db.transaction((tx) => tx("t").select("amount")));`, "STREAM_EXPIRED", `[{"amount":1}]`)
	},
}

// refusesReplica tries a new replica and one that has its file. It returns the latter, with its client refused.
func (a application) refusesReplica(which int, rule string) replicas {
	replica := querySite{site: a.site}.startReplicas(a.url, a.token)[which : which+1]
	a.decide(api.Refuse, rule)
	replica.fail("open", lifts(rule))
	a.decide(api.Allow, rule)
	replica.do("open", "sync", "exec UPDATE t SET amount = 1")
	a.decide(api.Refuse, rule)
	for _, call := range []string{"sync", "exec UPDATE t SET amount = 3", "query UPDATE t SET amount = 4 RETURNING amount", "transaction UPDATE t SET amount = 5"} {
		replica.fail(call, lifts(rule))
	}
	return replica
}

func TestEachRowOfTheTableOfClientsKnowsItsRealClient(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	token := s.token("acme", withChanges)
	for way, front := range map[string]string{"a worker": s.Node(s.show("acme").Standbys[0]).URL, "the proxy": s.startProxy().URL} {
		s.decide(api.Refuse, "libsql", "turso-sync")
		for _, name := range stock.Packages() {
			s.run(name+" through "+way, func(s site) {
				realClients[name](application{s, front + "/db/acme/", token})
				s.sql(token, "SELECT group_concat(amount) FROM t").gives("1")
			})
		}
		for _, scheme := range []string{"http", "ws"} { // the client that the refusals recommend meets none of them
			application{s.site, strings.Replace(front, "http", scheme, 1) + "/db/acme/", token}.run(`
				import { createClient } from "@libsql/client"; const db = createClient({ url, authToken, intMode: "string" });
				const statement = { sql: "SELECT :a + :b AS n", args: [9007199254740992n, 1n] };
				await show(async () => (await db.execute(statement)).rows);
				await show(async () => (await db.batch(["INSERT INTO p VALUES (5)", "INSERT INTO c VALUES (5)", "DELETE FROM p", statement], "write"))[3].rows);
				await show(() => db.executeMultiple("SELECT 1; SELECT 2"));
				const tx = await db.transaction("write");
				await show(async () => (await tx.batch([statement]))[0].rows);
				await show(() => tx.commit());`, "740993", "740993", "gave", "740993", "gave")
		}
		application{s.site, strings.Replace(front, "http", "ws", 1) + "/db/acme/", token}.run(`
			import { openWs } from "@libsql/hrana-client"; const stream = openWs(url, authToken, 3).openStream();
			await stream.client().getVersion();
			for (const _ of [1, 2]) await show(async () => {
				const cursor = stream.batch(true), amount = cursor.step().queryValue("SELECT amount FROM t");
				await cursor.execute();
				return (await amount).value;
			});`, "gave 1", "gave 1")
	}
}

func TestAnAllowedClientStaysAllowedInARestoredCluster(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	term, place := s.operator(), t.TempDir()
	term.Prints(`(?s)libsql +refused +-.*turso-sync +refused`, "clients list")
	term.Fails("the names are libsql, turso-sync", "clients allow libsq")
	s.admin("PUT /v1/clients/turso-sync", `{}`).refused(api.BadRequest)
	for _, token := range []string{s.token("acme", ""), strings.TrimSpace(term.Prints("", "token create watch --scope monitor,sql,tenants"))} {
		s.send(token, "PUT /v1/clients/turso-sync", `{"decision": "allow"}`).refused(api.Forbidden)
	}
	application{s.site, s.url() + "/db/acme/", s.token("acme", "")}.run(nativeRead, lifts("libsql"))
	term.Prints("now serves libSQL.*swap the numbers", "clients allow libsql")
	s.awaitAudited("PUT /v1/clients/libsql")
	term.Prints("", "backup run "+place)
	s.Kill()

	fresh := startSite(t, devcluster.Config{Coordinators: 1})
	fresh.AdminToken = fresh.operator().Prints("", "backup restore-cluster "+place)
	app := application{fresh, fresh.url() + "/db/acme/", fresh.token("acme", "")}
	app.run(nativeRead, `[{"amount":1}]`)
	fresh.operator().Prints(`(?s)libsql +allowed +\S+ on acme.*turso-sync +refused`, "clients list")
	fresh.operator().Prints("now refuses", "clients refuse libsql")
	app.run(nativeRead, lifts("libsql"))
}

func TestAURLForSQLTakesNoParameters(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("acme", 1)
	upgrade := []string{"Connection", "Upgrade", "Upgrade", "websocket", "Sec-WebSocket-Version", "13",
		"Sec-WebSocket-Key", "AAAAAAAAAAAAAAAAAAAAAA==", "Sec-WebSocket-Protocol", "hrana3"}
	for _, front := range []string{s.url(), s.startProxy().URL} {
		for _, query := range []string{"?at_txid=1", "?at_time=2027-01-05T09:30:00Z", "?asOf"} {
			for _, path := range []string{"v2/pipeline", "v3/pipeline", "v3/cursor"} {
				s.sendTo(front, s.AdminToken, "POST /db/acme/"+path+query, statements(nil, "DELETE FROM t")).refused(api.BadRequest).has("acme@txid-")
			}
			s.sendTo(front, "", "GET /db/acme/"+query, "", upgrade...).refused(api.BadRequest).has("acme@txid-")
		}
	}
	s.sql(s.token("acme", ""), "SELECT amount FROM t").gives("1")
}

package e2e

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3/driver"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/storage/s3/s3test"
)

// A querySite has tenants whose table t holds one amount.
type querySite struct {
	site
	c *client.Client
}

func startQuerySite(t *testing.T, config devcluster.Config) querySite {
	config.Coordinators = 1
	s := startSite(t, config)
	c, err := client.New(client.Config{URLs: s.URLs(), Token: s.AdminToken})
	s.must(err)
	t.Cleanup(c.Close)
	return querySite{s, c}
}

func onEachStorage(t *testing.T, test func(querySite)) {
	t.Run("stores", func(t *testing.T) {
		t.Parallel()
		test(startQuerySite(t, devcluster.Config{}))
	})
	t.Run("S3", func(t *testing.T) {
		devtest.Long(t)
		t.Parallel()
		test(startQuerySite(t, devcluster.Config{Storage: newBucket(t), Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, s3test.Env...) }}))
	})
}

func (s querySite) script(tenant, sql string) {
	s.t.Helper()
	s.must(s.c.Tenant(tenant).Script(s.t.Context(), sql))
}

func (s querySite) addOpen(name string, amount int) {
	s.t.Helper()
	s.admin("PUT /v1/tenants/"+name, "").is(http.StatusCreated)
	s.script(name, fmt.Sprintf("CREATE TABLE IF NOT EXISTS t(amount); INSERT INTO t VALUES (%d)", amount))
}

func (s querySite) putToSleep(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
}

func (s querySite) terminal() devtest.Terminal {
	return devtest.Terminal{T: s.t, Dir: s.t.TempDir(), Env: []string{"PADDOCK_URL=" + strings.Join(s.URLs(), ","), "PADDOCK_TOKEN=" + s.AdminToken}}
}

// yields compares results with a text such as "a 1; b WRONG_SCHEMA".
func (s querySite) yields(results iter.Seq2[client.TenantResult, error], want string) {
	s.t.Helper()
	var got []string
	var errs []error
	for r, err := range results {
		words := []any{r.Tenant, client.Code(err)}
		for _, row := range r.Rows {
			words = append(words, row.Values...)
		}
		if r.RowsAffected > 0 {
			words = append(words, "changed", r.RowsAffected)
		}
		if r.Already {
			words = append(words, "already")
		}
		got, errs = append(got, strings.Join(strings.Fields(fmt.Sprintln(append(words, r.Lacks)...)), " ")), append(errs, err)
	}
	if strings.Join(got, "; ") != want {
		s.t.Fatalf("got %q with the errors %v, want %q", got, errs, want)
	}
}

func (s querySite) queried(q api.Query, want string) {
	s.t.Helper()
	s.yields(s.c.QueryTenants(s.t.Context(), q), want)
}

func (s querySite) fixed(fix api.Fix, want string) {
	s.t.Helper()
	s.yields(s.c.FixTenants(s.t.Context(), fix), want)
}

func onAll(sql string, args ...any) api.Query {
	return api.Query{Selector: api.Selector{All: true}, SQL: sql, Args: args}
}

func onSome(sql string, tenants ...string) api.Query {
	return api.Query{Selector: api.Selector{Tenants: tenants}, SQL: sql}
}

const sumOfAmounts = "SELECT sum(amount) AS total FROM t"

func TestAQueryAcrossTenantsWakesAndBillsNobody(t *testing.T) {
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		s.queried(onAll(sumOfAmounts), "")
		for i, name := range []string{"cold", "cold-large", "deleted", "open"} {
			s.addOpen(name, i+1)
		}
		s.script("cold-large", "CREATE TABLE scans AS SELECT randomblob(17e6)") // which is read through the caches
		s.putToSleep("cold", "cold-large")
		s.admin("DELETE /v1/tenants/deleted", "").is(http.StatusNoContent)
		cold, open := s.show("cold"), s.show("open")

		s.queried(onAll(sumOfAmounts), "cold 1; cold-large 2; open 4")
		s.queried(api.Query{Selector: api.Selector{Prefix: "cold-"}, SQL: "SELECT count(*) FROM scans"}, "cold-large 1")
		s.queried(onSome(sumOfAmounts, "open", "deleted", "cold", "open", "never"), "cold 1; deleted TENANT_NOT_FOUND; never TENANT_NOT_FOUND; open 4")
		s.queried(onAll("SELECT count(*) FROM scans"), "cold SQLITE_ERROR; cold-large 1; open SQLITE_ERROR")

		values := []any{nil, int64(math.MinInt64), 2.0, math.Inf(-1), "é\"\n\x00<", []byte{0, 255}, []byte{}, strings.Repeat("x", 400_000)}
		txids := map[string]uint64{}
		for r, err := range s.c.QueryTenants(s.t.Context(), onAll("SELECT ?, ?, ?, ?, ?, ?, ?, ? FROM (VALUES (1), (2), (3), (4))", values...)) {
			if txids[r.Tenant] = r.TXID; err != nil || len(r.Rows) != 4 || !reflect.DeepEqual(r.Rows[3].Values, values) {
				s.t.Fatalf("%s gave %.300s: %v", r.Tenant, fmt.Sprint(r.Rows), err)
			}
		}
		if delete(txids, "cold-large"); !maps.Equal(txids, map[string]uint64{"cold": cold.TXID, "open": open.TXID}) {
			s.t.Fatalf("got the txids %v, for %+v and %+v", txids, cold, open)
		}
		if now := s.show("cold"); !reflect.DeepEqual(now, cold) || s.show("open").Usage != open.Usage {
			s.t.Fatalf("%+v and %+v became %+v and %+v", cold, open, now, s.show("open"))
		}

		for _, name := range []string{"cold", "open"} {
			s.admin("PUT /v1/tenants/"+name+"/limits", `{"result_bytes": 1000, "sql_time_ms": 50}`).is(http.StatusOK)
		}
		s.putToSleep("cold")
		s.queried(onSome("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n", "cold", "open"), "cold SQL_TIMEOUT; open SQL_TIMEOUT")
		for _, name := range []string{"cold", "open"} {
			s.admin("PUT /v1/tenants/"+name+"/limits", `{"result_bytes": 1000}`).is(http.StatusOK)
		}
		s.putToSleep("cold")
		s.queried(onSome("SELECT zeroblob(2000)", "cold", "open"), "cold RESPONSE_TOO_LARGE; open RESPONSE_TOO_LARGE")
	})
}

func TestAFixAppliesOnceAndGoesWithTheContent(t *testing.T) {
	t.Parallel()
	onEachStorage(t, func(s querySite) {
		for i, name := range []string{"a", "b", "c", "d"} {
			s.addOpen(name, i+1)
		}
		s.script("c", "CREATE TRIGGER closed BEFORE INSERT ON t BEGIN SELECT RAISE(FAIL, 'closed'); END")
		s.putToSleep("a", "c")
		before := s.show("a")
		fix := api.Fix{Key: "fix-17", Query: onAll(`BEGIN; UPDATE t SET amount = amount * ?1 WHERE amount < ?2 RETURNING amount;
			INSERT INTO t SELECT 0 FROM t WHERE amount >= ?1; COMMIT;`, 10, 4)}

		trial := fix
		trial.DryRun = true
		s.fixed(trial, "a 10 changed 2; b 20 changed 2; c SQLITE_CONSTRAINT; d")
		s.queried(onAll(sumOfAmounts), "a 1; b 2; c 3; d 4")
		misspelt := fix
		misspelt.Selector = api.Selector{Tenants: []string{"a", "z"}}
		s.fixed(misspelt, "TENANT_NOT_FOUND")
		if now := s.show("a"); !reflect.DeepEqual(now, before) {
			s.t.Fatalf("%+v became %+v", before, now)
		}

		s.fixed(fix, "a 10 changed 2; b 20 changed 2; c SQLITE_CONSTRAINT; d")
		s.queried(onAll(sumOfAmounts), "a 10; b 20; c 3; d 4")
		s.script("c", "DROP TRIGGER closed")
		s.script("d", "UPDATE t SET amount = 1") // which came after its fix, though that changed nothing
		s.admin("POST /v1/tenants/a/fork", `{"name": "fork"}`).is(http.StatusCreated)
		_, err := s.c.ImportTenant(s.t.Context(), "import", bytes.NewReader(s.admin("GET /v1/tenants/b/export", "").body))
		s.must(err)
		s.putToSleep("a")
		asleep := s.show("a")
		fix.SQL = "\ufeff-- saved again\r\n" + strings.ReplaceAll(fix.SQL, "\n", "\r\n")
		s.fixed(fix, "a changed 2 already; b changed 2 already; c 30 changed 2; d already; fork changed 2 already; import changed 2 already")
		s.queried(onAll(sumOfAmounts), "a 10; b 20; c 30; d 1; fork 10; import 20")
		if now := s.show("a"); !reflect.DeepEqual(now, asleep) || now.Usage != before.Usage {
			s.t.Fatalf("%+v became %+v, and then %+v", before, asleep, now)
		}

		s.admin("POST /v1/tenants/a/restore", fmt.Sprintf(`{"at_txid": %d}`, before.TXID)).is(http.StatusOK)
		fix.Selector = api.Selector{Tenants: []string{"a", "b"}}
		s.fixed(fix, "a 10 changed 2; b changed 2 already")
		fix.Args = api.Values{100, 4}
		s.fixed(fix, "a KEY_REUSED; b KEY_REUSED")
		s.fixed(api.Fix{Key: "forget", Query: onSome("DELETE FROM _cf_PADDOCK_fixes", "a")}, "a CONFLICT")
		s.fixed(api.Fix{Key: "forget", Query: onSome("UPDATE _cf_PADDOCK_fixes SET key = 'other'", "a")}, "a CONFLICT")
		s.sql(s.token("a", "{}"), "DELETE FROM _cf_PADDOCK_fixes").has("SQLITE_AUTH")
		s.script("a", "CREATE TRIGGER shout AFTER INSERT ON _cf_PADDOCK_fixes BEGIN UPDATE _cf_PADDOCK_fixes SET key = upper(key) WHERE key = new.key; END")
		s.fixed(api.Fix{Key: "lost", Query: onSome("UPDATE t SET amount = 0", "a")}, "a CONFLICT")
		if status := bodyOf[api.MigrationStatus](s.admin("GET /v1/migrations", "")); len(status.Migrations) > 0 {
			s.t.Fatalf("the migrations are %+v", status)
		}
	})
}

func TestAFixsKeyOutlastsToolsThatDropUnknownTablesAndGoesWithADump(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("a", 1)
	fix := api.Fix{Key: "cents", Query: onAll("UPDATE t SET amount = amount * 100")}
	s.fixed(fix, "a changed 1")

	const unknown = "SELECT group_concat(name) FROM sqlite_schema WHERE type = 'table' AND name != 't'"
	own := s.token("a", "{}")
	s.script("a", "CREATE VIEW broken AS SELECT * FROM gone")
	s.sql(own, unknown).gives("_cf_PADDOCK_fixes") // Prisma and drizzle-kit pass over this name
	s.sql(s.token("a", `{"read_only": true}`), "DROP TABLE _cf_PADDOCK_fixes").has("SQLITE_READONLY")
	s.sql(own, "BEGIN", "DROP TABLE _cf_PADDOCK_fixes", "DELETE FROM libsql_fixes", "ROLLBACK").has("SQLITE_AUTH")
	s.sql(own, unknown).gives("_cf_PADDOCK_fixes")
	for i, names := range [][2]string{{"_cf_PADDOCK_fixes", "libsql_fixes"}, {"libsql_fixes", "_cf_PADDOCK_fixes"}} {
		if drop := `DROP TABLE "` + names[0] + `"`; i == 0 {
			s.sql(own, drop)
		} else {
			s.script("a", drop) // with the admin token
		}
		s.sql(own, unknown).gives(names[1])
		s.sql(own, "DELETE FROM "+names[1]).has("SQLITE_AUTH")
		s.putToSleep("a")
		s.fixed(fix, "a changed 1 already")
	}

	dump := []string{"PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION"}
	for r, err := range s.c.QueryTenants(t.Context(), onAll(`SELECT sql FROM sqlite_schema WHERE type = 'table' UNION ALL SELECT format('INSERT INTO t VALUES(%d)', amount) FROM t
		UNION ALL SELECT format('INSERT INTO _cf_PADDOCK_fixes VALUES(%Q,%Q,%d,%Q)', key, digest, changes, applied_at) FROM _cf_PADDOCK_fixes UNION ALL SELECT 'COMMIT;'`)) {
		s.must(err)
		for _, row := range r.Rows {
			var sql string
			s.must(row.Scan(&sql))
			dump = append(dump, sql)
		}
	}
	_, err := s.c.ImportTenant(t.Context(), "imported", strings.NewReader(strings.Join(dump, ";\n")))
	s.must(err)
	s.sql(s.create("loaded", ""), append(dump, "PRAGMA foreign_keys=ON")...)
	s.addOpen("other", 2) // whose own row hasn't had the fix
	s.sql(s.token("other", "{}"), "BEGIN", dump[3], dump[5], "COMMIT").has("SQLITE_AUTH")
	s.fixed(fix, "a changed 1 already; imported changed 1 already; loaded changed 1 already; other changed 1")
	s.queried(onAll(sumOfAmounts), "a 100; imported 100; loaded 100; other 200")
}

func TestNoTenantAnswersAQueryFromAnotherSchemaUnnoticed(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	for i, name := range []string{"cold", "open", "stuck"} {
		s.addOpen(name, i+1)
	}
	s.script("stuck", "CREATE TRIGGER closed BEFORE UPDATE ON t BEGIN SELECT RAISE(FAIL, 'closed'); END")
	s.putToSleep("cold", "stuck")
	interrupted := onAll(sumOfAmounts)
	for r, err := range s.c.QueryTenants(t.Context(), interrupted) {
		s.must(err)
		interrupted.After = r.After
		break
	}
	s.queried(interrupted, "open 2; stuck 3")

	s.admin("POST /v1/migrations", `{"has": "none", "name": "cents", "sql": "UPDATE t SET amount = amount * 100"}`).is(http.StatusCreated)
	s.queried(onAll(sumOfAmounts), "cold 100; open 200; stuck WRONG_SCHEMA")
	s.queried(interrupted, "open WRONG_SCHEMA; stuck 3")
	s.putToSleep("stuck")
	lenient := onAll(sumOfAmounts)
	s.queried(lenient, "cold 100; open 200; stuck WRONG_SCHEMA")
	lenient.AnySchema = true
	s.queried(lenient, "cold 100; open 200; stuck 3 cents")

	repair := api.Fix{Key: "reopen", Query: onSome("DROP TRIGGER closed", "stuck")}
	s.fixed(repair, "stuck WRONG_SCHEMA")
	repair.AnySchema = true
	fixer := bodyOf[api.Token](s.admin("PUT /v1/tokens/named/fixer", `{"scopes": ["fix"]}`)).Token
	for _, dry := range []string{"true", "false"} { // only the admin token may repair
		s.send(fixer, "POST /v1/fix", `{"tenants": ["stuck"], "key": "k", "sql": "DELETE FROM t", "any_schema": true, "dry_run": `+dry+`}`).has("CONFLICT")
	}
	s.fixed(api.Fix{Key: "k", DryRun: true, Query: api.Query{Selector: repair.Selector, SQL: "DELETE FROM t", AnySchema: true}}, "stuck changed 1 cents")
	s.fixed(repair, "stuck cents")
	s.admin("POST /v1/migrations/cents/retry", "").is(http.StatusOK)
	s.queried(onAll(sumOfAmounts), "cold 100; open 200; stuck 300")

	s.admin("POST /v1/migrations", `{"name": "mills", "sql": "UPDATE t SET amount = amount * 10", "only": {"tenants": ["open"]}}`).is(http.StatusCreated)
	s.queried(onAll(sumOfAmounts), "cold WRONG_SCHEMA; open 2000; stuck WRONG_SCHEMA")
}

func TestAQueryKnowsOfGroupsAndLeavesOutBranches(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.admin("PUT /v1/groups/directory", "")
	s.admin("POST /v1/migrations?group=directory", `{"name": "one", "sql": "CREATE TABLE t AS SELECT 7 AS amount"}`).is(http.StatusCreated)
	s.admin("PUT /v1/tenants/people", `{"group": "directory"}`).is(http.StatusCreated)
	s.addOpen("books", 1)
	s.queried(onAll(sumOfAmounts), "books 1; people 7")

	s.admin("POST /v1/tenants/people/fork", `{"name": "people-pr", "branch": true}`).is(http.StatusCreated)
	_, err := s.c.PutTemplate(t.Context(), "people", bytes.NewReader(s.admin("GET /v1/tenants/people/export", "").body))
	s.must(err)
	s.admin("PUT /v1/tenants/unopened", `{"group": "directory", "template": "people"}`).is(http.StatusCreated)
	unopened := s.show("unopened")
	s.queried(onAll(sumOfAmounts), "books 1; people 7; unopened 7")
	s.queried(api.Query{Selector: api.Selector{Group: "directory"}, SQL: sumOfAmounts}, "people 7; unopened 7")
	s.queried(api.Query{Selector: api.Selector{Group: "default"}, SQL: sumOfAmounts}, "books 1")
	s.queried(api.Query{Selector: api.Selector{Prefix: "people"}, SQL: sumOfAmounts}, "people 7")
	s.queried(onSome(sumOfAmounts, "people-pr"), "people-pr 7")
	s.admin("PUT /v1/groups/directory/limits", `{"result_bytes": 1000}`).is(http.StatusOK)
	s.queried(onSome("SELECT zeroblob(2000)", "unopened"), "unopened RESPONSE_TOO_LARGE")
	if now := s.show("unopened"); !reflect.DeepEqual(now, unopened) {
		t.Fatalf("%+v, which had its template's migrations, became %+v", unopened, now)
	}
}

func TestAQueryNeedsItsScopeAndIsOneAuditEvent(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("a", 1)
	s.addOpen("b", 2)
	named := func(scope string) string {
		return bodyOf[api.Token](s.admin("PUT /v1/tokens/named/"+scope, `{"scopes": ["`+scope+`"]}`).is(http.StatusCreated)).Token
	}
	const query = `{"all": true, "sql": "SELECT amount, ? AS note FROM t WHERE 'secret' IS NOT NULL", "args": ["secret"]}`
	const fix = `{"prefix": "b", "key": "k", "sql": "UPDATE t SET amount = 3"}`
	reader, fixer := named("query"), named("fix")
	for _, token := range []string{named("sql"), fixer, s.token("a", "")} {
		s.send(token, "POST /v1/query", query).refused(api.Forbidden)
	}
	s.send(reader, "POST /v1/fix", fix).refused(api.Forbidden)
	s.send(fixer, "POST /v1/fix", fix).is(http.StatusOK).has(`"columns":[],"rows":[],"changes":1}`)
	answer := s.send(reader, "POST /v1/query", query).is(http.StatusOK)
	answer.has(fmt.Sprintf(`{"tenant":"b","txid":%d,"columns":["amount","note"],"rows":[[3,"secret"]]}`+"\n", s.show("b").TXID))
	if !bytes.HasSuffix(answer.body, []byte(`{"done":true}`+"\n")) || answer.header.Get("Content-Type") != api.ContentLines {
		t.Fatalf("got %v %s", answer.header, answer.body)
	}

	var events []api.AuditEvent
	waitUntil(t, "the query is in the audit log", func() bool {
		events = bodyOf[api.AuditPage](s.admin("GET /v1/audit?token=named:query", "")).Events
		return len(events) > 1
	})
	if last := events[1]; len(events) > 2 || last.Count != 1 || !strings.Contains(last.Detail, "SELECT amount") ||
		bytes.Contains(s.admin("GET /v1/audit", "").body, []byte("secret")) {
		t.Fatalf("the audit log has %+v", events)
	}

	for _, body := range []string{
		`{"sql": "SELECT 1"}`, `{"all": true, "prefix": "a", "sql": "SELECT 1"}`, `{"tenants": [], "sql": "SELECT 1"}`, `{"prefix": "a*", "sql": "SELECT 1"}`,
		`{"prefix": ".cluster", "sql": "SELECT 1"}`, `{"tenants": ["A"], "sql": "SELECT 1"}`, `{"all": true, "sql": "SELECT 1", "after": "a@x"}`,
		`{"all": true, "sql": "SELECT ?", "args": [[1]]}`, `{"all": true, "sql": "DELETE FROM t"}`, fix,
	} {
		s.admin("POST /v1/query", body).refused(api.BadRequest)
	}
	s.admin("POST /v1/query", `{"group": "nobody", "sql": "SELECT 1"}`).is(http.StatusNotFound)
}

func valueIn(t *testing.T, path, sql string) (value string) {
	t.Helper()
	db, err := driver.Open("file:" + path + "?mode=ro")
	if err == nil {
		defer db.Close()
		err = db.QueryRow(sql).Scan(&value)
	}
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func TestTheQueryCommand(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	s.addOpen("a", 1)
	s.addOpen("b", 2)
	cli := s.terminal()
	s.must(os.WriteFile(filepath.Join(cli.Dir, "some"), []byte("\ufeffb\r\n\r\n b \r\n"), 0o600))

	cli.Prints(`^tenant,total\na,1\nb,2\n$`, "query --all", sumOfAmounts)
	cli.With(sumOfAmounts+";\r\n").Prints(`^tenant +total\n-+ +-+\nb +2\n$`, "query --tenants some --mode table")
	cli.Prints(`^{"tenant":"a","txid":\d+,"columns":\["n","f","s","q","z","b"\],"rows":\[\[7,2.0,"007","7",null,{"base64":"/w=="}\]\]}\n$`,
		"query --prefix a --json --arg 7 --arg 2.0 --arg 007 --arg '7' --arg NULL --arg x'ff'", "SELECT ? n, ? f, ? s, ? q, ? z, ? b")
	cli.Prints(`"columns":\["amount"\],"rows":\[\]}`, "query --all --json", "SELECT amount FROM t WHERE 0")
	cli.Prints(`^$`, "query --all --into all?.db", `SELECT amount, 5 AS Amount, 'x' AS tenant, x'' AS "a""b" FROM t`)
	s.must(os.Rename(filepath.Join(cli.Dir, "all?.db"), filepath.Join(cli.Dir, "all.db")))
	const gathered = `SELECT group_concat(tenant || tenant_2 || (amount + amount_2) || typeof("a""b")) FROM results JOIN tenants USING (tenant)`
	if got := valueIn(t, filepath.Join(cli.Dir, "all.db"), gathered); got != "ax6blob,bx7blob" {
		t.Fatalf("the file has %s", got)
	}

	const double = "UPDATE t SET amount = amount * 2 WHERE amount > 1"
	cli.Prints(`^tenant,changes,fix\na,0,dry run\nb,1,dry run\n$`, "query --all --write --key k --dry-run", double)
	cli.Prints(`b,1,applied\n$`, "query --all --write --key k", double)
	cli.Prints(`"changes":1,"already":true}\n$`, "query --all --write --key k --json", double)
	cli.Prints(`b,4\n$`, "query --all", sumOfAmounts)
	cli.Prints(`^$`, "query --all --write --key k --into fix.db", double)
	if got := valueIn(t, filepath.Join(cli.Dir, "fix.db"), "SELECT sum(already) || (SELECT count(*) FROM results) FROM tenants"); got != "20" {
		t.Fatalf("the file has %s", got)
	}

	cli.Fails("exactly one of", "query", sumOfAmounts)
	cli.Fails("exactly one of", "query --all --prefix a", sumOfAmounts)
	cli.Fails(`^paddock: BAD_REQUEST.*near "amount": syntax error`, "query --all --write --key typo", "DELETE FROM t; UPDATE t amount = 1")
	cli.Fails("may only read", "query --all", double)
	cli.Fails("needs --key", "query --all --write", double)
	cli.Fails("add --write", "query --all --dry-run", double)
	cli.Fails("no such file", "query --tenants a,b", sumOfAmounts)
	cli.With("a\nb,c\n").Fails("line 2", "query --tenants -", sumOfAmounts)
	cli.With("\n").Fails("names no tenant", "query --tenants -", sumOfAmounts)
	cli.Fails("no tenant's name starts with z", "query --prefix z", sumOfAmounts)
	cli.Fails("all.db exists", "query --all --into all.db", sumOfAmounts)

	s.script("b", "ALTER TABLE t ADD COLUMN note")
	cli.Fails(`(?s)b: .*the columns \["amount" "note"\].*1 of 2 tenants failed`, "query --all", "SELECT * FROM t")
	cli.Fails(`(?s)a: SQLITE_ERROR: no such column.*1 of 2 tenants failed`, "query --all --into all.db --force", "SELECT note FROM t")
	cli.Fails(`1 of 2 tenants failed`, "query --all --json", "SELECT note FROM t")
}

func TestLargeResultsOfAQueryComeWholeAndInOrder(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	const tenants, size = 6, 3_000_000
	for i := range tenants {
		s.sql(s.create(fmt.Sprint("t", i), ""), fmt.Sprintf("CREATE TABLE t AS SELECT '%d' AS digit", i)).gives("")
	}
	rest := string(s.admin("POST /v1/query", fmt.Sprintf(`{"all":true,"sql":"SELECT printf('%%.*c', %d, digit) FROM t"}`, size)).is(http.StatusOK).has(`"done":true`).body)
	for i := range tenants {
		var found bool
		if _, rest, found = strings.Cut(rest, `"rows":[["`+strings.Repeat(fmt.Sprint(i), size)+"\"]]}\n"); !found {
			t.Fatalf("the result of t%d is missing", i)
		}
	}
}

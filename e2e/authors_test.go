package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// authorsOf returns the author of each commit that has inserted a row, by the row's value, as `paddock changes` prints them.
func (s site) authorsOf(tenant string) map[string]api.Author {
	authors, last := map[string]api.Author{}, api.Author{}
	for line := range strings.Lines(s.operator().Prints("", "changes "+tenant+" --after 0")) {
		var c api.Change
		s.must(json.Unmarshal([]byte(line), &c))
		switch c.Type {
		case api.ChangeBegin:
			last = c.Author
		case api.ChangeInsert:
			authors[fmt.Sprint(c.After["v"])] = last
		}
	}
	return authors
}

func TestEachCommitSaysWhoMadeIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t)}, s.URLs(), s.ProxyToken)
	s.must(err)
	defer proxy.Close()
	plain := s.create("acme", "")
	app, want := s.token("acme", `{"subject": "app"}`), map[string]api.Author{}
	insert := func(v string, by api.Author) string {
		want[v] = by
		return "INSERT INTO t VALUES ('" + v + "', NULL)"
	}
	s.sql(app, "CREATE TABLE t(v, filler)", insert("the first", api.Author{Subject: "app"})).gives("")
	s.sql(plain, insert("plain", api.Author{})).gives("")
	s.sqlOnAcme(s.AdminToken, nil, insert("admin", api.Author{Token: "admin"})).gives("")
	s.sqlOnAcme(s.named("support"), nil, insert("named", api.Author{Token: "named:support"})).gives("")
	s.admin("POST /v1/fix", fmt.Sprintf(`{"key": "k", "tenants": ["acme"], "sql": %q}`, insert("fix", api.Author{Token: "admin"}))).is(http.StatusOK)
	s.sql(app, strings.Replace(insert("large", api.Author{Subject: "app"}), "NULL", "randomblob(2000000)", 1)).gives("")

	for i, url := range append(s.URLs(), proxy.URL) {
		for _, user := range []string{"ann", "Zoë Ng"} { // the second makes it no plain request
			by := api.Author{Subject: "app", User: user}
			s.sendTo(url, app, "POST /v2/pipeline", statements(nil, insert(fmt.Sprint("http", i, user), by)), api.HeaderUser, user).gives("")
		}
		by := api.Author{Subject: "app", User: "bo"}
		conn, _, err := websocket.Dial(t.Context(), url, &websocket.DialOptions{Subprotocols: []string{"hrana3"}, HTTPHeader: http.Header{api.HeaderUser: {"bo"}}}) //nolint:bodyclose // Dial sees to that
		s.must(err)
		socket := siteSocket{s, conn}
		socket.hello(app, "hello_ok")
		socket.ask(`"type":"open_stream"`, "response_ok")
		socket.execute(insert(fmt.Sprint("socket", i), by), "response_ok")
		s.must(conn.CloseNow())

		c, err := client.New(client.Config{URLs: []string{url}, Token: app})
		s.must(err)
		for n := range 20 { // of which the later ones share a connection
			by.User = []string{"cy", "", "di"}[n%3]
			ctx := client.WithUser(t.Context(), by.User)
			s.must(c.Tenant("acme").Transact(ctx, func(tx *client.Tx) error {
				_, err := tx.Exec(ctx, insert(fmt.Sprint("go", i, n), by))
				return err
			}))
		}
		c.Close()
	}
	s.send(app, "POST /v2/pipeline", statements(nil, "SELECT 1"), api.HeaderUser, "Zo\xeb").refused(api.BadRequest).has("UTF-8")

	check := func(when string) {
		t.Helper()
		got := s.authorsOf("acme")
		for v, by := range want {
			if author, found := got[v]; !found || author != by {
				t.Errorf("%s, the row %q is by %+v, and should be by %+v", when, v, author, by)
			}
		}
	}
	check("in the writer's log")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	check("in the history")
}

func TestAChangeOfSchemaIsAuditedEvenIfItsWriterCrashes(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	const guard = "CREATE TRIGGER posted BEFORE UPDATE ON entries BEGIN SELECT RAISE(ABORT, 'a value'); END"
	own := s.create("acme", "")
	s.sql(own, "CREATE TABLE entries AS SELECT 1 AS amount", guard).gives("")
	s.sql(own, "CREATE TABLE IF NOT EXISTS entries(unchanged)", "CREATE TEMP TABLE passing(a)", "INSERT INTO entries VALUES (1)").gives("")
	s.sql(own, "BEGIN", "CREATE TABLE undone(a)", "ROLLBACK", "INSERT INTO entries VALUES (1)").gives("")
	s.sql(own, "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','v','v',0,'CREATE VIRTUAL TABLE v USING rtree(a,b,c)')").gives("")
	app := s.token("acme", `{"subject": "app"}`)
	s.awaitStatus(true, "All is well")
	writer := s.Node(s.show("acme").Writer)
	via := s.through(writer.Name)

	killAll(s.Role(api.RoleStore)) // so that only the writer's disk can have the event
	padding := "CREATE VIEW long AS SELECT " + strings.Repeat("amount, ", 1500) + "1 FROM entries"
	baton := bodyOf[siteResults](via.sql(app, "BEGIN", padding, "DROP VIEW long", "DROP TRIGGER posted", "UPDATE entries SET amount = 4111").gives("")).Baton
	via.send(app, "POST /v2/pipeline", statements(baton, guard, "COMMIT"), api.HeaderUser, "mallory").gives("")
	writer.Kill()
	for _, node := range append(s.Role(api.RoleStore), writer) {
		s.must(node.Start())
	}
	s.must(s.WaitReady(t.Context()))
	s.awaitAudited("DROP TRIGGER posted")

	log := s.operator().Prints(`tenant:acme  -  (200|504)  "SCHEMA" by "app" for "mallory" on "acme"  "CREATE VIEW long .*; DROP TRIGGER posted; CREATE TRIGGER posted`, "audit --tenant acme")
	if !strings.Contains(log, "CREATE TABLE entries") || !strings.Contains(log, "INSERT INTO sqlite_schema") ||
		slices.ContainsFunc([]string{"a value", "= 4111", "UPDATE entries SET", "unchanged", "passing", "undone"}, func(text string) bool { return strings.Contains(log, text) }) {
		t.Errorf("the log should have each change of the schema, and nothing else:\n%s", log)
	}
}

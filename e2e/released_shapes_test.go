package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
)

const shapesDir = releasedDir + "/shapes"

// These archives have databases of other page sizes, with indexes on expressions and virtual tables.
// Each release has one on stores after a clean stop, and one on a bucket after a kill.
func TestEveryReleasesDatabasesOfOtherShapesOpenWhole(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	if *newRelease != "" {
		saveArchive(t, shapesDir, savingConfig(t, ""), site.fillShapes)
		saveArchive(t, shapesDir, savingConfig(t, newBucket(t)), site.fillShapes)
	}
	onEachArchive(t, shapesDir, func(s site, facts releasedFacts) {
		const search = "SELECT (SELECT count(*) FROM t WHERE upper(v) = 'ENTRY 7'), (SELECT count(*) FROM notes('rent')), (SELECT id FROM spans WHERE low < 3)"
		q := querySite{s, s.clientOf(s.URLs()...)}
		q.queried(onAll(search), "fork 1 1 1; large-pages 1 1 1; small-pages 1 1 1; vacuumed 1 1 1") // before anything has woken them
		s.opensWhole(facts)
		for name, tenant := range facts.Tenants {
			after := s.lastCursor("/db/" + name + "/changes")
			s.sql(tenant.Token, "DELETE FROM t WHERE v = 'new'").gives("")
			s.admin("GET /db/"+name+"/changes?after="+after, "").has(`"type":"delete"`).has(`"v":"new"`)
		}
	})
}

// fillShapes uses only what every release has, but for the migration's "has".
func (s site) fillShapes() releasedFacts {
	facts := releasedFacts{AdminToken: s.AdminToken, Tenants: map[string]releasedTenant{}, Deleted: "gone", Stopped: len(s.Role("store")) > 0}
	file := func(pragmas string) []byte {
		path := filepath.Join(s.t.TempDir(), "ledger.db")
		s.plainSQLite(path, pragmas+ledgerSchema+fill("t(v)", 200, "'entry ' || i"), "SELECT 1")
		content, err := os.ReadFile(path)
		s.ok(err)
		return content
	}
	s.admin("PUT /v1/settings", `{"retention_s": 2592000}`).is(http.StatusOK)
	s.admin("PUT /v1/templates/ledger", string(file("PRAGMA page_size = 512;"))).is(http.StatusCreated)
	s.importFile("large-pages", file("PRAGMA page_size = 65536;")).is(http.StatusCreated)
	s.importFile("vacuumed", file("PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL;")).is(http.StatusCreated)
	s.admin("POST /v1/migrations", `{"name": "1-due", "sql": "ALTER TABLE t ADD COLUMN due DEFAULT 30", "has": "none"}`).is(http.StatusCreated)
	tokens := map[string]string{"large-pages": s.token("large-pages", ""), "vacuumed": s.token("vacuumed", "")}
	for _, name := range []string{"small-pages", "gone"} {
		tokens[name] = s.create(name, `{"template": "ledger"}`)
	}
	facts.Template, facts.ReadOnly = s.content(tokens["gone"]), s.token("vacuumed", `{"read_only": true}`)

	for name, token := range tokens {
		s.sql(token, "CREATE INDEX by_upper ON t(upper(v))", "CREATE INDEX by_text ON t(id / 7.0 || '') WHERE id > 100",
			"CREATE VIRTUAL TABLE notes USING fts5(body)", "INSERT INTO notes VALUES ('the rent for May'), ('wages')",
			"CREATE VIRTUAL TABLE spans USING rtree(id, low, high)", "INSERT INTO spans VALUES (1, 2, 3), (2, 4, 5)").gives("")
		s.admin("POST /v1/tenants/"+name+"/sleep", "").is(http.StatusOK)
	}
	s.admin("POST /v1/tenants/gone/fork", `{"name": "fork"}`).is(http.StatusCreated) // which outlives its source
	s.admin("DELETE /v1/tenants/gone", "").is(http.StatusNoContent)
	facts.DeadTokens, tokens["fork"] = []string{tokens["gone"]}, s.token("fork", "")
	delete(tokens, "gone")

	for name, token := range tokens { // for the log alone, if the cluster is killed. The second commit shortens "vacuumed"
		for i, sql := range []string{fill("t(v)", 60, "printf('%d%.700c', i, 'x')"), "DELETE FROM t WHERE id > 210", postSQL} {
			r := s.keyed(name, token, fmt.Sprint("key-", i), "", sql)
			facts.Receipts = append(facts.Receipts, r)
			if i == 0 {
				facts.History = append(facts.History, releasedPoint{name, s.content(token), r.TXID})
			}
		}
		shown := s.show(name)
		facts.Tenants[name] = releasedTenant{token, s.content(token), shown.TXID, shown.Limits}
	}
	return facts
}

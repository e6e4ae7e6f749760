package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const schemaTools = "testdata/tools"

// Each real tool rebuilds a table whose children would cascade, as docs/applications/schema-tools.md describes.
func TestSchemaToolsRebuildAParentTable(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	needNode(t, schemaTools)
	site := startQuerySite(t, devcluster.Config{Coordinators: 1})
	node, goRun := []string{"node", "rebuild.js"}, []string{"go", "run", "."}
	for tool, program := range map[string][]string{"prisma": node, "drizzle": node, "kysely": node, "knex": node, "goose": goRun, "atlas": goRun} {
		t.Run(tool, func(t *testing.T) {
			s := site
			s.t = t
			own := s.create(tool, "")
			s.script(tool, `CREATE TABLE p(id INTEGER PRIMARY KEY NOT NULL, name TEXT); INSERT INTO p VALUES (1, 'a');
				CREATE TABLE c(id INTEGER PRIMARY KEY NOT NULL, parent INTEGER NOT NULL REFERENCES p(id) ON DELETE CASCADE); INSERT INTO c VALUES (1, 1)`)
			rebuild := func(token string) (string, error) {
				cmd := exec.CommandContext(t.Context(), program[0], append(program[1:], tool, s.url()+"/db/"+tool+"/", token)...)
				cmd.Dir = schemaTools
				out, err := cmd.CombinedOutput()
				return string(out), err
			}
			const outcome = `SELECT "notnull" || ' ' || (SELECT count(*) FROM c JOIN p ON p.id = parent) FROM pragma_table_info('p') WHERE name = 'name'`
			token := own
			if tool != "drizzle" { // which sends a whole migration in one request, and so needs no other token
				if out, err := rebuild(own); err == nil || !strings.Contains(out, "--rebuild") {
					t.Errorf("with an ordinary token: %v\n%s", err, out)
				}
				s.sql(own, outcome).gives("0 1")
				token = s.token(tool, `{"rebuild": true}`)
			}
			if out, err := rebuild(token); err != nil {
				t.Fatalf("%v\n%s", err, out)
			}
			s.sql(own, outcome).gives("1 1")
			s.sql(own, "DELETE FROM p", countChildren).gives("0")
		})
	}
}

func TestTheRetryWrapperWithDrizzleKyselyAndPrisma(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	needNode(t, schemaTools)
	rig := &clientRig{site: startSite(t, devcluster.Config{Coordinators: 1})}
	rig.runJavaScript(nil, "../../e2e/"+schemaTools+"/transactions.test.js")
}

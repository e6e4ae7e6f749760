package e2e

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/yuin/goldmark/ast"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// savedFile returns the content of a gzipped database.
func (s site) savedFile(path string) string {
	packed, err := os.ReadFile(filepath.Join(repository, path+".db.gz"))
	s.must(err)
	unpacked, err := gzip.NewReader(bytes.NewReader(packed))
	s.must(err)
	file, err := io.ReadAll(unpacked)
	s.must(err)
	return string(file)
}

func TestManualsAdvisoriesFindTheTenantsThatTheyConcern(t *testing.T) {
	t.Parallel()
	s := startQuerySite(t, devcluster.Config{})
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + s.URLs()[0], "PADDOCK_TOKEN=" + s.AdminToken}}
	advisories := readPage(t, filepath.Join(repository, "docs/advisories.md"))
	block := func(with string) string {
		for _, block := range nodesOf[*ast.FencedCodeBlock](advisories.root) {
			if text := string(block.Lines().Value(advisories.source)); strings.Contains(text, with) {
				return text
			}
		}
		t.Fatalf("no block of the advisories has %q", with)
		return ""
	}

	for _, name := range []string{"imported-tariff", "replaced-float", "negative-zero"} {
		s.admin("PUT /v1/tenants/"+name, s.savedFile("openbugs/saved/"+name)).is(http.StatusCreated)
	}
	for name, schema := range map[string]string{
		"loans": "CREATE TABLE t(kind, loan AS (kind LIKE 'loan%')); CREATE INDEX i ON t(kind)\nWHERE kind\nLIKE 'loan%'",
		"local": "CREATE TABLE t(at DEFAULT (datetime('now', 'LocalTime')))",
		"sound": `CREATE TABLE likes(a TEXT DEFAULT '1.10', b TEXT DEFAULT 1.5, c REAL DEFAULT 1.10, tabs CHECK (a LIKE '1%'), utc);
			CREATE INDEX i ON likes(a); CREATE VIRTUAL TABLE s USING fts5(x, content = '')`,
	} {
		s.create(name, "")
		s.script(name, schema)
		s.admin("POST /v1/tenants/"+name+"/sleep", "")
	}
	command, _, _ := strings.Cut(strings.TrimPrefix(block("< find-affected.sql"), "paddock "), " <")
	cli.With(block("AS advisory")).Prints(`^tenant,advisory,object
imported-tariff,altered-default,t.tariff
loans,stored-like,t
loans,stored-like,i
local,local-time,t
negative-zero,negative-zero,t
replaced-float,old-digits,s
$`, command)
	cli.With(block("fts5vocab")).Prints(`1\W+3,7`, "shell replaced-float")
}

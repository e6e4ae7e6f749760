package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const valuesDir = releasedDir + "/values"

var valuesWriters = flag.String("written-by", "", "with -save-release, the `programs` that write the generated tables, with commas between. Later ones only update a row")

// These archives have generated tables, with every value that their release read from them. In 0.3.0-0.4.0, the
// second release has since updated one row of each table, and so left indexes wrong.
func TestEveryReleasesValuesReadTheSame(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	if *newRelease != "" {
		saveValues(t)
	}
	archives, _ := filepath.Glob(valuesDir + "/*.tar.gz")
	if len(archives) == 0 {
		t.Fatal("there is no archive in ", valuesDir)
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			s, facts := startReleased(t, archive, "")
			names := slices.Sorted(maps.Keys(facts.Tenants))
			for _, name := range names[:len(names)/2] {
				s.sql(facts.Tenants[name].Token, "CREATE TABLE before_the_finish(a)").gives("")
			}
			s.operator().Prints("", "upgrade finish")
			for _, name := range names {
				s.hasValues(filepath.Base(archive)+"/"+name, facts.Tenants[name])
			}
		})
	}
}

func (s site) hasValues(name string, tenant releasedTenant) {
	for i, want := range strings.Split(tenant.Content, "\n") {
		table := fmt.Sprint("t", i)
		if name == "0.3.0-0.4.0.tar.gz/generated-9" && table == "t2" { // an open bug: journal/bugs/upgrade-changes-abs-of-negative-zero.md
			want = strings.Replace(want, `-0 "real" "0.0" "text" -0 "real"`, `-0 "real" "0.0" "text" 0 "real"`, 1)
		}
		for _, change := range []string{"SELECT 1", "UPDATE " + table + " SET note = 'sent'"} {
			s.values(tenant.Token, change)
			got, check := s.tableValues(tenant.Token, table), s.values(tenant.Token, "PRAGMA integrity_check("+table+")")
			if got != want || check != `"ok"` {
				schema := s.values(tenant.Token, "SELECT sql FROM sqlite_schema WHERE tbl_name = '"+table+"'")
				s.t.Errorf("in %s, after %s on %s, the check says %.100s\n got %.300s\nwant %.300s", name, change, schema, check, got, want)
				break
			}
		}
		if got := s.values(tenant.Token, "DELETE FROM "+table+" WHERE id > 0"); got != "" {
			s.t.Errorf("in %s, emptying %s gave %s", name, table, got)
		}
	}
}

// tableValues leaves out the first row, which a later release may have updated, and v, whose functions 0.4.0 changed on purpose.
func (s site) tableValues(token, table string) string {
	return s.values(token, "SELECT a, typeof(a), s, typeof(s), w, typeof(w), d, typeof(d) FROM "+table+" NOT INDEXED WHERE id > 1 ORDER BY id")
}

// values returns those of a statement's rows on one line, or its error.
func (s site) values(token, sql string) string {
	result := bodyOf[siteResults](s.sql(token, sql).is(http.StatusOK)).Results[0]
	if result.Error != nil {
		return result.Error.Error()
	}
	var values []string
	for _, cell := range slices.Concat(result.Response.Result.Rows...) {
		values = append(values, fmt.Sprintf("%#v", cell.Value))
	}
	return strings.Join(values, " ")
}

// generateTable returns statements that make a table with a plain column a, generated ones s, v and w, an added one d, and indexes.
func generateTable(random *rand.Rand, name string) []string {
	pick := func(choices string) string { all := strings.Split(choices, ";"); return all[random.IntN(len(all))] }
	const (
		types      = ";TEXT;VARCHAR(8);REAL;NUMERIC;INTEGER;BLOB"
		collations = ";;COLLATE nocase;COLLATE rtrim;COLLATE decimal;COLLATE uint"
		literals   = "0;7;-12;0x10;9223372036854775808;1.0;1.10;0.00;-2.50;-0.0;.5;1e3;2.5E-3;0.1234567890123456789;9007199254740993.0;2.675;TRUE;NULL;x'31';" +
			"'1.10';'0E-8';'5e-3';'0.25';'0.75';'12';'007';' 3';'1.000000000000000000001';'rent';'2024-02-29'"
		steady   = "a;a + 0;a * 0.19;a || '';round(a * 0.19, 2);abs(a / 3.0);lower(a);CAST(a AS REAL);length(a)"
		changing = steady + ";pow(1.05, 12) * id;exp(id / 7.0);ln(id + 0.1);substr(a, 0, -1);format('%.3e', a);date(a, '+1 year');json_object('a', id / 7.0)"
	)
	column := func() string { return pick(types) + " " + pick(collations) }
	statements := []string{fmt.Sprintf("CREATE TABLE %s(id INTEGER PRIMARY KEY, note, a %s, s %s AS (%s) STORED, v %s AS (%s), w %s AS (%s)) %s",
		name, column(), column(), pick(changing), column(), pick(changing), column(), pick(steady), pick(";;WITHOUT ROWID"))}
	for id := range 12 {
		statements = append(statements, fmt.Sprintf("INSERT INTO %s(id, a) VALUES (%d, %s)", name, id+1, pick(literals)))
	}
	constant := strings.ReplaceAll(pick("#;#;#;(-(#));(CAST(# AS TEXT));(CAST(# AS REAL));(CAST(# AS NUMERIC))"), "#", pick(literals))
	statements = append(statements, fmt.Sprintf("ALTER TABLE %s ADD d %s DEFAULT %s", name, column(), constant), "INSERT INTO "+name+"(id, a) VALUES (13, 1)")
	for i := range random.IntN(4) {
		statements = append(statements, fmt.Sprintf("CREATE INDEX %s_%d ON %[1]s(%[3]s %s) %s",
			name, i, pick("a;s;v;w;d;d || '';("+pick(changing)+")"), pick(collations), pick(";;;WHERE d > '1.1';WHERE a > '0.1';WHERE v * 3 > 5")))
	}
	return statements
}

func saveValues(t *testing.T) {
	archive := filepath.Join(valuesDir, *newRelease+".tar.gz")
	if _, err := os.Stat(archive); err == nil {
		t.Fatal(archive, " exists, and must never change")
	}
	const tenants, tables = 12, 16
	facts, random, dir := releasedFacts{Tenants: map[string]releasedTenant{}}, rand.New(rand.NewPCG(1, 2)), t.TempDir()
	for turn, program := range strings.Split(*valuesWriters, ",") {
		if program == "" {
			program = devtest.Binary(t)
		}
		config := devcluster.Config{Binary: program, Dir: dir}
		var err error
		if config.Founded, err = devcluster.Found(t.Context(), config, nil); err != nil {
			t.Fatal(err)
		}
		s := startSite(t, config)
		for n := range tenants {
			name := fmt.Sprint("generated-", n)
			if turn > 0 {
				for i := range tables {
					s.values(facts.Tenants[name].Token, fmt.Sprintf("UPDATE t%d SET note = 'seen' WHERE id = 1", i))
				}
				continue
			}
			token, lines := s.create(name, ""), make([]string, tables)
			for i := range lines {
				s.sql(token, generateTable(random, fmt.Sprint("t", i))...).gives("")
				lines[i] = s.tableValues(token, fmt.Sprint("t", i))
			}
			facts.Tenants[name] = releasedTenant{Token: token, Content: strings.Join(lines, "\n")}
		}
		s.ok(s.Stop())
		s.ok(os.RemoveAll(filepath.Join(dir, "cluster.json"))) // or the next program would seem to be ready at once
		facts.Saved, facts.AdminToken = time.Now(), s.AdminToken
		s.ok(writeJSON(filepath.Join(dir, factsFile), facts))
	}
	tar(t, "-czf", archive, "-C", dir, "--exclude=view", "--exclude=pages", "--exclude=coordinator-*", "--exclude=*-?.log", "--exclude=dev.log",
		"--owner=0", "--group=0", "--numeric-owner", ".")
}

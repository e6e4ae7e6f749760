package engine_test

import (
	"fmt"
	"testing"
)

func TestADumpsVirtualTableLeavesTheSchemaReadable(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	declare := func(name string) string {
		return fmt.Sprintf(`INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','x','x',0,'CREATE VIRTUAL TABLE %s USING fts5vocab(words, row)');`, name)
	}
	const schema = `CREATE TABLE entry(memo); CREATE VIRTUAL TABLE words USING fts5(a)`
	for _, script := range []string{
		declare("main.ft"),
		declare("ft") + declare("FT"),
		declare("ft") + `CREATE VIRTUAL TABLE IF NOT EXISTS ft USING fts5(memo)`,
		declare("ft") + `CREATE INDEX ft ON entry(memo)`,
		"BEGIN;" + declare("ft") + `ALTER TABLE entry RENAME TO ft`,
		declare("ft_data") + `CREATE VIRTUAL TABLE ft USING fts5(memo)`,
	} {
		s := newTenant(t, e, schema).stream()
		if got := s.send(object{"type": "sequence", "sql": script}, execute("COMMIT"))[0].String(); got == "" {
			t.Errorf("%s succeeded", script)
		}
		s.tn.stream().script(`CREATE TABLE later(a)`).want(`PRAGMA integrity_check`, "ok")
	}
	newTenant(t, e, schema).stream().script("BEGIN;" + declare("ft") + "COMMIT; SELECT * FROM ft; CREATE VIRTUAL TABLE IF NOT EXISTS ft USING fts5(memo)")
}

package engine_test

import (
	"bytes"
	"testing"

	"paddock/internal/worker/pages"
)

func TestATableWhoseModuleIsMissingCanBeDropped(t *testing.T) {
	t.Parallel()
	e := newEngine(t)
	content := newTenant(t, e, `CREATE VIRTUAL TABLE own USING fts5(a); CREATE TABLE own_segdir(n);
		CREATE TABLE other_content(a); CREATE VIRTUAL TABLE other USING fts5(a, content=other_content)`).file(t)
	tn := newTenant(t, e, "SELECT 1")
	must(t, tn.Exclusive(t.Context(), func(w *pages.Writer) error {
		must(t, w.WriteAt(t.Context(), bytes.ReplaceAll(content, []byte("fts5"), []byte("fts4")), 0))
		w.Commit()
		_, err := tn.commit(w)
		return err
	}))
	const left = `SELECT group_concat(name ORDER BY name) FROM sqlite_schema WHERE name REGEXP '^(own|other)(_content|_segdir)?$'`
	s := tn.stream()
	s.script(`CREATE TABLE plain(a); DROP TABLE plain; CREATE VIRTUAL TABLE sound USING fts5(a); DROP TABLE sound`)
	s.want(`SELECT name FROM sqlite_schema WHERE name LIKE 'sound%'`, "")
	s = tn.stream()
	s.want("BEGIN", "")
	s.want(`DROP TABLE IF EXISTS main."OWN"`, "")
	s.want(left, "other,other_content")
	s.want("ROLLBACK", "")
	s.want(left, "other,other_content,own,own_content,own_segdir")
	s.want(`DROP TABLE own; -- too`, "")
	s.want(`DROP TABLE other`, "")
	s.want(`SELECT changes(), total_changes()`, "0,0")
	s.want(`UPDATE sqlite_schema SET name = 'x'`, "SQLITE_ERROR")
	tn.stream().want(left, "other_content")
	tn.stream().script(`CREATE TABLE own(a)`).want(`PRAGMA integrity_check`, "ok")
}

func TestAModulesFunctionsOutlastTheLastVirtualTable(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), `CREATE VIRTUAL TABLE search USING fts5(words); CREATE TABLE plots(shape, area AS (GEOPOLY_area(shape)) STORED)`)
	tn.stream().script(`DROP TABLE search`)
	tn.stream().want(`INSERT INTO plots VALUES ('[[0,0],[1,0],[1,1],[0,0]]') RETURNING area`, "float:0.5")
}

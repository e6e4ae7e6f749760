package sqltext

import (
	"bytes"
	"testing"
)

var forms = map[string]string{
	"/* a */ SELECT a FROM t WHERE b = 'it''s' AND c > -5 LIMIT 20; -- b":       "SELECT a FROM t WHERE b = ? AND c > ? LIMIT ?",
	"SELECT a + 2 /* x */ FROM t WHERE b IN (1, ?, 'x') GROUP BY 2 ORDER BY 3":  "SELECT a + 2 /* x */ FROM t WHERE b IN (?,?,?,?) GROUP BY 2 ORDER BY 3",
	"SELECT a FROM t WHERE b = 'kept' OR c IN (x'05', 2.5, 1e+5, .5, 0x5, 1_0)": "SELECT a FROM t WHERE b = 'kept' OR c IN (x'05', 2.5, 1e+5, .5, 0x5, 1_0)",
	"INSERT INTO t(a) VALUES (7) ON CONFLICT(a) WHERE b = 2 DO UPDATE SET c=3":  "INSERT INTO t(a) VALUES (?) ON CONFLICT(a) WHERE b = 2 DO UPDATE SET c=?",
	"DELETE FROM t WHERE a = 1 RETURNING a /* trace */":                         "DELETE FROM t WHERE a = 1 RETURNING a /**/",
	"UPDATE t SET a = a -5, b = (-'5') - 5 WHERE c LIKE 'x' ESCAPE 'y'":         "UPDATE t SET a = a -?, b = (-?) - ? WHERE c LIKE ? ESCAPE 'y'",

	"SELECT a FROM t WHERE b = :b LIMIT 5": "",
	"SELECT a FROM t; SELECT 2":            "",
	"SELECT a FROM t /*":                   "",
}

func TestForms(t *testing.T) {
	for sql, want := range forms {
		var f Form
		if ok := f.Take([]byte(sql), map[string]bool{"'kept'": true}); ok != (want != "") || ok && string(f.Text) != want {
			t.Errorf("%s became %s, %t", sql, f.Text, ok)
		}
	}
}

func FuzzAFormIsItsOwnForm(f *testing.F) {
	for sql := range forms {
		f.Add([]byte(sql))
	}
	f.Fuzz(func(t *testing.T, sql []byte) {
		var form, again Form
		HasValues(sql, nil)
		if form.Take(sql, nil) && (!again.Take(form.Text, nil) || !bytes.Equal(again.Text, form.Text) || again.Args != len(form.Slots)) {
			t.Fatalf("%q became %q, and then %q", sql, form.Text, again.Text)
		}
	})
}

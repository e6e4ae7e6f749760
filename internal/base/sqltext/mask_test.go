package sqltext

import (
	"strings"
	"testing"
)

func TestMasking(t *testing.T) {
	for sql, want := range map[string]string{
		"INSERT INTO t2 VALUES (12, 'it''s', x'0aff', -1.5e3, :name, ?1)": "INSERT INTO t2 VALUES (?, ?, ?, -?.?, :name, ?)",
		"SELECT \"total\", \"a b\", \"4111\" -- card\n  FROM /* 1 */ t":   `SELECT "total", ?, ? FROM t`,
		"SELECT 'never closed": "SELECT ?",
	} {
		if got := string(AppendMasked(nil, []byte(sql), 100)); got != want {
			t.Errorf("%s became %s", sql, got)
		}
	}
}

func FuzzMaskingKeepsNoString(f *testing.F) {
	f.Add("a secret", 20)
	f.Fuzz(func(t *testing.T, text string, limit int) {
		limit = 12 + limit&0xff
		sql := "SELECT '" + strings.ReplaceAll(text, "'", "''") + "'"
		if got := string(AppendMasked(nil, []byte(sql), limit)); got != "SELECT ?" {
			t.Fatalf("%s became %s", sql, got)
		}
		if got := AppendMasked(nil, []byte(text), limit); len(got) > 2*limit {
			t.Fatalf("%d bytes for a limit of %d", len(got), limit)
		}
	})
}

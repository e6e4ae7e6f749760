package alter

import (
	"strings"
	"testing"

	"paddock/internal/base/sqlcall"
)

// Whatever the statement, judging it changes nothing but quotes and their marks.
func FuzzJudgeQuotes(f *testing.F) {
	for _, sql := range []string{
		`CREATE VIEW IF NOT EXISTS main.v AS SELECT "a""b"`, `ALTER TABLE "t" ADD COLUMN`, `ALTER TABLE main."t" ADD COLUMN`, `ALTER TABLE t ADD "c" CHECK ("`,
		`CREATE TRIGGER t INSERT ON "u" WHEN new."a" BEGIN SELECT RAISE(ABORT, "a" || "b"); END`, `CREATE TRIGGER "`, `CREATE VIEW v AS "a`,
		`CREATE TRIGGER t INSERT ON u BEGIN INSERT INTO "v" AS w VALUES (1) ON CONFLICT DO UPDATE SET "a" = excluded."a"; END`,
	} {
		f.Add(sql)
	}
	missing := func(string, EachRow) error { return &sqlcall.Error{Message: "no such table"} }
	bare := strings.NewReplacer(`"`, "", "`", "", wasQuoted, "").Replace
	f.Fuzz(func(t *testing.T, sql string) {
		if !StoresExpressions([]byte(sql)) {
			return
		}
		if judged, err := JudgeQuotes(missing, []byte(sql)); err == nil && !strings.Contains(bare(sql), bare(string(judged))) {
			t.Errorf("%q became %q", sql, judged)
		}
	})
}

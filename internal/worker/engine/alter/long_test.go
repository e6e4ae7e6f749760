package alter

import (
	"runtime"
	"strings"
	"testing"
)

func TestALongStatementTakesLittleMoreMemoryThanItsText(t *testing.T) {
	list := strings.Repeat("1,", 1<<18)
	conn := func(string, EachRow) error { return nil }
	for start, refused := range map[string]bool{
		`ALTER TABLE t ADD b CHECK (b IN (`: false, `DROP TABLE ((`: false, `CREATE VIEW v AS SELECT ('"' IN (`: false, `CREATE VIEW v AS SELECT ("a" IN (`: true,
	} {
		sql := []byte(start + list + "1))")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Parse(sql)
		_, err := WatchNames(conn, sql)
		if err == nil && StoresExpressions(sql) {
			_, err = JudgeQuotes(conn, sql)
		}
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / uint64(len(sql)); times > 6 || (err != nil) != refused {
			t.Errorf("%s took %d times its size, and gave %v", start, times, err)
		}
	}
}

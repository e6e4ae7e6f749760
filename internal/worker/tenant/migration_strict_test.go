package tenant

import (
	"strings"
	"testing"

	"paddock/internal/base/call"
)

func TestOnlyAnEarlierReleasesMigrationPassesForADump(t *testing.T) {
	f := newFleet(t, 1, Config{})
	const opening = `PRAGMA foreign_keys=OFF; BEGIN TRANSACTION;`
	earlier := step("1", opening+`CREATE TABLE a(state CHECK (state IN ("open", "paid"))); INSERT INTO a VALUES ('open'); COMMIT`)
	later := step("2", opening+`CREATE VIEW v AS SELECT "gone" FROM a; COMMIT`)
	later.Strict = true
	f.plan(earlier)
	f.create("acme")
	f.expect("acme", "SELECT state FROM a", "open")
	f.plan(earlier, later)
	f.eventually("the later one fails", func() bool {
		_, _ = f.send(request("acme", call.PipelineV2, pipeline("", true, "SELECT 1")))
		return strings.Contains(f.workers[0].lookup("acme").migrationResult().Error, `no such column: "gone"`)
	})
}

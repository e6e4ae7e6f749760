package migrate

import (
	"testing"

	"paddock/api"
)

func TestRowsFromBeforeThePlanHoldNobodyAndAKnownHashNeverRunsAgain(t *testing.T) {
	const (
		insert = "INSERT INTO t VALUES (1)"
		flyway = `CREATE TABLE t(n); CREATE TABLE flyway_schema_history(installed_rank, version, type, script, success);
			INSERT INTO flyway_schema_history VALUES (1, '1.1', 'SQL', 'V1.1__init.sql', 1), (2, '1.9', 'SQL', 'V1_9__memo.sql', 1)`
	)
	drizzle := "CREATE TABLE t(n); CREATE TABLE __drizzle_migrations(hash, created_at); INSERT INTO __drizzle_migrations(hash) VALUES ('first'), ('" + digest(insert) + "')"
	for name, c := range map[string]struct {
		content string
		plan    *Plan
		ran     string
		held    api.Hold
	}{
		"Flyway's next version":  {flyway, planOf("V1.10__due", insert), "1", ""},
		"an early row":           {listing("V0__init", "V1.3__due"), planOf("V1.3__due", insert, "V9__paid", insert), "1", ""},
		"a gap in Drizzle's":     {drizzle, planOf("0002_cents", insert), "0", api.HeldUnclear},
		"Drizzle's after others": {drizzle, planOf("0007_index", "SELECT 1", "0001_cents", insert), "0", api.HeldUnclear},
	} {
		db := newDatabase(t, c.content)
		db.catchUp(c.plan)
		if ran := db.value("SELECT count(*) FROM t"); ran != c.ran || db.at.Held() != c.held {
			t.Errorf("with %s, it ran %s times and is held as %q", name, ran, db.at.Held())
		}
	}
}

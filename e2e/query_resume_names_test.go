package e2e

import (
	"testing"

	"paddock/internal/deploy/devcluster"
)

func TestAResumedFixGoesOnPastATenantThatHasGone(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1})
	const fix = `{"key": "k", "tenants": ["a", "b", "c"], "sql": "UPDATE t SET x = x * 100"`
	for _, name := range []string{"a", "b", "c"} {
		s.sql(s.create(name, ""), "CREATE TABLE t AS SELECT 7 AS x").gives("")
	}
	s.admin("POST /v1/fix", fix+"}")
	s.admin("DELETE /v1/tenants/b", "")
	s.admin("POST /v1/fix", fix+`, "after": "a"}`).has(`"tenant":"b"`).has(`"tenant":"c"`).has(`"done":true`)
	s.admin("POST /v1/fix", fix+"}").has("An earlier call with its key may have")
	s.sql(s.token("a", ""), "SELECT x FROM t").gives("700")
}

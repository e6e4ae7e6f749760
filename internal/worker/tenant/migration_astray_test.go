package tenant

import (
	"testing"
	"time"

	"paddock/internal/base/call"
	"paddock/internal/worker/query/job"
	"paddock/internal/worker/tenant/settings"
)

func TestAQueryTakesATenantAstrayForBehind(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	seed, cents := step("seed", "INSERT INTO t VALUES (7)"), step("cents", "UPDATE t SET n = n * 100")
	f.plan(seed, step("due", "ALTER TABLE t ADD due"))
	cents.Added = time.Now().AddDate(1, 0, 0)
	f.plan(seed, cents)
	f.admin("a", call.Sleep, "")
	schema := f.workers[0].schemaOf("a", new(must(settings.Read(f.head("a").Settings))))
	if !(&job.Job{Migrations: map[string]int{"": 2}}).Behind(schema) {
		t.Errorf("its schema is %+v", schema)
	}
}

package tenant

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/tenant/migrate"
)

func TestMigrationsThatDoNotFitTogetherAllEnd(t *testing.T) {
	const tenants = 6
	f := newFleet(t, 3, Config{})
	for i := range tenants {
		f.create(fmt.Sprint("t", i))
		f.admin(fmt.Sprint("t", i), call.Sleep, "")
	}
	w := f.workers[0]
	w.SetPlan(&migrate.Plan{Revision: 1, Steps: []migrate.Step{step("large", "INSERT INTO t SELECT zeroblob(3900) FROM generate_series(1, 13000)")}})
	var readers sync.WaitGroup
	for i := range tenants {
		readers.Go(func() {
			// A refusal for want of room is what a migration that starts again at once gives its readers.
			for deadline := time.Now().Add(5 * time.Minute); ; {
				answer, err := w.Serve(t.Context(), request(fmt.Sprint("t", i), call.PipelineV2, pipeline("", true, "SELECT count(*) FROM t")))
				if err == nil && strings.Contains(string(answer.Body), `"13000"`) {
					return
				}
				if api.CodeOf(err) != api.Unavailable || time.Now().After(deadline) {
					t.Errorf("tenant %d got %s, %v", i, answer.Body, err)
					return
				}
			}
		})
	}
	readers.Wait()
}

package tenant

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
)

func TestTenantsWhoseHistoryExpiresTogetherDoNotAllCheckpointAtOnce(t *testing.T) {
	devtest.Long(t)
	f, lower := retaining(t)
	var tenants []*tenant
	for i := range 8 {
		name := fmt.Sprint("t", i)
		f.create(name)
		tenant := f.workers[0].lookup(name)
		must(tenant.saver.checkpoint(t.Context()))
		tenant.saver.saved.set(0)
		f.expect(name, "INSERT INTO t VALUES (1)", "")
		tenants = append(tenants, tenant)
	}
	var uploading atomic.Bool
	released := make(chan struct{})
	f.storage.beforePut.Store(new(func() { uploading.Store(true); <-released }))
	begun := func() (n int) {
		for _, tenant := range tenants {
			if tenant.saver.saved.get() != 0 {
				n++
			}
		}
		return n
	}
	lower()
	f.eventually("one uploads", uploading.Load)
	if time.Sleep(2 * chorePatience); begun() != 1 {
		t.Errorf("%d checkpoints are under way", begun())
	}
	close(released)
	f.eventually("all have had their turn", func() bool { return begun() == len(tenants) })
}

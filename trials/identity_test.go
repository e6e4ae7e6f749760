package trials

import (
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
)

func TestEmptyStorageUnderLoad(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	tr := startTrial(t, verify.Config{Tenants: 9, Cluster: restless(3)})
	tr.Start(lightTraffic)
	for _, restartWorkers := range []bool{false, true} {
		time.Sleep(500 * time.Millisecond)
		tr.n.EmptyStorage(t.Context(), restartWorkers, 500*time.Millisecond)
	}
	tr.keptEveryPromise()
}

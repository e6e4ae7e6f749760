package trials

import (
	"testing"
	"time"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
)

func TestAJoinedRunBearsAWorkerThatOthersRemove(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	owner := startTrial(t, verify.Config{Tenants: 1, Cluster: devcluster.Config{Workers: 4}})
	guest, err := verify.Start(t.Context(), verify.Config{
		Dir: t.TempDir(), Seed: 1, Tenants: 4, Cluster: devcluster.Config{Binary: devtest.Binary(t)},
		URL: owner.n.URLs()[0], AdminToken: owner.n.AdminToken,
	})
	owner.check(err)
	guest.Start(lightTraffic)
	if !owner.n.Remove(t.Context(), "kill", guest.Workers[3].Name) {
		t.Fatal("the cluster didn't recover from the removal")
	}
	guest.Suffer(time.Second)
	report, err := guest.Finish(t.Context())
	owner.check(err)
	if !report.OK() || len(guest.Workers) != 3 {
		t.Fatalf("the books were read through %v\n%s", guest.Workers, report)
	}
}

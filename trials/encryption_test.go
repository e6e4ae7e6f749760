package trials

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/verify"
	"paddock/internal/lab/verify/workload"
)

// Only safety is judged, since the other trials time the same faults.
func TestEncryptedTenantsWithAContinuousBackup(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	master, cluster := filepath.Join(t.TempDir(), "master"), restless(4)
	if err := os.WriteFile(master, []byte(rand.Text()+rand.Text()), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.KMS = "file://" + master
	tr := startTrial(t, verify.Config{Tenants: 6, Episodes: 1, Follow: true, SomeProxy: true, Cluster: cluster})
	tr.Start(workload.Traffic{Rate: 60, Clients: 2})
	for i, kind := range []string{"kill", "pause"} {
		tr.n.Inflict(t.Context(), kind, fmt.Sprint("worker-", i), 2*time.Second)
	}
	tr.n.Inflict(t.Context(), "kill", "store-0", 2*time.Second)
	tr.await("tenants with keys", func() bool { return tr.metric("paddock_keys_held") > 0 })
	if report := tr.report(); !report.Safe() {
		t.Fatal("\n", report)
	}
}

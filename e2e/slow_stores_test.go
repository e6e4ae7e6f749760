package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/partition"
)

func TestATenantLivesItsWholeLifeOnDistantStores(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, network := startCuttableSite(t, devcluster.Config{Workers: 3})
	path := filepath.Join(t.TempDir(), "acme.db")
	s.plainSQLite(path, "CREATE TABLE t AS SELECT 1 AS v", "SELECT 1")
	file, err := os.ReadFile(path)
	s.ok(err)
	for _, store := range s.Role(api.RoleStore) {
		defer network.Slow(store.Name, partition.Lag{Delay: 300 * time.Millisecond})()
	}
	time.Sleep(5 * time.Second)
	s.importFile("acme", file).is(http.StatusCreated)
	s.admin("PUT /v1/tenants/empty", "").is(http.StatusCreated)
	token := s.token("acme", "")
	s.sql(token, "UPDATE t SET v = 2 RETURNING v").gives("2")
	s.admin("POST /v1/tenants/acme/sleep", "").is(http.StatusOK)
	s.sql(token, "SELECT v FROM t").gives("2")
	for _, n := range s.nodes() {
		if n.Role == api.RoleStore && n.State != api.NodeUp {
			t.Errorf("%s is listed as %s", n.Name, n.State)
		}
	}
}

func TestRivalsForANameHoldUpNoReadWhileTheStoresFsyncsAreSlow(t *testing.T) {
	devtest.Long(t)
	s := startDiskSite(t)
	var names []string
	for i := range 8 {
		names = append(names, fmt.Sprint("t", i))
		s.sql(s.create(names[i], ""), "CREATE TABLE t(v)").gives("")
		s.admin("DELETE /v1/tenants/"+names[i], "").is(http.StatusNoContent)
	}
	for _, store := range s.Role(api.RoleStore) {
		s.set(store.Name, fault.Plan{SyncDelay: 600 * time.Millisecond})
		defer s.set(store.Name, fault.Plan{})
	}
	time.Sleep(2 * time.Second)
	workers := s.Role(api.RoleWorker)
	var calls sync.WaitGroup
	for i := range 12 {
		for _, name := range names {
			if rival := []string{"PUT", "", "DELETE", ""}[i%4]; rival != "" {
				calls.Go(func() { s.sendTo(workers[i/4].URL, s.AdminToken, rival+" /v1/tenants/"+name, "") })
			}
			calls.Go(func() {
				read := s.sendTo(workers[i%3].URL, s.AdminToken, "POST /db/"+name+"/v3/pipeline", `{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}`)
				if read.status != http.StatusOK && !bytes.Contains(read.body, []byte(api.TenantNotFound)) {
					t.Errorf("a read of %s got %d %s", name, read.status, read.body)
				}
			})
		}
		time.Sleep(300 * time.Millisecond)
	}
	calls.Wait()
}

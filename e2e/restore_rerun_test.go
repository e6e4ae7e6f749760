package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// afterDisaster backs a cluster up, and starts it again on empty disks.
func (s site) afterDisaster(place string) {
	s.t.Helper()
	s.restoreTerminal().Prints("", "backup run", place)
	s.must(s.StartAfresh(s.t.Context()))
}

func (s site) restoreTerminal() devtest.Terminal {
	return devtest.Terminal{T: s.t, Env: []string{"PADDOCK_URL=" + strings.Join(s.URLs(), ","), "PADDOCK_TOKEN=" + s.AdminToken}}
}

func TestARestoreThatIsRunAgainLeavesRetiredAndNewKeysAlone(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	old := s.create("acme", "")
	s.sql(s.create("globex", ""), "CREATE TABLE t(v)").gives("")
	id := bodyOf[api.Tenant](s.admin("GET /v1/tenants/globex", "")).ID
	s.afterDisaster(place)
	files, _ := filepath.Glob(filepath.Join(place, "files", "*", id+"*"))
	if len(files) == 0 || os.RemoveAll(files[0]) != nil {
		t.Fatalf("can't remove any of %v", files)
	}
	restore := func(flags ...string) {
		if complaint := s.restoreCluster(place, flags...); !strings.Contains(complaint, "run it again") {
			t.Fatalf("the restore said %q", complaint)
		}
	}
	restore()
	fresh := s.token("acme", "")
	s.admin("POST /v1/keys", "").is(http.StatusOK)
	restore("--keep-tokens")
	s.sql(old, "SELECT 1").gives("1")
	s.sql(fresh, "SELECT 1").gives("1")
	restore() // as to see the end, while applications use the kept tokens
	s.sql(old, "SELECT 1").gives("1")
	restore("--keep-tokens=false")
	s.sql(old, "SELECT 1").refused(api.Unauthorized)
	s.sql(fresh, "SELECT 1").gives("1")
	s.admin("DELETE /v1/keys/0", "").is(http.StatusOK)
	restore("--keep-tokens")
	s.sql(old, "SELECT 1").refused(api.Unauthorized)
	s.sql(fresh, "SELECT 1").gives("1")
}

func TestARestoreGoesOnWithoutAWorker(t *testing.T) {
	t.Parallel()
	s, place := startSite(t, devcluster.Config{Coordinators: 1}), t.TempDir()
	s.create("acme", "")
	s.afterDisaster(place)
	if err := s.Node("worker-2").Stop(); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), devtest.Binary(t), "backup", "restore-cluster", place)
	cmd.Env = append(os.Environ(), s.restoreTerminal().Env...)
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "Restored 1 tenants") || !strings.Contains(string(out), "storage: worker-2.") {
		t.Fatalf("%v: %s", err, out)
	}
	s.AdminToken = regexp.MustCompile(`paddock-admin-\S+`).FindString(string(out))
	s.admin("GET /v1/tenants/acme", "").is(http.StatusOK)
}

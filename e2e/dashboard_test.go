package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/worker/keys/kms/kmstest"
)

const dashboardDir = "../internal/worker/front/dashboard"

// needBrowser begins a test of the dashboard. It returns a function that runs a file of tests in Chromium.
func needBrowser(t *testing.T) func(s site, file string, env ...string) {
	devtest.Long(t)
	t.Parallel()
	chromium, err := exec.LookPath("chromium")
	devtest.Need(t, "Chromium", err)
	needNode(t, dashboardDir)
	return func(s site, file string, env ...string) {
		worker, pids := s.Role("worker")[0], map[string]int{}
		for _, n := range s.Nodes {
			pids[n.Name] = n.PID()
		}
		encoded, err := json.Marshal(pids)
		s.must(err)
		test := exec.CommandContext(t.Context(), "node", "--test", "test/"+file)
		test.Dir = dashboardDir
		test.Env = append(append(os.Environ(), env...), "DASHBOARD_URL="+worker.URL, "DASHBOARD_WORKER="+worker.Name, "DASHBOARD_PIDS="+string(encoded),
			"DASHBOARD_TOKEN="+s.AdminToken, "CHROMIUM="+chromium)
		if out, err := test.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}

func TestDashboard(t *testing.T) {
	browse := needBrowser(t)
	s := startSite(t, devcluster.Config{})
	s.sql(s.create("acme", ""), "CREATE TABLE t(v)").gives("")
	s.admin("POST /v1/tenants/acme/move", fmt.Sprintf(`{"to": %q}`, s.showComplete("acme").Standbys[0])).is(http.StatusOK)
	s.awaitStatus(true, "All is well")
	browse(s, "dashboard.test.js")
}

func TestDashboardOfTagsKeysAndStores(t *testing.T) {
	browse := needBrowser(t)
	s, aws := startSite(t, devcluster.Config{Coordinators: 1, Stores: 6, SimulatedMachines: true}), kmstest.StartAWS(t)
	lent := s.lend("lent")
	lent.ends(lent.borrower)

	for name, refusal := range map[string]string{"denied": "DisabledException", "cut-off": "KMSInternalException"} {
		s.create(name, "")
		s.admin("PUT /v1/tenants/"+name+"/key", fmt.Sprintf(`{"kms": %q}`, aws.URL(name))).is(http.StatusOK)
		s.soon("the key is usable", func() bool {
			return bodyOf[api.KeyCheck](s.admin("GET /v1/tenants/"+name+"/key/check", "").is(http.StatusOK)).State == api.KeyUsable
		})
		aws.Fail(name, refusal)
	}
	browse(s, "features.test.js", "DASHBOARD_KMS="+aws.URL("books"))
}

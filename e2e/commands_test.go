package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/fault"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestHowLongAgoGoesByTheClustersTime(t *testing.T) {
	t.Parallel()
	plan := filepath.Join(t.TempDir(), "faults.json")
	if err := writeJSON(plan, fault.Plan{ClockSkew: 3 * time.Hour}); err != nil {
		t.Fatal(err)
	}
	s := startSite(t, devcluster.Config{Coordinators: 1, Prepare: func(n *devcluster.Node) { n.Env = append(n.Env, "PADDOCK_FAULT_FILE="+plan) }})
	s.withRow("acme")
	time.Sleep(time.Second)
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	term.Prints("", "tenant fork acme past --at-time 1ms --url "+s.URLs()[0]+" --token "+s.AdminToken)
	s.sql(s.token("past", ""), "SELECT v FROM t").gives("kept")
}

func TestAChangeOfOneLimitUndoesNoOther(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1})
	s.create("acme", "")
	worker, err := url.Parse(s.URLs()[0])
	s.must(err)
	var rival sync.Once
	between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			rival.Do(func() { s.admin("PUT /v1/tenants/acme/limits", `{"sql_time_ms": 7000, "concurrent": true}`) })
		}
		httputil.NewSingleHostReverseProxy(worker).ServeHTTP(w, r)
	}))
	defer between.Close()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	limits := fmt.Sprintf("tenant limits acme --url %s --token %s", between.URL, s.AdminToken)
	term.Prints(`(?s)database +50 GB.*sql-time +7s.*concurrent +true`, limits+" --database 50GB")
	term.Prints(`(?s)database +50 GB.*sql-time +default.*concurrent +false`, limits+" --sql-time 0s --concurrent=false")
	s.admin("PATCH /v1/tenants/acme/limits", `{"sql_time": 1}`).refused(api.BadRequest)
}

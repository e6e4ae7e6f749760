package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

// A worker of 0.5.0 amends without looking for tenants that took the migration, and refuses fields that it doesn't know.
func TestTheCommandLetsNoEarlierWorkerAmend(t *testing.T) {
	t.Parallel()
	earlier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := json.NewDecoder(r.Body)
		body.DisallowUnknownFields()
		if err := body.Decode(new(struct{ SQL string })); r.Method == http.MethodPut && err != nil {
			refusal := api.Error{Code: api.BadRequest, Message: err.Error()}
			w.WriteHeader(http.StatusBadRequest)
			_ = json.NewEncoder(w).Encode(map[string]any{"code": refusal.Code, "message": refusal.Message, "error": refusal.Error()})
			return
		}
		fmt.Fprint(w, "{}")
	}))
	defer earlier.Close()
	cli := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + earlier.URL, "PADDOCK_TOKEN=any"}}
	cli.With("SELECT 1").Fails("nothing was amended, since that worker runs an earlier release", "migrate amend cents -")
}

func TestNoCopyOfAHealthyTenantIsHeldOnceTheUpgradeIsFinished(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Binary: *earlierProgram, Coordinators: 1, Prepare: func(n *devcluster.Node) {
		n.Env = append(n.Env, "PADDOCK_POSE_AS="+poseAsEarlier())
	}})
	cli, dir, place := s.terminal(), t.TempDir(), t.TempDir()
	step := func(n int) string { return fmt.Sprintf("UPDATE t\nSET x = x || '%d';\n", n) }
	names := []string{"acme"}
	copies := func(of string) {
		for _, line := range []string{
			"tenant fork acme %[1]s-fork", "tenant export acme %[2]s", "tenant import %[1]s-file %[2]s", "template create %[1]s %[2]s",
			"tenant create %[1]s-born --template %[1]s", "tenant fork acme %[1]s-cold", "tenant sleep %[1]s-cold",
			"tenant fork acme %[1]s-back", "tenant delete %[1]s-back --yes", "tenant undelete %[1]s-back",
			"backup run %[3]s", "backup restore %[3]s acme --as %[1]s-saved",
		} {
			cli.Prints("", strings.NewReplacer("%[1]s", of, "%[2]s", dir+"/"+of+".db", "%[3]s", place).Replace(line))
		}
		names = append(names, of+"-fork", of+"-file", of+"-born", of+"-cold", of+"-back", of+"-saved")
	}
	acme := s.create("acme", "")
	cli.With("CREATE TABLE t AS SELECT '1' x").Prints("", "migrate add - --name 1")
	s.sql(acme, "SELECT x FROM t").gives("1")
	copies("one")
	cli.With(step(2)).Prints("", "migrate add - --name 2 --tenant acme")

	s.install("", s.Nodes...)
	s.restartAs("0", s.Nodes...)
	s.must(s.WaitReady(t.Context()))
	s.finishUpgrade()
	cli.Prints("", "migrate roll-out 2 --percent 100")
	cli.With(step(3)).Prints("", "migrate add - --name 3")
	cli.With(strings.ReplaceAll(step(3), "\n", "\r\n")).Prints("", "migrate add - --name 3")
	copies("three")
	cli.With(step(3)+"-- kept").Prints("", "migrate amend 3 - --keep")
	copies("kept")

	cli.With(step(9)).Prints("", "migrate add - --name 4")
	cli.Prints("", "migrate roll-back 4 --yes")
	cli.With(step(4)).Prints("", "migrate amend 4 -")
	cli.Prints("", "migrate resume 4")
	cli.Prints("", "migrate release-all 4")
	cli.With(step(5)).Prints("", "migrate add - --name 5 --paused")
	s.repair("acme", step(5))
	cli.Prints("", "migrate skip 5 acme")
	cli.Prints("", "migrate resume 5")
	before := s.show("acme").TXID
	cli.With(step(6)).Prints("", "migrate add - --name 6")
	cli.Prints("", fmt.Sprint("tenant restore acme --yes --at-txid ", before))
	cli.Prints("", "migrate release acme")
	copies("six")

	check := func(s site) {
		for _, name := range names {
			s.sql(s.token(name, ""), "UPDATE t SET x = x RETURNING x").gives("123456")
		}
	}
	cli.Prints("", "backup run", place)
	s.restartAs("0", s.Role(api.RoleWorker)...)
	s.must(s.WaitReady(t.Context()))
	check(s)
	s.Kill()
	restored := startSite(t, devcluster.Config{Coordinators: 1})
	restored.AdminToken = restored.operator().Prints("", "backup restore-cluster "+place)
	restored.confirmMigrations()
	check(restored)
}

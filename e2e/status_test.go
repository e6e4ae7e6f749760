package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

func TestWaitingForTheStatusGatesARollingUpgrade(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 4, Stores: 6, UnusedStores: true, Prepare: func(n *devcluster.Node) {
		if n.Name == "store-4" {
			n.Argv[slices.Index(n.Argv, "--domain")+1] = "store-3"
		}
	}})
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	status := "status --url " + s.URLs()[0] + " --token " + s.AdminToken
	worker := s.Node("worker-3")
	s.must(worker.Stop())
	term.Prints("Workers that are down: worker-3", status+" --wait 1m --redundant")
	term.Fails("still has problems", status+" --wait 300ms")
	term.Fails("still has problems", status+" --wait 0s")
	s.must(worker.Start())
	term.Prints("All is well", status+" --wait 1m")
	term.Prints("worker-3", "node list --url "+worker.URL+" --token "+s.AdminToken)

	s.admin("POST /v1/store-groups", `{"stores": ["store-3", "store-4", "store-5"]}`).refused(api.Conflict)
}

func TestPlanningAgainKeepsEveryChoice(t *testing.T) {
	t.Parallel()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	term.With("a workers=0\nb\nc\nd\n").Prints("Planned", "fleet plan /dev/stdin --workers 2 --storage s3://books -- --idle-after 10m --balance=false")
	term = term.With("a workers=0\nc\nd\ne\n")
	for _, step := range []struct{ args, flags string }{
		{"", "--balance=false --idle-after=10m"},
		{"-- --memory 1GiB --idle-after 5m", "--balance=false --idle-after=5m --memory=1GiB"},
		{"--unset balance,memory", "--idle-after=5m"},
		{"", "--idle-after=5m"}, // and not those of b, whose directory is still there
	} {
		term.Prints("flags: "+step.flags+"\n", "fleet plan /dev/stdin "+step.args)
		text, err := os.ReadFile(filepath.Join(term.Dir, "fleet/hosts/e/host.json"))
		if err != nil {
			t.Fatal(err)
		}
		want := `"--storage","s3://books","` + strings.ReplaceAll(step.flags, " ", `","`) + `"]`
		if got := strings.Join(strings.Fields(string(text)), ""); strings.Count(got, want) != 2 {
			t.Errorf("after %q, the new host lacks two workers with %s:\n%s", step.args, want, text)
		}
	}
	term.Fails(`no flag "idle"`, "fleet plan /dev/stdin --unset idle")
}

func TestPlanningAgainGoesByTheLatestPlan(t *testing.T) {
	t.Parallel()
	for _, earlierRelease := range []bool{false, true} {
		term := devtest.Terminal{T: t, Dir: t.TempDir()}
		for _, hosts := range []string{"a\nb\nc\n", "d\nb\nc\n", "d\ne\nc\n"} {
			term.With(hosts).Prints("Planned", "fleet plan /dev/stdin --workers 2 -- --idle-after 5m")
		}
		if earlierRelease {
			if err := os.Remove(filepath.Join(term.Dir, "fleet/plan.json")); err != nil {
				t.Fatal(err)
			}
		}
		term.With("a\nb\nc\n").Fails("would leave their hosts", "fleet plan /dev/stdin")
		term.With("d\ne\nc\nf\n").Prints("flags: --idle-after=5m", "fleet plan /dev/stdin")
	}

	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	term.With("a workers=0\n").Prints("Planned", "fleet plan /dev/stdin --workers 4 --storage s3://books -- --idle-after 5m")
	term.With("a workers=0\nb\n").Prints("flags: --idle-after=5m", "fleet plan /dev/stdin")
	if text, err := os.ReadFile(filepath.Join(term.Dir, "fleet/hosts/b/host.json")); strings.Count(string(text), "s3://books") != 4 {
		t.Errorf("the new host lacks four workers on the bucket: %s, %v", text, err)
	}
}

func TestAskingWhetherTheClusterIsRedundantFailsIfItIsNot(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Workers: 1, Coordinators: 1})
	devtest.Terminal{T: t, Dir: t.TempDir()}.Fails("still has problems", "status --redundant --url "+s.URLs()[0]+" --token "+s.AdminToken)
}

func TestTheStatusKeepsTheLaterOfTwoBackups(t *testing.T) {
	t.Parallel()
	s := startSite(t, devcluster.Config{Coordinators: 1}).through("worker-0")
	for _, year := range []string{"2002", "2001"} {
		s.admin("PUT /v1/backup/latest", `{"time": "`+year+`-01-01T00:00:00Z"}`).is(http.StatusOK)
	}
	s.admin("GET /v1/status", "").is(http.StatusOK).has("2002-01-01T")
}

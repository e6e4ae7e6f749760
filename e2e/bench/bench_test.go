// Package bench runs the benchmarks at a small size.
package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/bench/app"
	"paddock/internal/lab/bench/postgres"
	"paddock/internal/lab/bench/scenario"
	"paddock/internal/lab/ledger"
	"paddock/internal/lab/zones"
)

func TestMain(m *testing.M) {
	devtest.SetParallel(2)
	devtest.Main(m)
}

// Each benchmark starts its own cluster, and fails if an answer or the books are wrong. Their
// figures depend on the machine, so only those that count errors are checked.
func TestBenchmarksRunAtASmallSize(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const clean = `(?s)failed requests +≤ 0 +0\n.*books +ok +ok\n`
	// An open loop that offers more than the cores can serve is rightly refused. So a machine with under eight
	// offers as much for each core as one with eight.
	const enoughCores = 8
	rate := fmt.Sprint(" --rate ", scenario.HotRate*min(runtime.GOMAXPROCS(0), enoughCores)/enoughCores)
	for command, pattern := range map[string]string{
		"stampede --runs 1 --tenants 100 --large-mb 2 --calm 5s" + rate:               clean,
		"large --runs 1 --size-mb 8 --steady 1s --gap 0s --events kill" + rate:        clean,
		"sick --runs 1 --tenants 12 --large-mb 1 --rate 20 --seconds 11 --fault disk": `the others: refused requests +≤ 0 +0\n(?s:.*)books +ok +ok`,
		"zone --runs 1 --tenants 12 --large-mb 1 --rate 20 --seconds 11 --warmup 0s":  `refused requests +≤ 0 +0\n(?s:.*)books +ok +ok`,
		"moves --runs 1 --moves 2" + rate:                                             clean,
		"restart --runs 1 --tenants 50 --rate 100":                                    clean,
		"wakes --runs 1 --tenants 60 --open 10 --open-rate 50 --idle-after 1s":        `errors other than 429 +≤ 0 +0\n(?s:.*)books +ok +ok`,
		"office --engines sqlite,paddock --sizes-mb 1 --each 0":                       `bank feed`,
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(pattern, "bench "+command)
		})
	}
}

func TestBenchmarksRunOnPostgreSQL(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Need(t, "PostgreSQL's programs on PATH", postgres.Config{}.Check())
	devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(`(?s)postgres.*bank feed`, "bench office --engines postgres --sizes-mb 1 --each 0 --postgres-wal-mb 32")
}

const smallApp = " --tenants 12 --large-mb 1 --warmup 0s --duration 1s --clients 4"

func TestTheApplicationRunsInZonesOnBothSystems(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	nodeDir, err := filepath.Abs("../../clients/bench")
	devtest.Need(t, "npm ci in clients/bench", errors.Join(err, app.CheckNode(nodeDir)))
	devtest.Need(t, "PostgreSQL's programs on PATH, and PgBouncer", postgres.Config{Pooled: true}.Check())
	_, release, err := zones.Create()
	devtest.Need(t, "root", err)
	release()
	out := devtest.Terminal{T: t, Dir: t.TempDir()}.Prints("", "bench compare --json --runs 1 --zones 4ms --postgres-wal-mb 32 --postgres-conns 6"+smallApp,
		"--node-dir", nodeDir, "node:orm", "drizzle:orm", "mix")
	for _, r := range reportsIn(t, out, 4) {
		mix := r.Loads[2]
		_, pooled := mix.CPUByRole["pooler"]
		if r.Books != "ok" || len(mix.Errors) > 0 || mix.Reads.Succeeded == 0 || mix.CPUPerRequest == 0 || mix.RoundTrip.P50 < 2 || mix.Commits.P50 < 2 ||
			mix.CarriedPerCommit < 100 || pooled != (r.System == "pgbouncer") {
			t.Errorf("%+v", r)
		}
	}
}

func TestLocalCallersSendNoReadAcrossZones(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Need(t, "PostgreSQL's programs on PATH", postgres.Config{}.Check())
	_, release, err := zones.Create()
	devtest.Need(t, "root", err)
	release()
	const roundTripMS, pauseMS = 100, 30
	out := devtest.Terminal{T: t, Dir: t.TempDir()}.Prints("", "bench compare --json --runs 1 --systems postgres,paddock --postgres-wal-mb 32 --postgres-conns 12"+smallApp,
		"--local", "--one-writer", "--duration=3s", fmt.Sprint("--zones=", roundTripMS, "ms"), fmt.Sprint("--pause=", pauseMS, "ms"), "point", "orm")
	reports := reportsIn(t, out, 2)
	if got := reports[0].Loads[0].Reads.P50; got >= roundTripMS {
		t.Errorf("a read of PostgreSQL took %v ms", got)
	}
	for _, r := range reports {
		if got := r.Loads[1].Transactions.P50; r.Books != "ok" || got < 6*pauseMS {
			t.Errorf("%s: a transaction took %v ms, and the books are %s", r.System, got, r.Books)
		}
	}
}

func reportsIn(t *testing.T, out string, want int) (reports []app.Report) {
	t.Helper()
	_, list, _ := strings.Cut(out, "[\n") // after the progress
	if err := json.NewDecoder(strings.NewReader("[" + list)).Decode(&reports); err != nil || len(reports) != want {
		t.Fatalf("%v in %s", err, out)
	}
	return reports
}

func TestCompareTabulatesConcurrentTransactionsOnOneTenant(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	devtest.Terminal{T: t, Dir: t.TempDir()}.Prints(`(?s)\nORM transactions, p99 ms +\d.*\nbooks=ok\n`,
		"bench compare --systems paddock --runs 1 --concurrent --tenants 1 --large-mb 1 --clients 20 --warmup 0s --duration 1s orm")
}

func TestNodeNoticesAWrongBalance(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	const nodeDir = "../../clients/bench"
	devtest.Need(t, "npm ci in clients/bench", app.CheckNode(nodeDir))
	// Whatever it is asked, this server answers that the balance is 7.
	const result = `{"cols": [{"name": "balance"}], "rows": [[{"type": "integer", "value": "7"}]], "affected_row_count": 0}`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"results": [{"type": "ok", "response": {"type": "execute", "result": %s}}, {"type": "ok", "response": {"type": "close"}}]}`, result)
	}))
	defer server.Close()
	for _, client := range []string{"node", "fetch", "drizzle"} {
		for _, balance := range []int{7, 8} {
			caller := map[string]any{"url": server.URL, "token": "t", "balances": slices.Repeat([]int{balance}, ledger.Accounts)}
			job, err := json.Marshal(map[string]any{"client": client, "work": "point", "warmupS": 0, "measureS": 0.05, "callers": []any{caller}})
			if err != nil {
				t.Fatal(err)
			}
			node := exec.CommandContext(t.Context(), "node", app.NodeProgram(nodeDir, "main"))
			node.Stdin = bytes.NewReader(job)
			out, err := node.CombinedOutput()
			if wrong := balance != 7; (err != nil) != wrong || bytes.Contains(out, []byte("has 7, and not 8")) != wrong {
				t.Errorf("%s, expecting %d: %v\n%s", client, balance, err, out)
			}
		}
	}
}

func TestABenchmarkLeavesTheFoundingToAnotherRelease(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	withoutInit := filepath.Join(term.Dir, "earlier")
	if err := os.WriteFile(withoutInit, []byte("#!/bin/sh\n[ $1 != init ] && exec "+devtest.Binary(t)+` "$@"`), 0o700); err != nil {
		t.Fatal(err)
	}
	term.Prints("books=ok", "bench --tenants 2 --clients 1 --warmup 0s --duration 1s --binary", withoutInit)
}

func TestTheApplicationRunsThroughAnUpgrade(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	next := filepath.Join(term.Dir, "next")
	if err := os.WriteFile(next, []byte("#!/bin/sh\nPADDOCK_POSE_AS=1 exec "+devtest.Binary(t)+` "$@"`), 0o700); err != nil {
		t.Fatal(err)
	}
	term.Fails("takes one load", "bench app --upgrade-to", next)
	term.Prints(`(?s)reads, longest ms.*books=ok\n`, "bench app mix@10"+smallApp, "--upgrade-to", next)
}

func TestTheApplicationRunsOnAClusterThatHasItsTenants(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{})
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	term.Prints(`(?s)of which proxy.*of which worker.*failed +0 +0 +0\nbooks=ok\n`, "bench app --concurrent mix point@50 posting"+smallApp, "--cluster", c.Dir)
	term.Prints("", "bench fleet app --shard 1/2 --tenants 14 --large-mb 1 --create", "--cluster", c.Dir)
	term.Prints("", "bench fleet app --tenants 14 --large-mb 1 --commits 30 --duration 2s --out shard.gz", "--cluster", c.Dir)
	term.Prints(`(?s)\norm +[1-9]\d* +0 .*requests a second took.*errors=0 books=ok\n`, "bench fleet merge shard.gz")
}

func TestAFleetsIdleTenantsWakeIntoAMigration(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{})
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	term.Prints("", "bench fleet wakes --tenants 10 --create", "--cluster", c.Dir)
	term.Prints("cold", "tenant show idle-9", "--cluster", c.Dir)
	term.Prints("", "bench fleet wakes --tenants 10 --rate 100 --duration 3s --out shard.gz", "--cluster", c.Dir)
	term.Prints(`(?s)\nwake +10 +0 .*errors=0 books=ok\n`, "bench fleet merge shard.gz")
	term.Prints(`due_\d+`, "migrate status --group bench-idle", "--cluster", c.Dir)
}

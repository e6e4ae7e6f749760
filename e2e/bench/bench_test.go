// Package bench runs the benchmarks at a small size.
package bench

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/bench/postgres"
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
	for command, pattern := range map[string]string{
		"stampede --runs 1 --tenants 100 --large-mb 2":                                              clean,
		"large --runs 1 --size-mb 8 --steady 1s --gap 0s --events kill":                             clean,
		"orm --modes concurrent --duration 1s --rate 0":                                             `concurrent +20 clients(?s).*books=ok`,
		"moves --runs 1 --moves 2":                                                                  clean,
		"restart --runs 1 --tenants 50 --rate 100":                                                  clean,
		"office --engines sqlite,paddock --sizes-mb 1 --each 0 --tenants 5 --rate 50 --duration 1s": `(?s)bank feed.*mixed, on Paddock`,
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
	plot := filepath.Join(t.TempDir(), "plot.svg")
	const small = " --postgres-wal-mb 32"
	term := devtest.Terminal{T: t, Dir: t.TempDir()}
	term.Prints(`books +ok +ok\n`, "bench compare --systems postgres,any --runs 1 --tenants 20 --settle 0s --peak 1s --step 1s"+small, "--plot", plot)
	if svg, err := os.ReadFile(plot); !bytes.Contains(svg, []byte("<polyline")) {
		t.Errorf("the plot is %q (%v)", svg, err)
	}
	term.Prints(`(?s)postgres.*bank feed`, "bench office --engines postgres --sizes-mb 1 --each 0 --tenants 0"+small)
}

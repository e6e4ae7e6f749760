//go:build long

package openbugs

import (
	"cmp"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/pin"
)

// raceTries is how often the case of a race may run until it shows.
const raceTries = 5

// isolate runs a command as the first process of new namespaces, so that nothing of it outlives it.
var isolate = []string{"unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}

func TestMain(m *testing.M) { devtest.Main(m) }

func TestOpenBugsStillShow(t *testing.T) {
	eachCase(t, func(t *testing.T, b bug, run func(...string) bool) {
		for tries := 1; run(); tries++ {
			if b.shows == always || tries == raceTries {
				t.Fatal("the bug is gone, so close it as CONTRIBUTING.md says")
			}
		}
	})
}

func TestEachControlIsRight(t *testing.T) {
	eachCase(t, func(t *testing.T, _ bug, run func(...string) bool) {
		if !run("--control") {
			t.Error("the case goes wrong even without its trigger")
		}
	})
}

// eachCase gives judge a way to run each bug's case, which says whether all was right.
// A case has its cores to itself, so that it meets the same machine wherever it runs, and beside whatever.
func eachCase(t *testing.T, judge func(t *testing.T, b bug, run func(flags ...string) bool)) {
	devtest.Need(t, "root, for namespaces", exec.Command(isolate[0], append(isolate[1:], "true")...).Run())
	for _, program := range []string{"python3", "node", "ip", "nft", "tc"} {
		_, err := exec.LookPath(program)
		devtest.Need(t, program, err)
	}
	_, err := os.Stat("../clients/js/node_modules")
	devtest.Need(t, "npm ci in clients/js", err)
	binary := devtest.Binary(t)
	pool, err := pin.NewPool()
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Wait()
	for _, b := range slices.SortedStableFunc(slices.Values(open), func(a, b bug) int { return cmp.Compare(b.seconds, a.seconds) }) {
		pool.Go(b.cores, func(cores pin.Cores) {
			t.Run(b.name, func(t *testing.T) {
				judge(t, b, func(flags ...string) bool { return b.run(t, binary, cores, flags) })
			})
		})
	}
}

func (b bug) run(t *testing.T, binary string, cores pin.Cores, flags []string) (right bool) {
	args := slices.Concat(isolate, []string{"python3", "-B", "-m", "rig", b.name, binary, t.TempDir()}, flags)
	output, err := cores.Command(t.Context(), args...).CombinedOutput()
	line, right, judged := verdictIn(string(output))
	if err != nil || !judged {
		t.Fatalf("its set-up broke (%v):\n%s", err, output)
	}
	t.Log(line)
	return right
}

func verdictIn(output string) (line string, right, judged bool) {
	output = strings.TrimSpace(output)
	line = output[strings.LastIndexByte(output, '\n')+1:]
	right = strings.HasPrefix(line, "RIGHT: ")
	return line, right, right || strings.HasPrefix(line, "WRONG: ")
}

func TestOnlyTheLastLineIsAVerdict(t *testing.T) {
	for output, want := range map[string]struct{ right, judged bool }{
		"noise\nWRONG: a lost row\n":                    {false, true},
		"RIGHT: every row":                              {true, true},
		"WRONG: a lost row\nAssertionError: no cluster": {},
		"RIGHT: every row\nAssertionError: no cluster":  {},
		"": {},
	} {
		if _, right, judged := verdictIn(output); right != want.right || judged != want.judged {
			t.Errorf("%q is right: %t, and judged: %t", output, right, judged)
		}
	}
}

func TestEachCaseNamesItsSymptom(t *testing.T) {
	for _, b := range open {
		if !strings.Contains(read(t, "cases/"+strings.ReplaceAll(b.name, "-", "_")+".py"), "\nSYMPTOM = ") {
			t.Errorf("the case of %s has no SYMPTOM, so any failure would pass for the bug", b.name)
		}
	}
}

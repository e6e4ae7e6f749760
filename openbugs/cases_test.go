//go:build long

package openbugs

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"paddock/internal/deploy/devcluster/devtest"
	"paddock/internal/lab/pin"
)

var controls = flag.Bool("controls", false, "run each case without its trigger, and require a right result")

// isolate runs a command as the first process of new namespaces, so that nothing of it outlives it.
var isolate = []string{"unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}

func TestMain(m *testing.M) { devtest.Main(m) }

// Each case has its cores to itself, so that it meets the same machine wherever it runs, and beside whatever.
func TestOpenBugsStillShow(t *testing.T) {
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
			t.Run(b.name, func(t *testing.T) { b.run(t, binary, cores) })
		})
	}
}

func (b bug) run(t *testing.T, binary string, cores pin.Cores) {
	args := slices.Concat(isolate, []string{"python3", "-B", "-m", "rig", b.name, binary, t.TempDir()})
	if *controls {
		args = append(args, "--control")
	}
	output, err := cores.Command(t.Context(), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	report, passes := b.judge(string(output), *controls)
	if t.Log(report); !passes {
		t.Fail()
	}
}

// judge says what a case's output means, and whether that is as expected.
func (b bug) judge(output string, control bool) (report string, passes bool) {
	output = strings.TrimSpace(output)
	verdict, saw, _ := strings.Cut(output[strings.LastIndexByte(output, '\n')+1:], ": ")
	switch {
	case verdict != "RIGHT" && verdict != "WRONG":
		return "its set-up broke:\n" + output, false
	case control:
		return fmt.Sprintf("without its trigger it is %s: %s", verdict, saw), verdict == "RIGHT"
	case verdict == "WRONG":
		return "shown, as expected: " + saw, true
	case b.shows == sometimes:
		return "MISSED in this run: " + saw, true
	}
	return "the bug is gone, so close it as CONTRIBUTING.md says: " + saw, false
}

func TestOnlyAShownBugOrAMissedRacePasses(t *testing.T) {
	for _, c := range []struct {
		output string
		shows  frequency
		passes bool
	}{
		{"noise\nWRONG: a lost row\n", always, true},
		{"WRONG: a lost row", sometimes, true},
		{"RIGHT: every row", always, false},
		{"RIGHT: every row", sometimes, true},
		{"WRONG: a lost row\nAssertionError: no cluster", always, false},
		{"", sometimes, false},
	} {
		if report, passes := (bug{shows: c.shows}).judge(c.output, false); passes != c.passes {
			t.Errorf("%+v: %s", c, report)
		}
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"paddock/internal/deploy/devcluster/devtest"
)

// A suite is a set of packages that are built and run in one way.
type suite struct {
	name     string
	flags    []string // for go build and go test
	env      []string
	packages []string
	except   []string // packages among those
	tests    string   // a regular expression; empty for all
	nodes    bool     // its tests start the paddock program
	verbose  bool     // it shows what passing tests log
	args     []string // for the test programs
	cores    int      // for each shard
}

var (
	long = []string{"-tags", "faults,long"}
	race = []string{"-tags", "faults", "-race"}
)

// Most shards get two cores, as on the smallest machine that the tests are written for.
var suites = []suite{
	{name: "all", flags: long, packages: []string{"./..."}, except: []string{"e2e/bench", "trials", "openbugs"}, nodes: true, cores: 2},
	// The benchmarks offer their full rates only on eight cores.
	{name: "bench", flags: long, packages: []string{"./e2e/bench"}, nodes: true, cores: 8},
	// A trial judges bounds on time, and its cluster takes more than a core.
	{name: "trials", flags: long, packages: []string{"./trials"}, nodes: true, args: []string{"-test.parallel=2"}, cores: 4},
	// The open bugs share out their cores among themselves. Their logs say what each case saw.
	{name: "bugs", flags: long, packages: []string{"./openbugs"}, nodes: true, verbose: true, cores: 8},
	// The simulation has only one goroutine.
	{name: "race", flags: race, packages: []string{"./internal/...", "./client/..."}, except: []string{"internal/lab/sim"}, cores: 2},
	{name: "race-nodes", flags: race, packages: []string{"./trials"}, tests: "NoDataRace", nodes: true, cores: 4},
	// Part of the Go client's driver is built only by later versions of Go.
	{name: "go1.27", env: []string{"GOTOOLCHAIN=go1.27.3"}, packages: []string{"./client"}, cores: 2},
}

// A program is one package's tests, as a suite built them.
type program struct {
	suite suite
	pkg   string // its folder, from the root
	path  string
	env   []string
	tests []string
}

func (p program) key(test string) string { return p.suite.name + " " + p.pkg + " " + test }

// keep stands in for each test program that go test would run, and saves it under the package's own path.
const keep = `sh -c 'mkdir -p "$KEEP$(pwd -P)" && cp "$0" "$KEEP$(pwd -P)/test"'`

func (s suite) build(ctx context.Context, dir string) ([]program, error) {
	dir = filepath.Join(dir, s.name)
	flags := slices.Concat(s.flags, []string{"-ldflags", "-w"})
	if _, err := output(ctx, append(slices.Clip(s.env), "KEEP="+dir),
		slices.Concat([]string{"go", "test", "-count=1", "-vet=off", "-exec", keep}, flags, s.packages)...); err != nil {
		return nil, err
	}
	env := slices.Clip(s.env)
	if s.nodes {
		binary := filepath.Join(dir, "paddock")
		env = append(env, devtest.BinaryVariable+"="+binary)
		if _, err := output(ctx, s.env, slices.Concat([]string{"go", "build", "-o", binary}, flags, []string{"./cmd/paddock"})...); err != nil {
			return nil, err
		}
	}
	return s.programs(ctx, dir, env)
}

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// programs asks Go which packages have tests, and each one's program for their names.
func (s suite) programs(ctx context.Context, dir string, env []string) (programs []program, err error) {
	folders, err := output(ctx, s.env, slices.Concat([]string{"go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"}, s.flags, s.packages)...)
	if err != nil {
		return nil, err
	}
	for importPath := range strings.FieldsSeq(folders) {
		p := program{suite: s, pkg: strings.TrimPrefix(importPath, "paddock/"), env: env}
		if slices.Contains(s.except, p.pkg) {
			continue
		}
		folder, err := filepath.Abs(p.pkg)
		if err == nil {
			folder, err = filepath.EvalSymlinks(folder)
		}
		if err != nil {
			return nil, err
		}
		p.path = filepath.Join(dir, folder, "test")
		names, err := output(ctx, []string{"GORACE=atexit_sleep_ms=0"}, p.path, "-test.list", "^.*"+s.tests)
		if err != nil {
			return nil, err
		}
		p.tests = testName.FindAllString(names, -1)
		programs = append(programs, p)
	}
	return programs, nil
}

// output runs a command, with env on top of this process's.
func output(ctx context.Context, env []string, argv ...string) (string, error) {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w\n%s%s", cmd, err, out, exit.Stderr)
	}
	return string(out), err
}

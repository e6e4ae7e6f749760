package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"paddock/internal/base/ctxtime"
)

func TestEachTestIsInOneShardOfBoundedLength(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, known := program{pkg: "p"}, durations{}
		for i, seconds := range rapid.SliceOf(rapid.Float64Range(0, 2*shardSeconds)).Draw(t, "seconds") {
			p.tests = append(p.tests, fmt.Sprintf("Test%04d", i))
			known[p.key(p.tests[i])] = seconds
		}
		var all []string
		for _, s := range split(p, known) {
			if all = append(all, s.tests...); s.seconds > shardSeconds && len(s.tests) > 1 {
				t.Fatalf("%v take %.0f s", s.tests, s.seconds)
			}
		}
		if slices.Sort(all); !slices.Equal(all, p.tests) {
			t.Fatalf("%v became %v", p.tests, all)
		}
	})
}

func TestARunPassesOnlyIfEveryTestAndProcessDid(t *testing.T) {
	const (
		passA = `{"Action":"output","Test":"TestA","Output":"noise\n"}` + "\n" + `{"Action":"pass","Test":"TestA"}` + "\n"
		passB = `{"Action":"skip","Test":"TestB"}` + "\n"
		failB = `{"Action":"output","Test":"TestB/x","Output":"the cause\n"}` + "\n" + `{"Action":"fail","Test":"TestB"}` + "\n"
		partB = `{"Action":"pass","Test":"TestB/x"}` + "\n"
	)
	exit := errors.New("exit status 1")
	for _, c := range []struct {
		name, events string
		exit         error
		says, names  string
	}{
		{"all pass", passA + passB, nil, "1 passed, 0 failed, 1 skipped", ""},
		{"one fails", passA + failB, exit, "the cause", "TestB"},
		{"one never ran", passA, nil, "1 passed, 1 failed", "TestB"},
		{"one never ended", passA + partB + "killed\n", exit, "killed", "TestB"},
		{"the process fails", passA + passB + "DATA RACE\n", exit, "DATA RACE", "outside its tests"},
	} {
		var out strings.Builder
		err := summarize(&out, []result{judge(shard{program: program{tests: []string{"TestA", "TestB"}}}, c.events, c.exit)}, 0)
		if (err == nil) != (c.names == "") || !strings.Contains(fmt.Sprint(err), c.names) ||
			!strings.Contains(out.String(), c.says) || strings.Contains(out.String(), "noise") {
			t.Errorf("%s: %v\n%s", c.name, err, &out)
		}
	}
}

func TestAnInterruptedRunTellsWhatHadFailed(t *testing.T) {
	// The filler is more than a pipe holds, so the failure has been passed on by the time that the file appears.
	const script = `#!/bin/sh
printf '\026=== RUN   TestA\n\026=== RUN   TestA/x\nthe cause\n\026--- FAIL: TestA/x (0.00s)\n\026=== RUN   TestB\n'
yes "$(printf %0100d 0)" | head -n 2000
touch begun
sleep 600`
	dir := t.TempDir()
	p := program{suite: suite{cores: 1 << 20}, pkg: dir, path: filepath.Join(dir, "test"), tests: []string{"TestA", "TestB"}}
	if err := os.WriteFile(p.path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		defer interrupt()
		for ctxtime.Sleep(ctx, 10*time.Millisecond) {
			if _, err := os.Stat(filepath.Join(dir, "begun")); err == nil {
				return
			}
		}
	}()
	results, err := runAll(ctx, []shard{{program: p}, {program: p}}) // each takes every core, so the second never starts
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err = summarize(&out, results, 0)
	if !strings.HasSuffix(fmt.Sprint(err), "TestA") || !strings.Contains(out.String(), "the cause") || !strings.Contains(out.String(), " 1 failed") {
		t.Errorf("%v\n%.1000s", err, &out)
	}
}

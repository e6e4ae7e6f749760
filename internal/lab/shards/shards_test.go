package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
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

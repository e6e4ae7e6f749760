package main

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"paddock/internal/lab/pin"
)

// shardSeconds is the most that a shard's tests take together, unless one alone takes longer.
const shardSeconds = 100

// shardLimit ends a shard that hangs, with the stacks of its goroutines.
const shardLimit = 20 * time.Minute

// A shard is some of a program's tests.
type shard struct {
	program
	seconds float64 // expected
}

// split puts each test in exactly one shard: the longest first, into the first shard with room.
func split(p program, known durations) (shards []shard) {
	seconds := func(test string) float64 { return cmp.Or(known[p.key(test)], briefSeconds) }
	tests := slices.SortedStableFunc(slices.Values(p.tests), func(a, b string) int { return cmp.Compare(seconds(b), seconds(a)) })
	p.tests = nil
	for _, test := range tests {
		i := slices.IndexFunc(shards, func(s shard) bool { return s.seconds+seconds(test) <= shardSeconds })
		if i < 0 {
			i, shards = len(shards), append(shards, shard{program: p})
		}
		shards[i].tests = append(shards[i].tests, test)
		shards[i].seconds += seconds(test)
	}
	return shards
}

func (s shard) run(ctx context.Context, cores pin.Cores) result {
	limited, cancel := context.WithTimeout(ctx, shardLimit+time.Minute) // for a process that outlives its test, and keeps the output open
	defer cancel()
	cmd := cores.Command(limited, "go", "tool", "test2json", "-t", s.path,
		"-test.v=test2json", "-test.paniconexit0", "-test.timeout="+shardLimit.String(), "-test.run=^("+strings.Join(s.tests, "|")+")$")
	cmd.Args = append(cmd.Args, s.suite.args...)
	var events bytes.Buffer
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = s.pkg, append(os.Environ(), s.env...), &events, &events
	// Whatever a test leaves running would take the next shard's cores.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Second

	start := time.Now()
	err := cmd.Run()
	r := judge(s, events.String(), err)
	if ctx.Err() != nil {
		r.interrupt()
	}
	r.took = time.Since(start)
	if cmd.ProcessState != nil {
		r.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		r.written = cmd.ProcessState.SysUsage().(*syscall.Rusage).Oublock * 512
		_ = cmd.Cancel() // which fails if nothing is left
	}
	return r
}

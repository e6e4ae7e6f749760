// Command shards runs every Go test that CI runs. It builds each program once, splits the packages'
// tests into shards, and runs those side by side, each on cores of its own and the longest first.
//
// Run it from the repository's root: go run ./internal/lab/shards [-only REGEXP] [-record]
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/lab/pin"
)

var (
	only   = flag.String("only", "", "run only the tests whose `\"SUITE PACKAGE TEST\"` matches this regular expression")
	record = flag.Bool("record", false, "save how long each test took in "+durationsFile)
	beside = flag.String("beside", "", "a shell `command` that runs beside the builds, and must succeed before any test starts")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	known, err := readDurations(durationsFile)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "paddock-shards-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)

	start := time.Now()
	programs, err := buildAll(ctx, dir)
	if err != nil {
		return err
	}
	var shards []shard
	for _, p := range programs {
		p.tests = slices.DeleteFunc(p.tests, func(test string) bool { return !chosen.MatchString(p.key(test)) })
		shards = append(shards, split(p, known)...)
	}
	if len(shards) == 0 {
		return fmt.Errorf("no test matches %q", *only)
	}
	fmt.Printf("built %d test programs in %.0f s, and split them into %d shards\n", len(programs), time.Since(start).Seconds(), len(shards))

	results, err := runAll(ctx, shards)
	if err != nil {
		return err
	}
	if *record && ctx.Err() == nil {
		if err := known.update(results).write(durationsFile); err != nil {
			return err
		}
	}
	return errors.Join(context.Cause(ctx), summarize(os.Stdout, results, time.Since(start)))
}

func buildAll(ctx context.Context, dir string) ([]program, error) {
	builds, ctx := errgroup.WithContext(ctx)
	built := make([][]program, len(suites))
	for i, s := range suites {
		builds.Go(func() (err error) {
			built[i], err = s.build(ctx, dir)
			return err
		})
	}
	builds.Go(func() error {
		_, err := output(ctx, nil, "bash", "-c", *beside)
		return err
	})
	err := builds.Wait()
	return slices.Concat(built...), err
}

// runAll prints a line for each shard as it ends. If ctx ends, the results hold the tests that got far enough to be judged.
func runAll(ctx context.Context, shards []shard) ([]result, error) {
	pool, err := pin.NewPool()
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(shards, func(a, b shard) int { return cmp.Compare(b.seconds, a.seconds) })
	results := make([]result, len(shards))
	var printing sync.Mutex
	for i, s := range shards {
		pool.Go(s.suite.cores, func(cores pin.Cores) {
			if results[i] = s.run(ctx, cores); len(results[i].tests) == 0 {
				return
			}
			printing.Lock()
			defer printing.Unlock()
			fmt.Println(results[i])
		})
	}
	pool.Wait()
	return results, nil
}

package slow

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/health"
)

const (
	trialStep  = 10 * time.Millisecond
	leastSyncs = 10.0 // a second

	probedPeers = 6
	// restingStep gives each of those links enough round trips in a window to be judged.
	restingStep = health.Window / 5
)

// standTrials keeps in touch with a few workers, and now and then works as hard as they do.
func (c Config) standTrials(ctx context.Context, trial health.Trial) {
	var touch sync.WaitGroup
	defer touch.Wait()
	touch.Go(func() {
		for ctx.Err() == nil {
			c.probeFor(ctx, health.Window, restingStep)
		}
	})
	for ctxtime.Sleep(ctx, health.TrialEvery-health.TrialLength) {
		c.stand(ctx, trial)
	}
}

func (c Config) stand(ctx context.Context, trial health.Trial) {
	ctx, cancel := context.WithTimeout(ctx, health.TrialLength)
	defer cancel()
	var acts sync.WaitGroup
	defer acts.Wait()
	acts.Go(func() { c.probeFor(ctx, health.TrialLength, trialStep) })
	// Half the cores, since the probes and fsyncs make up the rest, and at most half of each.
	spinners := math.Ceil(trial.Cores)
	for range int(spinners) {
		acts.Go(func() { spin(ctx, trial.Cores/2/spinners) })
	}
	if err := c.sync(ctx, max(trial.Syncs, leastSyncs)); err != nil {
		c.Logger.Warn("can't try out whether the disk is slow", "error", err)
	}
}

// spin uses a share of one core.
func spin(ctx context.Context, share float64) {
	work := time.Duration(share * float64(trialStep))
	for ctxtime.Sleep(ctx, trialStep-work) {
		for end := time.Now().Add(work); time.Now().Before(end); {
			runtime.Gosched() // whatever else is due goes first
		}
	}
}

func (c Config) sync(ctx context.Context, perSecond float64) error {
	file, err := os.OpenFile(filepath.Join(c.TempDir, "trial"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	pace := time.NewTicker(time.Duration(float64(time.Second) / perSecond))
	defer pace.Stop()
	block := make([]byte, 4096)
	for ; ctx.Err() == nil; <-pace.C {
		began := time.Now()
		_, err := file.WriteAt(block, 0)
		if err := errors.Join(err, fault.Disk(fault.Sync), syscall.Fdatasync(int(file.Fd()))); err != nil {
			return err
		}
		c.Node.Peers().Health().Waited(health.Disk, time.Since(began))
	}
	return nil
}

func (c Config) probeFor(ctx context.Context, length, step time.Duration) {
	others := spreadFrom(c.Node.Peers().Name(), c.Node.Fellows())
	for end := time.Now().Add(length); time.Now().Before(end) && ctxtime.Sleep(ctx, step); {
		for _, node := range others {
			c.Node.Peers().Ping(node)
		}
	}
}

// spreadFrom picks a few of the sorted names, evenly from self's place on. So they are on several
// machines, and many slow workers don't all probe the same ones.
func spreadFrom(self string, names []string) (picked []string) {
	first, _ := slices.BinarySearch(names, self)
	count := min(len(names), probedPeers)
	for i := range count {
		picked = append(picked, names[(first+i*len(names)/count)%len(names)])
	}
	return picked
}

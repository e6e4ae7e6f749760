package slow

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/threads"
)

// A capped disk, a short quota or a lossy link all look well once they have nothing to do. So a worker
// that is out keeps its own about as busy as its peers keep theirs, and is judged on that.

const (
	exerciseStep = 10 * time.Millisecond
	probedPeers  = 4
	leastSyncs   = 10.0 // a second
)

func (c Config) exercise(ctx context.Context) {
	for ctx.Err() == nil {
		typical := c.Node.Typical()
		window, cancel := context.WithTimeout(ctx, health.Window)
		var acts sync.WaitGroup
		acts.Go(func() { c.probe(window) })
		for range threads.Cores() {
			acts.Go(func() { spin(window, typical.Cores/2) }) // probes and fsyncs make up the rest
		}
		if err := c.sync(window, typical); err != nil {
			c.Logger.Warn("can't try out whether the disk is slow", "error", err)
		}
		acts.Wait()
		cancel()
	}
}

// spin uses a share of one core.
func spin(ctx context.Context, share float64) {
	work := time.Duration(min(share, 0.5) * float64(exerciseStep))
	for ctxtime.Sleep(ctx, exerciseStep-work) {
		for end := time.Now().Add(work); time.Now().Before(end); {
			runtime.Gosched() // whatever else is due goes first
		}
	}
}

func (c Config) sync(ctx context.Context, typical health.Vitals) error {
	file, err := os.OpenFile(filepath.Join(c.TempDir, "exercise"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	pace := time.NewTicker(time.Duration(float64(time.Second) / max(typical.Syncs, leastSyncs)))
	defer pace.Stop()
	block := make([]byte, 4096)
	for ctx.Err() == nil {
		<-pace.C
		began := time.Now()
		_, err := file.WriteAt(block, 0)
		if err := errors.Join(err, fault.Disk(fault.Sync), syscall.Fdatasync(int(file.Fd()))); err != nil {
			return err
		}
		c.Node.Peers().Health().Waited(health.Disk, time.Since(began))
	}
	return nil
}

func (c Config) probe(ctx context.Context) {
	others := c.Node.Fellows()
	for ctxtime.Sleep(ctx, exerciseStep) {
		for _, node := range others[:min(len(others), probedPeers)] {
			c.Node.Peers().Probe(node, exerciseStep/2)
		}
	}
}

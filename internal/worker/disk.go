package worker

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/health"
	"paddock/internal/base/pulse"
	"paddock/internal/base/room"
)

const (
	diskLook  = 250 * time.Millisecond
	probeRest = 2 * time.Second
)

// A diskWatch knows what is wrong with the worker's disk.
type diskWatch struct {
	*room.Disk
	trouble atomic.Pointer[error]
	full    atomic.Bool
	leaving atomic.Bool // the disk is full, and another worker can have the tenants

	probed atomic.Pointer[error] // the latest probe's outcome
}

func orNil(err *error) error {
	if err == nil {
		return nil
	}
	return *err
}

func (d *diskWatch) err() error { return orNil(d.trouble.Load()) }

func (w *worker) tempDir() string { return filepath.Join(w.Node.Dir, "temp") }

// clearDisk frees what is disposable, before a start writes anything.
func (w *worker) clearDisk() error {
	w.disk.Disk = &room.Disk{Free: func() int64 { return room.FreeIn(w.Node.Dir) }, LogBytes: w.budget.logDisk}
	room.SetLocal(w.disk.Disk)
	err := os.RemoveAll(w.tempDir())
	if w.disk.Review() {
		err = errors.Join(err, os.RemoveAll(w.pagesDir()))
	}
	return err
}

// watchDisk starts the tasks that keep w.disk up to date. Nothing waits for the two that use the disk, since they may hang with it.
func (w *worker) watchDisk() {
	go func() {
		for ctxtime.Sleep(w.ctx, probeRest) {
			call := w.disk.Begin()
			w.disk.probed.Store(new(probe(w.Node.Dir)))
			call.End()
		}
	}()
	go func() {
		for range pulse.Every(w.ctx, diskLook) {
			w.disk.full.Store(w.disk.Review())
		}
	}()
	w.tasks.Go(func() {
		for range pulse.Every(w.ctx, diskLook) {
			w.judgeDisk(w.disk.Look(diskLook))
		}
	})
	w.tasks.Go(func() {
		// To look for an heir is to ask every node.
		for range pulse.Varying(w.ctx, func() time.Duration { return time.Second * time.Duration(1+len(w.node.View().Members)/50) }) {
			if leave := w.disk.full.Load() && w.hasHeir(w.ctx); w.disk.leaving.Swap(leave) != leave {
				w.reconsiderDrain()
			}
		}
	})
}

func (w *worker) judgeDisk(hung bool) {
	w.node.Peers().Health().SetTrouble(health.HungDisk, hung)
	var trouble error
	switch failure := orNil(w.disk.probed.Load()); {
	case hung:
		trouble = room.ErrHung
	case w.disk.full.Load():
		trouble = room.ErrFull
	case failure != nil:
		trouble = fmt.Errorf("this worker's disk fails: %w", failure)
	}
	switch before := orNil(w.disk.trouble.Swap(&trouble)); {
	case trouble != nil && before == nil:
		w.Node.Logger.Warn("the disk is in trouble", "error", trouble)
	case trouble == nil && before != nil:
		w.Node.Logger.Info("the disk is well again")
	}
}

// probe writes to the disk, since an idle worker would otherwise learn of its failure from a client's request.
func probe(dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, "probe"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, fault.Disk(fault.Sync), unix.Fdatasync(int(file.Fd())), file.Close())
}

package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/statefile"
	"paddock/internal/storage"
)

// levelSaveLimit bounds how long news of a level waits for a disk that hangs, since the node's connections wait too.
const levelSaveLimit = time.Second

// A savedLevel is the highest level that a directory's node has heard of. Its form must never change, since earlier releases read it.
type savedLevel struct {
	Cluster uint64 `json:"cluster"`
	level.Stamp
}

func levelFile(dir string) statefile.File {
	return statefile.File{Path: filepath.Join(dir, "cluster", "level"), Log: slog.New(slog.DiscardHandler)}
}

// followLevel fails, before the node has changed anything, if its directory is of a level at which this release can't run.
// Otherwise the node ends as soon as it hears of one. used says whether a node has run on the directory before.
func (n *Node) followLevel(used bool) error {
	tracker, file := n.config.Level, n.cache("level")
	var saved savedLevel
	known := file.Load(&saved) && saved.Cluster == n.config.Cluster.Number
	if !known && used && n.config.Cluster.Adopted && !n.cache("directory").Load(new(uint64)) { // releases before levels wrote neither file
		known, saved.Stamp = true, level.First.Stamp()
	}
	if known {
		if err := tracker.Check(saved.Stamp); err != nil {
			return fmt.Errorf("%s: %w", n.config.Dir, err)
		}
		tracker.Learn(saved.Stamp)
	}
	var saving sync.Mutex
	save := func(next savedLevel) (err error) {
		saving.Lock()
		defer saving.Unlock()
		if next.Level > saved.Level || next.Cluster != saved.Cluster {
			if err = file.Replace(encode(next)); err == nil {
				saved = next
			}
		}
		return err
	}
	tracker.Watch(func(s level.Stamp) {
		done, next := make(chan struct{}), savedLevel{n.config.Cluster.Number, s}
		go func() {
			err := save(next)
			close(done)
			if err != nil {
				n.config.Logger.Warn("can't save the cluster's level yet", "error", err)
			}
			for err != nil && ctxtime.Sleep(n.ctx, levelSaveLimit) { // a level is heard of only once
				err = save(next)
			}
		}()
		select {
		case <-done:
		case <-time.After(levelSaveLimit):
		}
		n.config.Logger.Info("heard of the cluster's level", "cluster_level", s.Level)
	}, func(err error) {
		n.config.Logger.Error("stopping", "error", err)
		n.exit(1)
	})
	return nil
}

// Level returns what the node knows of the cluster's level.
func (n *Node) Level() *level.Tracker { return n.config.Level }

// levelOf returns a record's level. A founded cluster's has none only until `paddock init` has finished.
func (n *Node) levelOf(r *Record) level.Stamp {
	if r.Level.Level == 0 && n.config.Cluster.Adopted {
		return level.First.Stamp()
	}
	return r.Level
}

// AwaitLevel comes before a worker's [Node.OpenRecord], and fails if the cluster is below this release's levels. After an
// [OfflineUpgrade] it raises the record, so that nothing is served or backed up while that still has the earlier level.
//
// losses, unless it is nil, asks what the first group of stores has accepted. Releases up to 0.5.0 kept no note of that,
// and a loss that may be years old must not pass for a new one afterwards.
func (n *Node) AwaitLevel(ctx context.Context, s storage.Storage, losses func(context.Context) (StoreLosses, error)) error {
	tracker := n.config.Level
	fits := func(r *Record) bool { return cmp.Or(n.levelOf(r).Level, tracker.Known()) >= tracker.Oldest }
	if cached := new(Record); n.cache("record").Read(cached) == nil && fits(cached) {
		return nil
	}
	var refusal error
	try := func() error {
		ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
		defer cancel()
		state, err := s.Read(ctx, storage.RecordName)
		if err != nil {
			return err
		}
		switch record, err := readRecord(state.Head); {
		case err != nil || fits(record):
			return err
		case tracker.Known() != 0:
			if err := storage.BarEarlyReleases(ctx, s); err != nil { // first, since nobody comes here once the record is raised
				return err
			}
			var earlier StoreLosses
			if losses != nil {
				if earlier, err = losses(ctx); err != nil {
					return err
				}
			}
			return raiseRecord(ctx, s, tracker.Stamp(), tracker.Oldest, earlier)
		case n.levelOf(record).Level != 0:
			refusal = tracker.Check(n.levelOf(record))
			return nil
		}
		return errors.New("the cluster has no level yet: run `paddock init` to its end, or if an earlier release has served this cluster, `paddock upgrade offline`")
	}
	for range recordRetries.Tries(ctx) {
		err := try()
		if err == nil {
			return refusal
		}
		n.config.Logger.Warn("waiting for storage, to read the cluster record", "error", err)
	}
	return ctx.Err()
}

// raiseRecord gives the record a level, unless it has at least that of enough.
func raiseRecord(ctx context.Context, s storage.Storage, to level.Stamp, enough level.Level, earlier StoreLosses) error {
	_, err := storage.Update(ctx, s, storage.RecordName, func(n lease.Number, head lease.Head) (lease.Head, error) {
		record, err := readRecord(head)
		if record.Version = uint64(n); record.Level.Level < enough {
			if record.Level = to; !record.StoreLosses.Covers(earlier) {
				record.StoreLosses.ByGroup = earlier.ByGroup // another group's is noted again when it is next asked
				record.NoteLoss()
			}
		}
		head.Settings = encode(record)
		return head, err
	})
	return err
}

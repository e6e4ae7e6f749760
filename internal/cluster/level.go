package cluster

import (
	"fmt"
	"sync"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/level"
)

// levelSaveLimit bounds how long news of a level waits for a disk that hangs, since the node's connections wait too.
const levelSaveLimit = time.Second

// A savedLevel is the highest level that a directory's node has heard of. Its form must never change, since earlier releases read it.
type savedLevel struct {
	Cluster uint64 `json:"cluster"`
	level.Stamp
}

// followLevel fails if the directory knows of a level at which this release can't run. Otherwise the node ends as soon as it hears of one.
func (n *Node) followLevel() error {
	tracker, file := n.config.Level, n.cache("level")
	var saved savedLevel
	if file.load(&saved) && saved.Cluster == n.config.Cluster.Number {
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
			if err = file.replace(encode(next)); err == nil {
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

// learnLevel takes a settled record's. A founded cluster's has none only until `paddock init` has finished.
func (n *Node) learnLevel(r *Record) {
	if r.Level.Level == 0 && n.config.Cluster.Adopted {
		n.config.Level.Learn(level.First.Stamp())
	}
	n.config.Level.Learn(r.Level)
}

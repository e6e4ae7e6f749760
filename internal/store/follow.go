package store

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/ctxtime"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
)

const (
	followEvery = 20 * time.Millisecond
	passPause   = 500 * time.Millisecond // between passes over one peer's data, and between tries
)

// follow goes through a peer's heads and files after this store has started, and again whenever
// the peer has restarted or says that this store has missed something.
func (n *node) follow(l *link) {
	for pause := time.Duration(0); ctxtime.Sleep(n.ctx, pause); {
		latest := l.latest.Load()
		if pause = followEvery; n.caughtUp.Load() {
			pause = watchEvery
		}
		if latest == nil || l.inStep() {
			continue
		}
		if l.taken.Load() != nil { // the core starts the first scan by itself
			n.heads.with(func(core *quorum.Store) { core.Rescan(l.index) })
		}
		if !n.heads.awaitScan(n.ctx, l.index) || !n.takeFiles(l) {
			return
		}
		l.taken.Store(&latest.Offer)
		if n.links[1-l.index].taken.Load() != nil && n.caughtUp.CompareAndSwap(false, true) {
			n.Logger.Info("caught up with both peers")
			n.metrics.catchingUp.Set(0)
			if n.CaughtUp != nil {
				n.CaughtUp()
			}
		}
		pause = passPause
	}
}

// takeFiles brings over a peer's files and deletions. It gives up only when the node stops.
func (n *node) takeFiles(l *link) bool {
	for q := (query{table: disk.Files, limit: pageRows}); ; {
		next, err := n.takePage(l, q)
		if err != nil {
			n.Logger.Debug("copying a peer's files", "peer", l.name, "error", err)
			if !ctxtime.Sleep(n.ctx, passPause) {
				return false
			}
		} else if q.from = next; next == "" {
			return n.disk.Sync() == nil
		}
	}
}

func (n *node) takePage(l *link, q query) (next string, err error) {
	if room, _ := n.disk.Room(); !room {
		q.limit = 1 // no use in fetching many files only to drop them
	}
	reply, err := ask(n.ctx, n.Peers, l.name, &request{op: opScan, query: q})
	if err != nil {
		return "", err
	}
	p, err := decodePage(reply)
	if err != nil {
		return "", err
	}
	if l.index == 1 {
		slices.Reverse(p.rows) // the two peers' passes then share a page, and don't wait for the same files
	}
	fetches, ctx := errgroup.WithContext(n.ctx)
	place := n.heads.table.place.Load()
	for _, row := range p.rows {
		theirs, err := disk.DecodeFileInfo(row.value)
		switch {
		case err != nil:
			return "", errors.Join(err, fetches.Wait())
		case place.gone(disk.Files.Name(row.key)):
		case theirs.DeletedAt != 0:
			n.disk.DeleteFile(row.key, theirs.DeletedAt)
		default:
			if _, err := n.disk.Stat(row.key); errors.Is(err, storage.ErrNoFile) {
				n.files.transfer(ctx, fetches, theirs.Size, func() error { return n.files.fetch(ctx, row.key, l.index) })
			}
		}
	}
	return p.next, fetches.Wait()
}

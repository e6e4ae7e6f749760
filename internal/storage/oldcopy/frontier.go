package oldcopy

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/base/peer"
	"paddock/internal/base/statefile"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
)

// A saved mark follows a head by a second. So before a publish returns, its head is also on the worker's disk, in a frontier.
// The next start looks for those heads, and so does this one after an outage. That worker may stay off, so a tenant's head
// is mirrored to a second worker's disk too. Heads that are published together share one fsync and one call.

const (
	// frontierRoom is taken at the start, so that a full disk stops no save, and an fsync has no metadata to write.
	frontierRoom = 64 << 10
	// saveGap leaves a burst a half to a third of its fsyncs, for under 1 ms a head. See journal/old-copies.md.
	saveGap = 2 * time.Millisecond
	// After mirrorPatience the next worker is asked too, so that one which has paused holds up no failover.
	mirrorPatience = 20 * time.Millisecond
)

type frontier struct {
	*watermark.Frontier
	files  frontierFiles
	disk   statefile.Saver
	mirror statefile.Saver
}

// leave publishes a new head, and keeps it as a mark.
func (g *Guard) leave(ctx context.Context, head watermark.Mark, publish func() error) error {
	f, began := &g.frontier, g.cfg.Peers.Now()
	if err := publish(); err != nil {
		f.Failed(head)
		return err
	}
	group := g.groups.GroupOf(head.Name)
	if group > 0 {
		g.marks.Leave(head, began)
	}
	f.Add(head, group, began, g.cfg.Peers.Now())
	saved := f.disk.Ask()
	if lease.ValidName(strings.TrimPrefix(head.Name, storage.TemplatePrefix)) {
		f.mirror.Await(ctx)
	}
	saved.Wait(ctx)
	return nil
}

// sendMirror gives this worker's frontier to the first of its mirrors that takes it.
func (g *Guard) sendMirror() {
	ctx, cancel := context.WithTimeout(g.ctx, readTimeout)
	defer cancel()
	body := statefile.Encode(watermark.Report{Frontier: g.frontier.Own()})
	var calls sync.WaitGroup
	for _, worker := range g.cfg.Cluster.Topology().Mirrors {
		if ctx.Err() != nil || !g.cfg.Peers.Reachable(worker) {
			continue
		}
		calls.Go(func() {
			if _, err := g.cfg.Peers.Call(ctx, worker, peer.Mark, body); err == nil {
				cancel()
			}
		})
		ctxtime.Sleep(ctx, mirrorPatience)
	}
	calls.Wait()
}

// keepMirror returns once another worker's frontier is saved. This worker's next raise then stands for those heads, as for its own.
func (g *Guard) keepMirror(worker string, heads []watermark.Mark) {
	g.frontier.Mirror(worker, heads, g.cfg.Peers.Now())
	for _, head := range heads {
		g.noteWrite(head.Name)
	}
	g.frontier.disk.Await(g.ctx)
}

// seekPending fails only if storage lacks one of the heads. One that it doesn't give may be damaged, or in a sealed slot,
// so that holds up no other, and is left to the next round.
func (g *Guard) seekPending(ctx context.Context, heads []watermark.Mark) error {
	return proof(parallel.Map(heads, func(head watermark.Mark) error {
		err := g.find(ctx, head)
		if err == nil {
			g.frontier.Found(head)
		} else if proof(err) != nil {
			g.marks.Doubt(head)
		}
		return err
	})...)
}

// checkFrontiers is the part of a check that is about the last heads of this worker, and of those that have replied.
// It waits only for the first group, which has just answered.
func (g *Guard) checkFrontiers(replies []watermark.Report) error {
	heads := g.frontier.Pending()
	for _, r := range replies {
		heads = append(heads, r.Pending...)
	}
	if len(heads) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(g.ctx, readTimeout)
	defer cancel()
	if err := g.groups.ReadMap(ctx); err != nil {
		return err
	}
	var first []watermark.Mark
	for _, head := range heads {
		if g.groupOf(head.Name) == 0 {
			first = append(first, head)
		} else {
			g.marks.DoubtIfRoom(head)
		}
	}
	return g.seekPending(ctx, first)
}

// frontierFiles are overwritten in turn, since a power cut may tear one. Only one save runs at a time.
type frontierFiles struct {
	pair    [2]statefile.File
	id      uint64 // of this start
	turn    int
	failing bool
}

// savedFrontier is a file's content, up to a zero byte.
type savedFrontier struct {
	ID    uint64           `json:"id"`
	Heads []watermark.Mark `json:"heads"`
}

// read returns what the start with that id left in both.
func (f *frontierFiles) read(id uint64) (heads []watermark.Mark) {
	for _, file := range f.pair {
		content, _ := os.ReadFile(file.Path) // as if it were torn
		const header = 6                     // at most, and only that may have a zero
		if end := bytes.IndexByte(content[min(header, len(content)):], 0); end >= 0 {
			var saved savedFrontier
			if statefile.Decode("the last heads", content[:header+end], &saved) == nil && saved.ID == id {
				heads = append(heads, saved.Heads...)
			}
		}
	}
	return heads
}

func (f *frontierFiles) prepare() {
	for _, file := range f.pair {
		if _, err := os.Stat(file.Path); err != nil {
			file.Warn(file.Replace(make([]byte, frontierRoom)))
		}
	}
}

func (f *frontierFiles) write(heads []watermark.Mark) {
	file := f.pair[f.turn]
	err := overwrite(file.Path, append(statefile.Encode(savedFrontier{f.id, heads}), 0))
	if err == nil {
		f.turn = 1 - f.turn
	}
	if !f.failing {
		file.Warn(err)
	}
	f.failing = err != nil
}

func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return cmp.Or(err, fault.Disk(fault.Sync), unix.Fdatasync(int(file.Fd())), file.Close())
}

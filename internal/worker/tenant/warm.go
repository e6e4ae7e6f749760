package tenant

import (
	"bytes"
	"context"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages"
)

// A demanding tenant's writer keeps other workers warm: its standbys, and the target of a move. The
// first standby and the target get its changes too. The second standby only copies its files, so that
// it is quickly warm when it becomes the first.

const (
	// leadEvery bounds how far a standby's pages are behind. Frequent leads also keep each replay short.
	leadEvery = 100 * time.Millisecond
	// copyPatience is how long a move waits for its target to copy files, before it goes ahead anyway.
	copyPatience = time.Minute
	// A move's target has caught up when it lacks closeBehind records, or after catchUpLeads tries.
	closeBehind  = 16
	catchUpLeads = 8
)

// A leader keeps one other worker warm.
type leader struct {
	t        *tenant
	node     string
	patience time.Duration // for each offer, or 0 for the usual time
	head     lease.Head    // that was last sent
	progress pages.Progress
	sentAt   time.Time
	warmed   bool // it has had the pages of some head, if not of the latest
}

// lead sends the current head, and the changes up to a txid that the other worker lacks.
func (l *leader) lead(ctx context.Context, d *data, upTo lease.TXID) error {
	t := l.t
	head := t.tenure.Head()
	if !l.follows(head) {
		l.head, l.progress.TXID = head, head.TXID
	}
	if !l.progress.Copied {
		upTo = 0
	}
	l.sentAt = time.Now()
	lead, err := d.db.Lead(l.progress.TXID, max(upTo, l.progress.TXID))
	if err != nil && !l.follows(t.tenure.Head()) {
		return l.lead(ctx, d, upTo) // a checkpoint has trimmed the log meanwhile
	}
	if err != nil {
		return err
	}
	answer, err := l.send(ctx, offer{follow: true, head: head, hints: lead})
	if err != nil {
		return err
	}
	r := wire.NewReader(answer.Body)
	l.progress = pages.Progress{Copied: r.Bool(), TXID: lease.TXID(r.Uint())}
	l.warmed = l.warmed || l.progress.Copied
	if l.progress.TXID < head.TXID || l.progress.TXID > t.tenure.Last() {
		l.progress.TXID = head.TXID
	}
	return r.Close()
}

func (l *leader) follows(head lease.Head) bool {
	return head.Lease == l.head.Lease && bytes.Equal(head.Manifest, l.head.Manifest)
}

// follow is the other side of lead.
func (h *Host) follow(ctx context.Context, name string, o offer) ([]byte, error) {
	if t := h.lookup(name); t != nil && t.tenure.Head().Lease > o.head.Lease {
		return nil, errSuperseded
	}
	progress, err := h.cfg.Pages.Follow(ctx, name, o.head, o.hints)
	return wire.Uint(wire.Bool(nil, progress.Copied), progress.TXID), err
}

// isDemanding says whether the tenant has been so at any time in this tenure. The first time, it
// starts to keep the standbys warm.
func (t *tenant) isDemanding(d *data) bool {
	if !t.demanding.Load() && d.db.Demanding() && t.demanding.CompareAndSwap(false, true) {
		go t.keepWarm(d, 0)
		go t.keepWarm(d, 1)
	}
	return t.demanding.Load()
}

// keepWarm leads whichever worker is the standby of that rank, until the tenure ends.
func (t *tenant) keepWarm(d *data, rank int) {
	l := leader{t: t, sentAt: time.Now()}
	for pause := time.Duration(0); ; {
		select {
		case <-t.tenure.Done():
			return
		case <-t.host.ctx.Done():
			return
		case <-time.After(pause):
		}
		pause = leadEvery
		head := t.tenure.Head()
		standbys, upTo := head.Route().Standbys, head.TXID
		if rank >= len(standbys) {
			continue
		}
		if l.node != standbys[rank] {
			l = leader{t: t, node: standbys[rank], sentAt: l.sentAt}
		}
		if rank == 0 {
			upTo = t.tenure.Last()
		}
		current := l.follows(head) && l.progress.Copied && l.progress.TXID >= upTo
		writerFirst := l.head.Lease == 0 && d.db.Stalling() // both would fetch from the same store
		if (current || writerFirst) && time.Since(l.sentAt) < pages.FollowFor/4 {
			continue
		}
		before := l.progress
		err := l.lead(t.host.ctx, d, upTo)
		if err != nil {
			t.host.cfg.Logger.Debug("can't keep a standby warm", "tenant", t.name, "standby", l.node, "err", err)
		}
		if err != nil || before.Copied && l.progress == before { // it has failed, or has no room
			pause = jitter(retryPause)
		}
	}
}

// leadClosely leads a move's target until it has the files, and lacks only a few records.
func (l *leader) leadClosely(ctx context.Context, d *data) error {
	for start, leads := time.Now(), 0; leads < catchUpLeads && time.Since(start) < copyPatience; {
		if err := l.lead(ctx, d, l.t.tenure.Last()); err != nil {
			return err
		}
		if !l.progress.Copied {
			continue
		}
		if l.t.tenure.Last()-l.progress.TXID <= closeBehind {
			break
		}
		leads++
	}
	return nil
}

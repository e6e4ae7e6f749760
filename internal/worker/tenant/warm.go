package tenant

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages"
)

// A demanding tenant's writer tells other workers which of its files to copy: its standbys, and the target of a move.
// The target gets its changes too. A standby has those in its own log: see package standby.

const (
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
	h.standbys.Demand(name)
	progress, err := h.cfg.Pages.Follow(ctx, name, o.head, o.hints)
	return wire.Uint(wire.Bool(nil, progress.Copied), progress.TXID), err
}

// isDemanding says whether the tenant has been so at any time in this tenure. A contended one is if a standby that
// borrowed its turn could otherwise hold that through slow reads.
func (t *tenant) isDemanding(d *data, contended bool) bool {
	if t.copiers.Load() == nil && (d.db.Demanding() || contended && d.db.MissesHurt()) {
		t.copiers.CompareAndSwap(nil, &copiers{since: time.Now()})
	}
	return t.copiers.Load() != nil
}

// copiers are a demanding tenant's standbys, by rank. Only the survey uses them.
type copiers struct {
	since    time.Time
	standbys [2]struct {
		busy atomic.Bool // whoever sets it has the leader
		leader
	}
}

// shareFiles has the standbys copy the files of each new head, and reminds them before they would forget the tenant.
func (t *tenant) shareFiles(d *data) {
	c := t.copiers.Load()
	if c == nil {
		return
	}
	head := t.tenure.Head()
	for rank, node := range t.tenure.Route().Standbys {
		if rank >= len(c.standbys) || c.standbys[rank].busy.Swap(true) {
			continue
		}
		s := &c.standbys[rank]
		if s.node != node {
			s.leader = leader{t: t, node: node, sentAt: c.since}
		}
		writerFirst := s.head.Lease == 0 && d.db.Stalling() // both would fetch from the same store
		if (s.follows(head) && s.progress.Copied || writerFirst) && time.Since(s.sentAt) < pages.FollowFor/4 {
			s.busy.Store(false)
			continue
		}
		go func() {
			defer s.busy.Store(false)
			if err := s.lead(t.host.ctx, d, 0); err != nil {
				t.host.cfg.Logger.Debug("can't have a standby copy files", "tenant", t.name, "standby", node, "err", err)
				s.progress.Copied = false
				ctxtime.Sleep(t.host.ctx, jitter(retryPause))
			}
		}()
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

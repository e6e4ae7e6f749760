package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
	"paddock/internal/worker/feed/outbox"
)

// This file is how a follower hears of everything that changes. Workers tell of what they do. Whenever some of that
// may have been lost, or a worker is silent, a listing of the heads that have changed in storage shows what else there was.

const (
	// After hearFor, a round asks a worker for no further page.
	hearFor = 2 * time.Second
	// callWait bounds a call that a round waits for, so that the next can go to another worker.
	callWait = 5 * time.Second
	// Storage may have forgotten what has changed. So all is listed once tries have failed for as long as that took, or for this long.
	shortListingsFor = 20 * time.Second
)

// A line is a follower's box at one worker. It has all of that worker's news since the round in which it was opened.
type line struct {
	box, pages uint64
	asked      uint64 // the round that first asked for the pages that are being read, or 0
	opened     uint64
	heard      uint64 // the tracker has all that happened there before this round began
}

// A roundResult is what one round got from a worker.
type roundResult struct {
	line  *line
	items []outbox.Item
	heard uint64
	busy  time.Duration // as in a page
}

// A moment is the beginning of a round.
type moment struct {
	round uint64
	time  time.Time     // by the cluster's clock
	began time.Time     // by this process's
	busy  time.Duration // for how long before it storage may have had heads that were acknowledged only after it
}

// listings says when the next listing is needed, and what it must cover.
type listings struct {
	proof              moment // the latest; zero before the first listing
	broken, lastListed uint64 // rounds: the last before which news may have been lost, and that of the last listing
	listing            bool
	listAfter          time.Time
	failedFor, allTook time.Duration // the tries since the last success, and the last listing of all names
}

func (f *follower) prove(m moment) {
	if m.round > f.proof.round {
		f.proof, f.proved = m, m.time
	}
}

// ask reads pages until it has all that happened before the round began.
func (f *follower) ask(ctx context.Context, worker string, l *line) (h roundResult) {
	h.line = cmp.Or(l, new(line))
	for began := time.Now(); h.heard < f.round && time.Since(began) < hearFor; {
		l := h.line
		l.asked = cmp.Or(l.asked, f.round)
		page, err := f.askPage(ctx, worker, l)
		switch {
		case err != nil:
			return h
		case page.Box == 0:
			h = roundResult{line: new(line)} // a listing finds what its items told of
			continue
		case l.box == 0:
			l.box, l.opened, l.asked = page.Box, f.round, f.round
		}
		h.busy = max(h.busy, page.Busy)
		if h.items, l.pages = append(h.items, page.Items...), l.pages+1; !page.More {
			h.heard, l.asked = l.asked, 0
		}
	}
	return h
}

func (f *follower) askPage(ctx context.Context, worker string, l *line) (outbox.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	question := outbox.Question{Follower: f.Start, Share: f.Share, Box: l.box, Page: l.pages}.Encode()
	body, err := f.cluster.send(ctx, http.MethodGet, "follow/workers/"+url.PathEscape(worker)+"?question="+hex.EncodeToString(question), nil)
	if err != nil {
		return outbox.Page{}, err
	}
	return outbox.ReadPage(body) // which is empty if that worker is silent
}

// gather begins a round, and gives the tracker every worker's news.
func (f *follower) gather(ctx context.Context) error {
	began := time.Now()
	asking, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	roster, err := get[api.Roster](asking, f.cluster, "follow/workers")
	if err != nil {
		return err
	}
	f.mu.Lock()
	f.round, f.run = f.round+1, idAfter(f.run, roster.Time.UTC())
	clear(f.overtaken)
	for _, d := range f.reach.newDebts {
		f.enqueue(string(d))
	}
	f.mu.Unlock()
	roundResults := parallel.Map(roster.Workers, func(worker string) roundResult { return f.ask(ctx, worker, f.lines[worker]) })

	f.mu.Lock()
	defer f.mu.Unlock()
	f.hearAll(roundResults)
	now := moment{round: f.round, time: roster.Time, began: began}
	for _, h := range roundResults {
		now.busy = max(now.busy, h.busy)
	}
	if f.unbroken(roster, roundResults) {
		f.prove(now)
	} else if !f.listing && time.Now().After(f.listAfter) {
		f.listing = true
		f.tasks.Go(func() { f.list(ctx, now) })
	}
	f.takeDeletions(f.proof.round)
	f.dispatch(ctx)
	return nil
}

// hearAll takes the news of earlier leases first, so that a tenant that has moved has no gap.
func (f *follower) hearAll(roundResults []roundResult) {
	type told struct {
		*outbox.Item
		by *line
	}
	var news []told
	for _, h := range roundResults {
		for i := range h.items {
			news = append(news, told{&h.items[i], h.line})
		}
		h.line.heard = max(h.line.heard, h.heard)
	}
	slices.SortStableFunc(news, func(a, b told) int { return cmp.Compare(a.Head.Lease, b.Head.Lease) })
	for _, n := range news {
		if storage.IsTemplate(n.Name) {
			f.sawTemplate(n.Name, n.Head)
		} else {
			f.hear(*n.Item, n.by)
		}
	}
}

// unbroken says whether the workers have told of all that has happened since the last listing began.
func (f *follower) unbroken(roster api.Roster, roundResults []roundResult) bool {
	if roster.Removed != f.removed { // even one that came and went between two rounds
		f.removed, f.broken = roster.Removed, f.round
	}
	clear(f.lines)
	all := true
	for i, worker := range roster.Workers {
		l := roundResults[i].line
		f.lines[worker], f.broken, all = l, max(f.broken, l.opened), all && l.heard == f.round
	}
	return all && f.lastListed >= max(f.broken, 1)
}

// list proves a moment that is past. It then rests for as long as it took.
func (f *follower) list(ctx context.Context, m moment) {
	f.mu.Lock()
	began, since := time.Now(), f.proof
	if f.failedFor > min(f.allTook, shortListingsFor) {
		since = moment{}
	}
	f.mu.Unlock()
	err := f.listNames(ctx, "templates", m.round, since)
	if err == nil {
		err = f.listNames(ctx, "tenants", m.round, since)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if f.listing = false; err != nil {
		f.failedFor += time.Since(began)
		f.warn(ctx, "can't list the tenants, and will try again", err)
		return
	}
	if f.doubtUntold(m.round); since.round == 0 {
		f.listedAll(m.round)
		f.allTook = time.Since(began)
	}
	f.prove(m)
	f.lastListed, f.failedFor, f.listAfter = m.round, 0, time.Now().Add(time.Since(began))
	f.dispatch(ctx)
}

func (f *follower) listNames(ctx context.Context, of string, round uint64, since moment) error {
	for page, err := range f.cluster.names(ctx, of, since) {
		if err != nil {
			return err
		}
		f.mu.Lock()
		for _, stored := range page {
			if !storage.IsTemplate(stored.Name) && !f.Has(stored.Name) {
				continue
			}
			switch e, err := newEntry(row{Name: stored.Name, Head: stored.Head}); {
			case err != nil:
				f.want(e.Name, backlog{true, true}, f.proved) // which reports it
			case storage.IsTemplate(e.Name):
				f.sawTemplate(e.Name, e.head)
			default:
				f.listed(e.Name, e.head, round)
			}
		}
		f.dispatch(ctx)
		f.mu.Unlock()
	}
	return nil
}

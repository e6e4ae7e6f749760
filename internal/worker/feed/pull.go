package feed

import (
	"cmp"
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/replica"
)

// This file serves Turso's replicas, whose revisions are the feed's cursors.

// To go through a commit costs about as much as to compare the checksums of pagesPerCommit pages, and to open a reader as much as commitsPerOpen.
const pagesPerCommit, commitsPerOpen = 64, 32

// Pull gives the pages that take a replica from the revision that it has to the one that it wants.
func (f *Feeds) Pull(ctx context.Context, c Caller, pull replica.Pull) (*Download, error) {
	return f.download(ctx, c, func(d *Download) error {
		resumed, err := d.openRevision(pull)
		var needed *roaring.Bitmap // nil for all
		if err == nil && resumed {
			needed, err = d.awaitPages(pull.Wait)
		}
		if err != nil {
			return err
		}
		d.pending, d.encode = replica.AppendHeader(nil, d.reader.Position().String(), d.size()), replica.AppendPage
		if pull.Only != nil {
			d.Whole = pull.Wants == "" && !resumed
			needed = roaring.And(cmp.Or(needed, d.allPages()), pull.Among(d.size()))
		}
		if needed == nil {
			return d.sendAll()
		}
		if needed.And(d.allPages()); needed.IsEmpty() {
			return nil
		}
		file, err := d.file(d.reader.Content(), int(needed.GetCardinality()))
		if err == nil {
			err = d.tracker.Start(file, needed)
		}
		if err != nil {
			return err
		}
		return d.sendPages(needed)
	})
}

// openRevision brings a follower to the revision that a pull names. It says whether that is what the replica has.
// One that has nothing, or whose revision has passed the retention, is to get every page of the latest.
func (d *Download) openRevision(pull replica.Pull) (resumed bool, _ error) {
	revision, history := cmp.Or(pull.Has, pull.Wants), d.feeds.History
	at, ok := commits.ParsePosition(revision)
	if revision == "" {
		at.TXID = commits.None
	} else if !ok {
		return false, errOtherHistory
	}
	tail, err := d.tail(at.TXID)
	if err != nil {
		return false, err
	}
	resumed = pull.Has != ""
	fits := func(w *follower) bool {
		return w.differ == nil && w.frame == replica.Frame{} && w.reader.Position() == at
	}
	err = d.follow(tail, fits, func() (*commits.Reader, error) {
		if revision != "" {
			reader, err := history.Resume(d.ctx, tail, at)
			if api.CodeOf(err) != api.StartAfresh || !resumed || !tail.HasExpired(at) {
				return reader, err
			}
		}
		resumed = false
		return history.Open(d.ctx, tail, tail.Last)
	})
	return resumed, err
}

// awaitPages takes the follower to the tenant's latest commit, and returns the pages that a replica needs for that. It waits for so long while there are none.
func (d *Download) awaitPages(wait time.Duration) (*roaring.Bitmap, error) {
	for end := time.Now().Add(wait); ; {
		needed, err := d.catchUp()
		if err != nil || !needed.IsEmpty() || !time.Now().Before(end) {
			return needed, err
		}
		d.leave()
		if err := d.check(); err != nil {
			return nil, err
		}
		if err := d.reader.Await(d.ctx, min(time.Until(end), api.FeedHeartbeat)); err != nil {
			return nil, err
		}
		d.checked = time.Now()
		if err := d.enter(); err != nil {
			return nil, err
		}
	}
}

func (d *Download) catchUp() (*roaring.Bitmap, error) {
	last := d.reader.Tail().Last
	if last-d.reader.Position().TXID > lease.TXID(commitsPerOpen+d.size()/pagesPerCommit) {
		return d.leap()
	}
	all := roaring.New()
	for {
		c, err := d.reader.NextUpTo(d.ctx, last)
		if c == nil || err != nil {
			return all, err
		}
		needed, err := d.step(c.Before, c.After, c.Pages)
		if err != nil {
			return nil, err
		}
		all.Or(needed)
	}
}

// leap is catchUp by a comparison of the two ends.
func (d *Download) leap() (*roaring.Bitmap, error) {
	old := d.reader
	latest, err := d.feeds.History.Open(d.ctx, old.Tail(), old.Tail().Last)
	if err != nil {
		return nil, err
	}
	defer old.Close()
	d.reader = latest
	changed, err := commits.Differing(d.ctx, old.Content(), latest.Content())
	if err != nil {
		return nil, err
	}
	return d.step(old.Content(), latest.Content(), changed)
}

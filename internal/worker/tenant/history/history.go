// Package history opens a tenant as it was at an earlier txid, time or tag, and brings that content back in
// place. It seals tags, and expires what neither the retention, a tag nor a legal hold keeps.
package history

import (
	"context"
	"fmt"
	"time"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
)

// clockSlack is how far another machine's clock may be ahead of this one.
const clockSlack = time.Minute

// A Point is a moment in a tenant's history: a txid or a tag if one is set, and otherwise a time.
type Point struct {
	TXID *lease.TXID
	Tag  string
	Time time.Time
}

// PointOf returns the point that a call names, or the txid latest if it names none.
func PointOf(at api.Point, latest lease.TXID) (Point, error) {
	switch {
	case at.AtTXID != nil && at.AtTime != nil, at.AtTag != "" && (at.AtTXID != nil || at.AtTime != nil):
		return Point{}, api.Errorf(api.BadRequest, "give only one of at_txid, at_time and at_tag")
	case at.AtTag != "":
		return Point{Tag: at.AtTag}, api.CheckTagName(api.PlainTagName(at.AtTag))
	case at.AtTXID != nil:
		return Point{TXID: (*lease.TXID)(at.AtTXID)}, nil
	case at.AtTime != nil:
		return Point{Time: *at.AtTime}, nil
	}
	return Point{TXID: &latest}, nil
}

// maxAwaited is how far ahead a time may be, as it is from a caller whose clock is a little fast.
const maxAwaited = 2 * time.Second

// Await returns once the point is in the past. Until then, a tenant that is in use may get more commits before it.
func (p Point) Await(ctx context.Context, c *clock.Clock) error {
	now := c.Now()
	switch ahead := p.Time.Sub(now); {
	case p.TXID != nil || p.Tag != "" || ahead <= 0:
	case ahead > maxAwaited:
		return api.Errorf(api.OutOfRange, "that time is outside the tenant's history, since it has yet to come: the cluster's time is %s", now.UTC().Format(time.RFC3339Nano))
	case !ctxtime.Sleep(ctx, ahead):
		return ctx.Err()
	}
	return nil
}

// Settling is how far apart two machines' clocks may be and still count as right. So long after a time, no commit gets dated before it.
const Settling = time.Second

// AwaitSettled returns once a time that has been awaited, or a tag's, is [Settling] in the past by two machines' clocks.
func AwaitSettled(ctx context.Context, c *clock.Clock, at time.Time) error {
	const poll = 20 * time.Millisecond
	for giveUp := time.Now().Add(maxAwaited + 2*Settling); ; {
		left := at.Add(Settling).Sub(c.Passed())
		if left <= 0 {
			return nil
		}
		if time.Now().After(giveUp) || !ctxtime.Sleep(ctx, min(left, poll)) {
			return api.Errorf(api.Unavailable, "no two machines agree yet that %s has passed", at.UTC().Format(time.RFC3339Nano))
		}
	}
}

// A RangeError says that a point lies outside a tenant's history, and what lies inside.
type RangeError struct {
	OldestTXID, NewestTXID lease.TXID
	Oldest, Newest         time.Time
}

func (e *RangeError) Error() string {
	return fmt.Sprintf("that point is outside the tenant's history, which runs from txid %d to %d, and from %s to %s",
		e.OldestTXID, e.NewestTXID, e.Oldest.UTC().Format(time.RFC3339Nano), e.Newest.UTC().Format(time.RFC3339Nano))
}

// A past finds points in a history, and in the log that may go on from that.
type past struct {
	replay.History
	last lease.TXID
	log  pages.Log // of both
}

// resolve returns the point's txid, if it is within the retention.
func (p past) resolve(ctx context.Context, point Point, now time.Time, retention time.Duration) (lease.TXID, error) {
	now = now.Truncate(time.Microsecond)
	kept := &RangeError{
		OldestTXID: p.Oldest.TXID, Oldest: time.UnixMicro(p.Oldest.Time.Earliest),
		NewestTXID: p.last, Newest: time.UnixMicro(max(now.UnixMicro(), p.Latest.Time.Earliest)),
	}
	if cutoff := now.Add(-retention); cutoff.After(kept.Oldest) {
		last, _, err := p.around(ctx, func(d clock.Date) bool { return d.Latest > cutoff.UnixMicro() })
		if err != nil {
			return 0, err
		}
		kept.OldestTXID, kept.Oldest = last.txid, cutoff
	}
	switch {
	case point.TXID != nil && kept.OldestTXID <= *point.TXID && *point.TXID <= kept.NewestTXID:
		return *point.TXID, nil
	case point.TXID == nil && !point.Time.Before(kept.Oldest) && point.Time.Before(kept.Newest.Add(clockSlack)):
		return p.txidAt(ctx, point.Time.UnixMicro(), now)
	}
	return 0, kept
}

// txidAt returns a txid with the content that the tenant had at a time. It refuses if the dates leave that open.
func (p past) txidAt(ctx context.Context, at int64, now time.Time) (lease.TXID, error) {
	last, next, err := p.around(ctx, func(d clock.Date) bool { return d.Earliest > at })
	switch {
	case err != nil:
		return 0, err
	case last.date.Latest > at:
		return 0, api.Errorf(api.OutOfRange, "no two machines agreed on the time of txid %d, so it may be before or after that time: name a txid instead", last.txid)
	case next.date.Earliest > now.Add(clockSlack).UnixMicro():
		return 0, api.Errorf(api.OutOfRange, "txid %d is dated in the future, so it may be before or after that time: name a txid instead", next.txid)
	}
	return last.txid, nil
}

type commit struct {
	txid lease.TXID
	date clock.Date
}

// around returns the last commit that isn't after a point, and the one that follows it, if any.
func (p past) around(ctx context.Context, after func(clock.Date) bool) (last, next commit, _ error) {
	visit := func(txid lease.TXID, change []byte) error {
		if len(change) == 0 {
			return nil
		}
		made, err := pages.ChangeTime(change)
		if !after(made) {
			last, next = commit{txid, made}, commit{}
		} else if next.txid == 0 {
			next = commit{txid, made}
		}
		return err
	}
	from, to, err := p.Search(ctx, func(l pagefile.Link) bool { return after(l.Time) })
	last = commit{from.TXID, from.Time}
	// A checkpoint of a restore by 0.4.0 may have a later date than the commits that the same restore put after it.
	for first := to; err == nil && mayShareRestore(first, to); {
		if err = p.log(from.TXID, to.TXID, visit); err != nil || next.txid != 0 || from.Number+1 >= p.Latest.Number {
			break
		}
		following := to.Number
		from, to, err = p.Search(ctx, func(l pagefile.Link) bool { return l.Number > following })
	}
	if err == nil && next.txid == 0 && (to == (pagefile.Link{}) || to == p.Latest) {
		err = p.log(p.Latest.TXID, p.last, visit)
	}
	return last, next, err
}

// mayShareRestore says whether one restore by 0.4.0 may have made both checkpoints. It had one lease, and gave up after 10 minutes.
func mayShareRestore(a, b pagefile.Link) bool {
	return a.Catalog.Lease() == b.Catalog.Lease() && b.Time.Earliest-a.Time.Latest <= (10*time.Minute+clockSlack).Microseconds()
}

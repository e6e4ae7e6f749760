package commits

import (
	"cmp"
	"context"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
)

// shedBytes is how much more of changed pages a reader holds, each time, before it looks for a later checkpoint that has them.
const shedBytes = 2 << 20

// A Commit is all that one request changed. Its snapshots last until the reader's next call.
type Commit struct {
	Position
	Time          time.Time
	Author        api.Author
	Restored      *lease.TXID // if it is a restore, the txid whose content it brought back
	Before, After *pages.Snapshot
	Pages         []uint32 // those of After that may differ from Before's, or are new: ascending from 0, of [pages.PageSize] bytes
}

// A Reader goes through one tenant's commits, in order. One goroutine at a time may use it, and only to close it after an error.
//
// If a position has expired or isn't in the tenant's history, the error's code is api.StartAfresh. If the tenant
// has been deleted, it is api.TenantNotFound. After most other errors, a new reader may go on from the last position.
type Reader struct {
	log log
	at  Position

	db, former      *pages.DB // former holds the last commit's Before, if db doesn't
	content, before *pages.Snapshot
	base            lease.TXID // of the stored image beneath db
	shedAt          int64

	// When the reader was opened, history began at this checkpoint, and the tenant had this lease.
	oldest uint64
	lease  lease.Number
}

// Open returns a reader at a txid of the tail's tenant. It keeps the tail.
func (h *History) Open(ctx context.Context, t *Tail, txid lease.TXID) (*Reader, error) {
	if txid > t.Last {
		return nil, startAfresh("the tenant has only come to txid %d, and not %d, as after a restore of the cluster", t.Last, txid)
	}
	r := &Reader{log: log{history: h}, at: Position{ID: t.Head.Tenant, TXID: txid}}
	if err := r.log.adopt(t, nil); err != nil {
		return nil, err
	}
	r.oldest, r.lease = r.log.stored.Oldest.Number, t.Head.Lease
	r.log.rewind(txid)
	if err := r.rebase(ctx); err != nil {
		return nil, err
	}
	r.at.Sum = r.content.Sum()
	return r, nil
}

// Resume is [History.Open] at a position that an earlier reader gave.
func (h *History) Resume(ctx context.Context, t *Tail, at Position) (*Reader, error) {
	if at.ID != t.Head.Tenant {
		return nil, errNamesake
	}
	manifest, err := pagefile.ParseManifest(t.Head.Manifest)
	if err != nil {
		return nil, err
	}
	r, err := h.Open(ctx, t, max(at.TXID, manifest.Oldest.TXID)) // the records that have expired may have changed nothing
	if err != nil {
		return nil, err
	}
	if err := r.confirm(ctx, at); err != nil {
		r.Close()
		return nil, err
	}
	r.at.commit, r.at.made = at.commit, at.made
	return r, nil
}

// confirm fails unless a new reader's history is the one that led to a position.
func (r *Reader) confirm(ctx context.Context, at Position) error {
	if r.at.Sum != at.Sum {
		return cmp.Or(r.log.reaches(at.TXID), errOtherContent)
	}
	if at.commit <= r.log.stored.Oldest.TXID {
		return nil
	}
	var made clock.Date
	err := r.log.changes(ctx)(at.commit-1, at.commit, func(_ lease.TXID, change []byte) (err error) {
		made, err = pages.ChangeTime(change)
		return err
	})
	if err == nil && uint64(made.Earliest) != at.made {
		return startAfresh("another commit now has txid %d, as after a restore of the cluster", at.commit)
	}
	return err
}

var errOtherContent = startAfresh("the tenant had other content at that txid, as after a restore of the cluster")

// Position returns how far the reader has come.
func (r *Reader) Position() Position { return r.at }

// Content returns the tenant at that position. It lasts until the next call of Next.
func (r *Reader) Content() *pages.Snapshot { return r.content }

// Tail returns the latest that the reader knows of the tenant. Next goes no further than its Last.
func (r *Reader) Tail() *Tail { return r.log.tail }

// Adopt gives the reader a later tail of its tenant, and says whether it can go on with that. If not, [History.Resume] may.
func (r *Reader) Adopt(t *Tail) bool { return r.log.adopt(t, nil) == nil && !r.outdated() }

// Refresh brings the reader's tail up to date.
func (r *Reader) Refresh(ctx context.Context) error {
	after := r.log.fetched.TXID
	if after < r.log.tail.Last {
		after = None // it has enough to go on with
	}
	return r.log.adopt(r.log.history.renew(ctx, r.log.tail, after))
}

// Await is Refresh, once there may be more than its tail has, or after so long.
func (r *Reader) Await(ctx context.Context, most time.Duration) error {
	return r.log.adopt(r.log.history.Await(ctx, r.log.tail, most))
}

// Next returns the next commit that changed any page, or nil if the tail has no more.
func (r *Reader) Next(ctx context.Context) (*Commit, error) { return r.NextUpTo(ctx, None) }

// NextUpTo is Next, but goes no further than a txid either.
func (r *Reader) NextUpTo(ctx context.Context, end lease.TXID) (*Commit, error) {
	r.forgetBefore()
	if r.outdated() {
		fresh, err := r.log.history.Resume(ctx, r.log.tail, r.at)
		if err != nil {
			return nil, err
		}
		r.Close()
		*r = *fresh
	}
	last := min(r.log.tail.Last, max(end, r.at.TXID))
	e, err := r.log.next(ctx, last)
	switch {
	case err != nil:
		return nil, err
	case r.outdated() || e.change == nil && last < min(r.log.tail.Last, end): // it has fetched a later tail
		return r.NextUpTo(ctx, end)
	case e.change == nil:
		r.at.TXID = last
		return nil, nil
	}
	if r.db.DirtyBytes() > r.shedAt {
		r.at.TXID = e.txid - 1
		if err := r.rebase(ctx); err != nil {
			return nil, err
		}
		if r.content.Sum() != r.at.Sum {
			return nil, errOtherContent
		}
	}
	return r.step(ctx, e)
}

func (r *Reader) step(ctx context.Context, e entry) (*Commit, error) {
	numbers, uploaded, err := pages.Patched(e.change)
	switch {
	case err != nil:
	case uploaded:
		if err = r.open(ctx, pagefile.Link{}, e.txid, pages.Only(e.txid, e.change)); err == nil {
			r.base = e.txid
			numbers, err = Differing(ctx, r.before, r.content)
		}
	default:
		if err = r.db.Replay(ctx, pages.Only(e.txid, e.change), e.txid, nil); err == nil {
			r.before, r.content = r.content, r.db.Snapshot()
		}
	}
	if err != nil {
		return nil, err
	}
	old, _ := slices.BinarySearch(numbers, pagefile.Count(r.before.Size()))
	numbers = numbers[:old]
	for n := pagefile.Count(r.before.Size()); n < pagefile.Count(r.content.Size()); n++ {
		numbers = append(numbers, n)
	}
	made, err := pages.ChangeTime(e.change)
	r.at = Position{ID: r.at.ID, TXID: e.txid, Sum: r.content.Sum(), commit: e.txid, made: uint64(made.Earliest)}
	c := &Commit{Position: r.at, Time: time.UnixMicro(made.Earliest).UTC(), Before: r.before, After: r.content, Pages: numbers}
	if err == nil {
		c.Author, err = call.ReadAuthor(pages.ChangeAuthor(e.change))
	}
	if source, ok := r.log.tail.Restores[e.txid]; ok {
		c.Restored = &source
	}
	return c, err
}

// Differing compares the pages that both have, by the index alone.
func Differing(ctx context.Context, a, b *pages.Snapshot) (numbers []uint32, _ error) {
	for n := range pagefile.Count(min(a.Size(), b.Size())) {
		if same, err := a.SamePage(ctx, b, n); err != nil {
			return nil, err
		} else if !same {
			numbers = append(numbers, n)
		}
	}
	return numbers, nil
}

// outdated says whether the reader's files may have expired, or a later writer may have gone on without commits that it has read.
func (r *Reader) outdated() bool {
	return r.oldest != r.log.stored.Oldest.Number || r.lease != r.log.tail.Head.Lease
}

// rebase puts the reader's pages on the last checkpoint before its position, unless they are there already.
func (r *Reader) rebase(ctx context.Context) error {
	if err := r.log.reaches(r.at.TXID); err != nil {
		return err
	}
	checkpoint, _, err := r.log.stored.Around(ctx, r.at.TXID)
	if err == nil && (r.db == nil || checkpoint.TXID > r.base) {
		r.base = checkpoint.TXID
		err = r.open(ctx, checkpoint, r.at.TXID, r.log.changes(ctx))
	}
	if err != nil {
		return err
	}
	r.forgetBefore()
	r.shedAt = r.db.DirtyBytes() + shedBytes
	return nil
}

// open gives the reader new content, and keeps the present as its before.
func (r *Reader) open(ctx context.Context, checkpoint pagefile.Link, txid lease.TXID, log pages.Log) error {
	db, err := replay.At(ctx, r.log.history.Pages, r.log.tail.Name, r.log.tail.Head, checkpoint, txid, log)
	if err == nil {
		r.former, r.before, r.db, r.content = r.db, r.content, db, db.Snapshot()
	}
	return err
}

func (r *Reader) forgetBefore() {
	if r.before != nil {
		r.before.Release()
	}
	if r.former != nil {
		r.former.Close()
	}
	r.former, r.before = nil, nil
}

// Close frees the reader's pages.
func (r *Reader) Close() {
	r.forgetBefore()
	r.db.Close()
}

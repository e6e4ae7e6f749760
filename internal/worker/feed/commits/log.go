package commits

import (
	"bytes"
	"context"
	"errors"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
)

// A log goes through a tenant's changes in order: those in the checkpoints' spans, and then those in the tail.
type log struct {
	history  *History
	tail     *Tail
	files    *pagefile.Files
	manifest pagefile.Manifest

	queue   []entry
	fetched lease.TXID       // all changes up to here are in the queue, or have been
	span    []pagefile.Block // what is left of the span that ends at spanEnd
	spanEnd lease.TXID
}

type entry struct {
	txid   lease.TXID
	change []byte
}

// adopt takes the result of a call for a later tail.
func (l *log) adopt(t *Tail, err error) error {
	switch {
	case err != nil || t == l.tail:
		return err
	case l.tail != nil && t.Head.Tenant != l.tail.Head.Tenant:
		return errNamesake
	case l.tail != nil && (t.Name != l.tail.Name || t.Head.Born != l.tail.Head.Born):
		return errors.New("the tenant was deleted and brought back, with other files")
	case t.Last < l.fetched:
		return startAfresh("the tenant has been put back from txid %d to %d", l.fetched, t.Last)
	}
	if l.tail == nil || !bytes.Equal(t.Head.Manifest, l.tail.Head.Manifest) {
		l.files, l.manifest, err = l.history.Pages.Files(t.Name, t.Head)
	}
	l.tail = t
	return err
}

// around returns the last checkpoint that isn't after a txid, and the one that follows it, if any.
func (l *log) around(ctx context.Context, txid lease.TXID) (found, next pagefile.Link, _ error) {
	if oldest := l.manifest.Oldest.TXID; txid < oldest {
		return found, next, startAfresh("txid %d has passed the retention, and the tenant's history now begins at %d", txid, oldest)
	}
	return l.files.Search(ctx, l.manifest, func(link pagefile.Link) bool { return link.TXID > txid })
}

// rewind makes the log go on after a txid.
func (l *log) rewind(after lease.TXID) { l.queue, l.fetched, l.span = nil, after, nil }

// next returns the next change, or none if it would be after upTo. That mustn't be beyond the tail's Last.
func (l *log) next(ctx context.Context, upTo lease.TXID) (e entry, _ error) {
	for len(l.queue) == 0 && l.fetched < upTo {
		if err := l.fetch(ctx); err != nil {
			return e, err
		}
	}
	if len(l.queue) > 0 && l.queue[0].txid <= upTo {
		e, l.queue[0] = l.queue[0], entry{}
		l.queue = l.queue[1:]
	}
	return e, nil
}

func (l *log) fetch(ctx context.Context) error {
	t := l.tail
	switch {
	case len(l.span) > 0:
		return l.fetchPiece(ctx)
	case l.fetched < t.Head.TXID:
		return l.findSpan(ctx)
	case l.fetched < t.After || l.fetched >= t.After+lease.TXID(len(t.Records)):
		return l.adopt(l.history.Tail(ctx, t.Name, l.fetched))
	}
	for _, r := range t.Records[l.fetched-t.After:] {
		if l.fetched++; len(r.Change) > 0 {
			l.queue = append(l.queue, entry{l.fetched, r.Change})
		}
	}
	t.Records = nil // a reader that waits keeps none
	return nil
}

func (l *log) findSpan(ctx context.Context) error {
	_, next, err := l.around(ctx, l.fetched)
	if err != nil {
		return err
	}
	catalog, err := l.files.Catalog(ctx, next.Catalog)
	if l.span, l.spanEnd = catalog.Span, next.TXID; err == nil && len(l.span) == 0 {
		l.fetched = l.spanEnd
	}
	return err
}

func (l *log) fetchPiece(ctx context.Context) error {
	err := pages.SpanLog(ctx, l.files, l.span[:1])(l.fetched, l.spanEnd, func(txid lease.TXID, change []byte) error {
		l.queue, l.fetched = append(l.queue, entry{txid, bytes.Clone(change)}), txid
		return nil
	})
	if err != nil {
		return err
	}
	if l.span = l.span[1:]; len(l.span) == 0 {
		l.fetched = l.spanEnd
	}
	return nil
}

// replay returns the log as package pages takes it.
func (l *log) replay(ctx context.Context) pages.Log {
	return func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
		own := *l // since fn may call the log again
		for own.rewind(after); ; {
			e, err := own.next(ctx, upTo)
			if e.change != nil {
				err = fn(e.txid, e.change)
			}
			if e.change == nil || err != nil {
				return err
			}
		}
	}
}

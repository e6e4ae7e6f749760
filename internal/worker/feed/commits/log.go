package commits

import (
	"bytes"
	"context"
	"errors"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
)

// A log goes through a tenant's changes in order: those in the checkpoints' spans, and then those in the tail.
type log struct {
	history *History
	tail    *Tail
	stored  replay.History // as the tail's head has it

	queue   []entry
	fetched replay.Cursor // all changes up to here are in the queue, or have been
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
	case t.Last < l.fetched.TXID:
		return startAfresh("the tenant has been put back from txid %d to %d", l.fetched.TXID, t.Last)
	}
	if l.tail == nil || !bytes.Equal(t.Head.Manifest, l.tail.Head.Manifest) {
		l.stored, err = replay.HistoryOf(l.history.Pages, t.Name, t.Head)
	}
	l.tail = t
	return err
}

// reaches fails if the history begins after a txid.
func (l *log) reaches(txid lease.TXID) error {
	if oldest := l.stored.Oldest.TXID; txid < oldest {
		return startAfresh("txid %d has passed the retention, and the tenant's history now begins at %d", txid, oldest)
	}
	return nil
}

// rewind makes the log go on after a txid.
func (l *log) rewind(after lease.TXID) { l.queue, l.fetched = nil, replay.Cursor{TXID: after} }

// next returns the next change, or none if it would be after upTo. That mustn't be beyond the tail's Last.
func (l *log) next(ctx context.Context, upTo lease.TXID) (e entry, _ error) {
	for len(l.queue) == 0 && l.fetched.TXID < upTo {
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
	t, at := l.tail, l.fetched.TXID
	switch {
	case at < t.Head.TXID:
		if err := l.reaches(at); err != nil {
			return err
		}
		return l.stored.Read(ctx, &l.fetched, func(txid lease.TXID, change []byte) error {
			l.queue = append(l.queue, entry{txid, bytes.Clone(change)})
			return nil
		})
	case at < t.After || at >= t.After+lease.TXID(len(t.Records)):
		return l.adopt(l.history.Tail(ctx, t.Name, at))
	}
	key, err := l.stored.Unlock(ctx)
	if err != nil {
		return err
	}
	for _, r := range t.Records[at-t.After:] {
		if record.Encrypted(r.Bytes) {
			decoded, err := record.Decode(r.Bytes, key)
			if err != nil {
				l.queue = nil
				return err
			}
			r.Change = decoded.Change
		}
		if at++; len(r.Change) > 0 {
			l.queue = append(l.queue, entry{at, r.Change})
		}
	}
	l.fetched = replay.Cursor{TXID: at}
	t.Records = nil // a reader that waits keeps none
	return nil
}

// changes returns the log as package pages takes it.
func (l *log) changes(ctx context.Context) pages.Log {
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

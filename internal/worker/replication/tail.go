package replication

import (
	"context"
	"errors"

	"paddock/internal/base/lease"
	"paddock/internal/base/loop"
	"paddock/internal/worker/replication/protocol"
)

// A Standing describes the newest replica that this worker has of a tenant.
type Standing = protocol.Standing

// AllOfIt is [protocol.AllOfIt].
const AllOfIt = protocol.AllOfIt

// The errors of [Replicator.Tail].
var (
	ErrNotYet   = protocol.ErrNotYet
	ErrOtherLog = protocol.ErrOtherLog
)

// A Tail is a stretch of a replica's log.
type Tail struct {
	End lease.Pos
	// Records is like [Tenure.Records]. It fails if the log has since let go of them.
	Records func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error
}

// News is [protocol.Node.News].
func (r *Replicator) News(news []Standing) []Standing {
	r.do(func() { news = r.node.News(news) })
	return news
}

// Tail returns the records that follow a position in the tenant's newest replica, up to a txid, committed or not.
func (r *Replicator) Tail(tenant string, from lease.Pos, upTo lease.TXID) (Tail, error) {
	return r.tail(tenant, from, upTo, nil)
}

// AwaitTail is Tail, but waits for records that have yet to arrive.
func (r *Replicator) AwaitTail(ctx context.Context, tenant string, from lease.Pos, upTo lease.TXID) (Tail, error) {
	tail, err := r.Tail(tenant, from, upTo)
	for errors.Is(err, ErrNotYet) {
		stirred := make(chan struct{})
		if tail, err = r.tail(tenant, from, upTo, func() { close(stirred) }); !errors.Is(err, ErrNotYet) {
			break
		}
		loop.Block()
		select {
		case <-stirred:
		case <-ctx.Done():
			return tail, ctx.Err()
		}
	}
	return tail, err
}

// OnRecord calls wake once, when the tenant's newest replica may have a record after that position. wake must neither block nor call the replicator.
func (r *Replicator) OnRecord(tenant string, after lease.Pos, wake func()) {
	if _, err := r.tail(tenant, after, after.TXID+1, wake); !errors.Is(err, ErrNotYet) {
		wake()
	}
}

func (r *Replicator) tail(tenant string, from lease.Pos, upTo lease.TXID, wake func()) (tail Tail, err error) {
	var refs []protocol.Ref
	err = ErrStopped
	r.do(func() { refs, tail.End, err = r.node.Tail(tenant, from, upTo, wake) })
	tail.Records = func(after, last lease.TXID, fn func(lease.TXID, []byte) error) (err error) {
		if after < from.TXID || last > tail.End.TXID {
			return ErrOtherLog
		}
		for buf := []byte(nil); after < last && err == nil; {
			var entries [][]byte // an entry that was trimmed may have been erased, so an error is no sign of a bad disk
			entries, buf, err = r.tryRun(refs[after-from.TXID:last-from.TXID], buf)
			for i := 0; i < len(entries) && err == nil; i++ {
				after++
				err = fn(after, protocol.Payload(entries[i]))
			}
		}
		return err
	}
	return tail, err
}

// Holds says whether the tenure's log passes through a position.
func (t *Tenure) Holds(p lease.Pos) (holds bool) {
	t.replicator.do(func() { holds = t.core.Holds(p) })
	return holds
}

// Counts is [protocol.Node.Counts].
func (r *Replicator) Counts() (writing, standing int) {
	r.do(func() { writing, standing = r.node.Counts() })
	return writing, standing
}

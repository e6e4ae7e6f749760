package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"paddock/internal/base/health"
	"paddock/internal/base/pace"
	"paddock/internal/base/peer"
	"paddock/internal/base/pulse"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

const (
	watchEvery    = 200 * time.Millisecond
	reportTimeout = 2 * time.Second
	bulkBytes     = 256 << 10
	backlogBytes  = 4 * storage.MaxFile // of changes that one peer has not yet confirmed
)

// A link is what a store knows of one of its peers.
type link struct {
	index   int
	name    string
	backlog *semaphore.Weighted
	missed  atomic.Uint64 // changes to files that the peer may not have got
	health  *health.Table
	latest  atomic.Pointer[report]        // read it through [link.report]
	differs atomic.Bool                   // it was started with another list of the group
	taken   atomic.Pointer[offer]         // as of the start of the last finished pass over the peer's data
	cursor  atomic.Pointer[disk.Position] // this store needs the peer's log from here on; zero for all of its data

	ticketDue atomic.Int64 // until when, by the transport's clock, this store stays for a ticket that the peer has announced

	saving sync.Mutex
	saved  peer.Lineage // what the disk has of the peer's starts
}

func newLink(index int, name string, table *health.Table) *link {
	l := &link{index: index, name: name, health: table, backlog: semaphore.NewWeighted(backlogBytes)}
	l.cursor.Store(new(disk.Position))
	return l
}

// report returns the peer's latest, or nil while it doesn't answer.
func (l *link) report() *report {
	if !l.health.Ready(l.name) {
		return nil
	}
	return l.latest.Load()
}

func (l *link) inStep() bool { return l.tookAll(l.report()) }

// tookAll says whether this store has all that the peer had when it gave a report.
func (l *link) tookAll(r *report) bool {
	taken := l.taken.Load()
	return r != nil && taken != nil && r.Offer == *taken
}

// watch follows the peer's reports, and calls heard after each.
func (l *link) watch(ctx context.Context, ask func(*link) (*report, error), period func() time.Duration, heard func()) {
	look := func() {
		r, err := ask(l)
		ready := err == nil
		if ready {
			l.latest.Store(r)
		}
		l.health.SetReady(l.name, ready)
		heard()
	}
	look()
	for range pulse.Varying(ctx, period) {
		look()
	}
}

// tell sends the peer a change to files. If that fails, the peer will come and look for it.
func (l *link) tell(ctx context.Context, peers *caller, q *request) error {
	err := fmt.Errorf("store %s is too far behind", l.name)
	if weight := max(int64(len(q.data)), 16<<10); l.backlog.TryAcquire(weight) {
		_, err = ask(ctx, peers, l.name, q)
		l.backlog.Release(weight)
	}
	if err != nil && !errors.Is(err, storage.ErrStale) { // see node.second
		l.missed.Add(1)
	}
	return err
}

// ask makes one call to one store.
func ask(ctx context.Context, peers *caller, store string, q *request) ([]byte, error) {
	if _, limited := ctx.Deadline(); !limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, transferTimeout)
		defer cancel()
	}
	kind := peer.Store
	if q.length > bulkBytes || q.op == opFetch || q.op == opHandOver {
		kind = peer.StoreBulk
	}
	reply, err := peers.CallInto(ctx, q.room, store, kind, append([][]byte{peers.label()}, q.parts(pace.RankOf(ctx))...)...)
	if err == nil {
		reply, err = decodeReply(reply)
	}
	if err != nil {
		return nil, fmt.Errorf("store %s: %w", store, err)
	}
	return reply, nil
}

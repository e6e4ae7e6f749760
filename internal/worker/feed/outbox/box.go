package outbox

import (
	"bytes"
	"sync"
	"time"

	"paddock/internal/base/lease"
)

const (
	slabBytes = 32 << 10
	runBytes  = 256 << 10
	pageBytes = 4 << 20
	itemBytes = 256 // about what an item takes beside its records, its manifest and its settings
	// commitWait is how long a page waits for its records to be committed. Any that take longer are left for the follower to fetch.
	commitWait = time.Second
	// The replicator is asked about so many tenants at a time, so that commits pass between them.
	askAtOnce, askEvery = 32, time.Millisecond
)

// A box has the news for one follower.
type box struct {
	Share
	follower string
	id       uint64
	outbox   *Outbox
	expiry   *time.Timer

	mu     sync.Mutex
	news   news
	held   int64  // of the room
	slab   []byte // what is left of it
	closed bool
	// buried has the leases that have ended with a tombstone of their own: since the last take, and before it.
	buried [2]map[spell]bool

	serving sync.Mutex
	ready   []*run        // taken from the news, for the next pages
	busy    time.Duration // just before that
	pages   uint64        // so far
	last    []byte        // in case it doesn't arrive
}

type spell struct {
	tenant lease.TenantID
	lease  lease.Number
}

type news struct {
	runs   []*run
	latest map[Log]*run
	heads  map[string]lease.Head
}

func newNews() news { return news{latest: map[Log]*run{}, heads: map[string]lease.Head{}} }

// A run is an item that is being gathered.
type run struct {
	Item
	log   Log
	bytes int // of its records. It has none if there was no room for the first
}

func (r *run) size() int {
	return itemBytes + r.bytes + 3*len(r.Records) + len(r.Head.Manifest) + len(r.Head.Settings)
}

func (b *box) addRecord(log Log, end lease.Pos, record []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	r, fits := b.news.latest[log], b.outbox.room.Load() >= int64(len(record))
	if r != nil && r.bytes == 0 { // the follower will fetch the tenant anyway
		r.End = end
		return
	}
	if r == nil || r.bytes >= runBytes || !fits {
		r = &run{log: log}
		b.news.latest[log], b.news.runs = r, append(b.news.runs, r)
	}
	if r.End = end; fits {
		r.Records, r.bytes = append(r.Records, b.copy(record)), r.bytes+len(record)
		b.hold(len(record))
	}
}

// copy lets many records share one allocation.
func (b *box) copy(record []byte) []byte {
	if len(record) > slabBytes/8 {
		return bytes.Clone(record)
	}
	if len(b.slab) < len(record) {
		b.slab = make([]byte, slabBytes)
	}
	kept := b.slab[:copy(b.slab, record)]
	b.slab = b.slab[len(kept):]
	return kept
}

func (b *box) hold(bytes int) {
	if !b.closed {
		b.held += int64(bytes)
		b.outbox.room.Add(int64(-bytes))
	}
}

func (b *box) addHead(name string, head lease.Head) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if head.Compare(b.news.heads[name].Version) >= 0 {
		b.news.heads[name] = head
	}
}

func (b *box) addTombstone(head lease.Head) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.buried[0] == nil {
		b.buried[0] = map[spell]bool{}
	}
	b.buried[0][spell{head.Tenant, head.Lease}] = true
}

func (b *box) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hold(int(-b.held))
	b.closed = true
	b.expiry.Stop()
}

func (b *box) page(number uint64, open Logs) []byte {
	b.serving.Lock()
	defer b.serving.Unlock()
	b.expiry.Reset(keepFor)
	switch {
	case number+1 == b.pages:
		return b.last
	case number != b.pages:
		return lost()
	case len(b.ready) == 0:
		b.busy = b.outbox.busy()
		b.ready = b.take(open)
	}
	n, size, records := 0, 0, 0
	for ; n < len(b.ready) && size < pageBytes; n++ {
		size, records = size+b.ready[n].size(), records+b.ready[n].bytes
	}
	page := beginPage(size, b.id, n < len(b.ready), b.busy)
	for _, r := range b.ready[:n] {
		page = r.append(page)
	}
	clear(b.ready[:n])

	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hold(-records); b.closed {
		page = lost()
	}
	b.ready, b.pages, b.last = b.ready[n:], b.pages+1, page
	return page
}

// take empties the news. It looks at the heads before it takes the records, so that no head's log ends beyond those.
func (b *box) take(open Logs) []*run {
	fresh := newNews()
	b.mu.Lock()
	heads := b.news.heads
	b.news.heads = fresh.heads
	b.mu.Unlock()
	var published []*run
	for name, head := range heads {
		if log, ok := open.Log(name); ok {
			if end, ok := log.End(); ok {
				own := log.Head()
				published = append(published, &run{Item: Item{Name: name, Head: own, End: end, Open: true}})
				if own.Compare(head.Version) >= 0 {
					continue
				}
			}
		}
		published = append(published, &run{Item: Item{Name: name, Head: head, End: head.Checkpoint()}})
	}

	b.mu.Lock()
	runs := b.news.runs
	b.news.runs, b.news.latest = nil, fresh.latest
	b.mu.Unlock()
	b.awaitCommits(runs)
	return append(runs, published...)
}

// awaitCommits leaves only records that are committed (C4). The writer doesn't hear of every commit unless it asks (C8).
// A log that has ended with its tenant's deletion counts whole, since no later lease can go on without any of it.
func (b *box) awaitCommits(runs []*run) {
	var waiting sync.WaitGroup
	for i, r := range runs {
		if (i+1)%askAtOnce == 0 {
			time.Sleep(askEvery)
		}
		waiting.Add(1)
		r.log.Committed(r.End.TXID, commitWait, func(err error) {
			r.Doubt = err != nil
			waiting.Done()
		})
	}
	waiting.Wait()
	b.mu.Lock()
	buried := b.buried
	b.buried = [2]map[spell]bool{nil, buried[0]}
	b.mu.Unlock()
	for _, r := range runs {
		r.Name, r.Head, r.Open = r.log.Tenant(), r.log.Head(), true
		own := spell{r.Head.Tenant, r.Head.Lease}
		if r.Doubt = r.Doubt && r.Head.TXID < r.End.TXID && !buried[0][own] && !buried[1][own]; r.Doubt {
			r.Records = nil
		}
	}
}

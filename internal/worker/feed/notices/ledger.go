package notices

import (
	"container/list"
	"crypto/rand"
	"sync"
	"time"
)

const (
	// surveyEvery is the least time between two looks at all of a worker's open tenants, however many consumers ask.
	surveyEvery = 50 * time.Millisecond
	pageEntries = 4096
)

// A Ledger has the latest state of the tenants that have changed on one worker, since it was first asked. It is safe for concurrent use.
//
// One stamp serves a consumer for all workers' ledgers. Each that it asks raises its own clock to that stamp, so all that it notes afterwards has a later one.
type Ledger struct {
	size int

	surveying sync.Mutex
	surveyed  time.Time

	mu     sync.Mutex
	id     string // differs after a restart, or a miss
	clock  stamp  // 0 until it is asked
	order  list.List
	byName map[string]*list.Element // of *entry
}

// NewLedger returns a ledger that forgets all but the latest so many names.
func NewLedger(size int) *Ledger {
	return &Ledger{size: size, id: rand.Text(), byName: map[string]*list.Element{}}
}

// Note takes a tenant's state, unless the ledger knows of its deletion or its successor. The same txid may be news again, after a takeover.
func (l *Ledger) Note(s State) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.clock == 0 {
		return
	}
	at := l.byName[s.Name]
	if at == nil {
		at = l.order.PushBack(new(entry))
		l.byName[s.Name] = at
	}
	e := at.Value.(*entry)
	if e.Born > s.Born || e.Deleted && e.Born == s.Born {
		return
	}
	l.clock++
	*e = e.then(s, l.clock)
	if l.order.MoveToBack(at); l.order.Len() > l.size {
		delete(l.byName, l.order.Remove(l.order.Front()).(*entry).Name)
	}
}

// miss is for a change that may have happened, but can't be noted. The census then takes the ledger for lost, and looks.
func (l *Ledger) miss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.id = rand.Text()
}

func (l *Ledger) identity() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.id
}

// answer has all that happened before the call. survey passes it the open tenants that have changed since the last.
func (l *Ledger) answer(q question, survey func(note func(State))) *page {
	l.raise(min(q.since, q.upTo)) // so that what the survey finds is new to this consumer
	asked := time.Now()
	l.surveying.Lock()
	if l.surveyed.Before(asked) {
		time.Sleep(surveyEvery - time.Since(l.surveyed))
		l.surveyed = time.Now()
		survey(l.Note)
	}
	l.surveying.Unlock()
	return l.read(q)
}

func (l *Ledger) raise(to stamp) stamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock = max(l.clock, to)
	return l.clock
}

func (l *Ledger) read(q question) *page {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock = max(l.clock, q.upTo)
	var first *list.Element
	for at := l.order.Back(); at != nil && at.Value.(*entry).changed > q.since; at = at.Prev() {
		first = at
	}
	p := &page{clock: l.clock}
	for at := first; at != nil && !p.more; at = at.Next() {
		if e := at.Value.(*entry); q.part.has(e.Name) {
			p.entries = append(p.entries, *e)
			p.more = len(p.entries) == pageEntries
		}
	}
	return p
}

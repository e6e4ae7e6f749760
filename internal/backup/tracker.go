package backup

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/lease"
	"paddock/internal/worker/feed/outbox"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/record"
	"paddock/internal/worker/tenant/settings"
)

// missedAfter so many failures, a tenant no longer holds back the time of the others. It still holds back the lag.
const missedAfter = 3

// A tracker decides what a follower does with news, and how far its copy has come. It does no I/O, and reads no clock.
//
// All that was acknowledged before the moment proved is in the place, or is pending, or has an urgent need.
type tracker struct {
	copies  map[string]*copied
	pending map[string]piece  // for the next batch
	before  map[string]copied // what the place has of the names that are pending
	// superseded has the pending pieces of tenants that have been deleted since, in order.
	superseded map[string][]piece
	batch      uint64 // the next batch's number
	tenants    int
	bytes      int64

	allListed uint64 // the round of the last listing of all names
	proved    time.Time
	needs     map[string]*need
	gaps      map[string]bool // as in a tip
	deletions []deletion      // the oldest first
	newDebts  []debt          // since the last batch
	overtaken map[string]bool // the names whose fetches have ended since the round began, and so may be ahead of its news

	// These are queues of needs. A name may be in several, or have none any more.
	urgent, doubts, lazy, failed []string
}

// copied is what the place has of one name, or will have after the next batch.
type copied struct {
	id      lease.TenantID // zero if it has nothing
	born    lease.Number
	version lease.Version // of its head
	content uint64        // a hash of that head's
	// settings has hashes of the [settings.Promised] of that head, and of the last that its log has.
	settings  [2]uint64
	orders    uint64         // for its tags, in that head
	table     pagefile.Block // of those
	end       lease.Pos
	lease     lease.Number // under which the log was last seen to end there
	bytes     int64
	batch     uint64 // that has its head
	encrypted bool   // that head names a key
	ended     bool   // a tombstone or a namesake has been seen

	round uint64 // the last in which storage is known to have had it
	tenure
}

// A tenure is what is known of a tenant's lease.
type tenure struct {
	seen lease.Version // of the latest head
	open bool          // that head has members
	told lease.Number  // by, as its writer, tells of every commit under this lease
	by   *line
}

// see takes any sign that a cold tenant is open, since storage may have gone back to a copy.
func (w *tenure) see(head lease.Head) {
	if head.Compare(w.seen) >= 0 || !w.open {
		w.seen, w.open = head.Version, !head.Cold()
	}
}

// untold says whether the tenant may have had commits before a round that nobody has told of.
func (w *tenure) untold(round uint64) bool {
	return w.open && (w.by == nil || w.by.heard < round || w.told < w.seen.Lease)
}

// A need is a name, or a [debt], that must be fetched.
type need struct {
	whole  bool // its head and files too, and not only the end of its log
	urgent bool // the place may lack something that was acknowledged after since
	since  time.Time

	inherited bool // the place had a copy at the start that isn't known to be whole

	run      string        // of the fetch that is under way, if one is
	began    time.Time     // what was proved then
	later    []outbox.Item // the news since
	doubted  bool          // since then, so that another fetch must follow
	failures int
	slow     int  // how many have run out of patience
	failed   bool // any fetch has, whoever was at fault
	resting  bool // after a failure
	changed  bool // its head has, since the last request for a snapshot
	awaited  int  // how many more of its fetches a snapshot waits for
}

// A backlog says what is left to fetch of one name. The zero value is nothing.
type backlog struct{ whole, urgent bool }

func newTracker() tracker {
	return tracker{copies: map[string]*copied{}, pending: map[string]piece{}, before: map[string]copied{}, superseded: map[string][]piece{}, needs: map[string]*need{}, gaps: map[string]bool{}, overtaken: map[string]bool{}}
}

func (t *tracker) copy(name string) *copied {
	if t.copies[name] == nil {
		t.copies[name] = new(copied)
	}
	return t.copies[name]
}

func contentHash(head lease.Head) uint64 {
	return xxh3.HashSeed(head.Settings, xxh3.HashSeed(head.Manifest, uint64(head.TXID)))
}

// has notes that the place has an entry, in the next batch.
func (t *tracker) has(e entry, round uint64) {
	t.forget(e.Name)
	c := t.copy(e.Name)
	settings := xxh3.Hash(settings.Promised(e.head.Settings))
	*c = copied{
		id: e.head.Tenant, born: e.head.Born, version: e.head.Version, content: contentHash(e.head), settings: [2]uint64{settings, settings},
		encrypted: e.manifest().Encrypted(), orders: e.manifest().Tags.Orders, table: e.manifest().Tags.Table, end: e.head.Checkpoint(), lease: e.head.Lease, batch: t.batch, round: round, tenure: c.tenure,
	}
	c.see(e.head)
	c.extend(e.Log)
	for _, f := range e.Files {
		c.bytes += f.Size
	}
	t.tenants, t.bytes = t.tenants+1, t.bytes+c.bytes
}

func (t *tracker) forget(name string) {
	if c := t.copies[name]; c.exists() {
		t.tenants, t.bytes = t.tenants-1, t.bytes-c.bytes
		*c = copied{tenure: c.tenure}
	}
}

func (c *copied) exists() bool { return c != nil && c.id != lease.TenantID{} }

// extend moves the end past some records, and says whether any of them names files, or needs a key that the copy's head doesn't name.
func (c *copied) extend(records [][]byte) (namesFiles bool) {
	for _, logged := range records {
		r, _ := record.Outline(logged) // whoever replays it reports that
		namesFiles = namesFiles || record.Encrypted(logged) && !c.encrypted
		if c.end, namesFiles = c.end.Next(logged), namesFiles || pages.Uploaded(r.Change); r.Settings != nil {
			c.settings[1] = xxh3.Hash(settings.Promised(r.Settings.Encode()))
		}
	}
	return namesFiles
}

// replace puts a fetched entry in the next batch.
func (t *tracker) replace(e entry, round uint64) {
	if t.touch(e.Name); t.copies[e.Name].id != e.head.Tenant {
		t.supersede(e.Name)
	}
	t.has(e, round)
	t.add(e.piece())
}

// remove notes that a tenant has been deleted.
func (t *tracker) remove(name string) {
	if t.copies[name].exists() {
		t.touch(name)
		t.supersede(name)
		t.forget(name)
		t.add(piece{row: row{Name: name}, gone: true})
	}
	delete(t.copies, name)
	delete(t.gaps, name)
}

func (t *tracker) supersede(name string) {
	if p, pending := t.pending[name]; pending {
		t.superseded[name] = append(t.superseded[name], p)
	}
}

// touch comes before any change to a copy.
func (t *tracker) touch(name string) {
	if _, touched := t.before[name]; !touched {
		t.before[name] = *t.copy(name)
	}
}

// doubted returns the names whose pending pieces don't show by themselves that they keep every commit and tag which the place has.
func (t *tracker) doubted() (names []string) {
	for name, was := range t.before {
		if p := t.pending[name]; was.exists() && p.standsAlone() || t.superseded[name] != nil {
			if e, err := newEntry(p.row); err != nil || !e.passes(was.id, was.end) || was.table != (pagefile.Block{}) && was.table != e.manifest().Tags.Table {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

func (t *tracker) add(p piece) {
	t.pending[p.Name], _ = t.pending[p.Name].then(p) // it was checked against the copy's end
}

// hear takes news from a worker's line, or from elsewhere if that is nil.
func (t *tracker) hear(news outbox.Item, from *line) {
	if n := t.needs[news.Name]; n != nil && n.run != "" {
		n.later = append(n.later, news)
	}
	if !news.Head.Exists() && !t.copies[news.Name].exists() {
		return
	}
	c := t.copy(news.Name)
	seen := c.seen
	if c.see(news.Head); t.needs[news.Name] != nil && (c.seen != seen || news.Head.Tenant != c.id && c.exists()) {
		t.needs[news.Name].changed = true
	}
	if from != nil && news.Open && (news.End.TXID >= c.end.TXID || news.Head.Tenant != c.id) {
		c.told, c.by = news.Head.Lease, from
	} else if from != nil && news.Open && !t.overtaken[news.Name] { // storage may have gone back, and given the lease's number out again
		t.doubt(news.Name)
	}
	t.want(news.Name, t.judge(c, news), t.proved)
}

// listed takes a head from a listing that began after a round.
func (t *tracker) listed(name string, head lease.Head, round uint64) {
	if c := t.copies[name]; c != nil && !isFormerTombstone(head, c.born) {
		c.round = max(c.round, round)
	}
	t.hear(outbox.Item{Name: name, Head: head, End: head.Checkpoint()}, nil)
}

// doubtUntold ends that listing, which shows nothing of the logs of open tenants.
func (t *tracker) doubtUntold(round uint64) {
	for name, c := range t.copies {
		if c.untold(round) {
			t.doubt(name)
		}
	}
}

// doubt has the end of a name's log fetched, after any fetch that is under way.
func (t *tracker) doubt(name string) {
	t.want(name, backlog{urgent: true}, t.proved)
	t.needs[name].doubted = true
}

// listedAll ends a listing of all names. One leaves the backup only for a tombstone, so any that it lacked will be missed.
func (t *tracker) listedAll(round uint64) {
	t.allListed = round
	for name, c := range t.copies {
		if c.exists() && c.round < round {
			t.want(name, backlog{true, true}, t.proved)
		}
	}
}

func (t *tracker) judge(c *copied, news outbox.Item) (w backlog) {
	head := news.Head
	if isFormerTombstone(head, c.born) { // storage may have no trace of ours
		c.round = 0
		return backlog{true, true}
	}
	if !head.Exists() || head.Tenant != c.id || head.Born != c.born {
		c.ended = true
		return backlog{true, true}
	}
	if w.urgent = news.Doubt; !news.Doubt {
		w = t.follow(c, news)
	}
	if (head.Cold() || head.Compare(c.version) > 0) && contentHash(head) != c.content {
		// A checkpoint only repeats the log, unless it has settings that no record has.
		w.whole, w.urgent = true, w.urgent || !slices.Contains(c.settings[:], xxh3.Hash(settings.Promised(head.Settings)))
		w.urgent = w.urgent || (entry{head: head}).manifest().Tags.Orders != c.orders // no record has a tag either
	}
	return w
}

// follow takes the records that continue the copy. Txids are used again after a loss, so it goes by the log's hash.
func (t *tracker) follow(c *copied, news outbox.Item) backlog {
	if news.End.TXID < c.end.TXID { // old news, unless the tenant has gone back
		return backlog{urgent: news.Head.Cold() || news.Open && news.Head.Lease != c.lease}
	}
	lacking := news.End.TXID - c.end.TXID
	if lacking > lease.TXID(len(news.Records)) || lacking > 0 && news.Head.Lease < c.lease { // a gap, or records that a later lease went on without
		return backlog{urgent: true}
	}
	records, extended := news.Records[len(news.Records)-int(lacking):], *c
	if namesFiles := extended.extend(records); namesFiles || extended.end != news.End {
		return backlog{true, true}
	}
	if len(records) > 0 {
		t.touch(news.Name)
		t.add(piece{row: row{Name: news.Name, Log: records}, after: c.end.TXID})
	}
	*c = extended
	c.lease = max(c.lease, news.Head.Lease)
	return backlog{}
}

func (t *tracker) want(name string, w backlog, since time.Time) {
	if w == (backlog{}) {
		return
	}
	n, known := t.needs[name]
	if !known {
		n = new(need)
		t.needs[name] = n
	}
	hurried := w.urgent && !n.urgent
	if n.whole = n.whole || w.whole; hurried {
		n.urgent, n.since = true, since
	}
	if hurried || !known {
		t.enqueue(name)
	}
}

// owe adds a need that counts as missed. It rests until the next batch is stored, and so the earlier copy set aside.
func (t *tracker) owe(d debt, since time.Time) {
	if t.needs[string(d)] == nil {
		t.needs[string(d)] = &need{urgent: true, since: since, failures: missedAfter, failed: true, resting: true}
		t.newDebts = append(t.newDebts, d)
	}
}

func (t *tracker) enqueue(name string) {
	n, queue := t.needs[name], &t.lazy
	switch {
	case n == nil:
		return
	case n.failed:
		queue = &t.failed
	case n.urgent && n.whole:
		queue = &t.urgent
	case n.urgent:
		queue = &t.doubts
	}
	n.resting, *queue = false, append(*queue, name)
}

// retryChanged has a snapshot wait for a fresh try at each missed tenant that an operator may have repaired.
func (t *tracker) retryChanged() {
	for name, n := range t.needs {
		if n.changed && n.failures >= missedAfter || isDebt(name) && !slices.Contains(t.newDebts, debt(name)) {
			if n.changed, n.awaited = false, 1; n.run != "" {
				n.awaited++
			}
			t.enqueue(name)
		}
	}
}

// begin returns the next name to fetch from a queue, or "".
func (t *tracker) begin(queue *[]string, run string) string {
	for len(*queue) > 0 {
		name := (*queue)[0]
		*queue = (*queue)[1:]
		if n := t.needs[name]; n != nil && n.run == "" && !n.resting {
			n.run, n.began, n.doubted = run, t.proved, false
			return name
		}
	}
	return ""
}

// finish ends a fetch, which has all that was told before it began. The news since then is heard again, after the fetch's own.
func (t *tracker) finish(name string, fetched ...outbox.Item) {
	n := t.needs[name]
	delete(t.needs, name)
	t.overtaken[name] = true
	for _, news := range append(fetched, n.later...) {
		t.hear(news, nil)
	}
	t.want(name, backlog{urgent: n.doubted}, t.proved)
	if again := t.needs[name]; again != nil {
		if again.since = n.began; len(fetched) > 0 && again.whole && n.urgent { // the fetch's own records may be among those left
			again.since = n.since
		}
	}
}

// fail ends a fetch that must be enqueued again, and returns how often it has failed through the tenant's own fault.
func (t *tracker) fail(name string, ownFault bool) int {
	n := t.needs[name]
	n.awaited = max(n.awaited-1, 0)
	if n.run, n.later, n.resting, n.failed = "", nil, true, true; ownFault {
		n.failures++
	}
	return n.failures
}

// A reach is how far a copy has come.
type reach struct {
	until      time.Time // all that was acknowledged before this is in it
	others     time.Time // likewise, but for the missed
	missed     []string
	owed       []debt
	newDebts   []debt             // as in the tracker
	unjudged   int                // as in a tip
	doubted    []string           // the copies that may have to be set aside first
	superseded map[string][]piece // as in the tracker
	horizon    string             // the run of the oldest fetch under way
	tenants    int
	bytes      int64
}

// cut returns the next batch, and how far the copy will have come once that is stored.
func (t *tracker) cut(run string) (map[string]piece, reach) {
	r := reach{until: t.proved, others: t.proved, doubted: t.doubted(), superseded: t.superseded, horizon: run, tenants: t.tenants, bytes: t.bytes}
	for name, n := range t.needs {
		if n.run != "" {
			r.horizon = min(r.horizon, n.run)
		}
		if n.inherited && n.failures < missedAfter || n.awaited > 0 {
			r.unjudged++
		}
		if !n.urgent {
			continue
		}
		if r.until = earlier(r.until, n.since); isDebt(name) {
			r.owed = append(r.owed, debt(name))
		} else if n.failures >= missedAfter {
			r.missed = append(r.missed, name)
		} else {
			r.others = earlier(r.others, n.since)
		}
	}
	slices.Sort(r.missed)
	slices.Sort(r.owed)
	r.newDebts, t.newDebts = t.newDebts, nil
	batch := t.pending
	t.pending, t.before, t.superseded, t.batch = map[string]piece{}, map[string]copied{}, map[string][]piece{}, t.batch+1
	return batch, r
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

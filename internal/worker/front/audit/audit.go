// Package audit keeps, in storage, a record of what tokens did and were refused.
//
// A worker gathers its events on its own disk, and stores them about once a second. The files lie beneath a few names for
// each hour, whose heads are tombstones, so the janitor deletes them when that is due.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

const (
	// Retention is how long events are kept.
	Retention = 400 * 24 * time.Hour

	storeEvery = time.Second
	storeWait  = 10 * time.Second
	// stopWait bounds the last try of a worker that is stopping.
	stopWait = 2 * time.Second

	// One file has so many different events of each class. More refusals than that are only counted, since anyone can cause them.
	// More of another class begin the next file.
	maxCalls    = 50_000
	maxSQL      = 2000
	maxRefusals = 200

	// maxBacklog bounds the bytes of the files that wait for storage.
	maxBacklog = 8 << 20

	maxRequestIDs = 16 // of the events that are counted as one
)

// shards is how many names the workers' files of one hour are spread over.
const shards = 32

// HourLayout spells an hour, in UTC.
const HourLayout = "2006010215"

// hourPrefix begins the names for the hour that a time is in.
func hourPrefix(t time.Time) string { return storage.AuditPrefix + t.UTC().Format(HourLayout) + "." }

// formerName is the one name that releases up to 0.3 had for an hour.
func formerName(t time.Time) string { return storage.FormerAuditPrefix + t.UTC().Format(HourLayout) }

func (l *Log) shard(t time.Time) string {
	return fmt.Sprint(hourPrefix(t), xxh3.HashString(l.Worker)%shards)
}

// Config is what a Log needs.
type Config struct {
	Worker  string
	Dir     string // the worker's; with none, events wait only in memory
	Storage storage.Storage
	Now     func() time.Time
	Logger  *slog.Logger
}

// A Log is safe for concurrent use. A nil one records nothing.
type Log struct {
	Config
	wake   chan struct{}
	headed string // the last name whose head was published
	file   backlogFileWriter

	mu          sync.Mutex
	backlogFile backlogFile
	unsent      []batch // oldest first
	sealed      bool    // the backlog file may have some of those as pending
	pending     tallies
	running     tallies     // the calls under way, as they will be recorded if this process doesn't see their end
	classes     map[int]int // how many are pending, by the class's limit
}

// A batch is one file's events. A write that fails may have been stored, so it is tried again under the same name.
type batch struct {
	Hour    time.Time `json:"hour"`
	Name    string    `json:"name"`
	Content []byte    `json:"content"`
	Shard   string    `json:"shelf,omitempty"` // the name that it goes beneath. Release 0.3 left that out
}

type tally struct {
	first    time.Time
	count    int
	requests []string // the ids of some
}

// tallies count events by all but their time, count, worker and requests.
type tallies map[api.AuditEvent]tally

// keyOf returns what an event has in common with those that it is counted with.
func keyOf(e api.AuditEvent) api.AuditEvent {
	e.Time, e.Count, e.RequestIDs = time.Time{}, 0, ""
	return e
}

func (ts tallies) add(e api.AuditEvent, at time.Time, count int) {
	t, known := ts[keyOf(e)]
	for id := range strings.FieldsSeq(e.RequestIDs) {
		if count > 0 && len(t.requests) < maxRequestIDs {
			t.requests = append(t.requests, id)
		} else if i := slices.Index(t.requests, id); count < 0 && i >= 0 {
			t.requests = slices.Delete(t.requests, i, i+1)
		}
	}
	e = keyOf(e)
	if !known || at.Before(t.first) {
		t.first = at
	}
	t.count += count
	if ts[e] = t; t.count <= 0 {
		delete(ts, e)
	}
}

// event returns e with its time, count and requests.
func (ts tallies) event(e api.AuditEvent) api.AuditEvent {
	t := ts[e]
	e.Time, e.Count, e.RequestIDs = t.first.UTC(), t.count, strings.Join(t.requests, " ")
	return e
}

// New returns a log with what an earlier start left on the disk. It stores nothing until it runs.
func New(config Config) *Log {
	l := &Log{
		Config: config, wake: make(chan struct{}, 1), pending: tallies{}, running: tallies{}, classes: map[int]int{},
		file: newBacklogFileWriter(config.Dir), backlogFile: backlogFile{outdated: true, urgent: make(chan struct{}, 1)},
	}
	if err := l.loadBacklogFile(); err != nil {
		l.Logger.Warn("audit events from before this start may be lost", "error", err)
	}
	return l
}

func limitOf(e api.AuditEvent) int {
	switch {
	case e.Status == http.StatusUnauthorized || e.Status == http.StatusForbidden:
		return maxRefusals
	case e.Action == schemaAction, e.Action == "SQL", strings.HasPrefix(e.Action, "SQL "): // the last is of a read-only name
		return maxSQL
	}
	return maxCalls
}

// plain returns e as it will be read back.
func plain(e api.AuditEvent) api.AuditEvent {
	for _, text := range []*string{&e.Action, &e.Tenant, &e.Detail} {
		*text = strings.ToValidUTF8(*text, "\uFFFD")
	}
	return e
}

var errFull = api.Errorf(api.Unavailable, "this worker's audit log is full until storage answers, so it runs SQL only with tenants' own tokens, and changes no schema")

// Admit comes before SQL begins, and refuses it if the log has no room. Other calls always run, since they may be what mends storage.
func (l *Log) Admit() error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.full() {
		return errFull
	}
	return nil
}

func (l *Log) full() bool {
	size := 0
	for _, b := range l.unsent {
		size += len(b.Content)
	}
	return size >= maxBacklog
}

// A Call is one that has begun. The zero value is none.
type Call struct{ event api.AuditEvent }

// Begin comes before a call runs, and returns once a crash would record it, as one whose outcome is unknown.
// The event has no status, time, count or worker. [Log.End] must follow.
func (l *Log) Begin(e api.AuditEvent) Call {
	if l == nil {
		return Call{}
	}
	e.Status = http.StatusGatewayTimeout
	e = plain(e)
	now := l.Now()
	l.mu.Lock()
	key := keyOf(e)
	t := l.running[key]
	t.first = now // the first of an unbroken run of them may have ended long ago
	l.running[key] = t
	l.running.add(e, now, 1)
	l.note(entry{key, true})
	l.mu.Unlock()
	l.Sync()
	return Call{e}
}

// Add records an event that has no time, count or worker. It never waits.
func (l *Log) Add(e api.AuditEvent) { l.End(Call{}, e) }

// End is Add for the event of a call that may have begun.
func (l *Log) End(c Call, e api.AuditEvent) {
	if l == nil {
		return
	}
	e = plain(e)
	now := l.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if c != (Call{}) {
		l.running.add(c.event, now, -1)
		l.note(entry{keyOf(c.event), true})
	}
	if _, known := l.pending[keyOf(e)]; !known {
		limit := limitOf(e)
		admitted := limit == maxSQL && c != Call{}
		if l.classes[limit] >= limit && limit != maxRefusals && (admitted || !l.full()) {
			l.sealLocked()
		}
		l.classes[limit]++
		if l.classes[limit] > limit {
			e = api.AuditEvent{Token: e.Token, Action: "too many to list", Status: e.Status, RequestIDs: e.RequestIDs}
			if limit == maxRefusals {
				e.Token = "" // there may be any number of tenants' tokens
			}
		}
	}
	l.pending.add(e, now, 1)
	l.note(entry{keyOf(e), false})
	parallel.Signal(l.wake)
}

// Run stores events until ctx ends. What is left then waits on the disk for the next start.
func (l *Log) Run(ctx context.Context) {
	for ctx.Err() == nil {
		l.flush(ctx, storeWait)
		ctxtime.Sleep(ctx, storeEvery)
		select {
		case <-l.wake:
		case <-ctx.Done():
		}
	}
	stored := l.flush(context.WithoutCancel(ctx), stopWait)
	switch err := l.awaitBacklogFile(storeWait); {
	case stored:
	case err != nil:
		l.Logger.Error("audit events are lost, since neither storage nor the disk takes them", "error", err)
	default:
		l.Logger.Warn("storage doesn't answer, so audit events wait for this worker's next start", "file", l.file.path)
	}
}

// flush takes new events only once the earlier ones are stored, so that equal ones are counted together while storage is down.
func (l *Log) flush(ctx context.Context, wait time.Duration) (stored bool) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := l.storeUnsent(ctx, wait/2)
	if err == nil && l.seal() {
		err = l.storeUnsent(ctx, wait/2)
	}
	if err != nil {
		l.Logger.Debug("audit events wait for storage", "error", err)
		parallel.Signal(l.wake)
	}
	return err == nil
}

// seal makes batches of the pending events, and says whether there were any.
func (l *Log) seal() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sealLocked()
}

func (l *Log) sealLocked() bool {
	if len(l.pending) == 0 {
		return false
	}
	l.unsent = append(l.unsent, l.batchesOf(l.pending)...)
	l.pending, l.classes, l.sealed = tallies{}, map[int]int{}, true
	l.rewrite()
	return true
}

func (l *Log) batchesOf(taken tallies) (batches []batch) {
	hours := map[time.Time][]api.AuditEvent{}
	for e := range taken {
		e = taken.event(e)
		e.Worker = l.Worker
		hours[e.Time.Truncate(time.Hour)] = append(hours[e.Time.Truncate(time.Hour)], e)
	}
	for _, hour := range slices.SortedFunc(maps.Keys(hours), time.Time.Compare) {
		events := hours[hour]
		slices.SortFunc(events, byTime)
		// The name gives the span of the events' times, so that a reader can pass over it.
		first, last := events[0].Time.Sub(hour)/time.Second, events[len(events)-1].Time.Sub(hour)/time.Second
		batches = append(batches, batch{hour, fmt.Sprintf(fileName, first, last, rand.Int64N(1e10)), encodeFile(events), l.shard(hour)})
	}
	return batches
}

func (l *Log) storeUnsent(ctx context.Context, diskWait time.Duration) error {
	l.mu.Lock()
	batches, sealed := l.unsent, l.sealed
	l.sealed = false
	l.mu.Unlock()
	if sealed {
		_ = l.awaitBacklogFile(diskWait) // or else a start after a crash would store them again, under another name
	}
	for _, b := range batches { // which only this goroutine removes
		if err := l.store(ctx, b); err != nil {
			return err
		}
		l.mu.Lock()
		l.unsent = slices.Clone(l.unsent[1:])
		l.rewrite()
		l.mu.Unlock()
	}
	return nil
}

func (l *Log) store(ctx context.Context, b batch) error {
	const n = 1 // the lease of every file, and of the head until the janitor comes
	name := cmp.Or(b.Shard, formerName(b.Hour))
	if l.headed != name {
		head := lease.Head{Version: lease.Version{Lease: n, Seq: 1}, Deleted: true, Content: lease.Content{SweepAt: b.Hour.Add(Retention).Unix()}}
		if err := l.Storage.Publish(ctx, name, head, storage.Settling); err != nil { // another worker may have left it long ago
			return err
		}
		l.headed = name
	}
	return l.Storage.PutFile(ctx, name, n, b.Name, b.Content)
}

const fileName = "1-%04d%04d%010d" // as a page file's would be, which is what the janitor deletes

func byTime(a, b api.AuditEvent) int { return a.Time.Compare(b.Time) }

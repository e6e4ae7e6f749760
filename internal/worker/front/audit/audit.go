// Package audit keeps, in storage, a record of what tokens did and were refused.
//
// A worker gathers its events, and stores them as one file a second at most. The files lie beneath a name for
// each hour, whose head is a tombstone, so the janitor deletes them when that is due.
package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

const (
	// Retention is how long events are kept.
	Retention = 400 * 24 * time.Hour

	storeEvery = time.Second
	storeWait  = 10 * time.Second
	// stopWait bounds the last try of a worker that is stopping.
	stopWait = 2 * time.Second

	// Between two files a worker holds so many different events of each class. So a flood of one class can't
	// push out the others.
	maxCalls    = 50_000
	maxSQL      = 2000
	maxRefusals = 200
)

// hourName is the name in storage for the hour that a time is in.
func hourName(t time.Time) string { return ".audit." + t.UTC().Format("2006010215") }

// Config is what a Log needs.
type Config struct {
	Worker  string
	Dir     string // the worker's
	Storage storage.Storage
	Now     func() time.Time
	Logger  *slog.Logger
}

// A Log is safe for concurrent use. A nil one records nothing.
type Log struct {
	Config
	wake   chan struct{}
	headed string  // the last name whose head was published
	unsent []batch // oldest first
	onDisk bool    // a file has the first of them, from an earlier start

	mu      sync.Mutex
	pending map[api.AuditEvent]tally // by the event without its time and count
	classes map[int]int              // how many are pending, by the class's limit
}

// A batch is one file's events. A write that fails may have been stored, so it is tried again under the same name.
type batch struct {
	Hour    time.Time `json:"hour"`
	Name    string    `json:"name"`
	Content []byte    `json:"content"`
}

type tally struct {
	first time.Time
	count int
}

// New returns a log that stores nothing until it runs.
func New(config Config) *Log {
	return &Log{Config: config, wake: make(chan struct{}, 1), pending: map[api.AuditEvent]tally{}, classes: map[int]int{}}
}

func limitOf(e api.AuditEvent) int {
	switch {
	case e.Status == http.StatusUnauthorized || e.Status == http.StatusForbidden:
		return maxRefusals
	case e.Action == "SQL":
		return maxSQL
	}
	return maxCalls
}

// Add records an event that has no time, count or worker. It never waits for storage.
func (l *Log) Add(e api.AuditEvent) {
	if l == nil {
		return
	}
	now := l.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.pending[e]; !known {
		limit := limitOf(e)
		l.classes[limit]++
		if l.classes[limit] > limit {
			e = api.AuditEvent{Token: e.Token, Action: "too many to list", Status: e.Status}
			if limit == maxRefusals {
				e.Token = "" // there may be any number of tenants' tokens
			}
		}
	}
	t, known := l.pending[e]
	if !known || now.Before(t.first) {
		t.first = now
	}
	t.count++
	l.pending[e] = t
	l.rouse()
}

func (l *Log) rouse() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Run stores events until ctx ends. While storage is down, they wait in memory, and from then on the disk.
func (l *Log) Run(ctx context.Context) {
	if err := l.loadUnsent(); err != nil {
		l.Logger.Error("audit events from before this start are lost", "error", err)
	}
	for ctx.Err() == nil {
		l.flush(ctx, storeWait)
		ctxtime.Sleep(ctx, storeEvery)
		select {
		case <-l.wake:
		case <-ctx.Done():
		}
	}
	l.flush(context.WithoutCancel(ctx), stopWait)
	if l.unsent = append(l.unsent, l.takeBatches()...); len(l.unsent) == 0 {
		return
	}
	if err := l.keepUnsent(); err != nil {
		l.Logger.Error("audit events are lost, since neither storage nor the disk takes them", "error", err)
	} else {
		l.Logger.Warn("storage doesn't answer, so audit events wait for this worker's next start", "file", l.unsentPath())
	}
}

// flush takes new events only once the earlier ones are stored, so that their limits hold while storage is down.
func (l *Log) flush(ctx context.Context, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	err := l.storeUnsent(ctx)
	if err == nil {
		l.unsent = l.takeBatches()
		err = l.storeUnsent(ctx)
	}
	if err != nil {
		l.Logger.Debug("audit events wait for storage", "error", err)
		l.rouse()
	}
}

func (l *Log) takeBatches() (batches []batch) {
	l.mu.Lock()
	taken := l.pending
	l.pending, l.classes = map[api.AuditEvent]tally{}, map[int]int{}
	l.mu.Unlock()

	hours := map[time.Time][]api.AuditEvent{}
	for e, t := range taken {
		e.Time, e.Count, e.Worker = t.first.UTC(), t.count, l.Worker
		hours[e.Time.Truncate(time.Hour)] = append(hours[e.Time.Truncate(time.Hour)], e)
	}
	for _, hour := range slices.SortedFunc(maps.Keys(hours), time.Time.Compare) {
		events := hours[hour]
		slices.SortFunc(events, byTime)
		// The name gives the span of the events' times, so that a reader can pass over it.
		first, last := events[0].Time.Sub(hour)/time.Second, events[len(events)-1].Time.Sub(hour)/time.Second
		text, _ := json.Marshal(file{format, events}) // package api's types always encode
		batches = append(batches, batch{hour, fmt.Sprintf(fileName, first, last, rand.Int64N(1e10)), s2.Encode(nil, text)})
	}
	return batches
}

func (l *Log) storeUnsent(ctx context.Context) error {
	for ; len(l.unsent) > 0; l.unsent = l.unsent[1:] {
		if err := l.store(ctx, l.unsent[0]); err != nil {
			return err
		}
	}
	l.unsent = nil
	if l.onDisk {
		l.onDisk = os.Remove(l.unsentPath()) != nil
	}
	return nil
}

func (l *Log) store(ctx context.Context, b batch) error {
	const n = 1 // the lease of every file, and of the head until the janitor comes
	name := hourName(b.Hour)
	if l.headed != name {
		head := lease.Head{Version: lease.Version{Lease: n, Seq: 1}, Deleted: true, Content: lease.Content{SweepAt: b.Hour.Add(Retention).Unix()}}
		if err := l.Storage.Publish(ctx, name, head); err != nil {
			return err
		}
		l.headed = name
	}
	return l.Storage.PutFile(ctx, name, n, b.Name, b.Content)
}

const (
	format   = 1
	fileName = "1-%04d%04d%010d" // as a page file's would be, which is what the janitor deletes
)

type file struct {
	Format int              `json:"format"`
	Events []api.AuditEvent `json:"events"`
}

func byTime(a, b api.AuditEvent) int { return a.Time.Compare(b.Time) }

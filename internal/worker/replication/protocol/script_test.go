package protocol

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/health"
	"paddock/internal/base/lease"
	"paddock/internal/base/olddisk"
	"paddock/internal/storage"
	"paddock/internal/storage/memory"
)

const testTenant = "acme"

// A script runs a few nodes by hand. No clock ticks, so only numbers protect anyone.
type script struct {
	t       testing.TB
	storage storage.Storage
	workers map[string]*scripted
	queue   []action
	starts  uint64
	beats   bool   // heartbeats arrive
	timed   bool   // the clocks of read leases move only when a test moves them
	watch   func() // if set, called after every action
}

// An action is something that a worker will do, unless it is held.
type action struct {
	at  *scripted
	run func()
}

type scripted struct {
	*Node
	script     *script
	name       string
	held       bool // it is paused: what is meant for it waits
	noSync     bool
	directory  lease.DirectoryID
	entries    [][]byte
	synced     int
	witness    olddisk.Position // that its next start finds
	hurried    []string         // the receivers of its messages that weren't unhurried
	counts     map[Event]int
	tenure     *Tenure
	endangered bool
	refusal    error
	upFor      time.Duration
}

// uptime outlasts any read lease between two readings, unless the script is timed.
func (w *scripted) uptime() time.Duration {
	if !w.script.timed {
		w.upFor += time.Second
	}
	return w.upFor
}

func newScript(t testing.TB, names ...string) *script {
	s := &script{t: t, storage: memory.New(), workers: map[string]*scripted{}}
	if _, err := storage.Update(context.Background(), s.storage, testTenant, func(_ lease.Number, h lease.Head) (lease.Head, error) { return h, nil }); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		s.workers[name] = &scripted{script: s, name: name, directory: lease.DirectoryID(name[0]), counts: map[Event]int{}}
	}
	for _, name := range names {
		s.restart(name)
	}
	return s
}

// restart is a power cut: what wasn't synced is lost, and so is all that was on its way there.
func (s *script) restart(name string) {
	s.restartUnchecked(name)
	s.workers[name].CheckLog(0)
}

func (s *script) restartUnchecked(name string) {
	w := s.workers[name]
	s.lose(name)
	w.entries, w.held, w.noSync, w.tenure = w.entries[:w.synced], false, false, nil
	found := NewRecovery(w.witness)
	for i, entry := range w.entries {
		if entry == nil {
			found.Damage()
		} else if err := found.Add(Ref{Offset(i), 1}, entry); err != nil {
			s.t.Fatal(err)
		}
	}
	s.starts++
	w.Node = New(Config{Name: name, Domain: name, Directory: w.directory, Standbys: 2, LogLimit: 1 << 20, Uptime: w.uptime, Rand: rand.New(rand.NewPCG(s.starts, 0))},
		Env{w, w, scriptedHeads{w}, w, health.New(name, nil)}, found, Offset(len(w.entries)))
	w.synced = len(w.entries)
	w.Synced(Offset(w.synced))
	var fleet []Worker
	for _, name := range slices.Sorted(maps.Keys(s.workers)) {
		fleet = append(fleet, Worker{Name: name, Domain: name, Up: true})
	}
	w.SetFleet(fleet, nil)
}

// lose drops what is on its way to a worker.
func (s *script) lose(name string) {
	s.queue = slices.DeleteFunc(s.queue, func(a action) bool { return a.at.name == name })
}

func (s *script) run() {
	for {
		i := slices.IndexFunc(s.queue, func(a action) bool { return !a.at.held })
		if i < 0 {
			return
		}
		run := s.queue[i].run
		s.queue = slices.Delete(s.queue, i, i+1)
		run()
		if s.watch != nil {
			s.watch()
		}
	}
}

func (s *script) open(name string) *scripted {
	s.workers[name].Open(testTenant)
	s.run()
	return s.workers[name]
}

func (s *script) take(name string) *scripted {
	state, _ := s.storage.Read(context.Background(), testTenant)
	s.workers[name].Take(testTenant, state.Promised)
	s.run()
	return s.workers[name]
}

var errPending = errors.New("no answer yet")

// await returns where the outcome of an answer will be.
func (w *scripted) await(confirm bool) *error {
	outcome := errPending
	w.tenure.Await(w.tenure.Last(), confirm, func(err error) { outcome = err })
	return &outcome
}

func (w *scripted) append(record string) *error {
	if err := w.tenure.Append(w.tenure.Last()+1, []byte(record)); err != nil {
		w.script.t.Fatal(err)
	}
	return w.await(false)
}

func (w *scripted) records() (records []string) {
	refs, err := w.tenure.Refs(w.tenure.Head().TXID, w.tenure.Last())
	if err != nil {
		w.script.t.Fatal(err)
	}
	for _, ref := range refs {
		records = append(records, string(Payload(w.entries[ref.Offset])))
	}
	return records
}

func (w *scripted) later(run func()) { w.script.queue = append(w.script.queue, action{w, run}) }

func (w *scripted) Send(to string, m Message) bool {
	b := m.Append(nil)
	if !m.Unhurried {
		w.hurried = append(w.hurried, to)
	}
	if peer := w.script.workers[to]; peer != nil {
		peer.later(func() {
			var m Message
			if err := m.Decode(b); err != nil {
				w.script.t.Fatal(err)
			}
			peer.Receive(w.name, &m)
		})
	}
	return true
}

func (w *scripted) Beat(to string, h health.Heartbeat) {
	if peer := w.script.workers[to]; peer != nil && w.script.beats {
		peer.later(func() { peer.env.Health.Hear(w.name, h) })
	}
}

func (w *scripted) Write(header, payload []byte) Ref {
	w.entries = append(w.entries, slices.Concat(header, payload))
	return Ref{Offset(len(w.entries) - 1), 1}
}

func (w *scripted) Sync() {
	w.later(func() {
		if !w.noSync {
			w.synced = len(w.entries)
			w.Synced(Offset(w.synced))
		}
	})
}

func (w *scripted) Read(refs []Ref, done func([][]byte)) {
	var entries [][]byte
	for _, ref := range refs {
		entries = append(entries, w.entries[ref.Offset])
	}
	w.later(func() { done(entries) })
}

func (w *scripted) Count(e Event)                         { w.counts[e]++ }
func (w *scripted) Answer(_ string, t *Tenure, err error) { w.tenure, w.refusal = t, err }
func (w *scripted) Endangered(string, lease.TXID)         { w.endangered = true }
func (w *scripted) Gather()                               { w.later(w.Ask) }
func (*scripted) Waits(*Loss)                             {}
func (*scripted) Release(Offset)                          {}
func (*scripted) Opened(*Tenure)                          {}
func (*scripted) Changed(*Tenure)                         {}
func (*scripted) Hurry(*Tenure)                           {}
func (*scripted) Stopped(*Tenure)                         {}

type scriptedHeads struct{ w *scripted }

func (h scriptedHeads) Read(tenant string, done func(storage.State, error)) {
	h.w.later(func() { done(h.w.script.storage.Read(context.Background(), tenant)) })
}

func (h scriptedHeads) Glance(tenant string, done func(storage.State, error)) {
	h.w.later(func() { done(h.w.script.storage.Read(context.Background(), tenant, storage.MayBeStale)) })
}

func (h scriptedHeads) Claim(tenant string, n lease.Number, done func(lease.Head, error)) {
	h.w.later(func() { done(h.w.script.storage.Claim(context.Background(), tenant, n)) })
}

func (h scriptedHeads) Publish(tenant string, head lease.Head, done func(error)) {
	h.w.later(func() { done(h.w.script.storage.Publish(context.Background(), tenant, head)) })
}

func (h scriptedHeads) Settle(tenant string, head lease.Head, done func(error)) {
	h.Publish(tenant, head, done)
}

func (h scriptedHeads) Reopen(tenant string, cold lease.Version, head lease.Head, done func(error)) {
	h.w.later(func() { done(h.w.script.storage.Reopen(context.Background(), tenant, cold, head)) })
}

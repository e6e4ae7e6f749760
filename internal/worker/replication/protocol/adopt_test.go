package protocol

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/timing"
)

// A watchedDisk stands between a scripted worker and its log.
type watchedDisk struct {
	*scripted
	read func(refs []Ref, done func([][]byte))
}

func (d watchedDisk) Read(refs []Ref, done func([][]byte)) { d.read(refs, done) }

// damage spoils a record in a running worker's log. To read it ends the process, and the next finds nothing from there on.
func (w *scripted) damage(record string) {
	at := slices.IndexFunc(w.entries, func(entry []byte) bool { return bytes.HasSuffix(entry, []byte(record)) })
	w.log.disk = watchedDisk{w, func(refs []Ref, done func([][]byte)) {
		if slices.Contains(refs, Ref{Offset(at), 1}) {
			w.held = true
		}
		w.Read(refs, done)
	}}
}

func (s *script) commit(w *scripted, records ...string) {
	for _, record := range records {
		outcome := w.append(record)
		for _, standby := range w.tenure.standbys {
			w.tenure.probe(standby)
		}
		s.run()
		if *outcome != nil {
			s.t.Fatal(*outcome)
		}
	}
}

func TestTheOneSoundCopyOutlastsATakeoverByDamagedOnes(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	a, b, c := s.open("a"), s.workers["b"], s.workers["c"]
	records := []string{"first", "second", "third"}
	s.commit(a, records...)
	before := a.tenure.Head()
	b.damage("second")
	c.damage("second")

	a.held = true
	b.SetFleet([]Worker{{Name: "b", Domain: "b", Up: true}, {Name: "c", Domain: "c", Up: true}}, nil)
	s.take("b")
	if state, _ := s.storage.Read(t.Context(), testTenant); state.Head.Lease != before.Lease {
		t.Fatalf("the head names %v, whose copies are both damaged", state.Head.Members)
	}

	s.restart("a")
	for _, w := range []*scripted{b, c} {
		w.synced = slices.IndexFunc(w.entries, func(entry []byte) bool { return bytes.HasSuffix(entry, []byte("second")) })
		s.restart(w.name)
	}
	if s.take("b"); b.tenure == nil || !slices.Equal(b.records(), records) {
		t.Fatalf("with all three back, the takeover gave %v", b.refusal)
	}
}

// It takes far longer than a takeover may stand still.
func TestATakeoverWaitsWhileASlowDiskReadsWhatItAdopted(t *testing.T) {
	s := newScript(t, "a", "b")
	a, b := s.open("a"), s.workers["b"]
	s.commit(a, "1", "2", "3", "4", "5", "6", "7", "8")
	var reading func()
	a.log.disk = watchedDisk{a, func(refs []Ref, done func([][]byte)) { reading = func() { a.Read(refs[:1], done) } }}
	s.beats = true
	s.take("b")
	outcome := b.await(false)
	for now := time.Duration(0); reading != nil; {
		if !errors.Is(*outcome, errPending) {
			t.Fatalf("after %v, with records unread, the answer got %v", now, *outcome)
		}
		for until := now + timing.Install/2; now < until; now += TickInterval {
			a.Tick(now)
			b.Tick(now)
			s.run()
		}
		read := reading
		reading = nil
		read()
		s.run()
	}
	if *outcome != nil || b.now < 2*timing.Install {
		t.Errorf("after %v the answer got %v", b.now, *outcome)
	}
}

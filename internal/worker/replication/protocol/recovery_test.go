package protocol

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/olddisk"
)

// spoil has the worker's next start find damage in place of these records.
func (w *scripted) spoil(records ...string) {
	for i, entry := range w.entries {
		if entry != nil && entry[0] == recordEntry && slices.Contains(records, string(Payload(entry))) {
			w.entries[i] = nil
		}
	}
}

// withCommit returns the two members that alone have the third record, and the one that lags.
func withCommit(t *testing.T) (s *script, a, b, lags *scripted) {
	s = newScript(t, "a", "b", "c")
	a, b, lags = s.open("a"), s.workers["b"], s.workers["c"]
	s.commit(a, "1", "2")
	lags.held = true
	s.commit(a, "3")
	return s, a, b, lags
}

func (s *script) mustWait() {
	s.t.Helper()
	w := s.take("c")
	if loss, ok := errors.AsType[*Loss](w.refusal); !ok || len(loss.Members) != 2 {
		s.t.Fatalf("with a commit missing from both its copies, the takeover gave %v", w.refusal)
	}
}

func (s *script) mustServe(records ...string) {
	s.t.Helper()
	if w := s.take("c"); w.tenure == nil || !slices.Equal(w.records(), records) {
		s.t.Fatalf("the takeover gave %v, or other records than %q", w.refusal, records)
	}
}

func TestADamagedLogNeverCountsAsMerelyShort(t *testing.T) {
	markAll := func(w *scripted) {
		for _, r := range w.replicas {
			w.log.mark(r)
		}
	}
	for _, end := range []func(*scripted){func(*scripted) {}, markAll, (*scripted).Stop} {
		s, a, b, _ := withCommit(t)
		for _, w := range []*scripted{a, b} {
			w.spoil("3")
			end(w)
		}
		s.run()
		s.restartAll()
		s.mustWait()

		for _, w := range []*scripted{a, b} { // the log's front goes, and the damage with it
			w.Stop()
			s.run()
			w.entries = slices.DeleteFunc(w.entries, func(entry []byte) bool { return entry == nil })
			w.synced = len(w.entries)
		}
		s.restartAll()
		s.mustWait()
		a.AcceptLoss(testTenant)
		if s.elapse(5*time.Second, a, b, s.workers["c"]); a.tenure == nil || !slices.Equal(a.records(), []string{"1", "2"}) || !a.endangered {
			t.Fatalf("accepting the loss gave %v, or not all that was left", a.refusal)
		}
	}
}

func TestAReplicaThatDamageTookWholeIsLost(t *testing.T) {
	s, a, b, _ := withCommit(t)
	for _, w := range []*scripted{a, b} {
		for i, entry := range w.entries {
			if entry[0] != seriesEntry {
				w.entries[i] = nil
			}
		}
	}
	s.restartAll()
	s.mustWait()
}

func TestDamageCostsNothingWhileAnotherLogHasAllThatWasThere(t *testing.T) {
	s, a, _, c := withCommit(t)
	a.spoil("1")
	c.spoil("2")
	s.restartAll()
	s.mustServe("1", "2", "3")

	s, a, b, _ := withCommit(t)
	for _, w := range []*scripted{a, b} {
		w.entries = append(w.entries, nil) // another tenant's
		w.Stop()
	}
	s.run()
	s.restartAll()
	s.mustServe("1", "2", "3")
}

func TestARewrittenRecordDoesNotSayWhereItsReplicaEnded(t *testing.T) {
	s, a, b, _ := withCommit(t)
	for _, w := range []*scripted{a, b} {
		second := slices.IndexFunc(w.entries, func(entry []byte) bool { return entry[0] == recordEntry && bytes.HasSuffix(entry, []byte("2")) })
		w.spoil("3")
		w.entries = append(w.entries, w.entries[second])
		w.synced = len(w.entries)
	}
	s.restartAll()
	s.mustWait()
}

func TestARewrittenRecordWhoseOriginalIsDamagedProvesNothing(t *testing.T) {
	s, a, b, _ := withCommit(t)
	r := b.replicas[0]
	b.ids.write() // as it does every few seconds
	b.log.rewrite(r, r.base.TXID, r.records[1].ref.Offset)
	s.run()
	b.synced = int(r.records[0].ref.End()) // it crashes after the first batch
	b.witness = olddisk.Position{Start: b.Start(), Count: uint64(b.synced)}
	for i, entry := range b.entries[:b.synced-1] {
		if entry[0] == recordEntry {
			b.entries[i] = nil
		}
	}
	s.restart("b")
	s.restart("a")
	a.held = true
	c := s.workers["c"]
	s.lose("c")
	c.held = false
	if s.take("c"); c.tenure != nil {
		t.Fatalf("without the writer, the takeover went on with %q", c.records())
	}
	a.held = false
	if s.run(); c.tenure == nil || !slices.Equal(c.records(), []string{"1", "2", "3"}) {
		t.Fatalf("with the writer, the takeover gave %v, or lacks a record", c.refusal)
	}
}

func TestOldDamageDoesNotMakeALaterPowerCutALoss(t *testing.T) {
	s := newScript(t, "a", "b", "c")
	for _, w := range s.workers {
		w.entries, w.synced = append(w.entries, nil), w.synced+1
	}
	s.restartAll()
	for _, w := range s.workers {
		w.noSync = true
	}
	s.open("a")
	if len(s.head().Members) != 3 {
		t.Fatalf("the head is %+v", s.head())
	}
	s.restartAll()
	s.mustServe()
}

func TestDamageIsNotReleasedBeforeTheLogHasNotedIt(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		disk := &sizedDisk{scripted: newScript(t, "a").workers["a"], entries: map[Offset][]byte{0: nil}, end: 100}
		var found Recovery
		if damaged {
			found.Damage()
		}
		env := disk.env
		env.Disk = disk
		n := New(disk.cfg, env, &found, disk.end)
		n.Synced(disk.end - 1)
		if _, kept := disk.entries[0]; kept != damaged { // a sound log on a full disk may need that room to start
			t.Errorf("damaged is %v, and kept %v", damaged, kept)
		}
		n.Synced(disk.end)
		if _, kept := disk.entries[0]; kept {
			t.Errorf("damaged is %v, and the front stays", damaged)
		}
	}
}

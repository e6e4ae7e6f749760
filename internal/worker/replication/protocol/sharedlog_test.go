package protocol

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"paddock/internal/base/lease"
)

func TestTenantsThatWokeTogetherAreAskedToCheckpointApart(t *testing.T) {
	const limit, step = 1 << 30, 1 << 30 / 100
	var replicas []*replica
	for i := range 1000 {
		replicas = append(replicas, &replica{tenant: &tenant{name: fmt.Sprint("acme-", i)}, records: make([]record, 1)})
	}
	log, asked := &sharedLog{limit: limit}, 0
	for log.end = 0; log.end < limit/8*5+step; log.end += step {
		lagging := len(log.reclaim(replicas))
		if lagging > asked+len(replicas)/10 || lagging > 0 && log.end <= limit/8*3 {
			t.Fatalf("at %d%% of the limit, %d more are asked", log.end/step, lagging-asked)
		}
		asked = lagging
	}
	if asked != len(replicas) {
		t.Fatalf("only %d were asked before the log must be rewritten", asked)
	}
}

// A sizedDisk gives entries their true sizes.
type sizedDisk struct {
	*scripted
	entries map[Offset][]byte
	end     Offset
}

func (d *sizedDisk) Write(header, payload []byte) Ref {
	entry := slices.Concat(header, payload)
	ref := Ref{d.end, uint32(len(entry))}
	d.entries[d.end], d.end = entry, ref.End()
	return ref
}

func (d *sizedDisk) Sync() { d.later(func() { d.Synced(d.end) }) }

func (d *sizedDisk) Read(refs []Ref, done func([][]byte)) {
	var entries [][]byte
	for _, ref := range refs {
		entries = append(entries, d.entries[ref.Offset])
	}
	d.later(func() { done(entries) })
}

func (d *sizedDisk) Release(before Offset) {
	maps.DeleteFunc(d.entries, func(offset Offset, _ []byte) bool { return offset < before })
}

func TestRecordsThatCannotBeCheckpointedLeaveRoomForOthers(t *testing.T) {
	for _, percent := range []Offset{20, 40, 60} {
		s := newScript(t, "a")
		w := s.workers["a"]
		disk, limit := &sizedDisk{w, map[Offset][]byte{}, w.log.end}, w.log.limit
		w.log.disk = disk
		var stuck []*replica
		for i := range 8 {
			stuck = append(stuck, w.mint(w.tenant(fmt.Sprint("stuck-", i)), 1, "b", lease.Pos{}, nil, 0))
		}
		payload := make([]byte, limit/1000)
		for i := 0; w.log.end < limit/100*percent; i++ {
			w.log.take(stuck[i%len(stuck)], payload)
		}
		well := w.mint(w.tenant("well"), 1, "b", lease.Pos{}, nil, 0)
		for range 5000 { // 4% of the limit a second
			if !w.log.hasRoom(7) {
				t.Fatalf("with %d%% stuck, the log is full after %v", percent, w.now)
			}
			if w.log.take(well, payload); len(well.records) == 10 {
				well.trim(well.end())
				w.log.mark(well)
			}
			s.elapse(TickInterval, w)
		}
		if written := w.log.end / limit; written > 30 {
			t.Errorf("with %d%% stuck, five times the limit took %d times", percent, written)
		}

		var found Recovery
		for _, offset := range slices.Sorted(maps.Keys(disk.entries)) {
			if err := found.Add(Ref{offset, 1}, disk.entries[offset]); err != nil {
				t.Fatal(err)
			}
		}
		recovered := map[lease.ReplicaID]lease.Pos{}
		for _, f := range found.replicas() {
			recovered[f.replica.id] = f.replica.end()
		}
		for _, r := range stuck {
			if recovered[r.id] != r.end() {
				t.Errorf("a start would find %s at %v, not %v", r.tenant.name, recovered[r.id], r.end())
			}
		}
	}
}

func TestTheMarksOfManyIdleTenantsDoNotKeepRewritingEachOther(t *testing.T) {
	s := newScript(t, "a")
	w := s.workers["a"]
	w.log.disk = &sizedDisk{w, map[Offset][]byte{}, w.log.end}
	for i := 0; w.log.end < w.log.limit/8; i++ {
		w.mint(w.tenant(fmt.Sprintf("idle-%050d", i)), 1, "b", lease.Pos{}, nil, 0)
	}
	before := w.log.end
	for range 10 {
		w.log.reclaim(w.replicas)
	}
	if w.log.end > 2*before {
		t.Errorf("with nothing to do, a log of %d bytes grew to %d", before, w.log.end)
	}
}

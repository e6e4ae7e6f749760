package quorum

import (
	"maps"
	"slices"

	"paddock/internal/storage"
)

const (
	pageNames    = 1024
	pageBytes    = 1 << 20
	maxWaiting   = 1 << 16
	askNameTicks = 5
	askPageTicks = 10
	// A page or a name that is late may only be in a queue, and each question adds another copy. So the wait
	// is twice as long after each, up to so many times.
	maxDoublings = 4
)

// An entry is one name's state.
type entry struct {
	Name  string
	State storage.State
}

// A merger is S2. A name is merged once all peers' states for it have been taken in and fsynced:
// on demand, or by the scans that go through each peer's whole table.
type merger struct {
	done    bool // every name is merged
	scans   []scan
	pagers  []pager // for the peers' scans
	names   map[string]*demand
	waiting int // the length of all demands' lists
}

type demand struct {
	heard     peerSet
	merged    bool
	askedAt   uint64
	doublings int // of the wait for its answers
	waiting   []func()
}

type scan struct {
	running     bool
	id, askedAt uint64 // of the page now asked for
	doublings   int    // of the wait for a page
	after       string
	mergedTo    string // names up to here are merged from this peer
	mergedAll   bool
}

// Merged says whether S2 is done for every name, those that don't exist yet included, or is needless.
func (s *Store) Merged() bool { return s.merge.done }

// Scanning says whether the store is still going through a peer's table.
func (s *Store) Scanning(peer int) bool { return s.merge.scans[peer].running }

// Rescan goes through a peer's table from its beginning, to pick up missed writes. Calls don't wait for it.
func (s *Store) Rescan(peer int) { s.startScan(peer) }

// TakeIn merges a state from a peer's log of changes, and says whether there was room for it.
func (s *Store) TakeIn(name string, theirs storage.State) bool {
	if s.cfg.Table.Full() {
		return false
	}
	s.takeIn(name, theirs)
	return true
}

// EndScan hears that a peer's log has brought all that a scan would have (K3).
func (s *Store) EndScan(peer int) {
	sc := &s.merge.scans[peer]
	sc.running = false
	s.disk.afterSync(func() {
		sc.mergedAll = true
		s.finishMerge()
	})
}

// AskAgain repeats the scans' questions now, and those about names soon, for a store whose messages were held back.
func (s *Store) AskAgain() {
	for _, d := range s.merge.names {
		d.doublings = 0
	}
	for p := range s.merge.scans {
		if s.Scanning(p) {
			s.merge.scans[p].doublings = 0
			s.askPage(p)
		}
	}
}

// whenMerged runs run once the store may answer about name. It may also never run it.
func (s *Store) whenMerged(name string, run func()) {
	m := &s.merge
	if m.done || name != "" && !slices.ContainsFunc(m.scans, func(sc scan) bool { return sc.mergedTo < name }) {
		run()
		return
	}
	d := m.names[name]
	switch {
	case d != nil && d.merged:
		run()
		return
	case m.waiting >= maxWaiting:
		return
	case d == nil:
		d = new(demand)
		m.names[name] = d
		s.askName(name, d)
	}
	d.waiting = append(d.waiting, run)
	m.waiting++
}

func (s *Store) askName(name string, d *demand) {
	d.askedAt = s.now
	for p := range s.cfg.Peers {
		if !d.heard.has(p) {
			s.send(p, message{kind: askName, start: s.cfg.Start, name: name})
		}
	}
}

// onAskName, like onAskPage, answers even while this store is merging, and gives what awaits fsync.
func (s *Store) onAskName(p int, m message) {
	s.send(p, message{
		kind: nameReply, start: m.start, name: m.name,
		mapState: s.cfg.Table.Get(storage.SlotMapName), entries: []entry{{m.name, s.cfg.Table.Get(m.name)}},
	})
}

func (s *Store) onNameReply(p int, m message) {
	d := s.merge.names[m.name]
	if d == nil || d.heard.has(p) || s.cfg.Table.Full() {
		return
	}
	s.takeIn(storage.SlotMapName, m.mapState)
	for _, e := range m.entries {
		s.takeIn(e.Name, e.State)
	}
	if d.heard = d.heard.with(p); d.heard.size() == len(s.cfg.Peers) {
		s.disk.afterSync(func() { s.release(d) })
	}
}

func (s *Store) takeIn(name string, theirs storage.State) {
	old := s.cfg.Table.Get(name)
	s.put(name, old, old.Merge(theirs))
}

func (s *Store) release(d *demand) {
	waiting := d.waiting
	d.merged, d.waiting = true, nil
	s.merge.waiting -= len(waiting)
	for _, run := range waiting {
		run()
	}
}

func (s *Store) startScan(p int) {
	sc := &s.merge.scans[p]
	sc.running, sc.after, sc.doublings = true, "", 0
	sc.id++
	s.askPage(p)
}

func (s *Store) askPage(p int) {
	sc := &s.merge.scans[p]
	sc.askedAt = s.now
	s.send(p, message{kind: askPage, start: s.cfg.Start, id: sc.id, name: sc.after})
}

func (s *Store) onAskPage(p int, m message) {
	reply := message{kind: pageReply, start: m.start, id: m.id, mapState: s.cfg.Table.Get(storage.SlotMapName), last: true}
	size, names := 0, s.merge.pagers[p].next(s.now, m.name == "")
	for name, state := range s.cfg.Table.Scan(m.name) {
		if len(reply.entries) == names || size >= names*(pageBytes/pageNames) {
			reply.last = false
			break
		}
		reply.entries = append(reply.entries, entry{name, state})
		size += len(state.Head.Manifest) + len(state.Head.Settings)
	}
	s.send(p, reply)
}

func (s *Store) onPageReply(p int, m message) {
	sc := &s.merge.scans[p]
	if !sc.running || m.id != sc.id || s.cfg.Table.Full() {
		return
	}
	s.takeIn(storage.SlotMapName, m.mapState)
	s.takeInPage(sc.after, m.entries)
	if n := len(m.entries); n > 0 {
		sc.after = m.entries[n-1].Name
	}
	sc.id++
	sc.running = !m.last
	if sc.running {
		s.askPage(p)
	}
	upTo := sc.after
	s.disk.afterSync(func() {
		sc.mergedTo, sc.mergedAll = max(sc.mergedTo, upTo), sc.mergedAll || m.last
		s.finishMerge()
	})
}

// takeInPage merges a sorted page with one pass over the table, which costs a fraction of a Get
// for each name. Where the peer has far fewer names than this store, it gives that up.
func (s *Store) takeInPage(after string, theirs []entry) {
	ours, next, budget := make([]storage.State, len(theirs)), 0, 2*len(theirs)
	for name, state := range s.cfg.Table.Scan(after) {
		for next < len(theirs) && theirs[next].Name < name {
			next++
		}
		if next < len(theirs) && budget == 0 {
			for ; next < len(theirs); next++ {
				ours[next] = s.cfg.Table.Get(theirs[next].Name)
			}
		}
		if next == len(theirs) {
			break
		}
		budget--
		if theirs[next].Name == name {
			ours[next] = state
		}
	}
	for i, e := range theirs {
		s.put(e.Name, ours[i], ours[i].Merge(e.State))
	}
}

func (s *Store) finishMerge() {
	if !slices.ContainsFunc(s.merge.scans, func(sc scan) bool { return !sc.mergedAll }) {
		s.seekSeat()
		s.Trust()
	}
}

// Trust lets the store answer about every name, for its table has all that it ever acknowledged (P5),
// or its group outvotes it if not (V1). Any scans go on.
func (s *Store) Trust() {
	names := s.merge.names
	s.merge.done, s.merge.names = true, nil
	for _, name := range slices.Sorted(maps.Keys(names)) {
		s.release(names[name])
	}
}

func (s *Store) tickMerge() {
	for p, sc := range s.merge.scans {
		if sc.running && s.now >= sc.askedAt+askPageTicks<<sc.doublings {
			s.merge.scans[p].doublings = min(sc.doublings+1, maxDoublings)
			s.askPage(p)
		}
	}
	if s.merge.waiting == 0 || s.now%askNameTicks != 0 {
		return
	}
	var overdue []string
	for name, d := range s.merge.names {
		if !d.merged && s.now >= d.askedAt+askNameTicks<<d.doublings {
			overdue = append(overdue, name)
		}
	}
	slices.Sort(overdue)
	for _, name := range overdue[:min(len(overdue), pageNames)] {
		d := s.merge.names[name]
		d.doublings = min(d.doublings+1, maxDoublings)
		s.askName(name, d)
	}
}

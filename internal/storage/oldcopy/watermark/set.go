package watermark

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// maxDoubted keeps a long outage of a group from putting every worker's mark in doubt.
	maxDoubted = 16
	// longAgo dates what a start finds on its disk. Any mark that a running worker has left is newer.
	longAgo = -10 * 365 * 24 * time.Hour
)

type dated struct {
	Mark
	at time.Duration // storage didn't have it before
}

// A Set is the marks by which one worker knows its storage. Each group of stores can go back by itself, and S3 is one group.
// A copy of a group that lacks any mark lacks the newest, so that is the one that workers spread. It is safe for concurrent use.
type Set struct {
	groupOf func(name string) int

	mu      sync.Mutex
	own     map[int]Mark  // by group, but for the first: the last head that this worker published there
	newest  map[int]dated // of any worker's
	doubted map[Mark]bool // no call goes to their groups until they have been found

	mapSeen  uint64 // the version of the map of slots at the last write
	raiseDue bool
}

// NewSet begins with the marks that the worker's last start left in the first group, if any, and in the others.
func NewSet(groupOf func(name string) int, first Mark, later map[int]Mark) *Set {
	s := &Set{groupOf: groupOf, own: map[int]Mark{}, newest: map[int]dated{}, doubted: map[Mark]bool{}}
	for group, m := range later {
		s.own[group], s.newest[group], s.doubted[m] = m, dated{m, longAgo}, true
	}
	if first.Version.Lease != 0 {
		s.newest[0] = dated{first, longAgo}
	}
	return s
}

// Leave takes a head whose publish, which began at the given time, has succeeded.
func (s *Set) Leave(left Mark, began time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	group := s.groupOf(left.Name)
	if s.offer(group, dated{left, began}); group > 0 {
		s.own[group] = left
	}
}

func (s *Set) offer(group int, d dated) {
	old, known := s.newest[group]
	newer := !known || d.at > old.at
	if old.Name == d.Name { // or one would get younger with each journey
		newer = d.Version.Compare(old.Version) > 0
	}
	if newer {
		s.newest[group] = d
	}
}

// Gossip returns the newest of each group.
func (s *Set) Gossip(now time.Duration) map[int]Aged {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[int]Aged{}
	for group, d := range s.newest {
		all[group] = Aged{d.Mark, now - d.at}
	}
	return all
}

// Hear takes another worker's [Set.Gossip], whose ages were taken no earlier than asOf.
func (s *Set) Hear(gossip map[int]Aged, asOf time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for group, m := range gossip {
		s.offer(group, dated{m.Mark, asOf - m.Age})
	}
}

// Recall takes the [Set.Gossip] that an earlier start saved so long ago, and doubts it. Only its order
// among what other workers recall depends on that time.
func (s *Set) Recall(gossip map[int]Aged, ago time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for group, m := range gossip {
		age := m.Age%longAgo + ago%longAgo // it may have been recalled before
		s.newest[group], s.doubted[m.Mark] = dated{m.Mark, longAgo - max(age, 0)}, true
	}
}

// Newest returns the one that a group must show after any call that something may come to depend on.
func (s *Set) Newest(group int) (_ Mark, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, known := s.newest[group]
	return d.Mark, known && s.groupOf(d.Name) == group // its slot may have moved
}

// Own returns those that the worker has left in the groups after the first.
func (s *Set) Own() map[int]Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.own)
}

// Sought returns all that a full check looks for, besides the workers' enrolments.
func (s *Set) Sought() []Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := maps.Clone(s.doubted)
	for _, m := range s.own {
		all[m] = true
	}
	for group, d := range s.newest {
		if group > 0 {
			all[d.Mark] = true
		}
	}
	return slices.Collect(maps.Keys(all))
}

// NoteWrite takes a write that may have changed a head, under that version of the map of slots. In the first group it makes
// a raise of the worker's enrolment due. A write in a later group is its own mark, but relies on the map, which is in the first.
func (s *Set) NoteWrite(name string, mapVersion uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.raiseDue = s.raiseDue || s.mapSeen != mapVersion || s.groupOf(name) == 0
	s.mapSeen = mapVersion
}

// TakeRaise says whether a raise is due. The caller then makes it, or calls [Set.RaiseFailed].
func (s *Set) TakeRaise() (due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due, s.raiseDue = s.raiseDue, false
	return due
}

// RaiseFailed makes it due again.
func (s *Set) RaiseFailed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.raiseDue = true
}

// Doubt holds up calls to these marks' groups.
func (s *Set) Doubt(these ...Mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range these {
		s.doubted[m] = true
	}
}

// DoubtIfRoom is for a mark that a group's calls can do without, if enough others are in doubt there.
func (s *Set) DoubtIfRoom(m Mark) {
	if s.hasRoom(m) {
		s.Doubt(m)
	}
}

func (s *Set) hasRoom(m Mark) bool { return len(s.Before(s.groupOf(m.Name))) < maxDoubted }

// Found ends the doubt about one.
func (s *Set) Found(m Mark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.doubted, m)
}

// InDoubt returns those that must be found before their groups are called.
func (s *Set) InDoubt() []Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.doubted))
}

// Before returns those of [Set.InDoubt] that are in one group.
func (s *Set) Before(group int) []Mark {
	return slices.DeleteFunc(s.InDoubt(), func(m Mark) bool { return s.groupOf(m.Name) != group })
}

// Borrow returns the marks that other workers have left in later groups, but none of a group that has enough in doubt already.
// Unless all are wanted, it also leaves out the groups that have none in doubt.
func (s *Set) Borrow(from []Report, all bool) (these []Mark) {
	for _, r := range from {
		for _, m := range r.Later {
			if s.hasRoom(m) && (all || len(s.Before(s.groupOf(m.Name))) > 0) {
				these = append(these, m)
			}
		}
	}
	return these
}

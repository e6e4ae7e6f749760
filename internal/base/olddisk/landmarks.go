package olddisk

import (
	"maps"
	"slices"
	"sync"
	"time"

	"paddock/internal/base/fault"
	"paddock/internal/base/lease"
)

const (
	// maxDoubted keeps a long outage of a group from putting every worker's landmark in doubt.
	maxDoubted = 16
	// longAgo dates what a start finds on its disk. Any landmark that a running worker has left is newer.
	longAgo = -10 * 365 * 24 * time.Hour
)

// A Landmark is a head that storage has confirmed. Heads never go back, so storage that shows less is an old copy.
type Landmark struct {
	Name    string        `json:"name"`
	Version lease.Version `json:"version"`
}

// Exposes says whether storage that has this head under the landmark's name has gone back.
func (l Landmark) Exposes(head lease.Head) bool {
	return head.Compare(l.Version) < 0 && !fault.Off(fault.Marks)
}

// An Exposure is the error of storage that lacks a landmark.
type Exposure struct{ Landmark }

func (e Exposure) Error() string {
	return "the storage is an old copy: its head " + e.Name + " has been seen in a later state"
}

// A Rumour is a landmark on its way between workers, whose clocks may differ.
type Rumour struct {
	Landmark
	Age time.Duration `json:"age"`
}

type sighting struct {
	Landmark
	at time.Duration
}

// Landmarks are those by which a worker knows its storage. Each group of stores can go back by itself. A copy that lacks any
// landmark lacks the newest, so workers spread that one. Times are by one monotonic clock. It is safe for concurrent use.
type Landmarks struct {
	groupOf func(name string) int

	mu      sync.Mutex
	own     map[int]Landmark  // by group, but for the first: the last head that this worker published there
	newest  map[int]sighting  // of any worker's
	doubted map[Landmark]bool // no call goes to their groups until they have been found
}

// NewLandmarks begins with those that the worker's last start left in the first group, if any, and in the others.
func NewLandmarks(groupOf func(name string) int, first Landmark, later map[int]Landmark) *Landmarks {
	l := &Landmarks{groupOf: groupOf, own: map[int]Landmark{}, newest: map[int]sighting{}, doubted: map[Landmark]bool{}}
	for group, one := range later {
		l.own[group], l.newest[group], l.doubted[one] = one, sighting{one, longAgo}, true
	}
	if first.Version.Lease != 0 {
		l.newest[0] = sighting{first, longAgo}
	}
	return l
}

// Leave takes a head whose publish, which began at the given time, has succeeded.
func (l *Landmarks) Leave(left Landmark, began time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	group := l.groupOf(left.Name)
	if l.sight(group, sighting{left, began}); group > 0 {
		l.own[group] = left
	}
}

func (l *Landmarks) sight(group int, s sighting) {
	old, known := l.newest[group]
	newer := !known || s.at > old.at
	if old.Name == s.Name { // or one would get younger with each journey
		newer = s.Version.Compare(old.Version) > 0
	}
	if newer {
		l.newest[group] = s
	}
}

// Hear takes another worker's [Landmarks.Rumours].
func (l *Landmarks) Hear(rumours map[int]Rumour, asOf time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for group, r := range rumours {
		l.sight(group, sighting{r.Landmark, asOf - r.Age})
	}
}

// Recall takes the [Landmarks.Rumours] that an earlier start saved so long ago, and doubts them. Only their order
// among those that other workers recall depends on that time.
func (l *Landmarks) Recall(rumours map[int]Rumour, ago time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for group, r := range rumours {
		age := r.Age%longAgo + ago%longAgo // it may have been recalled before
		l.newest[group], l.doubted[r.Landmark] = sighting{r.Landmark, longAgo - max(age, 0)}, true
	}
}

// Rumours returns the newest of each group.
func (l *Landmarks) Rumours(now time.Duration) map[int]Rumour {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := map[int]Rumour{}
	for group, s := range l.newest {
		all[group] = Rumour{s.Landmark, now - s.at}
	}
	return all
}

// Newest returns the one that a group must show after any call that something may come to depend on.
func (l *Landmarks) Newest(group int) (_ Landmark, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, known := l.newest[group]
	return s.Landmark, known && l.groupOf(s.Name) == group // its slot may have moved
}

// Own returns those that the worker has left in the groups after the first.
func (l *Landmarks) Own() map[int]Landmark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.own)
}

// Sought returns all that the worker looks for from time to time.
func (l *Landmarks) Sought() []Landmark {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := maps.Clone(l.doubted)
	for _, one := range l.own {
		all[one] = true
	}
	for group, s := range l.newest {
		if group > 0 {
			all[s.Landmark] = true
		}
	}
	return slices.Collect(maps.Keys(all))
}

// Doubt holds up calls to these landmarks' groups.
func (l *Landmarks) Doubt(these ...Landmark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, one := range these {
		l.doubted[one] = true
	}
}

// Found ends the doubt about one.
func (l *Landmarks) Found(one Landmark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.doubted, one)
}

// InDoubt returns those that must be found before their groups are called.
func (l *Landmarks) InDoubt() []Landmark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.doubted))
}

// Before returns those of [Landmarks.InDoubt] that are in one group.
func (l *Landmarks) Before(group int) []Landmark {
	return slices.DeleteFunc(l.InDoubt(), func(one Landmark) bool { return l.groupOf(one.Name) != group })
}

// HasRoom says whether another worker's landmark is worth doubting, given how many of its group are in doubt already.
func (l *Landmarks) HasRoom(one Landmark) bool {
	return len(l.Before(l.groupOf(one.Name))) < maxDoubted
}

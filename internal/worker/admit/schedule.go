package admit

import (
	"cmp"
	"slices"
	"time"
)

// allotments is how long a job keeps its place at each level. Then it goes to the back of the next
// level, or of the last one again. So a short job soon ends whatever waits, and long ones end one
// after another instead of all at the last moment.
var allotments = [...]time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second}

const levels = len(allotments)

// maxTenantsPerSlot bounds the tenants with jobs beyond the first level.
const maxTenantsPerSlot = 128

// maxLead bounds how far a tenant is ahead of an equal share, or behind it. One that had idle slots to
// itself, or too few jobs to take its share, so neither owes nor is owed much.
const maxLead = 4 * time.Second

// longLead is the lead from which a tenant's jobs pass those of the last level only in their first allotment.
const longLead = 3 * time.Second

// longWait is how much an equal share gains, at most, from one of a tenant's allotments at the last level to
// when the next is due. Its jobs at the other levels can't put that off, whatever they take.
const longWait = time.Second

// The last level is crowded once more than crowdPerSlot tenants for each slot wait there, and until those have all begun or left. A round of their allotments
// would then take half of a request's time, and equal shares would have all of them refused half-way.
const crowdPerSlot = 4

// A schedule says which jobs have the slots. The levels take turns, a quantum each. Within a level
// the tenants take turns, an allotment each. But the last level makes up for the others, and for tenants
// with many jobs: it runs the allotment that would end first if all had had equal shares.
// While that level is crowded, its jobs run in order instead, and each to its end.
type schedule struct {
	slots   int
	holders []*job
	spared  []*job // see [schedule.hurry]
	starved []*job // of the last level, which wait for memory
	begun   uint64 // how many allotments of that level have
	levels  [levels]level
	last    int // the level that was served last
	waiting int
	tenants int           // with jobs beyond the first level
	equal   time.Duration // what one of those would have had with an equal share, if it had always been there

	crowd int            // waiting jobs that have found the last level crowded
	kinds map[uint64]int // how many jobs at the last level have each [Task.Kind]

	shortNext bool // a spared job has just had the only slot
}

type level struct {
	resuming []*job   // in the middle of their allotments
	turns    []*Share // next first
}

// A job is a task that has outrun its free time.
type job struct {
	share   *Share
	serial  uint64 // of its allotment among those that have begun at the last level
	kind    uint64
	timed   bool // it will be refused if it waits too long
	level   int
	left    time.Duration // of its allotment
	begun   bool          // on that allotment
	under   bool          // it has had a slot at the last level, so much is lost if it is refused
	inCrowd bool          // it counts in [schedule.crowd]
	moved   bool          // it got its slot since the last call of evictStuck
	late    bool          // it is spared, and waits past its time

	granted chan struct{}
}

// hurry is for a job that has waited as long as it may, and says whether that gets the next slot. If all such were refused,
// jobs that are too many to end in time would never end. So it spares some, of different tenants, which wait no more until they end or pause.
// Half of the slots stay for the others. A lone slot goes in turn to its spared job and to those of the first levels.
func (s *schedule) hurry(j *job) bool {
	if !slices.Contains(s.spared, j) {
		if len(s.spared) == max(s.slots/2, 1) || slices.ContainsFunc(s.spared, func(other *job) bool { return other.share == j.share }) {
			return false
		}
		s.spared = append(s.spared, j)
	}
	j.late = true
	return true
}

// charge counts time that j has run. It fails if j needs the next level, and is refused there.
func (s *schedule) charge(j *job, ran time.Duration, refusable bool) bool {
	j.left -= ran
	if j.share.long > 0 {
		s.equal += ran / time.Duration(s.tenants)
		j.share.had = s.had(j.share) + ran
	}
	if j.left > 0 {
		return true
	}
	if j.level == 0 {
		if j.share.long == 0 {
			if refusable && s.tenants >= maxTenantsPerSlot*s.slots {
				return false
			}
			s.tenants++
			j.share.had, j.share.began = s.equal, s.equal
		}
		j.share.long++
	}
	if j.level < levels-1 {
		s.raise(j)
	} else {
		j.left, j.begun = allotments[j.level], j.timed && s.crowded()
	}
	return true
}

func (s *schedule) crowded() bool { return s.crowd > 0 }

// raise puts a job that isn't waiting on the next level.
func (s *schedule) raise(j *job) {
	j.level++
	j.left, j.begun = allotments[j.level], false
	if j.level == levels-1 && j.kind != 0 {
		s.kinds[j.kind]++
	}
}

// skips says whether a job should go without its middle allotment. So many of its kind have outrun theirs that it would too,
// and then wait behind them, perhaps in vain.
func (s *schedule) skips(j *job) bool {
	return j.level == levels-2 && !j.begun && s.kinds[j.kind] > crowdPerSlot*s.slots
}

// end forgets a job that neither waits nor has a slot.
func (s *schedule) end(j *job) {
	remove(&s.spared, j)
	if j.level == 0 {
		return
	}
	if j.level == levels-1 && j.kind != 0 {
		if s.kinds[j.kind]--; s.kinds[j.kind] == 0 {
			delete(s.kinds, j.kind)
		}
	}
	j.share.long--
	if j.share.long == 0 {
		s.tenants--
	}
}

func (s *schedule) enqueue(j *job) {
	l, own := &s.levels[j.level], &j.share.waiting[j.level]
	s.waiting++
	j.share.queued++
	j.late = slices.Contains(s.spared, j)
	if j.begun {
		l.resuming = append(l.resuming, j)
		return
	}
	*own = append(*own, j)
	if len(*own) == 1 {
		l.turns = append(l.turns, j.share)
	}
	if front := crowdPerSlot * s.slots; j.level == levels-1 && len(l.turns) > front {
		s.joinCrowd(j)
		for _, share := range l.turns[:front] {
			s.joinCrowd(share.waiting[j.level][0])
		}
	}
}

func (s *schedule) joinCrowd(j *job) {
	if !j.inCrowd {
		j.inCrowd = true
		s.crowd++
	}
}

// dequeue says whether j was still waiting.
func (s *schedule) dequeue(j *job) bool {
	l, own := &s.levels[j.level], &j.share.waiting[j.level]
	if !remove(&l.resuming, j) {
		if !remove(own, j) {
			return false
		}
		if len(*own) == 0 {
			remove(&l.turns, j.share)
		}
	}
	if j.inCrowd {
		j.inCrowd = false
		s.crowd--
	}
	s.waiting--
	j.share.queued--
	j.late = false
	return true
}

// release takes back j's slot, and says whether it had one.
func (s *schedule) release(j *job) bool { return remove(&s.holders, j) }

// grant deals out the free slots.
func (s *schedule) grant(wake func(*job)) {
	for idle := 0; idle < levels && s.waiting > 0 && len(s.holders) < s.slots; idle++ {
		s.last = (s.last + 1) % levels
		if j := s.next(s.last); j != nil && s.skips(j) {
			s.dequeue(j)
			s.raise(j)
			s.enqueue(j)
			idle = -1
		} else if j != nil {
			s.shortNext = j.late && s.slots == 1
			s.dequeue(j)
			if !j.begun && remove(&s.levels[j.level].turns, j.share) {
				s.levels[j.level].turns = append(s.levels[j.level].turns, j.share)
			}
			if !j.begun && j.level == levels-1 {
				s.begun++
				j.share.began, j.under, j.serial = s.equal, true, s.begun
			}
			j.begun, j.moved, s.holders = true, true, append(s.holders, j)
			wake(j)
			idle = -1
		}
	}
}

func (s *schedule) had(share *Share) time.Duration {
	return min(max(share.had, s.equal-maxLead), s.equal+maxLead)
}

// firstDue returns the job of the last level that is to run, if any waits.
func (s *schedule) firstDue() (first *job) {
	var soonest time.Duration
	consider := func(j *job) {
		if due := min(s.had(j.share), j.share.began+longWait) + j.left; first == nil || due < soonest {
			first, soonest = j, due
		}
	}
	l := &s.levels[levels-1]
	for _, j := range l.resuming {
		consider(j)
	}
	for _, share := range l.turns {
		consider(share.waiting[levels-1][0])
	}
	return first
}

// firstInOrder returns the job of a crowd that is to run, if any is. While those that have begun wait for memory,
// more would only take it from them. But one runs anyway, since it may hold what they wait for.
func (s *schedule) firstInOrder() *job {
	l, running := &s.levels[levels-1], 0
	if len(l.resuming) > 0 {
		return slices.MinFunc(l.resuming, func(a, b *job) int { return cmp.Compare(a.serial, b.serial) })
	}
	for _, j := range s.holders {
		if j.level == levels-1 {
			running++
		}
	}
	if running > 0 && running+len(s.starved) >= s.slots {
		return nil
	}
	return l.turns[0].waiting[levels-1][0]
}

func (s *schedule) next(level int) *job {
	if i := slices.IndexFunc(s.spared, func(j *job) bool { return j.late }); i >= 0 && (!s.shortNext || level == levels-1) {
		return s.spared[i]
	}
	switch l := &s.levels[level]; {
	case level == levels-1 && !s.crowded():
		return s.firstDue()
	case level == levels-1:
		return s.firstInOrder()
	case len(l.resuming) > 0:
		return l.resuming[0]
	}
	last := &s.levels[levels-1]
	for _, share := range s.levels[level].turns {
		if level == 0 || share.had-s.equal < longLead || len(last.resuming)+len(last.turns) == 0 {
			return share.waiting[level][0]
		}
	}
	return nil
}

// evictStuck takes the slots of the jobs that have kept theirs since its last call. They are inside
// one call that can't be interrupted, and go on without. A tenant that holds up only itself keeps them.
func (s *schedule) evictStuck() {
	s.holders = slices.DeleteFunc(s.holders, func(j *job) bool { return !j.moved && s.waiting > j.share.queued })
	for _, j := range s.holders {
		j.moved = false
	}
}

func remove[T comparable](list *[]T, item T) (found bool) {
	at := slices.Index(*list, item)
	if at >= 0 {
		*list = slices.Delete(*list, at, at+1)
	}
	return at >= 0
}

package admit

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// usualTarget is how long the median commit may wait for its standby and the disks. That is enough for
	// full batches, and short enough that no probe or heartbeat in the same queues is late.
	usualTarget = 150 * time.Millisecond
	// Where commits always take longer, the target is baseFactor times the lowest delay of the last one
	// or two basePeriods. No delay beyond longestDelay is taken as given.
	baseFactor   = 1.5
	basePeriod   = 15 * time.Second
	longestDelay = 500 * time.Millisecond

	// A round lasts as long as a commit, so that it shows what the round before has done. It is cut short of
	// shortestRound once a whole limit of commits has ended.
	shortestRound = 25 * time.Millisecond
	fewestSamples = 5

	leastLimit = 8
	// A flood has to earn its places, since the delay shows its queue only later. Beyond restingLimit, the limit is at most
	// twice what was in use, and twice what the rate of commits would get through within the target.
	restingLimit = 32

	// overloadLasts is how long after a cut the rate of commits is still no calm one.
	overloadLasts = 2 * time.Second
	// rateMemory is about how long the rate of commits in calm times is averaged over.
	rateMemory = 5 * time.Second
	// A delay that outlasts trialRounds at trialShare of that rate is no queue of this worker's making.
	// The worker then goes back to restoredShare of it, and tries again at each multiple of trialEvery.
	trialRounds               = 3
	trialShare, restoredShare = 0.5, 1.5
	trialEvery                = 10 * time.Second
)

// A delayLaw says how many requests may be under way, by how long commits wait for their standby and the disks.
// That wait shows every queue that overload builds, in whichever machine or network it stands. It leaves
// out what a request waits for by itself: its SQL, its write turn, a failover.
//
// Times are since the Unix epoch, so that workers that share a queue make their trials together.
type delayLaw struct {
	most, limit float64
	delay       time.Duration // the median of the last round
	cutAt       time.Duration // when that was last over the target

	round

	lowest   [2]time.Duration // delay in this basePeriod and the one before; 0 if there was none
	rate     float64          // of commits a second, in calm times
	trial    int              // the rounds at trialShare so far
	restored float64          // the least limit since a trial failed; 0 if none has
}

// A round collects commits' waits. Any goroutine may add to it. A sample that crosses its end counts for the next.
type round struct {
	began, length, full atomic.Int64 // its start, and the last round's delay and limit
	count               atomic.Int64
	samples             [63]atomic.Int64
}

func (r *round) add(wait time.Duration) {
	r.samples[(r.count.Add(1)-1)%int64(len(r.samples))].Store(int64(wait))
}

// isOver says whether a commit that has just waited so long ends the round.
func (r *round) isOver(wait, now time.Duration) bool {
	count, length := r.count.Load(), now-time.Duration(r.began.Load())
	return count >= fewestSamples && length >= min(time.Duration(r.length.Load()), 2*wait) && (length >= shortestRound || count >= r.full.Load())
}

func (l *delayLaw) beginRound(now time.Duration) {
	l.count.Store(0)
	l.began.Store(int64(now))
	l.length.Store(int64(l.delay))
	l.full.Store(int64(l.limit))
}

// crossed says whether a multiple of period has passed in this round.
func (r *round) crossed(period, now time.Duration) bool {
	return now/period != time.Duration(r.began.Load())/period
}

// forget drops what an earlier delay has led to.
func (l *delayLaw) forget() {
	l.limit, l.delay = max(l.limit, min(restingLimit, l.most)), 0
	l.length.Store(0)
}

// endRound sets the limit, given the most requests that were under way in the round.
func (l *delayLaw) endRound(busiest float64, now time.Duration) {
	var room [len(l.samples)]time.Duration
	count := int(l.count.Load())
	samples := room[:min(count, len(room))]
	for i := range samples {
		samples[i] = time.Duration(l.samples[i].Load())
	}
	slices.Sort(samples)
	l.delay = max(samples[len(samples)/2], 1)
	l.noteLowest(now)

	step := math.Sqrt(float64(l.target()) / float64(l.delay)) // half of the way, as others share the queue
	if step >= 1 {
		length := max(now-time.Duration(l.began.Load()), 1).Seconds()
		rate := float64(count) / length
		calmRate := rate
		if now-l.cutAt < overloadLasts {
			calmRate = 0 // the worker is at its limit, so a longer delay will be overload too
		}
		l.rate += (calmRate - l.rate) * min(length/rateMemory.Seconds(), 1)
		earned := 2 * min(busiest, rate*l.target().Seconds())
		l.limit, l.trial, l.restored = min(l.limit*step+1, max(earned, restingLimit)), 0, 0
	} else {
		l.cut(min(l.limit, busiest)*step, now)
	}
	l.limit = min(max(l.limit, leastLimit), l.most)
	l.beginRound(now)
}

// cut lowers the limit to wanted, as long as that may shorten the delay.
func (l *delayLaw) cut(wanted float64, now time.Duration) {
	if l.crossed(trialEvery, now) && l.restored > 0 {
		l.trial, l.restored = 0, 0
	}
	l.cutAt = now
	usual := l.rate * min(l.delay, longestDelay).Seconds() // under way, at that rate and this delay
	if l.trial == trialRounds && l.restored == 0 {
		l.restored = restoredShare * usual
	}
	switch {
	case l.restored > 0:
		l.limit = l.restored
	case wanted <= trialShare*usual:
		l.limit, l.trial = trialShare*usual, l.trial+1
	default:
		l.limit = wanted
	}
}

func (l *delayLaw) noteLowest(now time.Duration) {
	if l.crossed(basePeriod, now) {
		l.lowest = [2]time.Duration{0, l.lowest[0]}
	}
	if l.lowest[0] == 0 || l.delay < l.lowest[0] {
		l.lowest[0] = l.delay
	}
}

func (l *delayLaw) target() time.Duration {
	base := min(l.lowest[0], longestDelay)
	if l.lowest[1] > 0 {
		base = min(base, l.lowest[1])
	}
	return max(usualTarget, time.Duration(baseFactor*float64(base)))
}

package health

import (
	"fmt"
	"math/bits"
	"time"
)

// A wait is slow if it is both so many times the typical one, and so much longer.
const (
	slowFactor = 3
	slowExcess = 2 * time.Millisecond
	slowLoss   = 0.01
)

// A node is slow once so many of its last few windows were. One that is out has relapsed after fewer.
const (
	windows      = 5
	slowWindows  = 4
	relapseAfter = 3
)

// A node that is out must be well for this long. That is longer if it was let back in only lately.
const (
	firstProbation  = 40 * time.Second
	secondProbation = 80 * time.Second
	lately          = 10 * time.Minute
)

// Shares of a node's cores.
const (
	strained = 0.8 // it is slow from its own load
	busy     = 0.6 // if the typical node is, there is no room for another's tenants
)

// A Finding says that a node waits far longer for a resource than its peers do.
type Finding struct {
	Resource Resource
	Why      string // in words for an operator; empty if nothing was found
}

// A Judge decides whether its own node is slow, by comparing it with its peers.
type Judge struct {
	// Probation keeps the node slow until it has been well for a while. That is for a node whose work
	// is dear to move.
	Probation bool

	recent  uint8   // a bit for each of the last windows, set if it was slow
	latest  Finding // of the last such window
	slow    bool
	term    time.Duration // if slow, how long it must be well
	wellAt  time.Duration // and when that would be over
	waryEnd time.Duration // until when another eviction counts as a second one
}

// Observe takes one window's vitals, and returns the verdict.
func (j *Judge) Observe(own, typical Vitals, now time.Duration) Finding {
	j.recent = j.recent << 1 & (1<<windows - 1)
	if f := diagnose(own, typical); f.Why != "" {
		j.recent, j.latest = j.recent|1, f
	}
	switch count := bits.OnesCount8(j.recent); {
	case count >= slowWindows || j.slow && count >= relapseAfter:
		if !j.slow {
			j.slow, j.term = true, j.probation(now)
		}
		j.wellAt = now + j.term
	case j.slow && now >= j.wellAt:
		j.slow, j.waryEnd = false, now+lately
	}
	if !j.slow {
		return Finding{}
	}
	return j.latest
}

func (j *Judge) probation(now time.Duration) time.Duration {
	switch {
	case !j.Probation:
		return 0
	case now < j.waryEnd:
		return secondProbation
	default:
		return firstProbation
	}
}

// Typical returns the median of each figure, over the nodes that have it.
func Typical(nodes []Vitals) (typical Vitals) {
	if len(nodes) < 2 {
		return typical // of two nodes that differ, either may be the odd one
	}
	for _, r := range Resources {
		var measured []time.Duration
		for _, v := range nodes {
			if v.Wait[r] > 0 {
				measured = append(measured, v.Wait[r])
			}
		}
		typical.Wait[r] = median(measured)
	}
	for i, rate := range typical.rates() {
		var all []float64
		for _, v := range nodes {
			all = append(all, *v.rates()[i])
		}
		*rate = median(all)
	}
	return typical
}

// Exceeds says whether a wait is slow beside the typical one, if both are known.
func Exceeds(wait, typical time.Duration) bool {
	return typical > 0 && wait > max(slowFactor*typical, typical+slowExcess)
}

// diagnose judges one window. A node that asks far more of a resource than its peers do is to blame
// for its waits itself: its tenants would only slow down the next one.
func diagnose(own, typical Vitals) Finding {
	const heavyTraffic = 16 << 20 // bytes a second
	if typical.Cores > busy || own.Cores > min(strained, 1.5*typical.Cores+0.2) {
		return Finding{} // and with the CPU short, every other wait is longer too
	}
	saturated := own.Syncs*own.Wait[Disk].Seconds() > 0.5
	overused := [resources]bool{
		Disk:  own.DiskBytes > 2*typical.DiskBytes+heavyTraffic || saturated && own.Syncs > 1.5*typical.Syncs,
		Links: own.NetBytes > 2*typical.NetBytes+heavyTraffic,
	}
	what := [resources]string{CPU: "it waits %v for a core", Disk: "its fsyncs take %v", Links: "its round trips take %v"}
	for _, r := range Resources {
		if !overused[r] && Exceeds(own.Wait[r], typical.Wait[r]) {
			const step = 100 * time.Microsecond
			return Finding{r, fmt.Sprintf(what[r]+", against %v on its peers", own.Wait[r].Round(step), typical.Wait[r].Round(step))}
		}
	}
	if !overused[Links] && typical.Wait[Links] > 0 && own.Loss > slowFactor*typical.Loss+slowLoss {
		return Finding{Links, fmt.Sprintf("it loses %.1f%% of its packets, against %.1f%% on its peers", 100*own.Loss, 100*typical.Loss)}
	}
	return Finding{}
}

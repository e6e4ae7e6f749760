package health

import (
	"fmt"
	"math/bits"
	"strings"
	"time"
)

// A wait is slow if it is both so many times the typical one, and so much longer.
const (
	slowFactor = 3
	slowExcess = 3 * time.Millisecond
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
	secondProbation = 70 * time.Second
	lately          = 10 * time.Minute
)

// Shares of a node's cores.
const (
	strained = 0.8 // it is slow from its own load
	busy     = 0.6 // if the typical node is, there is no room for another's tenants
)

// A Judge decides whether its own node is slow, by comparing it with its peers.
type Judge struct {
	// Probation keeps the node slow until it has been well for a while. That is for a node whose work
	// is dear to move.
	Probation bool

	recent  uint8  // a bit for each of the last windows, set if it was slow
	latest  string // why the last such window was, before the verdict
	slow    bool
	term    time.Duration // if slow, how long it must be well
	wellAt  time.Duration // if slow, when that term would be over
	waryEnd time.Duration // until when another eviction counts as a second one
}

// Observe takes one window's vitals, and returns why the node is slow, in words for an operator, or "".
func (j *Judge) Observe(own, typical Vitals, now time.Duration) string {
	j.recent = j.recent << 1 & (1<<windows - 1)
	var excused [resources]bool
	if j.slow {
		// It has no tenants to excuse it, and must be well by a margin.
		for r := range own.Wait {
			own.Wait[r] += own.Wait[r] / 4
		}
	} else {
		excused = selfInflicted(own, typical)
	}
	if why := diagnose(own, typical, excused); why != "" {
		j.recent |= 1
		if !j.slow {
			j.latest = why
		}
	}
	switch count := bits.OnesCount8(j.recent); {
	case count >= slowWindows || j.slow && count >= relapseAfter:
		if !j.slow {
			j.slow, j.term = true, j.probation(now)
		}
		j.wellAt = now + j.term
	case j.slow && now >= j.wellAt && j.recent&0b11 == 0:
		j.slow, j.waryEnd = false, now+lately
	}
	if !j.slow {
		return ""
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

// exceeds says whether a wait is slow beside the typical one, if both are known.
func exceeds(wait, typical time.Duration) bool {
	return typical > 0 && wait > max(slowFactor*typical, typical+slowExcess)
}

// selfInflicted says for which resources a node asks far more than its peers do. It is to blame for
// those waits itself, and its tenants would only slow down the next node.
func selfInflicted(own, typical Vitals) [resources]bool {
	const heavyTraffic = 16 << 20 // bytes a second
	if own.Cores > min(strained, 1.5*typical.Cores+0.2) {
		return [resources]bool{true, true, true} // with the CPU short, every wait is longer
	}
	saturated := own.Syncs*own.Wait[Disk].Seconds() > 0.5
	return [resources]bool{
		Disk:  own.DiskBytes > 2*typical.DiskBytes+heavyTraffic || saturated && own.Syncs > 1.5*typical.Syncs,
		Links: own.NetBytes > 2*typical.NetBytes+heavyTraffic,
	}
}

// diagnose says why a node was slow in one window, if it was.
func diagnose(own, typical Vitals, excused [resources]bool) string {
	if typical.Cores > busy {
		return ""
	}
	var symptoms []string
	slow := false
	what := [resources]string{CPU: "its waits for a core", Disk: "its fsyncs", Links: "its round trips"}
	for _, r := range Resources {
		over := !excused[r] && exceeds(own.Wait[r], typical.Wait[r])
		slow = slow || over
		// A machine that loses its CPU shows that most in its fsyncs, which wait for it several times.
		if over || r == CPU && typical.Wait[r] > 0 && own.Wait[r] > 2*typical.Wait[r] {
			const step = 10 * time.Microsecond
			symptoms = append(symptoms, fmt.Sprintf("%s take %v against its peers' %v", what[r], own.Wait[r].Round(step), typical.Wait[r].Round(step)))
		}
	}
	if !excused[Links] && typical.Wait[Links] > 0 && own.Loss > slowFactor*typical.Loss+slowLoss {
		slow, symptoms = true, append(symptoms, fmt.Sprintf("it loses %.1f%% of its packets against its peers' %.1f%%", 100*own.Loss, 100*typical.Loss))
	}
	if !slow {
		return ""
	}
	return strings.Join(symptoms, "; ")
}

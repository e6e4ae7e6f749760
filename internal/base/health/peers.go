package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// A node is slow if a commit waits slowFactor times as long there as at most of its peers, and slowExcess more.
	slowFactor = 2
	slowExcess = 3 * time.Millisecond
	slowLoss   = 0.01

	// A node crawls if a commit waits crawlFactor times as long there as at most of its peers, and crawlExcess more.
	crawlFactor = 10
	crawlExcess = 40 * time.Millisecond
	// stallTrip is a round trip with which no interactive transaction gets far.
	stallTrip = 2 * longestSample
	// negligible is a share of extra work that even a busy fleet takes from a machine that crawls.
	negligible = 0.02

	// wakeUps is how many waits for a core an fsync or a round trip may need.
	wakeUps = 4
	// strained is the share of a machine's cores from which its waits grow steeply with its load.
	strained = 0.8
)

// Peers sums up the vitals of the nodes that one is compared with.
type Peers struct {
	Typical Vitals // the median of each figure
	Upper   Vitals // and its upper quartile
	// Extra is how much more work each would have without this node's failure domain, as a share of its own.
	Extra float64
	// Noisy says that several other machines have lately been slow for a while, as when their hosts are overbooked.
	Noisy bool
}

// Summarize leaves out up to a third of the nodes, if so many crawl that the upper quartile does. Otherwise they would
// excuse each other, and all stay at work. The rest then count as busy with their work too.
func Summarize(nodes []Vitals) Peers {
	p := summarize(nodes)
	crawls := func(v Vitals) bool {
		v.Wait[Links] = 0 // the other end may be to blame
		return Peers{Upper: p.Typical}.crawls(v)
	}
	if !crawls(p.Upper) {
		return p
	}
	if rest := slices.DeleteFunc(slices.Clone(nodes), crawls); 3*len(rest) >= 2*len(nodes) {
		p = summarize(rest)
		p.Upper.Busy *= float64(len(nodes)) / float64(len(rest))
	}
	return p
}

// summarize takes each figure over the nodes that have it.
func summarize(nodes []Vitals) (p Peers) {
	if len(nodes) < 2 {
		return p // of two nodes that differ, either may be the odd one
	}
	for _, r := range Resources {
		measured := make([]time.Duration, 0, len(nodes))
		for _, v := range nodes {
			if v.Wait[r] > 0 {
				measured = append(measured, v.Wait[r])
			}
		}
		p.Typical.Wait[r], p.Upper.Wait[r] = medianAndUpper(measured)
	}
	typical, upper := p.Typical.rates(), p.Upper.rates()
	all := make([]float64, len(nodes))
	for i := range typical {
		for j := range nodes {
			all[j] = *nodes[j].rates()[i]
		}
		*typical[i], *upper[i] = medianAndUpper(all)
	}
	return p
}

// medianAndUpper returns the lower median, so that of two nodes one slow one doesn't make it, and the upper quartile.
func medianAndUpper[T cmp.Ordered](values []T) (median, upper T) {
	if len(values) == 0 {
		return median, upper
	}
	slices.Sort(values)
	return values[(len(values)-1)/2], values[(3*len(values)-1)/4]
}

// canSpare says whether the fleet would be better off without a slow node. It is if the peers could take the node's tenants,
// and not turn slow themselves. One that crawls is no loss, unless that is for working as hard as its machine can.
func (p Peers) canSpare(v Vitals) bool {
	var diskAlone Vitals
	diskAlone.Wait[Disk] = v.Wait[Disk] - wakeUps*v.Wait[CPU]
	overworked := v.Busy > strained && v.Cores > p.Typical.Cores/2 && !p.crawls(diskAlone)
	return p.Upper.Busy*(1+p.Extra) <= strained || p.crawls(v) && (!overworked || p.Extra > 0 && p.Extra < negligible)
}

// stalls says whether the node crawls, and is that late in answering at all.
func (p Peers) stalls(v Vitals) bool { return v.Wait[Links] >= stallTrip && p.crawls(v) }

func (p Peers) crawls(own Vitals) bool {
	upper := p.Upper.commitWait()
	return upper > 0 && own.commitWait() > crawlFactor*upper+crawlExcess
}

// excuse returns the node's vitals without the waits that it brought on itself, by asking far more of
// its machine than its peers do. Its tenants would only slow down the next node.
func (p Peers) excuse(own Vitals) Vitals {
	const heavyWork = 0.2 // cores
	if own.Busy > strained && own.Cores > 1.2*p.Typical.Cores {
		return Vitals{}
	}
	saturated := own.Syncs*own.Wait[Disk].Seconds() > 0.5
	if own.DiskBytes > 2*p.Typical.DiskBytes+heavyTraffic || saturated && own.Syncs > 1.5*p.Typical.Syncs {
		own.Wait[Disk] = 0
	}
	if own.fillsLinks(p.Typical) {
		own.Wait[Links], own.Loss = 0, 0
	}
	if own.Cores > 1.5*p.Typical.Cores+heavyWork {
		own.Wait[Disk] -= wakeUps * own.Wait[CPU]
		own.Wait[Links] -= wakeUps * own.Wait[CPU]
		own.Wait[CPU] = 0
	}
	return own
}

// severities say how slow a node was in one window: 0 is like its typical peer, and 1 is the limit.
type severities struct {
	wait [resources]float64 // these add up, as a commit waits for all
	loss float64
}

func (s severities) waits() float64 { return s.wait[CPU] + s.wait[Disk] + s.wait[Links] }

func (s severities) worst() float64 { return max(s.waits(), s.loss) }

// compare sets the limits clear of the peers' spread, or a move would gain the tenants little.
func (p Peers) compare(own Vitals) (s severities) {
	upper := p.Upper.commitWait()
	leeway := max(slowFactor*upper, upper+slowExcess) - p.Typical.commitWait()
	for _, r := range Resources {
		if typical := p.Typical.Wait[r]; typical > 0 {
			s.wait[r] = float64(max(own.Wait[r]-typical, 0)) / float64(leeway)
		}
	}
	if p.Typical.Wait[Links] > 0 {
		s.loss = (own.Loss - p.Typical.Loss) / (max(3*p.Typical.Loss, p.Upper.Loss+slowLoss) - p.Typical.Loss)
	}
	return s
}

// shortOfCPU says whether a slow node's cores are suspect. A machine that loses them shows that most in
// its fsyncs, which wait for a core several times.
func (p Peers) shortOfCPU(own Vitals) bool {
	return p.Typical.Wait[CPU] > 0 && own.Wait[CPU] > 2*p.Typical.Wait[CPU]
}

// describe lists a slow node's symptoms for an operator.
func (p Peers) describe(own Vitals, s severities) string {
	var symptoms []string
	what := [resources]string{CPU: "its waits for a core", Disk: "its fsyncs", Links: "its round trips"}
	for _, r := range Resources {
		if s.wait[r] > max(s.waits(), 1)/4 || r == CPU && p.shortOfCPU(own) {
			const step = 10 * time.Microsecond
			symptoms = append(symptoms, fmt.Sprintf("%s take %v against its peers' %v", what[r], own.Wait[r].Round(step), p.Typical.Wait[r].Round(step)))
		}
	}
	if s.loss > 1 {
		symptoms = append(symptoms, fmt.Sprintf("it loses %.1f%% of its packets against its peers' %.1f%%", 100*own.Loss, 100*p.Typical.Loss))
	}
	return strings.Join(symptoms, "; ")
}

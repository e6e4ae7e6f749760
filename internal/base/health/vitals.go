package health

import (
	"math"
	"time"

	"paddock/internal/base/wire"
)

// A Resource is something that a commit waits for.
type Resource int

// The resources.
const (
	CPU   Resource = iota // a goroutine that is due waits for a core
	Disk                  // a write waits for its fsync
	Links                 // a message waits for its answer

	resources
)

// Resources lists them all.
var Resources = [resources]Resource{CPU, Disk, Links}

func (r Resource) String() string { return [...]string{"cpu", "disk", "links"}[r] }

// Vitals are what a node has measured of itself over one [Window].
type Vitals struct {
	Unable bool // it runs, but can't do its job. This alone is told at once

	Wait [resources]time.Duration // 0 where there was too little to measure
	Loss float64                  // the share of its packets that it had to send again
	// Busy is the share of its machine's cores in use, or of those that it may use if that is more.
	// Queues don't count, since a slow worker's victims have those too.
	Busy float64

	// What it asked of the resources.
	Cores               float64 // that it kept busy
	Syncs               float64 // a second
	DiskBytes, NetBytes float64 // a second
}

// commitWait is about what a commit waits for in all.
func (v Vitals) commitWait() time.Duration { return v.Wait[CPU] + v.Wait[Disk] + v.Wait[Links] }

// FullCores is the [Vitals.Busy] from which a machine has no time to spare. A node there is starved if it gets under starvedShare
// of its cores. That is a little more than the least with which the balancer relieves it, so that neither leaves it to the other.
const FullCores, starvedShare = 0.9, 0.25

// CoreWait returns a sample of the wait for a core, on a node that may use so many, and whose last vitals are v. That is how late a timer
// was, since a queue of requests is usually of the node's own making. On a starved node it isn't, and a timer goes ahead of it.
func (v Vitals) CoreWait(timerLate, requestsBehind time.Duration, cores int) time.Duration {
	if v.Busy >= FullCores && v.Cores < starvedShare*float64(cores) {
		return max(timerLate, requestsBehind)
	}
	return timerLate
}

// heavyTraffic is so many bytes a second more than others that a node may have slowed its own disk or links.
const heavyTraffic = 16 << 20

// fillsLinks says whether the node has so much more traffic than another that it may be to blame for its slow links.
func (v Vitals) fillsLinks(other Vitals) bool {
	return v.NetBytes > 2*other.NetBytes+heavyTraffic
}

func (v *Vitals) rates() [6]*float64 {
	return [...]*float64{&v.Loss, &v.Busy, &v.Cores, &v.Syncs, &v.DiskBytes, &v.NetBytes}
}

// Append encodes the vitals onto b.
func (v Vitals) Append(b []byte) []byte {
	b = wire.Bool(b, v.Unable)
	for _, wait := range v.Wait {
		b = wire.Int(b, wait)
	}
	for _, rate := range v.rates() {
		b = wire.Uint(b, math.Float32bits(float32(*rate)))
	}
	return b
}

// ReadVitals decodes what [Vitals.Append] wrote.
func ReadVitals(b []byte) (v Vitals, _ error) {
	r := wire.NewReader(b)
	v.Unable = r.Bool()
	for i := range v.Wait {
		v.Wait[i] = time.Duration(r.Int())
	}
	for _, rate := range v.rates() {
		*rate = float64(math.Float32frombits(uint32(r.Uint())))
	}
	return v, r.Close()
}

// longestSample keeps one stall from speaking for a whole window, unless such stalls fill half of it.
const longestSample = 100 * time.Millisecond

// waits sums up samples as their root mean square. That follows the tail, which is what sets a p99,
// far better than the mean, and needs no histogram.
type waits struct {
	count   int
	squares float64

	long      int // the samples over longestSample
	longTotal time.Duration
}

func (w *waits) add(wait time.Duration) {
	sample := float64(min(wait, longestSample))
	w.count, w.squares = w.count+1, w.squares+sample*sample
	if wait > longestSample {
		w.long, w.longTotal = w.long+1, w.longTotal+min(wait, Window)
	}
}

// enough says whether there are so many samples, or they are few for being so long.
func (w *waits) enough(least int) bool { return w.count >= least || w.longTotal >= Window/2 }

// take returns the figure, and starts afresh. It is 0 without enough samples.
func (w *waits) take(least int) (wait time.Duration) {
	switch {
	case w.longTotal >= Window/2:
		wait = w.longTotal / time.Duration(w.long)
	case w.count >= least:
		wait = max(time.Duration(math.Sqrt(w.squares/float64(w.count))), 1)
	}
	*w = waits{}
	return wait
}

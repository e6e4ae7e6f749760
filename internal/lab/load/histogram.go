package load

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// precision is how many leading bits of a duration a Histogram keeps. Seven err by under 1.6%.
const precision = 7

// A Histogram counts durations. The zero value is empty.
type Histogram struct {
	Counts map[int64]int64 `json:"counts,omitempty"` // by the bucket's highest value, in microseconds
	Max    time.Duration   `json:"max_ns,omitempty"`
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	us := max(d.Microseconds(), 0)
	dropped := max(bits.Len64(uint64(us))-precision, 0)
	h.add(us|(1<<dropped-1), 1)
	h.Max = max(h.Max, d)
}

func (h *Histogram) add(bucket, n int64) {
	if h.Counts == nil {
		h.Counts = map[int64]int64{}
	}
	h.Counts[bucket] += n
}

// Merge counts everything in other too.
func (h *Histogram) Merge(other Histogram) {
	for bucket, n := range other.Counts {
		h.add(bucket, n)
	}
	h.Max = max(h.Max, other.Max)
}

// remove takes out a part of what h counted. If Max was in it, Max is then known only to a bucket.
func (h *Histogram) remove(part Histogram) {
	for bucket, n := range part.Counts {
		h.add(bucket, -n)
		if h.Counts[bucket] <= 0 {
			delete(h.Counts, bucket)
		}
	}
	h.Max = h.Quantile(1)
}

// Count returns how many durations were counted.
func (h Histogram) Count() (n int64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Quantile returns the duration that the share q of all are within, rounded up to its bucket.
func (h Histogram) Quantile(q float64) time.Duration {
	rank := int64(math.Ceil(q * float64(h.Count())))
	for _, bucket := range slices.Sorted(maps.Keys(h.Counts)) {
		rank -= h.Counts[bucket]
		if rank <= 0 {
			return min(time.Duration(bucket)*time.Microsecond, h.Max)
		}
	}
	return 0
}

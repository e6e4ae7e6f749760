package placement

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// homeCount is how many homes a tenant has. The later ones stand in for the first.
const homeCount = 3

// Homes gives each tenant the workers that open it when it is cold. It goes by rendezvous hashing, so that workers
// agree without talking, and a change of one worker affects only that worker's share of the tenants.
type Homes struct {
	Names  []string
	hashes []uint64
	parts  []int // numbers the workers' zones, or whichever level first tells them apart
}

// NewHomes takes the workers that may open tenants.
func NewHomes(workers []Worker) *Homes {
	h, numbers := &Homes{}, map[string]int{}
	var domains []string
	for _, w := range workers {
		h.Names, h.hashes, domains = append(h.Names, w.Name), append(h.hashes, xxhash.Sum64String(w.Name)), append(domains, w.Domain)
	}
	for _, part := range Parts(domains) {
		numbers[part] = cmp.Or(numbers[part], len(numbers)+1)
		h.parts = append(h.parts, numbers[part])
	}
	return h
}

// Of returns the tenant's homes, best first. They are in different zones, as far as there are any.
func (h *Homes) Of(tenant string) []string {
	seed, homes := xxhash.Sum64String(tenant), make([]string, 0, homeCount)
	var used [homeCount]int
	for k := range min(homeCount, len(h.Names)) {
		best, highest := 0, uint64(0)
		for i, hash := range h.hashes {
			score := mix(seed^hash)>>1 | 1<<63
			if score >= highest && slices.Contains(used[:k], h.parts[i]) {
				score &^= 1 << 63 // below all in other zones
			}
			if score >= highest && !slices.Contains(homes, h.Names[i]) {
				best, highest = i, score
			}
		}
		homes, used[k] = append(homes, h.Names[best]), h.parts[best]
	}
	return homes
}

// Heirs returns who could take a tenant that must leave its writer: first its standbys, which have its log, and
// then the others. Each tenant has its own order, so a writer's tenants spread evenly. But of two standbys, one that
// clearly has more room goes first, such as one whose zone has just restarted. A worker that isn't in loads has none.
func Heirs(tenant, writer string, standbys []string, fleet []Worker, loads map[string]Load) (heirs []string) {
	seed, scores := xxhash.Sum64String(tenant+" "+writer), map[string]uint64{}
	for _, w := range fleet {
		if w.Name != writer && w.Up && !w.Draining {
			heirs = append(heirs, w.Name)
			scores[w.Name] = mix(seed^xxhash.Sum64String(w.Name))>>1 | uint64(count(slices.Contains(standbys, w.Name)))<<63
		}
	}
	slices.SortFunc(heirs, func(a, b string) int { return cmp.Compare(scores[b], scores[a]) })
	if len(heirs) > 1 && slices.Contains(standbys, heirs[1]) {
		first, knowsFirst := loads[heirs[0]]
		if second, knowsSecond := loads[heirs[1]]; knowsSecond && (!knowsFirst || roomier(second, first)) {
			heirs[0], heirs[1] = heirs[1], heirs[0]
		}
	}
	return heirs
}

// roomier says whether a clearly has more room than b. A small difference mustn't count: the busiest
// tenants leave first, and would all go one way before the loads showed it.
func roomier(a, b Load) bool {
	if a.Full() != b.Full() {
		return b.Full()
	}
	scale := a.Cores / b.Cores
	return tolerance*float64(a.OpenTenants)+minTenants < scale*float64(b.OpenTenants) && a.CommitsPerS < tolerance*scale*b.CommitsPerS+minCommits
}

// mix is SplitMix64's finaliser: every bit of x affects every bit of the result.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

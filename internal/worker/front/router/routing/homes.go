package routing

import "github.com/cespare/xxhash/v2"

// homeCount is how many homes a tenant has. The later ones stand in for the first.
const homeCount = 3

// homes gives each tenant its homes by rendezvous hashing, so that workers agree without talking,
// and a change of one worker affects only that worker's share of the tenants.
type homes struct {
	names  []string
	hashes []uint64
}

func newHomes(workers []string) *homes {
	h := &homes{names: workers, hashes: make([]uint64, len(workers))}
	for i, name := range workers {
		h.hashes[i] = xxhash.Sum64String(name)
	}
	return h
}

// of returns the tenant's homes, best first.
func (h *homes) of(tenant string) []string {
	var (
		best   [homeCount]string
		scores [homeCount]uint64
		seed   = xxhash.Sum64String(tenant)
	)
	for i, hash := range h.hashes {
		name, score := h.names[i], mix(seed^hash)
		if score < scores[homeCount-1] {
			continue
		}
		for j := range homeCount {
			if score >= scores[j] {
				name, best[j] = best[j], name
				score, scores[j] = scores[j], score
			}
		}
	}
	return best[:min(homeCount, len(h.names))]
}

// mix is SplitMix64's finaliser: every bit of x affects every bit of the result.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

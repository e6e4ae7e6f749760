// Package placement decides where things go: a tenant's standbys and homes, the moves that even out the workers,
// and the hosts of stores and coordinators. It does no I/O and reads no clock. A poor choice costs time or
// redundancy, never data.
//
// A failure domain is a path, such as zone-a/rack-3/host-7, whose first level is its zone. Copies are spread over
// the highest level first, and two of them never share a whole path.
package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// A Worker is one member of the fleet, as the coordinator last described it.
type Worker struct {
	Name, Domain string
	Up, Draining bool
	Isolated     bool // others reach storage, and it doesn't; a worker knows this only of itself
	Slow         bool // it is out of service for being slow, and is a standby only for want of another
	Crawls       bool // it is so slow that its standbys pull its tenants
}

// Apart returns workers of these names that are up, each in a domain of its own.
func Apart(names ...string) (workers []Worker) {
	for _, name := range names {
		workers = append(workers, Worker{Name: name, Domain: name, Up: true})
	}
	return workers
}

// CheckDomain returns an error unless domain is a name, or a path of names.
func CheckDomain(domain string) error {
	levels := strings.Split(domain, "/")
	if domain == "" || len(levels) > 1 && slices.ContainsFunc(levels, func(l string) bool { return l == "" || l != strings.TrimSpace(l) }) {
		return fmt.Errorf("%q can't be a failure domain: give a name, or a path of names such as zone-a/rack-3/host-7", domain)
	}
	return nil
}

// Zone returns a domain's first level.
func Zone(domain string) string { return prefix(domain, 1) }

// Within says whether domain is outer, or a part of it.
func Within(domain, outer string) bool {
	rest, ok := strings.CutPrefix(domain, outer)
	return ok && (rest == "" || rest[0] == '/')
}

// Together says whether nodes in the two domains may be on one machine, so that they can't be each other's copies.
func Together(a, b string) bool { return Within(a, b) || Within(b, a) }

// Nearness returns how many levels two domains share. It is 0 if they are in different zones.
func Nearness(a, b string) (levels int) {
	for a != "" && b != "" {
		var x, y string
		x, a, _ = strings.Cut(a, "/")
		y, b, _ = strings.Cut(b, "/")
		if x != y {
			break
		}
		levels++
	}
	return levels
}

// Common returns the smallest domain that holds both, or "" if they are in different zones.
func Common(a, b string) string { return prefix(a, Nearness(a, b)) }

// Branch returns the largest domain that holds other and not self, which is all that may fail with other
// while self goes on. If there is none, it returns other.
func Branch(self, other string) string { return prefix(other, Nearness(self, other)+1) }

func prefix(domain string, levels int) string {
	if levels == 0 {
		return ""
	}
	for i := range len(domain) {
		if domain[i] == '/' {
			if levels--; levels == 0 {
				return domain[:i]
			}
		}
	}
	return domain
}

// Parts cuts each of the domains off at the highest level at which they aren't all the same. That gives
// their zones, or their racks if they have one zone, and so on.
func Parts(domains []string) []string {
	shared := math.MaxInt
	for _, d := range domains {
		shared = min(shared, Nearness(domains[0], d))
	}
	parts := make([]string, len(domains))
	for i, d := range domains {
		parts[i] = prefix(d, shared+1)
	}
	return parts
}

// Widespread says whether no one failure that spares self could explain trouble in all these domains:
// there are so many different ones, and a third of them are outside any one branch.
func Widespread(self string, domains []string, fewest int) bool {
	domains = slices.Compact(slices.Sorted(slices.Values(domains)))
	if len(domains) < max(fewest, 1) {
		return false
	}
	inBranch := map[string]int{}
	for _, d := range domains {
		inBranch[Branch(self, d)]++
	}
	return 3*slices.Max(slices.Collect(maps.Values(inBranch))) <= 2*len(domains)
}

// Farthest returns those of the nodes that are least likely to fail with the domain self.
func Farthest[Node any](self string, nodes []Node, domainOf func(Node) string) (far []Node) {
	least := math.MaxInt
	for _, node := range nodes {
		switch near := Nearness(self, domainOf(node)); {
		case near < least:
			least, far = near, append(far[:0], node)
		case near == least:
			far = append(far, node)
		}
	}
	return far
}

// Spread returns up to count of the nodes: one from each zone before a second from any, and likewise at each
// lower level. Among equals it takes the earlier. Those beside have been chosen already.
func Spread[Node any](nodes, beside []Node, count int, domainOf func(Node) string) (chosen []Node) {
	crowding := make([]float64, len(nodes)) // each level is a digit, which counts the chosen that share it
	crowd := func(taken Node) {
		for i, node := range nodes {
			for level := range Nearness(domainOf(taken), domainOf(node)) {
				crowding[i] += math.Ldexp(1, -8*level)
			}
		}
	}
	for _, node := range beside {
		crowd(node)
	}
	for range min(count, len(nodes)) {
		next := slices.Index(crowding, slices.Min(crowding))
		chosen, crowding[next] = append(chosen, nodes[next]), math.Inf(1)
		crowd(nodes[next])
	}
	return chosen
}

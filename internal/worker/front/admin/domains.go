package admin

import (
	"maps"
	"slices"

	"paddock/internal/cluster"
)

// judgeDomains looks for a failure domain whose loss would take a majority with it.
func (s survey) judgeDomains(f *findings) {
	const do = "Replace one at a time with a node of the same name in another failure domain. If they can't fail together, correct their --domain."
	groups := map[int][]cluster.Member{}
	for _, node := range s.stores {
		if m, known := s.view.Member(node.Name); known {
			groups[node.Group] = append(groups[node.Group], m)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		if domain, together := largestDomain(groups[group]); len(together) > 1 {
			f.risk(do, "Stores of one group share the failure domain %s, so its loss would lose data: %s.", domain, names(together))
		}
	}
	coordinators := s.view.WithRole(cluster.Coordinator)
	domain, together := largestDomain(coordinators)
	if left := len(coordinators) - len(together); len(together) > 1 && left <= len(coordinators)/2 {
		f.risk(do, "Coordinators share the failure domain %s, and the others are no majority: %s.", domain, names(together))
	}
}

// largestDomain returns the failure domain that holds the most of these nodes, and their names.
func largestDomain(nodes []cluster.Member) (domain string, together []string) {
	byDomain := map[string][]string{}
	for _, m := range nodes {
		byDomain[m.Domain] = append(byDomain[m.Domain], m.Name)
		if len(byDomain[m.Domain]) > len(together) {
			domain, together = m.Domain, byDomain[m.Domain]
		}
	}
	return domain, together
}

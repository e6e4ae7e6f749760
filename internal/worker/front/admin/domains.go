package admin

import (
	"fmt"
	"maps"
	"slices"

	"paddock/internal/base/placement"
	"paddock/internal/base/voting"
	"paddock/internal/cluster"
)

// judgeDomains looks for a failure domain whose loss would take a majority with it.
func (s survey) judgeDomains(f *findings) {
	for _, what := range s.majorities("failure domain", cluster.DomainOf) {
		f.risk("Replace one at a time with a node of the same name in another failure domain. If they can't fail together, correct their --domain.", "%s", what)
	}
}

// majorities describes each group of stores, and the coordinators, if one place has too many of them.
func (s survey) majorities(kind string, placeOf func(cluster.Member) string) (found []string) {
	for _, group := range byGroup(s.stores) {
		var stores []cluster.Member
		for _, node := range group {
			if m, known := s.view.Member(node.Name); known {
				stores = append(stores, m)
			}
		}
		if place, together := indispensable(storeNames(group), stores, placeOf); len(together) > 0 {
			harm := "lose data"
			if voting.Bears(voting.Holders(storeNames(group)), together) {
				harm = "stop the group"
			}
			found = append(found, fmt.Sprintf("Stores of one group share the %s %s, so its loss would %s: %s.", kind, place, harm, names(together)))
		}
	}
	coordinators := s.view.WithRole(cluster.Coordinator)
	place, together := largest(coordinators, placeOf)
	if left := len(coordinators) - len(together); len(together) > 1 && left <= len(coordinators)/2 {
		found = append(found, fmt.Sprintf("Coordinators share the %s %s, and the others are no majority: %s.", kind, place, names(together)))
	}
	return found
}

// indispensable returns a place, if there is one, without whose stores their group couldn't go on, and their names.
func indispensable(group []string, stores []cluster.Member, placeOf func(cluster.Member) string) (place string, together []string) {
	for _, m := range stores {
		if inside := within(stores, placeOf(m)); len(inside) > max(len(together), 1) && !voting.Bears(group, inside) {
			place, together = placeOf(m), inside
		}
	}
	return place, together
}

func within(nodes []cluster.Member, place string) (inside []string) {
	for _, m := range nodes {
		if placement.Within(m.Domain, place) {
			inside = append(inside, m.Name)
		}
	}
	return inside
}

// largest returns the place of one of these nodes that holds the most of them, and their names.
func largest(nodes []cluster.Member, placeOf func(cluster.Member) string) (place string, together []string) {
	for _, outer := range nodes {
		if inside := within(nodes, placeOf(outer)); len(inside) > len(together) {
			place, together = placeOf(outer), inside
		}
	}
	return place, together
}

// flatZones is the most single names that are taken for zones. More are likelier to be hosts, as they are by default.
const flatZones = 3

func zoneOf(m cluster.Member) string { return placement.Zone(m.Domain) }

// outsizedZone returns the zone, if any, whose workers keep their standbys in it. That shows in no load while no tenant is open.
func outsizedZone(workers []placement.Worker) string {
	beside := map[string]int{}
	for _, w := range workers {
		beside[w.Domain]++
	}
	// In each zone, a worker of the smallest host has the most neighbours to choose from.
	slices.SortFunc(workers, func(a, b placement.Worker) int { return beside[a.Domain] - beside[b.Domain] })
	asked := map[string]bool{}
	for _, w := range workers {
		zone := placement.Zone(w.Domain)
		if zone != w.Domain && !asked[zone] && placement.Confined(w, workers) {
			return zone
		}
		asked[zone] = asked[zone] || zone != w.Domain
	}
	return ""
}

// judgeZones says whether any one whole zone may fail now, with a sentence that says why.
func (s survey) judgeZones(redundant bool) (mayFail bool, summary string) {
	zones, working := map[string]bool{}, map[string]bool{} // the latter says whether some worker there is steady
	var flat, unknown []string
	var workers []placement.Worker
	beside, all := 0, s.expected()
	for _, name := range all {
		m, known := s.view.Member(name)
		if zoneOf(m) == m.Domain {
			flat = append(flat, name)
		}
		if known {
			zones[zoneOf(m)] = true
		} else if !slices.Contains(s.unannounced, name) { // which are workers that are down
			unknown = append(unknown, name)
		}
		if m.Role == cluster.Worker && s.serves(name) && !m.Draining() {
			working[zoneOf(m)] = working[zoneOf(m)] || !m.Flapping
			workers = append(workers, placement.Worker{Name: name, Domain: m.Domain})
		}
		for _, tenants := range s.loads[name].Beside {
			beside += tenants
		}
	}
	flapping := slices.DeleteFunc(slices.Sorted(maps.Keys(working)), func(zone string) bool { return working[zone] })
	const no = "The loss of a whole zone could stop tenants now."
	switch majorities, outsized := s.majorities("zone", zoneOf), outsizedZone(workers); {
	case len(zones) > flatZones && len(flat) == len(all):
		return false, "No --domain names a zone, so nothing is promised for the loss of one."
	case len(zones) > flatZones && len(flat) > 0:
		return false, fmt.Sprintf("%s The --domain of some nodes names no zone: %s.", no, names(flat))
	case len(working) < 2:
		return false, fmt.Sprintf("%s The workers that take tenants are in %s.", no, count(len(working), "zone"))
	case len(flapping) > 0:
		return false, fmt.Sprintf("%s Zones that keep falling silent: %s.", no, names(flapping))
	case len(majorities) > 0:
		return false, no + " " + majorities[0]
	case outsized != "":
		return false, fmt.Sprintf("%s The other zones have too few workers to stand by for those of %s.", no, outsized)
	case beside > 0:
		return false, fmt.Sprintf("%s A standby is in its writer's zone for %s.", no, count(beside, "tenant"))
	case !redundant:
		return false, no
	case len(unknown) > 0:
		return false, fmt.Sprintf("%s Some nodes haven't told the coordinators their zone: %s.", no, names(unknown))
	}
	return true, fmt.Sprintf("Any one of these zones may fail as a whole: %s.", names(slices.Sorted(maps.Keys(zones))))
}

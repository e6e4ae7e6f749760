package fleet

import (
	"fmt"
	"slices"
	"strings"

	"paddock/internal/base/placement"
	"paddock/internal/base/voting"
	"paddock/internal/cluster"
)

// groupStores places the stores, and keeps each earlier one in its group. New ones fill those groups up, and then form more.
func (e Earlier) groupStores(hosts []Host, size int, removed []string) (groups [][]placedNode, _ error) {
	if err := voting.CheckSize(size); err != nil {
		return nil, err
	}
	stores, earlier := e.pick(hosts, cluster.Store, size, storePort, removed, func(h Host) bool { return h.Store }), e.groupsBut(removed)
	if len(stores)%size != 0 {
		return nil, fmt.Errorf("stores come in groups of %d, each on a host of its own, so there can't be %d", size, len(stores))
	}
	if was := e.groupSize(); size < was {
		return nil, fmt.Errorf("the earlier plan has groups of %d stores, and a group can't shrink", was)
	} else if size > was && len(stores) < size*len(earlier) {
		return nil, fmt.Errorf("the earlier plan has %d groups, which need %d stores if each is to have %d", len(earlier), size*len(earlier), size)
	}
	fresh := stores[min(len(slices.Concat(earlier...)), len(stores)):]
	for g := range len(stores) / size {
		var group []placedNode
		if g < len(earlier) {
			group = slices.DeleteFunc(slices.Clone(stores), func(p placedNode) bool { return !slices.Contains(earlier[g], p.name) })
		}
		lacking := size - len(group)
		if lacking > len(fresh) {
			return nil, fmt.Errorf("the earlier plan has %d groups of stores, and none can leave until you have removed it from the cluster, and name it in --removed-group", len(earlier))
		}
		group, fresh = append(group, fresh[:lacking]...), fresh[lacking:]
		if err := checkGroup(group, hosts); err != nil {
			return nil, err
		}
		groups = append(groups, group)
	}
	return groups, nil
}

// maxStores is how many names a cluster's stores can have had.
const maxStores = 255 * voting.Wide

func (e Earlier) groupsBut(removed []string) [][]string {
	return slices.DeleteFunc(groupsOf(e.configs), func(group []string) bool { return slices.Contains(removed, group[0]) })
}

// Without returns [Options.Removed] for a plan that also leaves out the groups of some stores.
func (e Earlier) Without(stores []string) ([]string, error) {
	removed, groups := slices.Clone(e.Removed), groupsOf(e.configs)
	for _, store := range stores {
		switch g := slices.IndexFunc(groups, func(group []string) bool { return slices.Contains(group, store) }); {
		case slices.Contains(removed, store):
		case g < 0:
			return nil, fmt.Errorf("the earlier plan has no store named %q", store)
		case g == 0:
			return nil, fmt.Errorf("%s is in the first group, which holds the cluster's own records and can't be removed", store)
		default:
			removed = append(removed, groups[g]...)
		}
	}
	return removed, nil
}

// groupsOf returns the names in each of a plan's groups, oldest first.
func groupsOf(configs []Config) (groups [][]string) {
	lists := map[string]string{}
	for _, c := range configs {
		for _, n := range c.Nodes {
			if i := slices.Index(n.Args, "--group"); n.Role == cluster.Store && i >= 0 && i+1 < len(n.Args) {
				lists[n.Name] = n.Args[i+1]
			}
		}
	}
	for i := range maxStores {
		var names []string
		for item := range strings.SplitSeq(lists[nodeName(cluster.Store, i)], ",") {
			name, _, _ := strings.Cut(item, "=")
			names = append(names, name)
		}
		if names[0] == nodeName(cluster.Store, i) {
			groups = append(groups, names)
		}
	}
	return groups
}

// checkGroup wants a group's holders in different failure domains, and new ones in different zones if there are three. So too for its other voters.
func checkGroup(group []placedNode, hosts []Host) error {
	zones := map[string]bool{}
	for _, h := range hosts {
		zones[placement.Zone(h.Domain)] = true
	}
	for three := range slices.Chunk(group, spread) {
		isNew := !slices.ContainsFunc(three, func(p placedNode) bool { return p.kept })
		for i, s := range three {
			for _, earlier := range three[:i] {
				if placement.Together(earlier.host.Domain, s.host.Domain) {
					return fmt.Errorf("the stores on %s and %s would be in one group and one failure domain: reorder the hosts", earlier.host.Addr, s.host.Addr)
				}
				if isNew && len(zones) >= spread && placement.Nearness(earlier.host.Domain, s.host.Domain) > 0 {
					return fmt.Errorf("the stores on %s and %s would be in one group and one zone: mark as many hosts in each zone", earlier.host.Addr, s.host.Addr)
				}
			}
		}
	}
	return nil
}

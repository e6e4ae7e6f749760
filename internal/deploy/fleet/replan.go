package fleet

import (
	"fmt"
	"slices"

	"paddock/internal/cluster"
)

// checkReplan refuses a plan that would part the cluster from the data of the plan in dir. A store on another
// host starts empty.
func checkReplan(dir string, configs []Config, o Options) error {
	const anew = "If no cluster runs on the earlier plan, plan into a new directory"
	plan, err := ReadPlan(dir)
	if err != nil {
		return err
	}
	earlier := plan.configs
	if was := plan.Storage; len(earlier) > 0 && was != o.Storage {
		return fmt.Errorf("the plan in %s has --storage %q, and the cluster's data is there. %s", dir, was, anew)
	}
	before, after := hostsOf(cluster.Store, earlier), hostsOf(cluster.Store, configs)
	for _, group := range plan.groupsBut(o.Removed) {
		var moved []string
		for _, name := range group {
			if len(after[name]) == 0 || !slices.Contains(before[name], after[name][0]) {
				moved = append(moved, name)
			}
		}
		if len(moved) > 1 {
			return fmt.Errorf("the stores %v would leave their hosts and their data, and a group can replace only one at a time. "+
				"Once any host is marked `store`, mark the earlier stores' hosts too. If the group has been removed from the cluster, name it in --removed-group. %s", moved, anew)
		}
	}
	return nil
}

// hostsOf returns the hosts of each node of a role. Only a plan that kept no choices can have several, if a host
// without workers was replaced.
func hostsOf(role cluster.Role, configs []Config) map[string][]string {
	hosts := map[string][]string{}
	for _, c := range configs {
		for _, n := range c.Nodes {
			if n.Role == role {
				hosts[n.Name] = append(hosts[n.Name], c.Host)
			}
		}
	}
	return hosts
}

// bucket returns the workers' S3 URL, or "" if they use stores.
func bucket(configs []Config) string {
	for _, c := range configs {
		for _, n := range c.Nodes {
			if i := slices.Index(n.Args, "--storage"); i >= 0 && i+1 < len(n.Args) {
				return n.Args[i+1]
			}
		}
	}
	return ""
}

package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/base/placement"
	"paddock/internal/base/voting"
	"paddock/internal/cluster"
	"paddock/internal/store"
)

// A departure is some nodes that would stop, and what is known of the cluster that they would leave.
type departure struct {
	survey
	domain  string // that holds them, unless they are one node
	leaving map[string]bool
	quorum  map[string]cluster.CoordinatorStatus // of the coordinators that answered
}

// CanStop says whether a node, or all the nodes of a failure domain at any level, may stop now. What can't be found out counts against it.
func (f *Fleet) CanStop(ctx context.Context, target string) (api.CanStop, error) {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	d := departure{domain: strings.TrimSuffix(target, "/"), leaving: map[string]bool{}}
	var wg sync.WaitGroup
	wg.Go(func() { d.quorum = f.askCoordinators(ctx) })
	d.survey = f.survey(ctx, fresh(f.Node.LoadsAndLinks))
	wg.Wait()
	for _, m := range d.view.Members {
		if m.Name == target || d.domain != "" && placement.Within(m.Domain, d.domain) {
			d.leaving[m.Name] = true
		}
	}
	if len(d.leaving) == 0 && slices.Contains(d.expected(), target) {
		return api.CanStop{}, api.Errorf(api.Unavailable, "this worker hasn't heard of %s from the coordinators", target)
	} else if len(d.leaving) == 0 {
		return api.CanStop{}, api.Errorf(api.NodeNotFound, "there is no node or failure domain %.100q: `paddock node list` shows them all", target)
	}
	return d.judge(), nil
}

// fresh shares no answers with an earlier caller, since a node may have stopped in between.
func fresh(ask func(context.Context) (map[string]cluster.Load, error)) func(context.Context) map[string]cluster.Load {
	return func(ctx context.Context) map[string]cluster.Load {
		loads, _ := ask(ctx) // those that are missing count as silent
		return loads
	}
}

// askCoordinators goes to each, since the view shows one that has just restarted as it was before.
func (f *Fleet) askCoordinators(ctx context.Context) map[string]cluster.CoordinatorStatus {
	return parallel.Answers(f.Node.Coordinators(), func(name string) (cluster.CoordinatorStatus, error) {
		return cluster.AskCoordinator(ctx, f.Node.Peers(), name)
	})
}

// expected returns, in order, the nodes that the cluster counts on, and any others that run.
func (s survey) expected() []string {
	all := slices.Concat(s.coordinators, s.unannounced)
	for _, node := range s.stores {
		all = append(all, node.Name)
	}
	for _, m := range s.view.Members {
		if m.Role == cluster.Worker || !s.gone(m.Name) {
			all = append(all, m.Name)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (d departure) judge() api.CanStop {
	var f findings
	roles := map[cluster.Role]bool{}
	for name := range d.leaving {
		if m, _ := d.view.Member(name); !d.stoppedAlready(name) {
			roles[m.Role] = true
		}
	}
	if !d.view.Live {
		f.risk("Start a majority of them.", "This worker can't reach the coordinators, so it doesn't know which nodes run.")
	}
	if roles[cluster.Worker] {
		d.judgeHeirs(&f)
		d.judgeTenants(&f)
		d.judgeLinks(&f)
		d.judgeSpread(&f)
	}
	if roles[cluster.Worker] || roles[cluster.Store] {
		d.judgeGroups(&f, roles[cluster.Worker])
		d.judgeCuts(&f, cluster.Worker)
	}
	if roles[cluster.Coordinator] {
		d.judgeQuorum(&f)
		d.judgeCuts(&f, cluster.Coordinator)
	}
	problems := append(append([]api.Problem{}, f.risks...), f.notes...)
	return api.CanStop{OK: len(problems) == 0, Nodes: slices.Sorted(maps.Keys(d.leaving)), Problems: problems}
}

// stoppedAlready says whether a node is down for the others too, and not only for this worker and the coordinators.
func (d departure) stoppedAlready(name string) bool {
	for _, load := range d.loads {
		if _, needed := load.Needs[name]; needed {
			return false
		}
	}
	for _, group := range byGroup(d.stores) {
		if slices.ContainsFunc(group, func(n store.NodeStatus) bool { return n.Name == name }) &&
			slices.ContainsFunc(group, func(n store.NodeStatus) bool { return n.State == api.NodeUp }) { // which reaches all its peers
			return false
		}
	}
	_, answered := d.quorum[name]
	return d.gone(name) && !answered
}

func storeNames(group []store.NodeStatus) (all []string) {
	for _, node := range group {
		all = append(all, node.Name)
	}
	return all
}

// judgeHeirs wants every other worker at work, or else drained. So a roll ends at the first worker that doesn't come back.
func (d departure) judgeHeirs(f *findings) {
	absent, heirs, domains := slices.Clone(d.unannounced), 0, map[string]bool{}
	for _, m := range d.view.Workers() {
		load := d.loads[m.Name]
		switch {
		case d.leaving[m.Name]:
			if placement.Within(m.Domain, d.domain) {
				m.Domain = d.domain
			}
			domains[m.Domain] = true
		case slices.Contains(d.drains, m.Name) && (d.gone(m.Name) || d.serves(m.Name) && load.OpenTenants+load.StandingBy == 0):
		case !d.serves(m.Name) || !m.Up() || m.Draining() || load.Leaving || load.Unchecked || load.Isolated || load.Disk != "":
			absent = append(absent, m.Name)
		case m.State == cluster.Up:
			heirs++
		}
	}
	if len(absent) > 0 {
		f.risk("Wait until they serve again, or `paddock node remove` one that is gone for good.", "Other workers are not at work: %s.", names(absent))
	} else if heirs == 0 {
		f.risk("Start or undrain a worker in another failure domain.", "No worker would be left to take the tenants.")
	}
	if len(domains) > 1 {
		f.risk("Give the node and the domain different names.", "That name stands for workers in several failure domains.")
	}
	if d.unregistered != nil && d.storage == nil {
		f.risk("Try again. If it lasts, check storage.", "The workers that have run on this storage couldn't be listed (%v).", d.unregistered)
	}
}

// judgeSpread looks for tenants that would lose their writer and a standby together.
func (d departure) judgeSpread(f *findings) {
	inside := 0
	for name := range d.leaving {
		for domain, tenants := range d.loads[name].Beside {
			if placement.Within(domain, d.domain) {
				inside += tenants
			}
		}
	}
	if inside > 0 {
		f.risk("Wait until they have spread to the workers outside it, or stop a smaller part at a time.",
			"%s has both the writer and a standby of %s.", d.domain, count(inside, "tenant"))
	}
}

// judgeGroups wants a quorum of sound stores, for heads and for files, to stay in each group that loses one, and in every group if tenants are to move.
func (d departure) judgeGroups(f *findings, tenantsMove bool) {
	if d.storage != nil || d.unlisted != nil {
		f.risk("Bring it back first.", "Storage doesn't answer (%v).", cmp.Or(d.storage, d.unlisted))
		return
	}
	for _, group := range byGroup(d.stores) {
		loses := slices.ContainsFunc(group, func(n store.NodeStatus) bool { return d.leaving[n.Name] && !d.stoppedAlready(n.Name) })
		var unsound []string
		all, lacking := storeNames(group), storeNames(group)
		for _, node := range group {
			_, announced := d.view.Member(node.Name)
			switch {
			case d.leaving[node.Name]:
			case !announced && node.State != api.NodeDown: // it may be in the domain that would stop
				unsound = append(unsound, node.Name+" (hasn't reached the coordinators)")
			case node.State == api.NodeUp, !loses && node.State == api.NodeCatchingUp && !behind(node, d.stores, d.view):
				lacking = slices.DeleteFunc(lacking, func(name string) bool { return name == node.Name })
			default:
				unsound = append(unsound, node.Name+" ("+cmp.Or(node.Detail, node.State)+")")
			}
		}
		switch {
		case voting.Bears(all, lacking) || !loses && !tenantsMove:
		case len(unsound) > 0:
			f.risk("Wait until they have caught up, and start any that is down.", "The group of %s needs these stores first: %s.", names(all), names(unsound))
		default:
			f.risk("Stop one node at a time.", "The group of %s would lose more than one store with files, or more than a third of all.", names(all))
		}
	}
}

// judgeCuts looks for nodes of a role that stay, and can't reach another that stays. They may depend on one that leaves.
func (d departure) judgeCuts(f *findings, role cluster.Role) {
	var cuts []string
	for _, m := range d.view.WithRole(role) {
		for _, other := range d.loads[m.Name].Unreached {
			if !d.leaving[m.Name] && !d.leaving[other] && d.answered(other) {
				cuts = append(cuts, m.Name+" can't reach "+other)
			}
		}
	}
	if len(cuts) > 0 {
		f.risk("Check the network between them.", "Nodes that would stay are cut off from each other: %s.", names(cuts))
	}
}

// judgeQuorum counts only the coordinators that vote in one and the same cluster of etcd.
func (d departure) judgeQuorum(f *findings) {
	voters, most, staying := len(d.coordinators), 0, map[uint64]int{}
	for name, status := range d.quorum {
		if voters = max(voters, status.Voters); status.Open && !d.leaving[name] {
			staying[status.Cluster]++
			most = max(most, staying[status.Cluster])
		}
	}
	if most <= voters/2 {
		f.risk("Wait until the others have started and caught up, and stop one at a time.",
			"Of %s, only %d would be left at work, which is no majority.", count(voters, "coordinator"), most)
	}
}

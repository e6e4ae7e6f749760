package protocol

import (
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
)

// Locate says who writes a tenant, and takes nothing over. The route has no writer if the tenant is
// cold, or if its writer seems to have failed and could be replaced. done may be called at once.
func (n *Node) Locate(name string, done func(lease.Route, error)) {
	var own *replica
	if t := n.tenants[name]; t != nil {
		switch k := t.takeover; {
		case t.tenure != nil:
			done(t.tenure.head.Route(), nil)
			return
		case k != nil && k.step != reading && k.step != settling:
			done(lease.Route{}, nil)
			return
		}
		own = t.newest()
	}
	if own != nil && own.state == open && own.members != nil {
		done(n.liveRoute(lease.Head{Version: lease.Version{Lease: own.lease}, Members: own.members}, own), nil)
		return
	}
	n.locating[name] = append(n.locating[name], done)
	if len(n.locating[name]) == 1 {
		n.env.Heads.Read(name, func(state storage.State, err error) { n.located(name, state.Head, err) })
	}
}

func (n *Node) located(name string, head lease.Head, err error) {
	var route lease.Route
	if err == nil {
		route = n.liveRoute(head, n.tenants[name].replicaOf(head))
	}
	for _, done := range n.locating[name] {
		done(route, err)
	}
	delete(n.locating, name)
}

func (n *Node) liveRoute(head lease.Head, own *replica) lease.Route {
	if head.Cold() || head.Rank(n.cfg.Name) == 0 || n.judge(head.Members, own) != leave {
		return lease.Route{}
	}
	return head.Route()
}

// replicaOf returns the replica that head names, or nil. The tenant may be nil.
func (t *tenant) replicaOf(head lease.Head) *replica {
	if t == nil {
		return nil
	}
	if i := slices.IndexFunc(t.replicas, func(r *replica) bool { return r.namedBy(head) }); i >= 0 {
		return t.replicas[i]
	}
	return nil
}

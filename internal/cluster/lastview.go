package cluster

import (
	"slices"
	"time"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/ctxtime"
	"paddock/internal/storage"
)

// A savedMember is a member in the cached view.
type savedMember struct {
	Member
	// The node's own entry has its cluster, and the [Config.site] that it ran with.
	Cluster clusterid.ID `json:"cluster,omitzero"`
	Site    string       `json:"site,omitempty"`
	// Storage is what a worker of 0.2.0 or 0.3.0 announced.
	Storage storage.ID `json:"storage,omitempty"`
}

type savedView []savedMember

// cluster returns the cluster that the view is of. An earlier release's says so only if its workers agree.
func (v savedView) cluster() (id clusterid.ID, known bool) {
	var announced []storage.ID
	for _, m := range v {
		if m.Cluster.Number != 0 {
			return m.Cluster, true
		}
		if m.Storage != 0 && !slices.Contains(announced, m.Storage) {
			announced = append(announced, m.Storage)
		}
	}
	if len(announced) != 1 {
		return id, false
	}
	return clusterid.ID{Number: uint64(announced[0]), Adopted: true}, true
}

// ofFirstRelease says whether the view has workers, and none of them announced what later releases do.
func (v savedView) ofFirstRelease() bool {
	return slices.ContainsFunc(v, func(m savedMember) bool { return m.Role == Worker }) &&
		!slices.ContainsFunc(v, func(m savedMember) bool { return m.Storage != 0 || m.Edition != 0 })
}

// loadView returns the cached view, unless it is another cluster's.
func (n *Node) loadView() (members []Member, found bool) {
	var saved savedView
	if !n.cache("view").Load(&saved) {
		return nil, false
	}
	if id, known := saved.cluster(); known && id.Number != n.config.Cluster.Number {
		n.config.Logger.Warn("ignoring the last known members, which are another cluster's", "cluster", id)
		return nil, false
	}
	for _, m := range saved {
		if m.Draining() { // it may have been stopping, and have started again. If the operator wished it, the record says so
			m.State = Up
		}
		members = append(members, m.Member)
	}
	return members, true
}

// saveViews keeps the cache fresh, apart from keepView so that a slow disk delays no view.
func (n *Node) saveViews() {
	var saved *View
	for running := true; running; {
		running = ctxtime.Sleep(n.ctx, time.Second)
		if view := n.View(); view != saved && (view.Live || saved != nil) {
			n.saveView()
			saved = view
		}
	}
}

func (n *Node) saveView() {
	var saved savedView
	for _, m := range n.announcements() {
		entry := savedMember{Member: m}
		if m.Name == n.config.Name {
			entry.Cluster, entry.Site = n.config.Cluster, n.config.site()
		}
		saved = append(saved, entry)
	}
	n.cache("view").Save(saved)
}

// announcements returns the members with no wishes applied, since those may be withdrawn.
func (n *Node) announcements() []Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.nodeTable.list(n.self, &Record{})
}

package cluster

import (
	"slices"
	"strings"
	"time"

	"paddock/internal/base/ctxtime"
)

// A savedMember is a member in the cached view. The node's own has the [Config.site] that it ran with, except in release 0.2.0.
type savedMember struct {
	Member
	Site string `json:"site,omitempty"`
}

// loadView returns the cached view. It isn't trusted if it came from other coordinators than the configured ones. The directory
// may then be another cluster's, and its addresses would lead this node there, to take its namesake's place.
func (n *Node) loadView() (members []Member, trusted bool) {
	var saved []savedMember
	if !n.cache("view").load(&saved) {
		return nil, false
	}
	var earlier, announced []string // addresses of coordinators
	for _, m := range saved {
		earlier = append(earlier, strings.Fields(m.Site)...)
		if m.Role == Coordinator {
			announced = append(announced, m.Addr)
		}
		if m.Draining() { // it may have been stopping, and have started again. If the operator wished it, the record says so
			m.State = Up
		}
		members = append(members, m.Member)
	}
	familiar := func(addr string) bool { return slices.Contains(earlier, addr) || slices.Contains(announced, addr) }
	if len(earlier) > 0 && !slices.ContainsFunc(strings.Fields(n.config.site()), familiar) {
		n.config.Logger.Warn("setting the last known members aside, since this directory last ran with other coordinators", "those", earlier)
		return members, false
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
	var saved []savedMember
	for _, m := range n.announcements() {
		entry := savedMember{Member: m}
		if m.Name == n.config.Name {
			entry.Site = n.config.site()
		}
		saved = append(saved, entry)
	}
	n.cache("view").save(saved)
}

// announcements returns the members with no wishes applied, since those may be withdrawn.
func (n *Node) announcements() []Member {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.roster.list(n.self, &Record{})
}

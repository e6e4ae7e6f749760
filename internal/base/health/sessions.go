package health

import "time"

// The coordinator's sessions say which nodes are members. Only they decide that, and nothing else that the
// table knows, since all nodes must come to the same list.

// MassGrace is how long nodes have to come back when half of all sessions are missing at once. The
// coordinator is then the likelier culprit.
const MassGrace = 30 * time.Second

type absence struct{ since, due time.Duration }

// SessionMissing notes that a node which counts as up has no session, and how long it has to get one.
func (t *Table) SessionMissing(node string, grace, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.missing[node] = absence{now, now + grace}
}

// Announced notes that a node has spoken through its session.
func (t *Table) Announced(node string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.missing, node)
}

// Lapsed returns, once, the nodes whose grace has run out. up is how many nodes count as up.
func (t *Table) Lapsed(up int, now time.Duration) (nodes []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	mass := len(t.missing) > 1 && 2*len(t.missing) >= up
	for node, a := range t.missing {
		if now >= a.due && (!mass || now-a.since >= MassGrace) {
			nodes = append(nodes, node)
			delete(t.missing, node)
		}
	}
	return nodes
}

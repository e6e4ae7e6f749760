package protocol

// Tenants returns the tenant of each replica.
func (n *Node) Tenants() []string {
	names := make([]string, len(n.replicas))
	for i, r := range n.replicas {
		names[i] = r.tenant.name
	}
	return names
}

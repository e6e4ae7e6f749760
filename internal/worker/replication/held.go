package replication

// Tenants returns those of which the worker has replicas, some perhaps twice.
func (r *Replicator) Tenants() (names []string) {
	r.do(func() { names = r.node.Tenants() })
	return names
}

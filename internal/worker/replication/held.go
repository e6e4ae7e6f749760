package replication

// Tenants returns those of which the worker has replicas, some perhaps twice.
func (r *Replicator) Tenants() (names []string) {
	r.do(func() { names = r.node.Tenants() })
	return names
}

// Idle says whether the worker has no replica.
func (r *Replicator) Idle() (idle bool) {
	r.do(func() { idle = r.node.Idle() })
	return idle
}

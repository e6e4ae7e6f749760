package devcluster

// Reserve returns n loopback addresses for servers that aren't nodes. Until they are released, neither a cluster
// nor an outgoing connection takes one, however late its server starts.
func Reserve(n int) (addrs []string, release func()) {
	l := &layout{nextPort: (lowestPort/portBlock + 1) * portBlock}
	for range n {
		addrs = append(addrs, l.port())
	}
	return addrs, l.release
}

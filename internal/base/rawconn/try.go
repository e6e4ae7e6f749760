package rawconn

import "net"

// TryWrite writes as much of b as c takes without a wait, and returns how much that is. It leaves any
// error for a Write to meet. A connection that wasn't wrapped takes nothing.
func TryWrite(c net.Conn, b []byte) int {
	wrapped, ok := c.(interface{ tryWrite([]byte) int })
	if !ok || len(b) == 0 {
		return 0
	}
	return wrapped.tryWrite(b)
}

func (c *conn) tryWrite(b []byte) int {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	n, _ := c.out.transfer(b, c.out.tryOnce)
	return n
}

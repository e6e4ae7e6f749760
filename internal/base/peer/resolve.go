package peer

// Detach ends a request whose reply another node will bring, and returns its call's number.
func (r *Request) Detach() uint32 {
	r.conn.mu.Lock()
	defer r.conn.mu.Unlock()
	delete(r.conn.requests, r.id)
	return r.id
}

// Resolve ends a call to the node with a reply that came by another way.
func (t *Transport) Resolve(node string, call uint32, reply []byte) {
	if c := t.link(node, mainLane).current.Load(); c != nil {
		c.answer(header{typ: frameReply, call: call}, payload{bytes: reply})
	}
}

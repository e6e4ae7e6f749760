package lease

// An Offer is the part of an answer's wait that a trusted proxy will do. The zero value offers nothing.
type Offer struct {
	Replica ReplicaID // that it asks a standby about, after the request has reached it (R3)
	Near    bool      // that standby is much nearer to it than the writer is, so it would also ask about an fsync (R5)
}

// A Condition is what a standby must find true of its own replica before it passes on an answer that
// the writer has delegated to it (C8). The zero value asks nothing.
type Condition struct {
	Lease   Number
	Replica ReplicaID
	Stored  Pos  // the replica has this on disk; zero if the writer knows that all is committed
	Open    bool // the replica is open, now that the request has arrived
}

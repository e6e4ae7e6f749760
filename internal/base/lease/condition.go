package lease

// A Condition is what a standby must find true of its own replica before it passes on an answer that
// the writer has delegated to it (C8). The zero value asks nothing.
type Condition struct {
	Lease   Number
	Replica ReplicaID
	Stored  Pos  // the replica has this on disk; zero if the writer knows that all is committed
	Open    bool // the replica is open, now that the request has arrived
}

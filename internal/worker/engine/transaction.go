package engine

// A transaction is what the engine knows of a stream's open transaction. Outside one it is zero.
type transaction struct {
	readOnly     bool
	triedToWrite bool // so its COMMIT gets a receipt even if nothing changed
}

// inTransaction says whether the client takes the stream to be in a transaction.
func (r *run) inTransaction() bool { return r.lost || r.conn != nil && r.conn.InTransaction() }

package sqltext

import "slices"

// A Nesting follows statements, as if each succeeded, to tell whether they leave a transaction open.
type Nesting struct {
	Open       bool
	savepoints []string // if the first of them began it
}

// Follow takes the next statement.
func (n *Nesting) Follow(sql []byte) {
	switch kind := Classify(sql); kind {
	case Begin, BeginWrite, BeginReadOnly:
		*n = Nesting{Open: true}
	case Commit, Rollback:
		*n = Nesting{}
	case Savepoint:
		if !n.Open || len(n.savepoints) > 0 {
			n.Open, n.savepoints = true, append(n.savepoints, SavepointOf(sql))
		}
	case Release, RollbackTo:
		if len(n.savepoints) > 0 {
			n.savepoints = unwind(n.savepoints, SavepointOf(sql), kind == RollbackTo)
			n.Open = len(n.savepoints) > 0
		}
	}
}

// unwind drops the savepoints after the last of that name, and that one too unless it is kept. An unknown name would
// have failed the script, so it leaves the first alone.
func unwind(savepoints []string, name string, keep bool) []string {
	for i, s := range slices.Backward(savepoints) {
		if s == name && keep {
			return savepoints[:i+1]
		} else if s == name {
			return savepoints[:i]
		}
	}
	return savepoints[:1]
}

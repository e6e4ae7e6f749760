package main

// Proposed: a read sees an earlier version than the writer's last (R2), as a part of worker.go's model.
//
// A read may arrive in any state from T4 on, and takes the earliest version that the rule allows. Its answer
// waits for C4 and C5 as any other does, so it shows nothing that worker.go hasn't already shown.

// But for earlier, the zero value of each switch is the rule in journal/confirming-reads.md.
type earlierVersions struct {
	earlier bool

	skipDelegated bool // R2, naive: what the writer knows to be committed is enough
	skipRecovered bool // R2, naive: a new lease begins at its checkpoint
}

// staleEarlierVersion says whether a read that now arrives at lease n could miss something that has been shown.
func (m *workerModel) staleEarlierVersion(s *workerState, n uint8) bool {
	l := &s.lease[n]
	if !m.earlier || l.phase != attaching && l.phase != serving || !m.confirms(s, n) {
		return false
	}
	version := l.checkpoint[0]
	if c := m.committed(l); l.phase == serving && c > l.delegated { // the acknowledgements of what it delegated may be on their way
		version = max(version, c)
	}
	if !m.skipDelegated {
		version = max(version, l.delegated)
	}
	if !m.skipRecovered {
		version = max(version, l.floor)
	}
	// A lease that a later one has overtaken before its head was settled never answers.
	mayAnswer := l.phase == serving || n == s.promised || s.settled/2 == n
	return mayAnswer && !l.hist.upTo(version).extends(s.shown)
}

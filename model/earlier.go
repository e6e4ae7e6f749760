package main

// A read sees an earlier version than the writer's last (R2), as a part of worker.go's model.
//
// A read may arrive in any state from T4 on, and takes the earliest version that the rule allows. Its answer
// waits for C4 and C5 as any other does, so it shows nothing that worker.go hasn't already shown.

// But for earlier, the zero value of each switch is the rule in docs/internals/protocol.md.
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

func readCases() []testCase {
	beside := func(name string, m besideModel) testCase { return caseOf("beside/"+name, 21, &m) }
	earlier := func(name string, bits int, leases, records, checkpoints uint8, e earlierVersions) testCase {
		e.earlier = true
		return under("earlier", variants{earlierVersions: e}, name, bits, leases, records, checkpoints, delegating)
	}
	return []testCase{
		earlier("ok", 20, 2, 1, 0, earlierVersions{}),
		earlier("ok", 25, 2, 2, 2, earlierVersions{}),
		earlier("ok/big", 26, 3, 1, 0, earlierVersions{}),
		earlier("naive/R2-only-committed", 20, 2, 1, 0, earlierVersions{skipDelegated: true}),
		earlier("naive/R2-not-recovered", 20, 2, 1, 0, earlierVersions{skipRecovered: true}),

		beside("ok", besideModel{}),
		beside("naive/R3-lease-number", besideModel{byLeaseNumber: true}),
		beside("naive/R3-any-replica", besideModel{anyReplica: true}),
		beside("naive/R3-asked-before", besideModel{askedBefore: true}),
		beside("naive/R3-writer-vouches", besideModel{writerVouches: true}),
		beside("off/R4-unsettled", besideModel{unsettled: true}),
		beside("off/R4-stopped-writer", besideModel{stoppedAnswers: true}),
		beside("naive/R4-proxy-knows-token", besideModel{proxyKnowsToken: true}),
	}
}

package main

// A standby that finishes an answer's wait (C8), as a part of worker.go's model.
//
// The writer may delegate at any time that the rule allows, and to every standby at once. The answer
// outlives the writer: a standby shows it as soon as its own disk allows, although the writer has since
// died, or taken over from itself.

// But for delegates, the zero value of each switch is the rule in docs/internals/protocol.md.
type delegation struct {
	delegates bool

	renewForgetsDelegated bool // T6, naive: the new lease need cover only what the writer knew to be committed
	anyReplicaConfirms    bool // C8, naive: the standby confirms with any open replica of the tenant
	standbyReadsAlone     bool // C8, naive: an open replica is proof enough, whatever became of its writer
	beforeWriterSync      bool // C8 off: the writer delegates what it hasn't fsynced
	beforeStandbySync     bool // C8 off: the standby answers once it has taken the record
	beforeSettled         bool // C8 off: the writer delegates before its head is settled
}

func (m *workerModel) delegateStep(s, t *workerState, n uint8, do doFunc) {
	l := &s.lease[n]
	upTo := l.replica[l.writer].acked
	if m.beforeWriterSync {
		upTo = l.hist.len()
	}
	settled := l.phase >= serving || m.beforeSettled && l.phase == attaching
	free := !l.variant.wanted && !l.variant.bound || m.delegatesWhileBound // W2
	if m.delegates && settled && free && l.standbys() != 0 && upTo > l.delegated {
		t.lease[n].delegated = upTo
		do("lease %d leaves the answers up to txid %d to its standbys", n, upTo, 0)
	}
}

// answeredByStandbys returns the last txid that a standby may show. Replicas that no takeover will read
// count with all that they may yet fsync.
func (m *workerModel) answeredByStandbys(l *leaseState, unread bool) (last uint8) {
	for w, r := range l.replica {
		if !has(l.standbys(), uint8(w)) || r.state != open && r.state != fenced {
			continue
		}
		switch {
		case unread && r.state == open:
			last = l.hist.len()
		case unread || m.beforeStandbySync:
			last = max(last, r.mem)
		default:
			last = max(last, r.end)
		}
	}
	return min(last, l.delegated)
}

// staleAtStandby says whether a read that now reaches a standby of lease n could be answered without
// something that has been shown.
func (m *workerModel) staleAtStandby(s *workerState, n uint8) bool {
	l := &s.lease[n]
	runs := l.phase == serving || m.standbyReadsAlone && l.phase == stopped
	free := m.wordsNeeded(l) == 1 || m.delegatesReads
	if !m.delegates || !runs || !free || l.hist.extends(s.shown) || max(m.committed(l), l.delegated) < l.hist.len() {
		return false
	}
	for w := range uint8(3) {
		for held := uint8(1); held <= s.promised; held++ {
			if has(l.standbys(), w) && s.lease[held].replica[w].state == open && (held == n || m.anyReplicaConfirms) {
				return true
			}
		}
	}
	return false
}

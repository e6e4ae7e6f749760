package protocol

import "paddock/internal/base/fault"

// A copy of a worker's log is what a power cut at that moment would have left. With no proof (P2), only the worker's note in
// storage, of how far the log has been on disk, tells the two apart. A start can't wait for storage. So until the
// host has read that note, whatever the start has found counts as lost (T2), unless it is whole.

// Branch names the note that belongs to the log.
func (n *Node) Branch() uint64 { return n.log.Branch }

// CheckLog takes the offset in the log's note, or 0 if there is none. A log that ended before it is damaged at its end.
// No further note may be made until the log is on disk up to the offset that CheckLog returns.
func (n *Node) CheckLog(noted Offset) (wentBack bool, end Offset) {
	if wentBack = n.log.Check(uint64(noted), n.run); wentBack {
		for _, r := range n.replicas {
			if r.state == restarted && !r.whole {
				r.owes = unknownEnd
				n.log.mark(r)
			}
		}
		n.ids.earlier = nil
	}
	n.ids.write() // after the marks, so that a power cut leaves the log either unchecked or with all of them
	n.env.Disk.Sync()
	return wentBack, n.log.end
}

// GrowLog returns an offset that no copy made so far reaches, for the next note. It writes an entry even on an idle worker, whose
// copies would otherwise pass at any age. The note must wait until the log is on disk up to there.
func (n *Node) GrowLog() Offset {
	if !fault.Off(fault.T2Idle) {
		n.ids.write()
	}
	n.env.Disk.Sync()
	return n.log.end
}

// askUncheckedAgain forgets the answers of members that haven't read their notes, and says whether there were any.
// They nearly always turn out sound, so they are no reason to tell of a loss, or to accept one.
func (k *takeover) askUncheckedAgain() (some bool) {
	for i, a := range k.answers {
		if a.unchecked {
			k.answers[i], some = answer{}, true
		}
	}
	return some
}

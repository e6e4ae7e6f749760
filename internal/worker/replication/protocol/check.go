package protocol

// A copy of a worker's log is what a power cut at that moment would have left. Only the worker's note in storage,
// of how far the log has been on disk, tells the two apart. A start can't wait for storage. So until the
// host has read that note, whatever the start has found counts as lost (T2).

// A lineage is what a log says about itself, in each series entry.
type lineage struct {
	// A log that is found to have gone back goes on as a new branch, with a note of its own. The real log may then return. It lacks only
	// replicas that were made on the branch, since one that was read from disk takes no records, and T2 counts those as lost.
	branch uint64
	// unchecked is where the log ended at the first start since the last check, plus one, or 0 once that is checked.
	// It outlasts restarts, since the log may meanwhile grow past its note.
	unchecked Offset
}

// Branch names the note that belongs to the log.
func (n *Node) Branch() uint64 { return n.log.branch }

// CheckLog takes the offset in the log's note, or 0 if there is none. A log that ended before it is damaged at its end.
// No further note may be made until the log is on disk up to the offset that CheckLog returns.
func (n *Node) CheckLog(noted Offset) (wentBack bool, end Offset) {
	if wentBack = n.log.unchecked != 0 && n.log.unchecked <= noted; wentBack {
		for _, r := range n.replicas {
			if r.state == restarted {
				r.owes = unknownEnd
				n.log.mark(r)
			}
		}
		n.log.branch, n.ids.earlier = n.cfg.Rand.Uint64(), nil
	}
	n.log.unchecked = 0
	n.ids.write() // after the marks, so that a power cut leaves the log either unchecked or with all of them
	n.env.Disk.Sync()
	return wentBack, n.log.end
}

// askUncheckedAgain forgets the answers of members that haven't read their notes, and says whether there were any.
// They nearly always turn out whole, so they are no reason to tell of a loss, or to accept one.
func (k *takeover) askUncheckedAgain() (some bool) {
	for i, a := range k.answers {
		if a.unchecked {
			k.answers[i], some = answer{}, true
		}
	}
	return some
}

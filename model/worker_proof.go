package main

// How a worker proves that a replica on its disk is whole (P1, P2). One worker, on either of two hosts.
//
// Each start mints one replica, which takes records only while that start runs. The process may crash at any step, and a host may reboot.
// The disk may be copied at any time, and changed for that copy and back, any number of times. Once, damage may cut any start's records short.
//
// The invariants are what whole.go builds on:
//   - A replica that the log calls whole has all that it acknowledged.
//   - After nothing but crashes and clean stops, every replica is whole.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type workerProofModel struct {
	starts, records uint8 // bounds: the records are for each start

	ackFirst        bool // P1 off: acknowledge, then write the witness
	witnessFirst    bool // P1, naive: write the witness, then fsync
	witnessOnDisk   bool // P1, naive: it is a file that a copy of the disk has too
	noLock          bool // P1 off: a start on a copy may read the witness of a process that still runs
	byOffset        bool // P2, naive: the witness names no start, so any log that is long enough passes
	coversEarlier   bool // P2, naive: it speaks for all that is in the log
	closingIsBare   bool // P2, naive: a closing entry names no offset
	closeWhileOpen  bool // P2 off: a clean stop writes that entry while it still takes records
	overwriteAtOnce bool // P2 off: a start replaces the witness before its closing entry is on disk
}

// A stretch is what one start has left in the log.
type stretch struct {
	begun, closed     bool
	records, closedAt uint8
}

type workerLog [4]stretch // by start, from 1

func (l workerLog) offset() (n uint8) {
	for _, s := range l {
		if s.begun {
			n += 1 + s.records
		}
	}
	return n
}

type workerWitness struct{ start, records, offset uint8 }

type workerProofState struct {
	log, copy     workerLog
	witness, away workerWitness // on this host, and on the other
	copiedWitness workerWitness

	start   uint8
	running bool
	written uint8 // by this start, fsynced or not

	minted  uint8 // the set of starts that have a replica
	acked   [4]uint8
	harmed  bool // by more than crashes and clean stops
	damaged bool
}

func (m *workerProofModel) initial() []workerProofState { return []workerProofState{{}} }

func (m *workerProofModel) whole(s stretch) bool {
	return s.closed && (s.records >= s.closedAt || m.closingIsBare)
}

func (m *workerProofModel) next(s *workerProofState, emit func(step, *workerProofState)) {
	t := *s
	do := func(text string, n uint8) {
		if !t.running {
			t.written = 0
		}
		emit(step{text: text, a: n}, &t)
		t = *s
	}
	if s.running {
		m.runningSteps(s, &t, do)
	} else {
		m.stoppedSteps(s, &t, do)
	}
	if t.copy = s.log; m.witnessOnDisk {
		t.copiedWitness = s.witness
	}
	do("the disk is copied", 0)
}

func (m *workerProofModel) runningSteps(s, t *workerProofState, do func(string, uint8)) {
	mine, synced := &t.log[s.start], s.log[s.start].records
	t.running = false
	do("the process crashes", 0)

	noted := synced
	if m.witnessFirst {
		noted = s.written
	}
	if t.witness, t.minted = (workerWitness{start: s.start, records: noted}), s.minted|1<<s.start; m.byOffset {
		t.witness.offset = s.log.offset()
	}
	do("it writes the witness, as of record %d", noted)
	if !has(s.minted, s.start) {
		return
	}
	if s.written < m.records {
		t.written++
		do("it takes record %d", t.written)
	}
	mine.records = s.written
	do("it fsyncs", 0)
	if t.acked[s.start] = min(synced, s.witness.records); m.ackFirst {
		t.acked[s.start] = synced
	}
	do("it acknowledges record %d", t.acked[s.start])

	if m.noLock {
		m.closeByWitness(&t.copy, s.witness)
		do("a second process starts on the copy", 0)
	}
	mine.closed, mine.closedAt, t.running = true, synced, m.closeWhileOpen
	do("it writes its closing entry, for a clean stop", 0)
}

func (m *workerProofModel) stoppedSteps(s, t *workerProofState, do func(string, uint8)) {
	if s.start < m.starts {
		m.closeByWitness(&t.log, s.witness)
		t.start, t.running = s.start+1, true
		t.log[t.start].begun = true
		do("start %d closes what the witness proves, and fsyncs", t.start)
		if m.overwriteAtOnce {
			t.witness = workerWitness{}
			do("a start replaces the witness, and crashes", 0)
		}
	}
	unclosed := !m.allWhole(s, s.start)
	t.witness, t.harmed = workerWitness{}, s.harmed || unclosed
	do("the host reboots", 0)
	t.witness, t.away, t.harmed = s.away, s.witness, s.harmed || unclosed
	do("the disk goes to the other host", 0)

	if t.log, t.copy, t.harmed = s.copy, s.log, true; m.witnessOnDisk {
		t.witness, t.copiedWitness = s.copiedWitness, s.witness
	}
	do("the disk and its copy change places", 0)
	for n, st := range s.log {
		if st.records > 0 && !s.damaged {
			t.log[n].records, t.harmed, t.damaged = st.records-1, true, true
			do("damage takes the last record of start %d", uint8(n))
		}
	}
}

// closeByWitness is P2.
func (m *workerProofModel) closeByWitness(log *workerLog, w workerWitness) {
	if w.start == 0 {
		return
	}
	proved := log[w.start].begun && log[w.start].records >= w.records
	if m.byOffset {
		proved = log.offset() >= w.offset
		for n, st := range log {
			if st.begun {
				w.start, w.records = uint8(n), st.records
			}
		}
	}
	for n := range log {
		switch st := &log[n]; {
		case !proved || !st.begun || st.closed:
		case uint8(n) == w.start:
			st.closed, st.closedAt = true, w.records
		case m.coversEarlier:
			st.closed, st.closedAt = true, st.records
		}
	}
}

func (m *workerProofModel) allWhole(s *workerProofState, upTo uint8) bool {
	for n := range upTo + 1 {
		if has(s.minted, n) && !m.whole(s.log[n]) {
			return false
		}
	}
	return true
}

func (m *workerProofModel) broken(s *workerProofState) string {
	for n, st := range s.log {
		if !s.running && m.whole(st) && st.records < s.acked[n] {
			return "a whole replica lacks a record that it acknowledged"
		}
	}
	if s.running && !s.harmed && !m.allWhole(s, s.start-1) {
		return "a mere crash leaves a replica unproved"
	}
	return ""
}

package main

// What finds old copies out (T2, T8), in a quiet cluster. Three members have one commit on disk, and have noted that.
// The lease may change once, by which each adopts that record into a new replica, and there may be one more commit.
//
// Then the power fails. Any members may come back on copies of their disks. The second commit may be lost only if
// one of them hasn't come round to its note since its copy was made, and the first never.
// A takeover hears from all three. The new replicas' ids are in the series that the copies end with, which is the worst case.

// The zero value of each switch is the rule in docs/internals/protocol.md.
type noteModel struct {
	onlyRecords  bool // naive: only a new record moves the note
	onlyChanges  bool // naive: a new replica does too, but an idle worker's note stands still
	beforeSync   bool // naive: the note may be ahead of the disk
	shortIsEmpty bool // naive: a log that falls short of its note still takes a replica that it lacks for empty
	noFloor      bool // T8 off: the head doesn't say how far the log went that its lease took over
}

// A notedLog is what matters of a worker's log. Each part only grows, so one log ends before another if any part does.
type notedLog struct{ adopted, took, grown uint8 }

func (l notedLog) end() uint8 { return l.adopted + l.took + l.grown }

type notedMember struct {
	disk, copied notedLog
	note         uint8
	hasCopy, old bool // it has come round to its note since the copy
}

type noteState struct {
	member  [3]notedMember
	changed bool // the head names the new replicas

	over, lostCommit, falseAlarm bool
}

func (m *noteModel) initial() []noteState { return []noteState{{}} }

func (m *noteModel) next(s *noteState, emit func(step, *noteState)) {
	if s.over {
		return
	}
	t := *s
	do := func(text string, a uint8) {
		emit(step{text: text, a: a}, &t)
		t = *s
	}
	var adopted, took uint8
	for _, w := range s.member {
		adopted, took = adopted+w.disk.adopted, took+w.disk.took
	}
	t.changed = adopted >= 2
	do("the next lease's head is settled", 0)
	for i := range uint8(3) {
		w := s.member[i]
		if took == 0 || s.changed {
			t.member[i].disk.adopted = 1
			do("member %d fsyncs a replica of the next lease", i)
		}
		if adopted == 0 || s.changed && w.disk.adopted == 1 {
			t.member[i].disk.took = 1
			do("member %d fsyncs a second record", i)
		}
		if !w.hasCopy {
			t.member[i].copied, t.member[i].hasCopy = w.disk, true
			do("the disk of member %d is copied", i)
		}
		if !w.old && (w.hasCopy || w.disk.grown == 0) { // one round on each side of the copy is enough
			m.makeNote(&t.member[i])
			do("member %d comes round to its note", i)
		}
	}
	for restored := range uint8(8) {
		m.takeOver(&t, restored, took >= 2)
		do("the power fails, members %03b get their copies, and a takeover follows", restored)
	}
}

func (m *noteModel) makeNote(w *notedMember) {
	switch w.old = w.hasCopy; {
	case m.onlyRecords:
		w.note = w.disk.took * w.disk.end()
	case m.onlyChanges:
		w.note = w.disk.end()
	case m.beforeSync:
		w.note = w.disk.end() + 1
	default:
		w.disk.grown++
		w.note = w.disk.end()
	}
}

func (m *noteModel) takeOver(s *noteState, restored uint8, secondIsSafe bool) {
	var lost, longest, copies uint8
	for i, w := range s.member {
		if w.hasCopy && has(restored, uint8(i)) {
			w.disk, secondIsSafe = w.copied, secondIsSafe && w.old
			copies++
		}
		holds := !s.changed || w.disk.adopted == 1
		if holds {
			longest = max(longest, 1+w.disk.took)
		}
		if w.disk.end() < w.note && (holds || !m.shortIsEmpty) {
			lost++
		}
	}
	if longest == 0 && !m.noFloor {
		lost = 3
	}
	*s = noteState{over: true, falseAlarm: lost >= 2 && copies < 2, lostCommit: lost < 2 && (longest == 0 || secondIsSafe && longest == 1)}
}

func (m *noteModel) broken(s *noteState) string {
	switch {
	case s.lostCommit:
		return "an acknowledged commit is lost"
	case s.falseAlarm:
		return "a tenant waits, with at most one old disk"
	}
	return ""
}

func noteCases() []testCase {
	note := func(name string, m noteModel) testCase { return caseOf("note/"+name, 20, &m) }
	return []testCase{
		note("ok", noteModel{}),
		note("off/T8", noteModel{noFloor: true}),
		note("naive/T2-only-records", noteModel{onlyRecords: true}),
		note("naive/T2-only-changes", noteModel{onlyChanges: true}),
		note("naive/T2-before-fsync", noteModel{beforeSync: true}),
		note("naive/T2-short-is-empty", noteModel{shortIsEmpty: true}),
	}
}

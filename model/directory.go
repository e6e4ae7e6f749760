package main

// Stores on new directories (S4), as more steps of the store group in store.go. They replace that
// file's old disks. One store or two start on empty directories at any time, and each may get its own
// back until it has caught up. Nobody accepts a loss, so all the invariants of store.go must hold.
//
// A store hears its peers' reports at different times, and a peer may restart right after its report.
// The roster of directories isn't spelt out: a store that has kept its directory has it.

// The zero value of each switch but the first is the rule in docs/internals/protocol.md.
type directorySwitches struct {
	newDirectories bool

	noRoster           bool // S4 off
	answerWhileWaiting bool // S4, naive: a store that waits doesn't merge, but its peers may merge from it
}

type directoryState struct {
	isNew          bool
	own            register // what its own directory holds, while it runs on a new one
	unheard, fresh uint8    // the peers still to report, and how many stores it has found on new directories
}

func (d directoryState) waits() bool { return d.unheard != 0 || d.fresh >= 2 }

func (m *storeModel) mayMerge(s *storeState, i, p uint8) bool {
	return m.noRoster || !s.node[i].dir.waits() && (m.answerWhileWaiting || !s.node[p].dir.waits())
}

func (x storeStep) restartOnAnyDirectory(i uint8) {
	start := func(text string, disk register, dir directoryState) {
		dir.unheard, dir.fresh = 7&^(1<<i), 0
		if dir.isNew {
			dir.fresh = 1
		}
		x.boot(i, disk, false)
		x.t.node[i].dir = dir
		x.do(text, i, 0, 0)
	}
	n := x.s.node[i]
	start("store %d restarts", n.disk, n.dir)
	if n.dir.isNew {
		start("store %d restarts on its own directory", n.dir.own, directoryState{})
	} else if !x.s.node[(i+1)%3].dir.isNew || !x.s.node[(i+2)%3].dir.isNew {
		start("store %d restarts on an empty directory", firstRegister, directoryState{isNew: true, own: n.disk})
	}
}

// hearReport tells store i which directory its peer p runs on.
func (x storeStep) hearReport(i, p uint8) {
	dir := &x.t.node[i].dir
	if dir.unheard&(1<<p) == 0 {
		return
	}
	dir.unheard &^= 1 << p
	if x.s.node[p].dir.isNew {
		dir.fresh++
	}
	if !dir.waits() {
		dir.fresh = 0
	}
	x.do("store %d hears which directory store %d has", i, p, 0)
}

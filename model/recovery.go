package main

// Liveness, as far as a model without time has it: from every state that some faults lead to, a way to
// serve again is still open. That production takes that way, and soon, is for the simulation to show.

// recovering searches the states of a model that are within bounds, and asks of each whether it is stuck.
type recovering[S any] struct {
	model[S]
	within func(*S) bool
	stuck  func(*S) string
}

func (r recovering[S]) next(s *S, emit func(step, *S)) {
	r.model.next(s, func(st step, t *S) {
		if r.within(t) {
			emit(st, t)
		}
	})
}

func (r recovering[S]) broken(s *S) string { return r.stuck(s) }

// reaches says whether allowed steps lead from a state to a goal.
func reaches[S comparable](m model[S], from S, allowed func(s, t *S) bool, goal func(*S) bool) bool {
	seen := map[S]bool{from: true}
	for todo := []S{from}; len(todo) > 0; {
		s := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; goal(&s) {
			return true
		}
		m.next(&s, func(_ step, t *S) {
			if allowed(&s, t) && !seen[*t] {
				seen[*t], todo = true, append(todo, *t)
			}
		})
	}
	return false
}

// withOneSilent lets all workers restart any number of times, on their own disks. Then any one falls
// silent for good, and the next lease must be able to serve without it.
func (m *workerModel) withOneSilent() model[workerState] {
	return recovering[workerState]{
		model:  m,
		within: func(s *workerState) bool { return s.promised < m.leases && !s.badUsed },
		stuck: func(s *workerState) string {
			if !m.proofs && s.membersOf(s.settled) != everyone {
				return "" // without a proof, a lease of two members needs both
			}
			for silent := range uint8(3) {
				if !m.servesWithout(*s, silent) {
					return "the tenant waits for one silent worker"
				}
			}
			return ""
		},
	}
}

func (m *workerModel) servesWithout(from workerState, silent uint8) bool {
	n := from.promised + 1
	from.badUsed, from.records, from.checkpoints = true, m.records, m.checkpoints
	return reaches(m, from, func(s, t *workerState) bool {
		l := &t.lease[n]
		advances := *l != s.lease[n] || t.sent>>headOf(n, 0) > s.sent>>headOf(n, 0) || t.settled/2 == n && s.settled/2 < n
		return advances && t.promised == n && l.phase != dead && !has(l.heard|l.members|1<<l.writer, silent)
	}, func(s *workerState) bool { return s.lease[n].phase == serving })
}

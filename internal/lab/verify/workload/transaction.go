package workload

import (
	"net/http"
	"time"

	"paddock/internal/lab/verify/history"
)

// A stream is an interactive transaction, sent as carelessly as stock clients do: it carries on
// after an error inside a 200, and with no baton if the server returned none.
type stream struct {
	*op
	baton string
	roams bool // each request goes to any worker, as behind a load balancer
}

func (o *op) begin(sql, read string) (*stream, bool) {
	s := &stream{op: o}
	r := s.step(history.Begin, 1, batch(chain(statement(sql), statement(read))))
	s.roams = o.oneIn(5)
	return s, r.OK()
}

func (s *stream) step(step history.Step, sights int, requests ...object) reply {
	to := s.home
	if s.roams {
		to = s.anyWorker()
	}
	r := s.do(to, s.tenant.pipeline(step, s.baton, sights, requests...))
	if r.Status == http.StatusOK {
		s.baton = r.baton
	}
	return r
}

// dawdle sometimes keeps the transaction open long enough for a fault to find it so.
func (s *stream) dawdle() {
	if s.oneIn(30) {
		s.Pause(time.Duration(s.random.IntN(150)) * time.Millisecond)
	}
}

func (o *op) transaction() {
	// An abandoned transaction holds its tenant for 5 s, so two in a row would be an outage of our making.
	if !o.tenant.transacting.TryLock() {
		return
	}
	defer o.endTransacting(o.tenant)

	o.Parts, o.Deferred = 2+o.random.IntN(2), o.oneIn(2)
	begin, read := "BEGIN IMMEDIATE", readSQL
	if o.Deferred {
		begin = "BEGIN"
	}
	o.Surprising = o.Deferred && o.oneIn(30)
	if o.Surprising {
		read = glanceSQL
	}
	o.noteSetting()
	if s, ok := o.begin(begin, read); ok && s.stageAll(s.stage) {
		s.end()
	}
}

func (o *op) endTransacting(t *tenant) {
	if !o.Sends[len(o.Sends)-1].Answered() {
		o.Pause(6 * time.Second)
	}
	t.transacting.Unlock()
}

// concurrent may read the book or not, and may see it as it appends or not. Only a transaction that does
// neither can commit after another has.
func (o *op) concurrent() {
	o.Parts, o.Concurrent = 1+o.random.IntN(3), true
	begin := "BEGIN CONCURRENT"
	o.noteSetting()
	if o.BySetting {
		begin = []string{begin, "BEGIN", "BEGIN IMMEDIATE"}[o.ID%3]
	}
	if o.oneIn(2) {
		s := &stream{op: o, roams: o.oneIn(5)}
		if s.step(history.Begin, 0, execute(statement(begin))).OK() && s.stageAll(s.slip) {
			s.end()
		}
		return
	}
	s, ok := o.begin(begin, readSQL)
	stage := s.stage
	if o.oneIn(2) {
		stage = s.slip
	}
	if ok && s.stageAll(stage) {
		s.end()
	}
}

// noteSetting records it if the tenant's setting makes the op's transaction concurrent.
func (o *op) noteSetting() {
	if o.Config.Concurrent && o.episode == nil {
		o.Concurrent, o.BySetting, o.Deferred, o.Surprising = true, true, false, false
	}
}

// stageAll appends the op's marks, and says whether its client would go on.
func (s *stream) stageAll(stage func(part int) reply) bool {
	for part := range s.Parts {
		if stage(part).Status != http.StatusOK {
			return false
		}
		s.dawdle()
	}
	return true
}

func (s *stream) stage(part int) reply {
	return s.step(history.Stage, 1, execute(s.append(part, s.fillerSize(), neverFails)))
}

func (s *stream) slip(part int) reply {
	mark := uint64(s.Mark(part))
	r := s.step(history.Slip, 0, execute(statement(slipSQL, mark, s.fillerSize())))
	if !r.OK() || len(r.rows) != 1 || len(r.rows[0]) != 2 {
		return r // if it commits all the same, the slip is unsigned
	}
	id, luck := r.rows[0][0], r.rows[0][1]
	sign := statement(signSQL, mark)
	sign["args"] = []value{id, sign["args"].([]value)[0], luck}
	return s.step(history.Slip, 0, execute(sign))
}

func (s *stream) end() {
	o := s.op
	commit := []object{execute(statement("COMMIT")), closeStream}
	switch n := o.random.IntN(10); {
	case n == 0:
		s.step(history.Rollback, 0, execute(statement("ROLLBACK")), closeStream)
	case n == 1:
		s.step(history.Rollback, 0, closeStream)
	case n <= 5, o.socket != nil: // which has no place for a key
		s.step(history.Commit, 0, commit...)
	default:
		req := o.keyed(o.tenant.pipeline(history.Commit, s.baton, 0, commit...))
		if o.insist(req).Answered() {
			o.maybeReplay(req)
		}
	}
}

func (o *op) readTransaction() { o.readTwice("BEGIN TRANSACTION READONLY") }

func (o *op) glance() {
	o.noteSetting()
	o.readTwice("BEGIN")
}

func (o *op) readTwice(begin string) {
	s, ok := o.begin(begin, glanceSQL)
	if !ok {
		return
	}
	s.dawdle()
	if s.step(history.Reread, 1, execute(statement(readSQL))).Status == http.StatusOK {
		s.step(history.Rollback, 0, closeStream)
	}
}

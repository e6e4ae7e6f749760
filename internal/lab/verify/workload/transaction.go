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

func (o *op) begin(sql string) (*stream, bool) {
	s := &stream{op: o}
	r := s.step(history.Begin, 1, batch(chain(statement(sql), statement(readSQL))))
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
	defer func() {
		if !o.Sends[len(o.Sends)-1].Answered() {
			o.Pause(6 * time.Second)
		}
		o.tenant.transacting.Unlock()
	}()

	o.Parts, o.Deferred = 2+o.random.IntN(2), o.oneIn(2)
	s, ok := o.begin(map[bool]string{false: "BEGIN IMMEDIATE", true: "BEGIN"}[o.Deferred])
	if !ok {
		return
	}
	for part := range o.Parts {
		if s.step(history.Stage, 1, execute(o.append(part, o.fillerSize(), neverFails))).Status != http.StatusOK {
			return
		}
		s.dawdle()
	}

	commit := []object{execute(statement("COMMIT")), closeStream}
	switch o.random.IntN(10) {
	case 0:
		s.step(history.Rollback, 0, execute(statement("ROLLBACK")), closeStream)
	case 1:
		s.step(history.Rollback, 0, closeStream)
	case 2, 3, 4, 5:
		s.step(history.Commit, 0, commit...)
	default:
		req := o.keyed(o.tenant.pipeline(history.Commit, s.baton, 0, commit...))
		if o.insist(req).Answered() {
			o.maybeReplay(req)
		}
	}
}

func (o *op) readTransaction() {
	s, ok := o.begin("BEGIN TRANSACTION READONLY")
	if !ok {
		return
	}
	s.dawdle()
	if s.step(history.Reread, 1, execute(statement(readSQL))).Status == http.StatusOK {
		s.step(history.Rollback, 0, closeStream)
	}
}

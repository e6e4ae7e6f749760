package tenant

import (
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/call"
	"paddock/internal/crew"
)

func TestOnlyALongAndOldBacklogGetsSQLRefused(t *testing.T) {
	for _, c := range []struct {
		jobs    int
		age     time.Duration
		op      call.Op
		refused bool
	}{
		{100 * maxBacklog, time.Hour, call.PipelineV2, true},
		{100 * maxBacklog, time.Hour, call.Move, false}, // which may be the cure
		{100 * maxBacklog, -time.Hour, call.PipelineV2, false},
		{maxBacklog, time.Hour, call.PipelineV2, false},
	} {
		var released atomic.Bool
		h := &Host{crew: crew.New(func(job) {
			for !released.Load() { //nolint:revive // a job that blocked would leave its core to the next
			}
		})}
		for range c.jobs {
			h.crew.Go(job{since: time.Now().Add(-c.age)})
		}
		var err error
		h.Start(t.Context(), request("a", c.op, "{}"), func(_ call.Answer, refusal error) { err = refusal })
		released.Store(true)
		h.crew.Dismiss()
		if refused := api.CodeOf(err) == api.Overloaded; refused != c.refused {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestAnswersWaitForAStandby(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.storage.heads.Lock() // so that the writer can't go on alone
	defer f.storage.heads.Unlock()
	f.workers[1].kill()
	f.workers[2].kill()
	for _, c := range []struct {
		sql  string
		want api.Code
	}{{"INSERT INTO t VALUES (1)", api.OutcomeUnknown}, {"SELECT * FROM t", api.Unavailable}} {
		req := request("a", call.PipelineV2, pipeline("", true, c.sql))
		req.Patience = time.Second
		if answer, err := f.workers[0].Serve(t.Context(), req); api.CodeOf(err) != c.want {
			t.Errorf("%s gave %s, %v; want %s", c.sql, answer.Body, err, c.want)
		}
	}
}

package tenant

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
)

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

// Each request waits for a turn for most of its patience, and then for standbys that are gone.
func TestARequestsWaitsShareItsPatience(t *testing.T) {
	const patience, queued = 2 * time.Second, 1800 * time.Millisecond
	f := newFleet(t, 3, Config{})
	f.create("a")
	w := f.workers[0]
	begin := func(sql string) string {
		return parse(must(w.Serve(t.Context(), request("a", call.PipelineV2, pipeline("", false, sql))))).Baton
	}
	deferred, holder := begin("BEGIN"), begin("BEGIN IMMEDIATE")
	for _, cursor := range takeReadTurns(w) {
		time.AfterFunc(queued, cursor.Abandon)
	}
	f.storage.heads.Lock() // so that the writer can't go on alone
	defer f.storage.heads.Unlock()
	f.workers[1].kill()
	f.workers[2].kill()

	var clients sync.WaitGroup
	defer clients.Wait()
	for _, body := range []string{pipeline("", true, "SELECT 1"), pipeline(deferred, false, "INSERT INTO t VALUES (1)")} {
		clients.Go(func() {
			req, start := request("a", call.PipelineV2, body), time.Now()
			req.Patience = patience
			if _, err := w.Serve(t.Context(), req); err == nil || time.Since(start) > patience+queued*3/4 {
				t.Errorf("%s gave %v after %s", body, err, time.Since(start))
			}
		})
	}
	time.Sleep(queued)
	w.Start(t.Context(), request("a", call.PipelineV2, pipeline(holder, true, "ROLLBACK")), func(call.Answer, error) {})
}

// takeReadTurns starts as many cursors on the tenant "a" as may run at once, and leaves them unread.
func takeReadTurns(w *worker) (cursors []call.Answer) {
	const endless = `{"batch":{"steps":[{"stmt":{"sql":"WITH c(n) AS (SELECT 1 UNION ALL SELECT n FROM c) SELECT zeroblob(50000) FROM c"}}]}}`
	for range 256 + 16 { // the first lend out their turns
		cursors = append(cursors, must(w.Serve(context.Background(), request("a", call.Cursor, endless))))
	}
	slices.Reverse(cursors) // those need a turn to end, so they come last
	return cursors
}

// In a queue that never empties, every request gets its turn at the last moment.
func TestARequestThatGetsItsTurnLateIsStillAnswered(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	for _, sql := range []string{"INSERT INTO t VALUES (1)", "SELECT * FROM t"} {
		req := request("a", call.PipelineV2, pipeline("", true, sql))
		req.Patience = 0
		if _, err := f.workers[0].Serve(t.Context(), req); err != nil {
			t.Errorf("%s gave %v", sql, err)
		}
	}
}

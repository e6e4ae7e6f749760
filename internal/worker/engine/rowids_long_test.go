//go:build long

package engine_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/worker/engine"
)

func TestAStatementGivesUpWaitingForItsRowIDs(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), bank)
	var all, waiters sync.WaitGroup
	all.Go(func() {
		s := tn.concurrent()
		s.run(`INSERT INTO lines(entry) SELECT value FROM generate_series(1, 1000000000000) WHERE value % 1000000000000 = 1`)
		s.send(closeStream)
	})
	for running := false; !running; time.Sleep(10 * time.Millisecond) {
		list := tn.Activity(api.Cancel{}).Running
		running = len(list) > 0 && strings.Contains(list[0].SQL, "INSERT")
	}
	const add = `INSERT INTO lines(entry) VALUES (1), (2), (3)`
	waiters.Go(func() {
		s := tn.concurrent()
		s.want(`SELECT count(*) FROM lines`, "0")
		s.want(add, "SQLITE_BUSY")
		s.want(`COMMIT`, "STREAM_EXPIRED")
	})
	waiters.Go(func() {
		tn.stream().want(`UPDATE accounts SET balance = 1`, "")
		tn.stream().want(add, "SQLITE_BUSY")
	})
	waiters.Go(func() { // its key must not keep an error that only its impatience has caused
		impatient := tn.request("k", tn.stream().body(execute(add), closeStream))
		impatient.Deadline = time.Now().Add(time.Second)
		if _, _, err := tn.Serve(t.Context(), impatient, nil); !errors.Is(err, engine.ErrOverloaded) {
			t.Errorf("a request that ran out of time got %v", err)
		}
	})
	waiters.Wait()
	tn.Activity(api.Cancel{All: true})
	all.Wait()
	tn.stream().script(add).want(`SELECT count(*) FROM lines`, "3")
}

//go:build long

package engine_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"paddock/api"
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
	waiters.Wait()
	tn.Activity(api.Cancel{All: true})
	all.Wait()
	tn.stream().script(add).want(`SELECT count(*) FROM lines`, "3")
}

package engine_test

import (
	"sync"
	"testing"
	"time"
)

func TestSmallCommitsPassTransactionsThatWaitToBegin(t *testing.T) {
	for name, c := range map[string]struct {
		read, begin, commit string
		passes              bool
	}{
		"immediate":            {``, `BEGIN IMMEDIATE`, increment, true},
		"deferred":             {``, `BEGIN;` + count, increment, true},
		"one that has read":    {`BEGIN; SELECT 1 FROM lines`, `DELETE FROM lines`, increment, false},
		"a change of a schema": {``, `BEGIN IMMEDIATE`, `CREATE TABLE extra(a);` + increment, false},
	} {
		t.Run(name, func(t *testing.T) {
			onFakeTime(t, func(t *testing.T, tn *tenant) {
				holder := tn.stream().script(bank).script(`BEGIN IMMEDIATE`)
				waiter := tn.stream().script(c.read)
				var clients sync.WaitGroup
				var saw string
				clients.Go(func() {
					saw = waiter.script(c.begin).run(count).String()
					waiter.script(`COMMIT`)
				})
				time.Sleep(time.Millisecond)
				clients.Go(func() { tn.stream().script(c.commit) })
				time.Sleep(time.Millisecond)
				tn.stream().want(count, "0") // nobody passes the holder
				holder.script(`COMMIT`)
				clients.Wait()
				equal(t, saw == "1", c.passes)
			})
		})
	}
}

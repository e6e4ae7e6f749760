package engine_test

import (
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/worker/engine"
)

// A watchedLog calls a function whenever long SQL makes progress.
type watchedLog struct {
	engine.Log
	running func()
}

func (l watchedLog) Running() { l.running() }

func TestACancelledRequestCommitsNothingAndIsRefusedForGood(t *testing.T) {
	t.Parallel()
	const long = endless + "SELECT max(i) FROM n"
	for _, writerLeaves := range []bool{false, true} {
		e := newEngine(t)
		tn := newTenant(t, e, counter)
		req := tn.request("k", tn.stream().body(execute(keysOff), execute(increment), execute(long), getAutocommit))
		req.Log = watchedLog{req.Log, func() {
			// By now SQLite has committed the write, as it has one that is cancelled after its last check.
			if running := tn.Activity(api.Cancel{}).Running; len(running) > 0 && strings.HasPrefix(running[0].SQL, "WITH") {
				if tn.Activity(api.Cancel{All: true}); writerLeaves {
					tn.Close()
				}
			}
		}}
		answer, _, err := tn.Serve(t.Context(), req, nil)
		tn.moveTo(e)
		if writerLeaves && err != nil {
			is(t, err, engine.ErrCancelled)
		} else {
			must(t, err)
			equal(t, strings.Count(string(answer), "an operator cancelled"), 3)
			again, _, err := tn.Serve(t.Context(), tn.request("k", req.Body), nil)
			must(t, err)
			equal(t, string(again), string(answer))
		}
		tn.stream().want(count, "0")
	}
}

func TestACancelLosesTheTransactionThatItsRequestBegan(t *testing.T) {
	t.Parallel()
	tn := newTenant(t, newEngine(t), counter)
	s := tn.stream()
	req := tn.request("", s.body(execute(increment), execute("BEGIN"), execute(increment), execute(endless+"SELECT max(i) FROM n")))
	req.Log = watchedLog{req.Log, func() {
		if running := tn.Activity(api.Cancel{}).Running; len(running) > 0 && strings.HasPrefix(running[0].SQL, "WITH") {
			tn.Activity(api.Cancel{All: true})
		}
	}}
	answer, _, err := tn.Serve(t.Context(), req, nil)
	must(t, err)
	_, err = s.take(answer)
	must(t, err)
	s.want(increment, "STREAM_EXPIRED")
	s.want("ROLLBACK", "")
	s.want(count, "0")
}

package websocket

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
)

func TestAStoppingServerLetsTransactionsFinish(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.begin(1)
		r.open(2)
		r.guest.Leave(duplex.Full)
		r.guest.Leave(duplex.Stopping)
		time.Sleep(drainFreely + drainStep)
		r.say(execute(1, 2, "INSERT 1"), execute(2, 1, "COMMIT"))
		r.call("COMMIT").answer("plain", "2")
		r.hear(`"result":2`)
		r.hearClose(codeGoingAway, "were not run")
	})
}

func TestAReplacedServerKeepsASocketWhileItHasAStream(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.open(1)
		r.guest.Leave(duplex.Replaced)
		time.Sleep(2 * drainAtMost)
		r.say(execute(1, 1, "SELECT 1"), ask(2, "close_stream", 1, ""))
		r.call("SELECT 1").answer("", "1", "0")
		r.hear(`"result":1`, "close_stream")
		r.guest.Leave(duplex.Replaced)
		r.hearClose(codeGoingAway, "were not run")
	})
}

func TestAStoppingServerSendsItsLastAnswersWithTheClose(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.begin(1)
		r.guest.Leave(duplex.Stopping)
		r.open(2)
		r.say(execute(1, 2, "SELECT 1"), execute(2, 1, "SELECT 2"))
		r.call("SELECT 1").answer("plain", "1")
		r.call("SELECT 2").answer("+tx/1", "2")
		r.hear(`"result":2`, `"result":1`) // the transaction may be waiting for that too
		r.say(execute(3, 1, "COMMIT"))
		r.call("COMMIT").answer("plain", "3")
		r.hear(`"result":3`)
		if rest, _ := r.in.Peek(r.in.Buffered()); !strings.Contains(string(rest), "hello_error") || r.hearClose(codeGoingAway, "were not run") != 1 {
			r.Errorf("the last answer came with %q", rest)
		}
	})
}

func TestAStoppingServerAwaitsTheCallThatFollowsAnAnswer(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.open(1)
		r.say(execute(1, 1, "SELECT 1"))
		r.call("SELECT 1").answer("plain", "1")
		r.guest.Leave(duplex.Stopping)
		time.Sleep(time.Second)
		r.hear(`"result":1`)
		r.write(r.hearPing())
		r.write(clientFrame(opPong, true, "unasked"))
		time.Sleep(time.Second)
		r.say(execute(2, 1, "SELECT 2"))
		r.call("SELECT 2").answer("plain", "2")
		r.write(r.hearPing())
		r.hear(`"result":2`, "hello_error")
	})
}

func TestAPongSaysNothingOfTheAnswersThatFollowedItsPing(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.open(1)
		r.guest.Leave(duplex.Stopping)
		early := r.hearPing()
		r.say(execute(1, 1, "SELECT 1"))
		r.call("SELECT 1").answer("plain", strings.Repeat("1", mux.MaxCopied)) // too long to be withheld
		r.hear(`"result":1`)
		r.write(early)
		r.write(r.hearPing())
		time.Sleep(time.Second)
		r.say(execute(2, 1, "SELECT 2"), ask(3, "close_stream", 1, ""))
		r.call("SELECT 2").to.Answer(mux.Answer{Status: http.StatusTooManyRequests, Body: []byte(`{"code":"OVERLOADED"}`)})
		r.write(r.hearPing())
		r.hear("OVERLOADED", "close_stream", "hello_error")
	})
}

func TestAStoppingServerBringsCallersToRestWhoseCallsOutlastARound(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		var calls [2]call
		send := func(stream int) {
			r.say(execute(stream, stream, "SELECT 1"))
			calls[stream] = r.call("SELECT 1")
		}
		for stream := range calls {
			r.open(stream)
			send(stream)
		}
		r.guest.Leave(duplex.Stopping)
		time.AfterFunc(drainRound-drainStep/2, func() { calls[0].answer("plain", "1") })
		for stream := 0; ; stream = 1 - stream {
			other := calls[1-stream]
			time.AfterFunc(2*drainRound-drainStep/2, func() { other.answer("plain", "1") })
			r.hear(`"result":1`)
			if rest, _ := r.in.Peek(r.in.Buffered()); strings.Contains(string(rest), "hello_error") {
				r.hear(`"result":1`, "hello_error")
				return
			}
			send(stream)
		}
	})
}

func TestAStoppingServerDoesNotWaitForAnIdleClient(t *testing.T) {
	onSocket(t, func(r *rig) {
		time.Sleep(2 * drainAtMost)
		began := time.Now()
		r.guest.Leave(duplex.Stopping)
		if r.hear("hello_error"); time.Since(began) > drainStep {
			r.Errorf("the close came after %v", time.Since(began))
		}
	})
}

func TestAStoppingServerNeverSaysThatACursorsBatchWasNotRun(t *testing.T) {
	for fetches := range 3 { // the second has the last entry
		for _, closes := range []bool{false, true} {
			t.Run(fmt.Sprint(fetches, closes), func(t *testing.T) {
				onSocket(t, func(r *rig) {
					r.pongs = true
					r.open(1)
					r.say(ask(1, "open_cursor", 1, `,"cursor_id":7,"batch":{"steps":[]}`))
					call := r.call(`"batch"`)
					r.guest.Leave(duplex.Stopping)
					call.to.Answer(mux.Answer{Status: http.StatusOK, Body: []byte("{\"baton\":\"b\"}\n{\"n\":1}\n{\"n\":2}\n{\"n\":3}\n")})
					r.hear("open_cursor")
					for range fetches {
						r.say(ask(2, "fetch_cursor", 0, `,"cursor_id":7,"max_count":2`))
						r.hear("entries")
					}
					if closes {
						r.say(ask(3, "close_cursor", 0, `,"cursor_id":7`))
						r.hearClose(codeGoingAway, "were not run")
					} else if r.hearClose(codeFailure, "may have been applied") > 0 {
						r.Error("a last word came before the close")
					}
				})
			})
		}
	}
}

func TestALongCallHoldsUpNoOtherWhileTheServerStops(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		for stream := range 3 {
			r.open(stream)
		}
		r.say(execute(1, 0, "SELECT slowly"))
		report, began := r.call("slowly"), time.Now()
		r.guest.Leave(duplex.Stopping)
		time.Sleep(lastRoundAfter + drainStep/2)
		r.say(execute(2, 1, "INSERT 1"))
		r.call("INSERT 1").answer("plain", "2")
		time.Sleep(drainFreely - lastRoundAfter)
		r.say(execute(3, 2, "INSERT 2"))
		r.hear(`"result":2`, `"request_id":3,"type":"response_error"`)
		r.say(execute(4, 1, "INSERT 3"))
		if r.hear("was not run"); time.Since(began) > drainAtMost+closeWait {
			r.Errorf("the answers took %v", time.Since(began))
		}
		r.noCall()
		report.answer("plain", "1")
		r.hear(`"result":1`)
		r.hearClose(codeGoingAway, "were not run")
	})
}

func TestAStatementOfATransactionThatADrainHasEndedHearsOfThat(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.open(1)
		r.open(2)
		r.say(execute(1, 1, "BEGIN"), execute(2, 2, "SELECT slowly"))
		begin, report := r.call("BEGIN"), r.call("slowly")
		r.guest.Leave(duplex.Stopping)
		time.Sleep(drainAtMost + closeWait + drainStep)
		begin.answer("+tx/1", "1")
		r.hear(`"result":1`)
		r.call("close").answer("", "0")
		r.say(execute(3, 1, "INSERT 1"))
		r.hear("STREAM_EXPIRED")
		report.answer("plain", "2")
		r.hear(`"result":2`)
		r.hearClose(codeGoingAway, "were not run")
	})
}

func TestACallThatOutlastsADrainGetsOnlyItsOwnAnswer(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.open(0)
		r.say(execute(1, 0, "INSERT slowly"))
		write := r.call("slowly")
		r.guest.Leave(duplex.Stopping)
		time.Sleep(2 * drainAtMost)
		write.answer("plain", "1")
		r.hear(`"result":1`, "hello_error")
	})
}

func TestACursorThatADrainDropsDoesNotPassForEmpty(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.open(0)
		r.say(execute(1, 0, "SELECT slowly"))
		report := r.call("slowly")
		r.say(ask(2, "open_cursor", 0, `,"cursor_id":7,"batch":{"steps":[]}`))
		r.say(ask(3, "fetch_cursor", 0, `,"cursor_id":7,"max_count":2`))
		r.noCall()
		r.guest.Leave(duplex.Stopping)
		time.Sleep(2 * drainAtMost)
		report.answer("plain", "1")
		r.hear(`"result":1`, `"request_id":2,"type":"response_error"`, `"request_id":3,"type":"response_error"`)
	})
}

func TestALateFetchOrCloseDoesNotSayThatACallWasNotRun(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.pongs = true
		r.open(1)
		r.say(ask(1, "open_cursor", 1, `,"cursor_id":7,"batch":{"steps":[]}`))
		cursor := r.call(`"batch"`)
		r.guest.Leave(duplex.Stopping)
		time.Sleep(drainAtMost + 2*closeWait)
		r.say(ask(2, "close_sql", 0, `,"sql_id":1`), ask(3, "close_stream", 2, ""), ask(4, "fetch_cursor", 0, `,"cursor_id":7,"max_count":2`))
		r.hear("OUTCOME_UNKNOWN")
		cursor.to.Answer(mux.Answer{Status: http.StatusOK, Body: []byte("{\"baton\":\"b\"}\n")})
		r.hearClose(codeFailure, "may have been applied")
	})
}

package websocket

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
)

func TestStreamsKeepTheirOrderAndOvertakeEachOther(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.begin(1)
		r.say(execute(1, 1, "SELECT 1"))
		slow := r.call(`{"baton":"+tx/1","requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}}]}`)
		r.say(execute(2, 1, "SELECT 2"), execute(3, 1, "COMMIT"), ask(4, "close_stream", 1, ""))
		r.say(ask(5, "open_stream", 1, ""), execute(6, 1, "SELECT 6"))
		r.call(`{"may_close":true,"requests":[{"type":"execute","stmt":{"sql":"SELECT 6"}}]}`).answer("plain", "6")
		r.say(ask(7, "close_stream", 1, ""))
		r.hear(`:5,`, `{"request_id":6,"type":"response_ok","response":{"type":"execute","result":6}}`, `:7,`)
		r.noCall() // the writer holds nothing for that one
		slow.answer("+next/1", "1")
		r.call(`"+next/1","requests":[{"type":"execute","stmt":{"sql":"SELECT 2"}},{"type":"execute","stmt":{"sql":"COMMIT"}},{"type":"close"}]}`).answer("", "2", "3", "0")
		r.hear(`"result":1`, `"result":2`, `"result":3`, `{"request_id":4,"type":"response_ok","response":{"type":"close_stream"}}`)
	})
}

func TestAStreamsFirstRequestIsJudgedAloneWhateverHasArrivedBehindIt(t *testing.T) {
	onSocket(t, func(r *rig) {
		const begin = `"requests":[{"type":"execute","stmt":{"sql":"BEGIN"}}`
		r.open(1)
		r.say(execute(1, 1, "BEGIN"), ask(2, "close_stream", 1, ""))
		r.call(`{`+begin+`,{"type":"close"}]}`).answer("", "1", "0")
		r.hear("result", "close_stream")

		r.open(1)
		r.say(execute(1, 1, "BEGIN"))
		r.call(`{"may_close":true,`+begin+`]}`).answer("", "1")
		r.hear("result")

		r.open(2)
		r.say(execute(1, 2, "BEGIN"), execute(2, 2, "INSERT 2"), ask(3, "close_stream", 2, ""))
		r.call(`{"may_close":true,`+begin+`]}`).answer("", "1")
		r.hear("result", "STREAM_EXPIRED", "close_stream")
	})
}

func TestWhatWasSentBehindARefusedRequestDoesNotRun(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.open(1)
		r.say(execute(0, 1, "SELECT 0"), execute(1, 1, "BEGIN"))
		r.call("SELECT 0").answer("plain", "0")
		r.say(execute(2, 1, "INSERT 2"))
		r.call("BEGIN").to.Answer(mux.Refuse(api.Errorf(api.Overloaded, "no"), 0))
		r.hear("result", `"OVERLOADED"`, "not run")
		r.write(r.hearPing()) // much later, and perhaps by a gateway
		r.say(execute(3, 1, "INSERT 3"))
		r.noCall()
		r.hear("STREAM_EXPIRED")
		r.open(2)
		r.say(execute(4, 2, "SELECT 4"))
		r.call("SELECT 4").answer("plain", "4")
	})
}

func TestAStreamNeverStartsAfreshByItself(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.begin(1)
		r.say(execute(1, 1, "COMMIT"))
		r.call("COMMIT").to.Answer(mux.Refuse(api.Errorf(api.OutcomeUnknown, "no"), 0))
		r.say(execute(2, 1, "INSERT 2"))
		r.call(`"baton":"!tx/1"`).answer("", "2")
		r.say(execute(3, 1, "INSERT 3"))
		r.hear(`"OUTCOME_UNKNOWN"`, `"result":2`, `"STREAM_EXPIRED"`)
	})
}

func TestARequestHasTheSQLAndTheTokenOfItsArrival(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.begin(1)
		r.say(execute(1, 1, "SELECT 1"))
		slow := r.call("SELECT 1")
		r.say(ask(2, "store_sql", 0, `,"sql_id":0,"sql":"OLD"`), ask(3, "sequence", 1, `,"sql_id":0`), ask(4, "close_sql", 0, `,"sql_id":0`),
			ask(5, "store_sql", 0, `,"sql_id":0,"sql":"NEW"`), `{"type":"hello","jwt":"second"}`, ask(6, "execute", 1, `,"stmt":{"sql_id":0}`))
		r.call(tokenCheck).answer("")
		slow.answer("b", "1")
		for _, want := range [][2]string{{"OLD", "first"}, {"NEW", "second"}} {
			c := r.call(want[0])
			if c.answer("b", "1"); string(c.request.Token) != want[1] {
				r.Errorf("%s went with the token %s", want[0], c.request.Token)
			}
		}
	})
}

func TestNothingRunsBehindARefusedHello(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.say(`{"type":"hello"}`, ask(1, "open_stream", 1, ""), execute(2, 1, "SELECT 1"))
		r.call(tokenCheck).to.Answer(mux.Refuse(api.Errorf(api.Unauthorized, "no"), 0))
		r.hear(`"hello_error"`)
		if r.hearClose(codePolicy, "UNAUTHORIZED") > 0 {
			r.Error("a request was answered")
		}
		newRig(r.T, r.memory, "").hearClose(codePolicy, "no hello")
	})
}

func TestAClientThatGoesHasItsTransactionsRolledBack(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.begin(1)
		r.begin(2)
		r.say(execute(1, 2, "SELECT 1"))
		slow := r.call("SELECT 1")
		r.say(execute(2, 2, "COMMIT"))
		r.Close()
		r.call(`{"baton":"+tx/1","requests":[{"type":"close"}]}`).answer("", "0")
		time.Sleep(2 * cancelAfter)
		slow.answer("+next/1", "1")
		last := r.call(`{"baton":"+next/1","requests":[{"type":"close"}]}`)
		if last.answer("", "0"); slow.ctx.Err() == nil || last.ctx.Err() != nil {
			r.Errorf("the query's context has %v, and the close's %v", slow.ctx.Err(), last.ctx.Err())
		}
	})
}

func TestLongAnswersStayApartAndOneThatIsCutShortClosesTheSocket(t *testing.T) {
	onSocket(t, func(r *rig) {
		var calls []call
		for stream := range 4 {
			r.open(stream)
			r.say(execute(stream, stream, "SELECT 1"))
			calls = append(calls, r.call("SELECT"))
		}
		long := `"` + strings.Repeat(`}\"\\`, 400_000) + `"`
		for i, result := range []string{long, "1", long} {
			calls[i].answer("b", result)
			synctest.Wait()
		}
		r.hear(long+"}}", `"result":1`, long+"}}")
		go calls[3].to.AnswerFrom(mux.Answer{}, io.MultiReader(strings.NewReader(answerOf("", long)[:100_000]), iotest.ErrReader(io.ErrClosedPipe)), -1)
		if r.hearClose(codeFailure, "cut short") > 0 {
			r.Error("a part passed for a whole answer")
		}
	})
}

func TestACursorIsReadAsItIsFetchedAndFailsIfItIsCutShort(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.open(1)
		for end, want := range map[error]string{nil: `"entries":[{"n":3}],"done":true`, io.ErrClosedPipe: "cut short"} {
			r.say(ask(1, "open_cursor", 1, `,"cursor_id":7,"batch":{"steps":[]}`), ask(2, "fetch_cursor", 0, `,"cursor_id":7,"max_count":2`), execute(3, 1, "SELECT 1"))
			lines, w := io.Pipe()
			go r.call(`"batch":{"steps":[]}}`).to.AnswerFrom(mux.Answer{Status: http.StatusOK}, lines, -1)
			_, _ = io.WriteString(w, "{\"baton\":\"b\"}\n{\"n\":1}\n{\"n\":2}\n{\"n\":3}\n")
			r.hear("has an open cursor", "open_cursor", `"entries":[{"n":1},{"n":2}],"done":false`)
			w.CloseWithError(end)
			r.say(ask(4, "fetch_cursor", 0, `,"cursor_id":7,"max_count":9`), ask(5, "close_cursor", 0, `,"cursor_id":7`))
			r.hear("close_cursor", want)
		}
	})
}

func TestATenantsSocketsGetOnlyItsShareOfTheMemory(t *testing.T) {
	onSocket(t, func(r *rig) {
		store := func(r *rig, id int) {
			r.say(ask(id, "store_sql", 0, fmt.Sprintf(`,"sql_id":%d,"sql":"%0600000d"`, id, id)))
		}
		for id := range 4 {
			store(r, id)
		}
		r.hearClose(codeTryLater, "its share")
		for tenant := range 20 { // whose texts would be three times the memory, if they weren't the same
			other := newRig(r.T, r.memory, fmt.Sprint(tenant))
			defer other.Close()
			other.greet()
			store(other, 0)
			other.hear("store_sql")
			other.open(1)
		}
	})
}

func TestAClientThatStopsReadingIsHeldBackAndThenToldWhy(t *testing.T) {
	onSocket(t, func(r *rig) {
		go r.Write([]byte(strings.Repeat(string(clientFrame(opText, true, ask(1, "close_stream", 1, ""))), 100_000))) //nolint:errcheck // it may be cut off
		synctest.Wait()
		r.guest.Leave(duplex.Stalled)
		if answered := r.hearClose(codePolicy, "doesn't read"); answered > 20_000 {
			r.Errorf("%d answers were waiting", answered)
		}
	})
}

func TestUnreadAnswersCountAsMemory(t *testing.T) {
	onSocket(t, func(r *rig) {
		for stream := range 300 {
			r.open(stream)
			r.say(execute(stream, stream, "SELECT 1"))
		}
		for range 300 {
			r.call("SELECT").answer("b", strings.Repeat("1", 16_000))
		}
		r.hearClose(codePolicy, "doesn't read")
	})
}

func TestASocketHasOnlySoManyStreams(t *testing.T) {
	onSocket(t, func(r *rig) {
		for stream := range maxStreams {
			r.open(stream)
		}
		r.say(ask(1, "open_stream", -1, ""), execute(2, -1, "SELECT 1"), ask(3, "close_stream", -1, ""))
		r.hear("OVERLOADED", "isn't open", "response_ok")
		r.hearPing() // so that no gateway closes it
	})
}

func TestAViolationGetsAClearClose(t *testing.T) {
	text := func(message string) string { return string(clientFrame(opText, true, message)) }
	for sent, want := range map[string]closure{
		"\x81\x02{}":                            {codeViolation, "masked"},
		"\xc1\x80aaaa":                          {codeViolation, "reserved bit"},
		"\x83\x80aaaa":                          {codeViolation, "opcode"},
		"\x82\x80aaaa":                          {codeBinary, "text frames"},
		"\x09\x80aaaa":                          {codeViolation, "control frame"},
		"\x89\xfe":                              {codeViolation, "control frame"},
		"\x80\x80aaaa":                          {codeViolation, "out of order"},
		"\x01\x80aaaa\x81\x80aaaa":              {codeViolation, "out of order"},
		"\x81\xff" + strings.Repeat("\xff", 12): {codeTooLarge, "over 33554432 bytes"},
		text("{"):                               {codeBadMessage, "at byte 1"},
		text("{\"type\":\"hello\",\"jwt\":\"\xff\"}"):         {codeBadMessage, "UTF-8"},
		text(ask(1, "drop", 1, "")):                           {codeBadMessage, `"drop"`},
		text(ask(1, "execute", 1, "")):                        {codeBadMessage, `"stmt" is missing`},
		text(ask(1, "sequence", 1, `,"sql":"","sql_id":1`)):   {codeBadMessage, "exactly one"},
		strings.Repeat(text(ask(1, "open_stream", 1, "")), 2): {codeViolation, "already open"},
	} {
		t.Run(want.reason, func(t *testing.T) {
			onSocket(t, func(r *rig) {
				r.write([]byte(sent))
				r.hearClose(want.code, want.reason)
			})
		})
	}
}

func TestAStrangerHoldsNoMemoryInATenantsName(t *testing.T) {
	onSocket(t, func(r *rig) {
		stranger := newRig(r.T, r.memory, "acme")
		defer stranger.Close()
		for range 300 {
			stranger.write(clientFrame(opPing, true, strings.Repeat("p", maxControl)))
		}
		stranger.say(`{"type":"hello"}`)
		stranger.call(tokenCheck).to.Answer(mux.Refuse(api.Errorf(api.Unauthorized, "no"), 0))
		r.memory.mu.Lock()
		defer r.memory.mu.Unlock()
		if held := r.memory.held; held["acme"] > 0 || len(held) == 0 {
			r.Errorf("the unread pongs count as %v", held)
		}
	})
}

func TestAnIdleSocketIsNeverSilentForLong(t *testing.T) {
	onSocket(t, func(r *rig) {
		for range 5 {
			began := time.Now()
			if op, _ := r.next(); op != opPong || time.Since(began) > 2*tickEvery {
				r.Fatalf("got %d after %v", op, time.Since(began))
			}
		}
	})
}

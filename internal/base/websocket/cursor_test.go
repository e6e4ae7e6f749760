package websocket

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
)

// helloBesideCursor returns the check of a second hello, which comes while a cursor has entries left.
func (r *rig) helloBesideCursor() call {
	r.open(1)
	r.say(ask(1, "open_cursor", 1, `,"cursor_id":7,"batch":{"steps":[]}`))
	r.call(`"batch"`).to.Answer(mux.Answer{Status: http.StatusOK, Body: []byte("{\"baton\":\"b\"}\n{\"n\":1}\n")})
	r.hear("open_cursor")
	r.say(`{"type":"hello","jwt":"second"}`)
	return r.call(tokenCheck)
}

func TestARefusedHelloDoesNotSayThatACursorsBatchWasNotRun(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.helloBesideCursor().to.Answer(mux.Refuse(api.Errorf(api.Unauthorized, "no"), 0))
		r.hearClose(codeFailure, "may have been applied")
	})
}

func TestACursorGoesByTheTokenThatHasRenewedItsOwn(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.helloBesideCursor().answer("")
		r.hear("hello_ok")
		time.Sleep(2 * recheckEvery)
		r.say(ask(2, "fetch_cursor", 0, `,"cursor_id":7,"max_count":2`))
		check := r.call(tokenCheck)
		if check.answer(""); string(check.request.Token) != "second" {
			r.Errorf("it asked about the token %s", check.request.Token)
		}
		r.hear(`"done":true`)
	})
}

func TestAnotherHoldersTokenRenewsNoCursor(t *testing.T) {
	onSocket(t, func(r *rig) {
		r.helloBesideCursor().to.Answer(mux.Answer{Status: http.StatusOK, Body: hrana.TokenAccepted("", "another")})
		r.hear("hello_ok")
		time.Sleep(2 * recheckEvery)
		r.say(ask(2, "fetch_cursor", 0, `,"cursor_id":7,"max_count":2`))
		check := r.call(tokenCheck)
		if check.to.Answer(mux.Refuse(api.Errorf(api.Unauthorized, "revoked"), 0)); string(check.request.Token) != "first" {
			r.Errorf("it asked about the token %s", check.request.Token)
		}
		r.hear("further results are refused")
	})
}

func TestAFirstHelloMayHaveTheLongestToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, NewMemory(0), "acme") // since it must claim none
		defer r.Close()
		r.say(`{"type": "hello", "jwt": "` + strings.Repeat("x", api.MaxToken) + `"}`)
		r.call(tokenCheck).answer("")
		r.hear("hello_ok")
	})
}

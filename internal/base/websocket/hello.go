package websocket

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/mux"
	"paddock/internal/base/sqlcall"
)

// A greeting is one hello, and the [mux.Answerer] of its check. Nothing that follows it is read until that has ended.
type greeting struct {
	socket   *socket
	token    []byte
	accepted bool
	// Once it is accepted, owner is the socket's, and holder stands for whom the token was made, and for all that it allows.
	owner, holder string
}

// renews says whether the token may take the place of an earlier one in a cursor that is open.
func (g *greeting) renews(earlier *greeting) bool {
	return g.accepted && g.owner == earlier.owner && g.holder == earlier.holder
}

func (s *socket) greet(token []byte) {
	if s.greeting == nil {
		s.helloTimer.Stop()
		s.helloTimer = nil
	}
	s.greeting = &greeting{socket: s, token: token}
	s.calls++
	go s.Start(s.ctx, mux.Request[[]byte]{Tenant: s.Tenant, Token: token, Body: hrana.Upkeep(sqlcall.CheckToken)}, s.greeting)
}

func (g *greeting) Answer(a mux.Answer) {
	s := g.socket
	s.mu.Lock()
	defer s.conn.Again()
	defer s.unlock()
	s.calls--
	if g.accepted = a.Status == http.StatusOK; g.accepted {
		holders, holder := hrana.HoldersIn(a.Body)
		s.own(g.token, holders)
		g.owner, g.holder = s.owner, holder
		for _, c := range s.cursors {
			c.renew()
		}
		s.send([]byte(`{"type":"hello_ok"}`))
		return
	}
	refusal := refusalIn(a)
	if refusal.Code == api.OutcomeUnknown {
		refusal.Code = api.Unavailable // nothing was to be applied
	}
	s.send(helloError(refusal))
	s.leave(closing(codePolicy, "the hello was refused with %s", refusal.Code))
}

func helloError(why *api.Error) []byte {
	return append(hrana.AppendRefusal([]byte(`{"type":"hello_error","error":`), string(why.Code), why.Message), '}')
}

// own has the socket's memory count as its tenant's from now on. The answer to the token's check differs after
// each revocation, so what earlier tokens hold is no part of that share.
func (s *socket) own(token []byte, holders string) {
	name, _, _ := bytes.Cut(s.Tenant, []byte(api.LeaseSeparator))
	s.Memory.change(s.owner, -s.claimed)
	s.owner, s.claimed = cmp.Or(holders, string(name), string(token)), 0
}

func (g *greeting) AnswerFrom(a mux.Answer, _ io.Reader, _ int64) { g.Answer(a) }

// A recheck is the [mux.Answerer] of a later check of a token. It gets nil unless the token is known to have ended.
type recheck chan *api.Error

func (r recheck) Answer(a mux.Answer) {
	if a.Status == http.StatusUnauthorized || a.Status == http.StatusNotFound {
		r <- refusalIn(a)
	}
	close(r)
}

func (r recheck) AnswerFrom(a mux.Answer, _ io.Reader, _ int64) { r.Answer(a) }

// recheck asks whether a hello's token has ended, or else the one that has renewed it. It releases the mutex while it waits.
func (s *socket) recheck(g *greeting) *api.Error {
	if s.greeting.renews(g) {
		g = s.greeting
	}
	ended, token := make(recheck, 1), g.token
	s.unlock()
	defer s.mu.Lock()
	s.Start(s.ctx, mux.Request[[]byte]{Tenant: s.Tenant, Token: token, Body: hrana.Upkeep(sqlcall.CheckToken)}, ended)
	return <-ended
}

// refusalIn takes an answer that has no results.
func refusalIn(a mux.Answer) *api.Error {
	var refusal api.Error
	if a.Status == http.StatusOK || json.Unmarshal(a.Body, &refusal) != nil || refusal.Code == "" {
		return api.Errorf(api.OutcomeUnknown, "the request's answer was lost, or isn't Paddock's")
	}
	return &refusal
}

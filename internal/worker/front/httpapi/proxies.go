package httpapi

import (
	"slices"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/lease"
	"paddock/internal/base/mux"
	"paddock/internal/worker/front/audit"
)

// admitProxy returns the source of a shared connection's proxy token, if it has one that is good, and the header that says so.
// The admin token won't do, so that nobody is tempted to leave it with a proxy.
func (s *Server) admitProxy(x *fasthttp.RequestCtx) (_ *call.Source, header string) {
	text := x.Request.Header.Peek(mux.HeaderProxy)
	if len(text) == 0 {
		return nil, ""
	}
	claims, err := s.Tokens.Check(httpconn.Context(x), text)
	if err == nil && (claims.Named == nil || !claims.Allows(api.ScopeProxy)) {
		err = api.Errorf(api.Forbidden, "it isn't a proxy's token")
	}
	if err == nil {
		return &claims.Source, mux.HeaderProxy + ": " + mux.Trusted + "\r\n"
	}
	code := call.AsRefusal(err).Code
	if audit.Denied(code.Status()) {
		s.Audit.Add(callerOf(x, claims).Event("GET "+mux.Path, "", "as a proxy", code.Status()))
	}
	return nil, mux.HeaderProxy + ": " + string(code) + "\r\n"
}

// leaseInfoOf returns what a trusted proxy is told with an answer, if it has asked about that replica.
func (s *Server) leaseInfoOf(a *call.Answer, asked lease.ReplicaID) mux.LeaseInfo {
	leaseInfo := mux.LeaseInfo{Condition: a.Condition, Tenure: uint64(a.Tenure)}
	if len(a.Members) > 0 && !slices.ContainsFunc(a.Members, func(m lease.Member) bool { return m.Replica == asked }) {
		for i, m := range a.Members[1:] {
			leaseInfo.Standbys[i] = mux.Standby{URL: s.URLOf(m.Node), Replica: m.Replica}
		}
	}
	return leaseInfo
}

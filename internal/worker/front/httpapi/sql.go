package httpapi

import (
	"bytes"
	"io"
	"slices"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/mux"
	"paddock/internal/base/readlease"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/trace"
	"paddock/internal/worker/front/entry"
)

var ops = [...]call.Op{httpconn.PipelineV2: call.PipelineV2, httpconn.PipelineV3: call.PipelineV3, httpconn.Cursor: call.Cursor}

func (s *Server) serveSQL(x *fasthttp.RequestCtx, target httpconn.Target, tag trace.Tag, from *httpconn.Body) error {
	if !target.RunsSQL() && x.IsPost() { // as to /db/v2, whose sender might take an empty answer for a commit
		return api.Errorf(api.MethodNotAllowed, "this path only says whether a version of the protocol is served: send SQL to /db/TENANT/, with the last slash")
	} else if !target.RunsSQL() {
		return nil
	}
	if !x.IsPost() {
		return api.Errorf(api.MethodNotAllowed, "SQL is sent with POST")
	}
	from.Reattach(target)
	admitted := true
	c := entry.Call{
		Op: ops[target.Endpoint], Tenant: target.Tenant, Key: x.Request.Header.Peek(api.HeaderKey), Stamp: x.Request.Header.Peek(api.HeaderStamp),
		Tag: tag, Clock: readlease.Parse(x.Request.Header.Peek(api.HeaderClock)), Origin: originOf(x), NoStream: httpconn.CanStream(x),
		Borrow: len(x.Request.Header.Peek(api.HeaderBorrow)) > 0, User: x.Request.Header.Peek(api.HeaderUser),
		Vet: func(header sqlcall.Header, body []byte) []byte {
			if admitted = httpconn.Admit(x, header.InTransaction()); !admitted {
				return []byte{} // so that nothing runs
			}
			return s.Site.Vet(x, &target, body)
		},
	}
	c.Token, _ = httpconn.BearerToken(x)
	c.Patience, c.Invalid = httpconn.Patience(x)
	if report, stop := httpconn.Progress(x); report != nil {
		c.Report = report
		defer stop()
	}
	replies := make(chan *entry.Reply, 1)
	s.SQL.StartFrom(httpconn.Context(x), c, from, func(r *entry.Reply) { replies <- r })
	reply := <-replies
	defer reply.Release()
	if streamed := c.Op == call.Cursor && (reply.Rest != nil || len(reply.Body) > mux.WholeUpTo); c.Report != nil && !streamed {
		httpconn.Eager(x)
	} else if string(x.Request.Header.Peek(api.HeaderPublicURL)) == api.NoPublicURL { // as from any client of our own
		httpconn.Unhurried(x)
	}
	if reply.Refusal != nil {
		writeRefusal(x, reply.Refusal)
	} else if admitted {
		s.writeSQLAnswer(x, target, reply)
	}
	return nil
}

func originOf(x *fasthttp.RequestCtx) entry.Origin {
	return entry.Origin{Addr: x.RemoteAddr(), Client: httpconn.Client(x), Throttled: len(x.Request.Header.Peek(api.HeaderThrottled)) > 0}
}

// writeSQLAnswer is writeAnswer with the client's base_url. It copies no long answer for that.
func (s *Server) writeSQLAnswer(x *fasthttp.RequestCtx, target httpconn.Target, reply *entry.Reply) {
	a, whole := reply.Answer, reply.Body
	if urls := s.standbyURLs(reply); urls != "" {
		x.Response.Header.Set(api.HeaderStandbyURLs, urls)
	}
	head, body, tail := s.Site.Rebase(x, target, whole)
	if reply.Long() {
		s.writeAnswer(x, api.ContentJSON, a)
		kept, owner := reply.Keep(), reply.Owner()
		httpconn.KeepWith(x, httpconn.Keeper{Tenant: owner, Keep: func(b []byte) (io.ReadCloser, error) { return s.SQL.KeepAnswer(owner, b), nil }})
		if head != nil {
			_, _ = io.CopyN(io.Discard, kept, int64(len(whole)-len(body))) // if it fails, so will the rest
		}
		parts := io.MultiReader(bytes.NewReader(head), io.LimitReader(kept, int64(len(body))), bytes.NewReader(tail))
		x.SetBodyStream(httpconn.ReadCloser(parts, kept), len(head)+len(body)+len(tail)) // fasthttp closes it
		return
	}
	if rest := a.Rest; rest != nil && head != nil {
		a.Body, a.Rest = head, func(w io.Writer) error {
			_, _ = w.Write(body) // if it fails, so will the rest, which must run anyway
			return rest(w)
		}
	} else if head != nil || tail != nil {
		a.Body = slices.Concat(head, body, tail)
	}
	s.writeAnswer(x, api.ContentJSON, a)
}

// deliverable abandons an answer with a rest that the client couldn't read. Only requests that change nothing have one.
func deliverable(x *fasthttp.RequestCtx, a call.Answer, err error) (call.Answer, error) {
	if err == nil && a.Rest != nil {
		if err = httpconn.CanStream(x); err != nil {
			a.Abandon()
			return call.Answer{}, err
		}
	}
	return a, err
}

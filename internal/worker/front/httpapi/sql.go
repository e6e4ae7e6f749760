package httpapi

import (
	"bytes"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/buffer"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/cluster/token"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/front/audit"
)

// answerRoom holds a usual answer without growing.
const answerRoom = 2 << 10

// An sqlRequest is a request with its memory, which later ones use again.
type sqlRequest struct {
	call.Request
	upload
	escort admit.Escort
	body   []byte
	room   [answerRoom]byte

	caller     caller
	began      time.Time
	resendable bool // the client gave it a key

	begun      audit.Call
	statements string // for the audit log
}

// begin readies a request that has been admitted and read.
func (r *sqlRequest) begin(answers *admit.Pool, client call.Client) {
	if r.resendable { // any other client may have closed only its own half, as netcat does
		r.Client = client
	}
	r.escort, r.Escort = admit.Escort{Pool: answers, Tenant: r.Tenant}, &r.escort
	r.Body, r.Room = r.body, r.room[:0]
	r.began = time.Now()
}

// nameRefused gives a request that wasn't let in the tenant of its path, if that has one, for the audit log.
func (r *sqlRequest) nameRefused(path []byte) {
	if name, _, _ := cutLease(path); len(name) > 0 {
		r.Tenant = string(name)
	}
}

var requestPool = sync.Pool{New: func() any { return new(sqlRequest) }}

var ops = [...]call.Op{httpconn.PipelineV2: call.PipelineV2, httpconn.PipelineV3: call.PipelineV3, httpconn.Cursor: call.Cursor}

func (s *Server) serveSQL(x *fasthttp.RequestCtx, target httpconn.Target, from *httpconn.Body) error {
	if !target.RunsSQL() {
		return nil
	}
	if !x.IsPost() {
		return api.Errorf(api.MethodNotAllowed, "SQL is sent with POST")
	}
	from.Reattach(target)
	req := requestPool.Get().(*sqlRequest)
	answer, err := s.answerSQL(x, &target, from, req)
	if err != nil {
		req.escort.Release()
		return err
	}
	s.writeSQLAnswer(x, target, req.Tenant, answer)
	req.escort.Release()
	switch {
	case answer.Rest != nil:
	case cap(req.body) > 2*admit.SmallBody:
		buffer.Release(req.body)
	default:
		requestPool.Put(req)
	}
	return nil
}

// writeSQLAnswer is writeAnswer with the client's base_url. It copies no long answer for that.
func (s *Server) writeSQLAnswer(x *fasthttp.RequestCtx, target httpconn.Target, tenant string, a call.Answer) {
	whole := a.Body
	head, body, tail := s.Site.Rebase(x, target, whole)
	if a.Rest == nil && len(whole) > freeAnswer {
		s.writeAnswer(x, api.ContentJSON, a)
		kept := s.keepAnswer(tenant, whole)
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

func (s *Server) answerSQL(x *fasthttp.RequestCtx, target *httpconn.Target, from *httpconn.Body, req *sqlRequest) (call.Answer, error) {
	key := x.Request.Header.Peek(api.HeaderKey)
	req.body, req.resendable = req.body[:0], len(key) > 0
	claims, err := s.authenticate(x)
	req.caller, req.Request = caller{claims, x.RemoteAddr()}, call.Request{}
	if err == nil {
		err = authorize(claims, *target, key, x.Request.Header.Peek(api.HeaderStamp), &req.Request)
	}
	if err != nil {
		req.nameRefused(target.Tenant)
	}
	if err == nil {
		req.Throttled = len(x.Request.Header.Peek(api.HeaderThrottled)) > 0
		req.Patience, err = httpconn.Patience(x)
	}
	defer req.release()
	if err == nil {
		err = s.readBody(httpconn.Context(x), req, from)
	}
	if err != nil {
		return s.abortUnread(httpconn.Context(x), req, ops[target.Endpoint], from, err)
	}
	if answer := s.Site.Vet(x, target, req.body); answer != nil {
		return call.Answer{Body: answer}, nil
	}
	req.begin(s.Answers, httpconn.Client(x))
	if claims.Admin {
		s.beginSQL(req)
	}
	if report, stop := httpconn.Progress(x); report != nil {
		req.Report = report
		defer stop()
	}
	answer, err := s.Router.Serve(httpconn.Context(x), &req.Request)
	answer, err = deliverable(x, answer, err)
	if err = s.conclude(req, answer, err); err != nil {
		return s.abort(httpconn.Context(x), req, req.Op, nil, err)
	}
	return answer, nil
}

// authorize checks a request's token and key, before its body is read.
func authorize(claims token.Claims, target httpconn.Target, key, stamp []byte, req *call.Request) (err error) {
	*req = call.Request{Tenant: claims.Tenant, Op: ops[target.Endpoint], Grant: claims.Grant}
	target.Tenant, req.Meant, err = cutLease(target.Tenant)
	switch {
	case err != nil:
		return err
	case claims.Monitor:
		return api.Errorf(api.Forbidden, "a monitoring token can't run SQL")
	case claims.Named != nil && !claims.Admin:
		return errNeeds(api.ScopeSQL)
	case claims.Admin && len(target.Tenant) == 0:
		return api.Errorf(api.BadRequest, "the admin token names no tenant: use the URL /db/TENANT/, with the last slash")
	case claims.Admin:
		req.Tenant = string(target.Tenant)
		if err := admin.CheckName(req.Tenant); err != nil {
			return err
		}
	case len(target.Tenant) > 0 && string(target.Tenant) != claims.Tenant:
		return api.Errorf(api.Forbidden, "the token is for another tenant")
	}
	if len(key) > 0 {
		req.Key, err = clientKey(string(key), string(stamp))
	}
	return err
}

// cutLease splits "acme@7" into a tenant's name and a lease, which is 0 if there is none.
func cutLease(tenant []byte) ([]byte, lease.Number, error) {
	name, digits, found := bytes.Cut(tenant, []byte(api.LeaseSeparator))
	if !found {
		return name, 0, nil
	}
	number, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil || number == 0 {
		return nil, 0, api.Errorf(api.BadRequest, "in the tenant %.200q, what follows %s must be a lease number", tenant, api.LeaseSeparator)
	}
	return name, lease.Number(number), nil
}

func clientKey(key, stamp string) (receipt.Key, error) {
	switch {
	case len(key) > api.MaxKey:
		return receipt.Key{}, api.Errorf(api.BadRequest, "%s has %d bytes, and the limit is %d", api.HeaderKey, len(key), api.MaxKey)
	case stamp == "":
		return receipt.ClientKey(receipt.Plain, key, 0), nil // the router stamps it
	}
	millis, err := strconv.ParseInt(stamp, 10, 64)
	if err != nil || millis <= 0 {
		return receipt.Key{}, api.Errorf(api.BadRequest, "%s must be a time in Unix milliseconds", api.HeaderStamp)
	}
	return receipt.ClientKey(receipt.Stamped, key, millis), nil
}

// conclude takes what the router made of a request, and says why it must be refused, if it must.
func (s *Server) conclude(req *sqlRequest, answer call.Answer, err error) error {
	s.metrics.latency.Observe(time.Since(req.began).Seconds())
	if err == nil && answer.Rest == nil && len(answer.Body) > smallAnswer && s.Spool.Check(req.Tenant) != nil {
		err = errNoRoomForAnswer
	}
	if err == nil {
		s.auditSQL(req, nil)
	}
	return err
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

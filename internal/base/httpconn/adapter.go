package httpconn

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// A call for an adapter is held whole, before anything has checked its token, and so is its answer. So all the large ones
// share a budget of the process, which counts their own bytes. Those are copied a few times.
const (
	maxAdaptedBody   = 4 << 20
	adaptedPiece     = 32 << 10 // the first is outside the budget
	adaptedBodyRoom  = 8 * maxAdaptedBody
	adaptedReplyRoom = 64 << 20
)

var adaptedBodies, adaptedReplies = semaphore.NewWeighted(adaptedBodyRoom), semaphore.NewWeighted(adaptedReplyRoom)

// adapterFor returns the request's adapter and the path of its pipeline, if it has one.
func adapterFor(x *fasthttp.RequestCtx) (_ *hrana.Adapter, pipeline string) {
	if !x.IsPost() || parsePath(x.Path()).Endpoint != NotHrana {
		return nil, ""
	}
	path, adapter := string(x.URI().PathOriginal()), hrana.StatementsAdapter
	if rest, ok := strings.CutSuffix(path, "/v1/execute"); ok {
		path, adapter = rest, hrana.ExecuteAdapter
	} else if rest, ok := strings.CutSuffix(path, "/v1/batch"); ok {
		path, adapter = rest, hrana.BatchAdapter
	}
	pipeline = strings.TrimRight(path, "/") + suffixes[PipelineV2]
	if t := parsePath([]byte(pipeline)); !t.RunsSQL() || bytes.Contains(t.Tenant, []byte("/")) || len(t.Transaction) > 0 {
		return nil, ""
	}
	return adapter, pipeline
}

// handleAdapted is [Config.Handle], which sees a call for an adapter as its pipeline.
func (s *Server) handleAdapted(x *fasthttp.RequestCtx, body *Body) error {
	adapter, path := adapterFor(x)
	if adapter == nil {
		return s.config.Handle(x, body)
	}
	text, reserved, err := readAdapted(body)
	defer adaptedBodies.Release(reserved)
	if err != nil {
		return err
	}
	if body.ahead, err = adapter.Request(text); err != nil {
		body.ahead = nil
		return api.Errorf(api.BadRequest, "the request can't be read: %v", err)
	}
	body.left = 0
	x.URI().SetPath(path)
	if err := s.config.Handle(x, body); err != nil || x.Response.StatusCode() != http.StatusOK {
		return err
	}
	return adaptAnswer(Context(x), x, adapter)
}

// readAdapted takes room as the bytes come, since anyone can announce a large body and send nothing.
func readAdapted(body *Body) (_ []byte, reserved int64, _ error) {
	var text bytes.Buffer
	for {
		n, err := text.ReadFrom(io.LimitReader(body, adaptedPiece))
		switch {
		case text.Len() > maxAdaptedBody || body.Left() > maxAdaptedBody:
			return nil, reserved, api.Errorf(api.TooLarge, "this call may have %d bytes: send a larger one to %s", maxAdaptedBody, suffixes[PipelineV2])
		case err != nil:
			return nil, reserved, unreadable(err)
		case n < adaptedPiece:
			return text.Bytes(), reserved, nil
		case !adaptedBodies.TryAcquire(adaptedPiece):
			return nil, reserved, api.Errorf(api.Overloaded, "the server is holding too many large calls of this kind")
		}
		reserved += adaptedPiece
	}
}

func unreadable(err error) error {
	if api.CodeOf(err) != "" {
		return err
	}
	return api.Errorf(api.BadRequest, "the request's body can't be read: %v", err)
}

// adaptAnswer waits for its room, since the SQL has run.
func adaptAnswer(ctx context.Context, x *fasthttp.RequestCtx, adapter *hrana.Adapter) error {
	size := x.Response.Header.ContentLength()
	if !x.Response.IsBodyStream() {
		size = len(x.Response.Body())
	}
	kept := release(min(max(size-adaptedPiece, 0), adaptedReplyRoom))
	var answer []byte
	var failure *hrana.Failure
	var err error
	if kept > 0 {
		if err = adaptedReplies.Acquire(ctx, int64(kept)); err != nil {
			kept = 0
		}
	}
	if err == nil {
		answer, failure, err = adapter.Answer(x.Response.Body())
	}
	x.Response.ResetBody()
	if err == nil && failure == nil {
		x.SetBodyStream(ReadCloser(bytes.NewReader(answer), kept), len(answer)) // fasthttp closes it
		return nil
	}
	_ = kept.Close()
	if err != nil {
		return api.Errorf(api.OutcomeUnknown, "the request may have been applied, but its answer can't be read: %v", err)
	}
	status, code := http.StatusBadRequest, api.Code(failure.Code)
	if code == api.OutcomeUnknown {
		status = code.Status()
	}
	WriteJSON(x, status, &api.Error{Code: code, ExtendedCode: api.Code(failure.Extended), Message: strings.TrimPrefix(failure.Message, failure.Code+": ")})
	return nil
}

// A release gives back so many bytes of the room for answers.
type release int

func (r release) Close() error {
	adaptedReplies.Release(int64(r))
	return nil
}

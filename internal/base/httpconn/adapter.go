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

// A call for an adapter is held whole. A proxy can't check its token first. So all the large ones share
// a budget of the process, which counts their bytes as they come. Another bounds what it takes to convert them.
const (
	maxAdaptedBody  = 4 << 20
	adaptedPiece    = 32 << 10 // the first is outside the budget
	adaptedBodyRoom = 8 * maxAdaptedBody
	conversionRoom  = 128 << 20
	freeConversion  = 8 * adaptedPiece
)

var errAdaptedFull = api.Errorf(api.Overloaded, "the server is holding too many large calls of this kind")

var conversions = semaphore.NewWeighted(conversionRoom)

var adaptedBodies = semaphore.NewWeighted(adaptedBodyRoom)

// adapterFor returns the adapter for the request's path and the path of its pipeline, if it has one.
func adapterFor(x *fasthttp.RequestCtx) (_ *hrana.Adapter, pipeline string) {
	if parsePath(x.Path()).Endpoint != NotHrana {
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
	if adapter == nil || !x.IsPost() {
		return s.config.Handle(x, body)
	}
	if s.config.Authenticate != nil {
		body.err = s.config.Authenticate(x) // Handle then refuses the call as it does any other, and can't read its body
	}
	if body.err == nil {
		pipeline, reserved, err := convert(Context(x), adapter, body)
		defer adaptedBodies.Release(reserved)
		if err != nil {
			return err
		}
		body.ahead, body.left = pipeline, 0
	}
	x.URI().SetPath(path)
	var keeper Keeper
	x.SetUserValue(keeperKey{}, &keeper)
	if err := s.config.Handle(x, body); err != nil || x.Response.StatusCode() != http.StatusOK {
		return err
	}
	return adaptAnswer(x, adapter, keeper)
}

// convert returns a call's pipeline, and how much of the budget that holds.
func convert(ctx context.Context, adapter *hrana.Adapter, body *Body) (_ []byte, reserved int64, _ error) {
	text, reserved, err := readAdapted(body)
	if err != nil {
		return nil, reserved, err
	}
	if needed := adapter.Memory(text); needed > conversionRoom {
		return nil, reserved, api.Errorf(api.TooLarge, "this call has too many statements and arguments: send it to %s", suffixes[PipelineV2])
	} else if needed > freeConversion {
		if conversions.Acquire(ctx, needed) != nil { // whoever holds that waits for nothing
			return nil, reserved, errAdaptedFull
		}
		defer conversions.Release(needed)
	}
	pipeline, err := adapter.Request(text)
	if err != nil {
		return nil, reserved, api.Errorf(api.BadRequest, "the request can't be read: %v", err)
	}
	more := max(int64(len(pipeline))-adaptedPiece-reserved, 0)
	if !adaptedBodies.TryAcquire(more) {
		return nil, reserved, errAdaptedFull
	}
	return pipeline, reserved + more, nil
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
			return nil, reserved, errAdaptedFull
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

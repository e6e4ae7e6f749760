package httpconn

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// A call for an adapter is held whole. A proxy can't check its token first. So all the large ones share
// a budget of the process, which counts their bytes as they come, by their owners. Another bounds what it takes to convert them.
const (
	maxAdaptedBody  = 4 << 20
	adaptedPiece    = 32 << 10 // the first is outside the budget
	adaptedBodyRoom = 16 * maxAdaptedBody
	conversionRoom  = 128 << 20
	freeConversion  = 8 * adaptedPiece
)

var errAdaptedFull = api.Errorf(api.Overloaded, "the server is holding too many large calls of this kind")

var conversions = semaphore.NewWeighted(conversionRoom)

var adaptedBodies = struct {
	sync.Mutex
	free int64
	held map[string]int64 // by owner
}{free: adaptedBodyRoom, held: map[string]int64{}}

// A bodyClaim is one call's part of that budget.
type bodyClaim struct {
	owner string
	bytes int64
}

// grow fails if the owner would hold more than it leaves free.
func (c *bodyClaim) grow(more int64) error {
	if more <= 0 {
		return nil
	}
	all := &adaptedBodies
	all.Lock()
	defer all.Unlock()
	if all.held[c.owner]+more > all.free-more {
		return errAdaptedFull
	}
	all.held[c.owner] += more
	all.free, c.bytes = all.free-more, c.bytes+more
	return nil
}

func (c *bodyClaim) release() {
	if c.bytes == 0 {
		return
	}
	all := &adaptedBodies
	all.Lock()
	defer all.Unlock()
	all.free += c.bytes
	if all.held[c.owner] -= c.bytes; all.held[c.owner] == 0 {
		delete(all.held, c.owner)
	}
}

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
	var claim bodyClaim
	defer claim.release()
	if s.config.Authenticate != nil {
		claim.owner, body.err = s.config.Authenticate(x) // Handle then refuses the call as it does any other, and can't read its body
	}
	if body.err == nil {
		if claim.owner == "" {
			token, _ := BearerToken(x)
			claim.owner = path + " " + string(token)
		}
		pipeline, err := convert(Context(x), adapter, body, &claim)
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

// convert returns a call's pipeline, which claim then covers.
func convert(ctx context.Context, adapter *hrana.Adapter, body *Body, claim *bodyClaim) ([]byte, error) {
	text, err := readAdapted(body, claim)
	if err != nil {
		return nil, err
	}
	if needed := adapter.Memory(text); needed > conversionRoom {
		return nil, api.Errorf(api.TooLarge, "this call has too many statements and arguments: send it to %s", suffixes[PipelineV2])
	} else if needed > freeConversion {
		if conversions.Acquire(ctx, needed) != nil { // whoever holds that waits for nothing
			return nil, errAdaptedFull
		}
		defer conversions.Release(needed)
	}
	pipeline, err := adapter.Request(text)
	if err != nil {
		return nil, api.Errorf(api.BadRequest, "the request can't be read: %v", err)
	}
	return pipeline, claim.grow(int64(len(pipeline)) - adaptedPiece - claim.bytes)
}

// readAdapted takes room as the bytes come, since anyone can announce a large body and send nothing.
func readAdapted(body *Body, claim *bodyClaim) ([]byte, error) {
	var text bytes.Buffer
	for {
		n, err := text.ReadFrom(io.LimitReader(body, adaptedPiece))
		switch {
		case text.Len() > maxAdaptedBody || body.Left() > maxAdaptedBody:
			return nil, api.Errorf(api.TooLarge, "this call may have %d bytes: send a larger one to %s", maxAdaptedBody, suffixes[PipelineV2])
		case err != nil:
			return nil, unreadable(err)
		case n < adaptedPiece:
			return text.Bytes(), nil
		}
		if err := claim.grow(adaptedPiece); err != nil {
			return nil, err
		}
	}
}

func unreadable(err error) error {
	if api.CodeOf(err) != "" {
		return err
	}
	return api.Errorf(api.BadRequest, "the request's body can't be read: %v", err)
}

package httpconn

import (
	"bytes"
	"context"
	"hash/maphash"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// An adapter converts an answer whole. The large ones share a budget of the process, but only while that takes, and so never
// while a client reads. Before and after, an answer is in its tenant's share of the server's room, as any other is.
const adaptedReplyRoom = 64 << 20

var (
	adaptedReplies = semaphore.NewWeighted(adaptedReplyRoom)
	// Each tenant has at most one answer in that budget or its queue, so tenants take turns.
	replyTurns [1024]sync.Mutex
	turnSeed   = maphash.MakeSeed()
)

// A Keeper holds a tenant's answers for as long as they travel.
type Keeper struct {
	Tenant string
	// Keep takes the answer over. Closing the result frees its room.
	Keep func(answer []byte) (io.ReadCloser, error)
}

type keeperKey struct{}

// KeepWith is for a [Config.Handle] that answers with a stream which holds a tenant's room. If an adapter replaces that answer,
// the new one takes its place there.
func KeepWith(x *fasthttp.RequestCtx, k Keeper) {
	if wanted, is := x.UserValue(keeperKey{}).(*Keeper); is {
		*wanted = k
	}
}

func adaptAnswer(x *fasthttp.RequestCtx, adapter *hrana.Adapter, keeper Keeper) error {
	size := x.Response.Header.ContentLength()
	if !x.Response.IsBodyStream() {
		size = len(x.Response.Body())
	}
	leave, err := awaitReplyRoom(Context(x), keeper.Tenant, size)
	var answer []byte
	var failure *hrana.Failure
	if err == nil {
		defer leave()
		whole := bytes.NewBuffer(make([]byte, 0, max(size, 0)+bytes.MinRead)) // the response would keep a buffer of its own
		if err = x.Response.BodyWriteTo(whole); err == nil {
			answer, failure, err = adapter.Answer(whole.Bytes())
		}
	}
	x.Response.ResetBody()
	switch {
	case err != nil:
		return api.Errorf(api.OutcomeUnknown, "the request may have been applied, but its answer can't be read: %v", err)
	case failure != nil:
		writeFailure(x, failure)
	case keeper.Keep == nil:
		x.SetBody(answer)
	default:
		kept, err := keeper.Keep(answer)
		if err != nil {
			return err
		}
		x.SetBodyStream(kept, len(answer)) // fasthttp closes it
	}
	return nil
}

// awaitReplyRoom doesn't refuse, since the SQL has run. Whoever holds that room waits for no client.
func awaitReplyRoom(ctx context.Context, tenant string, size int) (leave func(), _ error) {
	if size <= adaptedPiece {
		return func() {}, nil
	}
	turn, room := &replyTurns[maphash.String(turnSeed, tenant)%uint64(len(replyTurns))], int64(min(size, adaptedReplyRoom))
	turn.Lock()
	if err := adaptedReplies.Acquire(ctx, room); err != nil {
		turn.Unlock()
		return nil, err
	}
	return func() {
		adaptedReplies.Release(room)
		turn.Unlock()
	}, nil
}

func writeFailure(x *fasthttp.RequestCtx, failure *hrana.Failure) {
	status, code := http.StatusBadRequest, api.Code(failure.Code)
	if code == api.OutcomeUnknown {
		status = code.Status()
	}
	WriteJSON(x, status, &api.Error{Code: code, ExtendedCode: api.Code(failure.Extended), Message: strings.TrimPrefix(failure.Message, failure.Code+": ")})
}

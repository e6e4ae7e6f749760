package httpconn

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/mux"
)

// WriteJSON answers with a value of one of package api's types.
func WriteJSON(x *fasthttp.RequestCtx, status int, value any) {
	x.SetStatusCode(status)
	x.SetContentType(api.ContentJSON)
	_ = json.NewEncoder(x).Encode(value) // those always encode, and x is memory
}

// WriteRefusal answers with a refusal. clock is the tenant's, which goes with a key that has expired.
func WriteRefusal(x *fasthttp.RequestCtx, refusal *api.Error, clock int64) {
	a := mux.Refuse(refusal, clock)
	Tag(x) // for a request that no handler has seen
	WriteHead(x, &a)
	x.SetBody(append(a.Body, '\n'))
}

// WriteHead gives an answer all but its body.
func WriteHead(x *fasthttp.RequestCtx, a *mux.Answer) {
	x.SetStatusCode(a.Status)
	x.SetContentType(api.ContentJSON)
	WriteClock(x, a.Stamp)
	if a.Writer != "" {
		WriteRoute(x, a.Writer, a.Lease, a.TXID)
	}
	if name, value := headerFor(a.Status); name != "" {
		x.Response.Header.Set(name, value)
	}
}

// headerFor returns the header that goes with a refusal's status, if any.
func headerFor(status int) (name, value string) {
	switch status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		return "Retry-After", "1"
	case http.StatusUnauthorized:
		return "WWW-Authenticate", "Bearer"
	}
	return "", ""
}

// WriteClock adds the tenant's clock, unless that is 0. On a 200 it says that the answer stands in for KEY_EXPIRED.
func WriteClock(x *fasthttp.RequestCtx, clock int64) {
	if clock != 0 {
		x.Response.Header.Set(api.HeaderStamp, strconv.FormatInt(clock, 10))
	}
}

// WriteRoute adds the headers that say where an answer came from.
func WriteRoute(x *fasthttp.RequestCtx, writer string, lease, txid uint64) {
	var digits [20]byte
	h := &x.Response.Header
	h.SetCanonical([]byte(api.HeaderTXID), strconv.AppendUint(digits[:0], txid, 10))
	h.SetCanonical([]byte(api.HeaderLease), strconv.AppendUint(digits[:0], lease, 10))
	h.SetCanonical([]byte(api.HeaderWriter), []byte(writer))
}

package httpconn

import (
	"encoding/json"
	"strconv"

	"github.com/valyala/fasthttp"

	"paddock/api"
)

// WriteJSON answers with a value of one of package api's types.
func WriteJSON(x *fasthttp.RequestCtx, status int, value any) {
	x.SetStatusCode(status)
	x.SetContentType(api.ContentJSON)
	_ = json.NewEncoder(x).Encode(value) // those always encode, and x is memory
}

// WriteRefusal answers with a refusal. clock is the tenant's, which goes with a key that has expired.
func WriteRefusal(x *fasthttp.RequestCtx, refusal *api.Error, clock int64) {
	switch h := &x.Response.Header; refusal.Code {
	case api.Unavailable, api.Overloaded:
		h.Set("Retry-After", "1")
	case api.Unauthorized:
		h.Set("WWW-Authenticate", "Bearer")
	case api.KeyExpired:
		WriteClock(x, clock)
	}
	WriteJSON(x, refusal.Code.Status(), refusal)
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

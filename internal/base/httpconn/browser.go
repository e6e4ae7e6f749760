package httpconn

import (
	"net/http"
	"strings"

	"github.com/valyala/fasthttp"

	"paddock/api"
)

var exposedHeaders = []byte(strings.Join([]string{
	api.HeaderTXID, api.HeaderLease, api.HeaderWriter, api.HeaderWriterURL, api.HeaderStamp, api.HeaderRequestID, "Retry-After",
}, ", "))

// allowOrigin lets a page of any origin call a tenant's SQL and its feeds, and reports whether that has answered the
// request. It gives a page nothing without a token, since no browser adds one by itself.
func allowOrigin(x *fasthttp.RequestCtx) (answered bool) {
	if len(x.Request.Header.Peek("Origin")) == 0 {
		return false
	}
	if adapter, _ := adapterFor(x); adapter == nil && !isTenantFeed(x.Path()) && parsePath(x.Path()).Endpoint == NotHrana {
		return false
	}
	h := &x.Response.Header
	h.Set("Access-Control-Allow-Origin", "*")
	if !x.IsOptions() {
		h.SetBytesV("Access-Control-Expose-Headers", exposedHeaders)
		return false
	}
	h.Set("Access-Control-Allow-Methods", "GET, POST")
	h.Set("Access-Control-Allow-Headers", "Authorization, *") // the star alone leaves that one out
	h.Set("Access-Control-Max-Age", "86400")
	x.SetStatusCode(http.StatusNoContent)
	return true
}

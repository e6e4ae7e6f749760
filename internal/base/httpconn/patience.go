package httpconn

import (
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/patience"
)

// Patience returns 0, which stands for the usual, unless the request's header asks for another.
func Patience(x *fasthttp.RequestCtx) (time.Duration, error) {
	header := x.Request.Header.Peek(api.HeaderPatience)
	if len(header) == 0 {
		return 0, nil
	}
	millis, err := strconv.ParseInt(string(header), 10, 64)
	if err != nil || millis <= 0 {
		return 0, api.Errorf(api.BadRequest, "%s must be a number of milliseconds, above 0", api.HeaderPatience)
	}
	return time.Duration(min(millis, patience.Most.Milliseconds())) * time.Millisecond, nil
}

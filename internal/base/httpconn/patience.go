package httpconn

import (
	"strconv"
	"time"

	"github.com/valyala/fasthttp"

	"paddock/api"
	"paddock/internal/base/timing"
)

// Patience returns 0, which stands for the usual, unless the request's header asks for less.
func Patience(x *fasthttp.RequestCtx) (time.Duration, error) {
	header := x.Request.Header.Peek(api.HeaderPatience)
	if len(header) == 0 {
		return 0, nil
	}
	millis, err := strconv.ParseInt(string(header), 10, 64)
	switch {
	case err != nil || millis <= 0:
		return 0, api.Errorf(api.BadRequest, "%s must be a number of milliseconds, above 0", api.HeaderPatience)
	case millis >= timing.Hold.Milliseconds():
		return 0, nil
	}
	return time.Duration(millis) * time.Millisecond, nil
}

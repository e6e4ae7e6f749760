package httpconn

import (
	"time"

	"github.com/valyala/fasthttp"

	"paddock/internal/base/rawconn"
	"paddock/internal/base/timing"
)

// Eager says that the request's client reads its answers at once, and asks again if its connection breaks. So that is
// broken if an answer doesn't get through, which the client couldn't tell from slow SQL.
func Eager(x *fasthttp.RequestCtx) { connOf(x).setEager(true) }

func (c *conn) setEager(eager bool) {
	if c.eager == eager {
		return
	}
	var limit time.Duration
	if c.eager = eager; eager {
		limit = timing.DeadLink
	}
	rawconn.BreakAfter(c.socket, limit)
}

package bench

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/valyala/fasthttp"
)

func TestARequestThatWasGivenUpSaysWhy(t *testing.T) {
	t.Parallel()
	why := errors.New("the worker was silent")
	ctx, giveUp := context.WithCancelCause(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		giveUp(why)
		<-r.Context().Done()
	}))
	defer server.Close()
	pool, err := newConnPool(server.URL, nil, 1)
	if err == nil {
		err = pool.exchange(ctx, &Tenant{}, "", nil, new(fasthttp.Response))
	}
	if !errors.Is(err, why) {
		t.Fatal(err)
	}
}

package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/httpconn"
	"paddock/internal/cluster/token"
)

// whileInForce runs h until its token ends. A client can take any time over its body, so that ends too, as it does at the call's deadline.
func (s *Server) whileInForce(source call.Source, h handler, w *exchange, r *http.Request) error {
	ctx, stop := s.Tokens.While(r.Context(), source)
	defer stop()
	if err := s.Tokens.Recheck(source); err != nil {
		return err
	}
	if r.Method != http.MethodGet && !httpconn.IsFeed(w.x.Path()) {
		ctx = call.WithClient(ctx, httpconn.ProvenClient(w.x))
	}
	if err := call.CheckAwaited(ctx); err != nil {
		return err
	}
	r = r.WithContext(ctx)
	body := &guardedBody{ReadCloser: r.Body, check: func() error { return cmp.Or(s.Tokens.Recheck(source), s.checkDeadline(r)) }}
	r.Body = body
	err := h(w, r)
	if err == nil || !errors.Is(context.Cause(ctx), token.ErrEnded) && body.refusal == nil {
		return err
	}
	if body.refusal != nil || call.AsRefusal(err).Code == api.Unavailable {
		return cmp.Or(s.Tokens.Recheck(source), body.refusal, err)
	}
	if !call.AsRefusal(err).NeverRan() {
		return api.Errorf(api.OutcomeUnknown, "%v: %s", token.ErrEnded, call.AsRefusal(err).Message)
	}
	return err
}

// A guardedBody gives out nothing that came after its check began to fail.
type guardedBody struct {
	io.ReadCloser
	check   func() error
	refusal error
}

func (b *guardedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.refusal = b.check(); b.refusal != nil {
		return 0, b.refusal
	}
	return n, err
}

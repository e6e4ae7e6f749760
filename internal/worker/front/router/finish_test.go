package router

import (
	"bytes"
	"context"
	"io"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/base/peer"
)

func TestAStoppingWorkerFinishesAForwardedAnswer(t *testing.T) {
	f := newFleet(t, onB, 0)
	rest := bytes.Repeat([]byte("row\n"), 8<<20)
	f.on("b", func(context.Context, *call.Request) (call.Answer, error) {
		return call.Answer{Route: onB, Rest: func(w io.Writer) error {
			_, err := w.Write(rest)
			return err
		}}, nil
	})
	answer, err := f.routers["a"].Serve(t.Context(), &call.Request{Tenant: "acme", Op: call.Cursor})
	if err != nil {
		t.Fatal(err)
	}
	closed := make(chan error)
	go func() {
		f.peers["b"].Finish(t.Context(), peer.Forward, peer.ForwardBulk)
		closed <- f.peers["b"].Close()
	}()
	var got bytes.Buffer
	if err := answer.Rest(&got); err != nil || !bytes.Equal(got.Bytes(), rest) {
		t.Errorf("got %d bytes of %d, and %v", got.Len(), len(rest), err)
	}
	if err := <-closed; err != nil {
		t.Error(err)
	}
}

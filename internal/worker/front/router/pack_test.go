package router

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"paddock/internal/base/call"
	"paddock/internal/worker/admit"
)

const posting = `{"requests":[{"type":"execute","stmt":{"sql":"INSERT INTO lines(entry, account, amount) VALUES (?, ?, ?)",` +
	`"args":[{"type":"integer","value":"71"},{"type":"integer","value":"4"},{"type":"integer","value":"-1250"}],"named_args":[],"want_rows":true}},{"type":"close"}]}`

func TestAnOverloadedWorkerPacksWhatItForwards(t *testing.T) {
	f := newFleet(t, onB, 0)
	a := f.routers["a"]
	a.Overloaded = func() bool { return true }
	a.table.Learn("acme", onB)
	for _, times := range []int{0, 1, 1000} {
		f.on("b", func(_ context.Context, req *call.Request) (call.Answer, error) {
			return call.Answer{Route: onB, Body: bytes.Repeat(req.Body, times)}, nil
		})
		req := request()
		req.Body = []byte(posting)
		if answer, err := a.Serve(t.Context(), req); !a.packs(req) || err != nil || string(answer.Body) != strings.Repeat(posting, times) {
			t.Errorf("got %d bytes for %d copies, and %v", len(answer.Body), times, err)
		}
	}
	if _, body := pack(nil, []byte(posting)); len(body) > len(posting)/2 {
		t.Errorf("%d bytes became %d", len(posting), len(body))
	}
}

func FuzzPackedBodies(f *testing.F) {
	f.Add([]byte(posting))
	f.Add(append([]byte{1}, packer().EncodeAll(make([]byte, 1<<20), nil)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		if body, err := unpack(b); err == nil && len(body) > max(len(b), 2*admit.SmallBody) {
			t.Errorf("%d bytes became %d", len(b), len(body))
		}
		header, body := pack(nil, b)
		if got, err := unpack(append(header, body...)); err != nil || !bytes.Equal(got, b) {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func BenchmarkPacking(b *testing.B) {
	body := []byte(strings.Repeat(posting, 5))
	for b.Loop() {
		header, packed := pack(nil, body)
		_, _ = unpack(append(header, packed...))
	}
}

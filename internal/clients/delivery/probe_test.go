package delivery

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/timing"
)

func TestARequestLeavesACutOffWorkerThoughItsTenantOrTokenHasEnded(t *testing.T) {
	t.Parallel()
	for _, code := range []api.Code{api.TenantNotFound, api.Unauthorized} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			worker := func(sql http.HandlerFunc) string {
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodPost {
						sql(w, r)
					}
				}))
				t.Cleanup(server.Close)
				return server.URL
			}
			cutOff := worker(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
			sound := worker(func(w http.ResponseWriter, _ *http.Request) {
				refusal := &api.Error{Code: code, Message: "it has ended"}
				w.WriteHeader(code.Status())
				_ = json.NewEncoder(w).Encode(map[string]any{"code": code, "message": refusal.Message, "error": refusal.Error()})
			})
			s, _ := New(Config{URLs: []string{cutOff, sound}, RetryFor: timing.Hold})
			defer s.Close()
			ctx, cancel := context.WithTimeout(t.Context(), timing.Hold-time.Second)
			defer cancel()
			_, err := s.Send(ctx, &Request{Kind: Cursor, Method: http.MethodPost, Path: SQLPath("a", Cursor), Tenant: "a", Writer: cutOff})
			if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code || !errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("got %v", err)
			}
		})
	}
}

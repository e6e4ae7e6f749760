package delivery

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/mux"
)

func TestAFormerWritersAddressGivesNoFinalRefusal(t *testing.T) {
	t.Parallel()
	unauthorized := mux.Refuse(api.Errorf(api.Unauthorized, "no"), 0)
	for _, strangers := range []mux.Answer{unauthorized, mux.Refuse(api.Errorf(api.TenantNotFound, "no"), 0), {Status: http.StatusNotFound}} {
		for _, workers := range []mux.Answer{{Status: http.StatusOK}, unauthorized} {
			keys := make(chan string, 1000)
			serve := func(a mux.Answer) string {
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.Method == http.MethodPost {
						keys <- r.Header.Get(api.HeaderKey)
					}
					w.WriteHeader(a.Status)
					_, _ = w.Write(a.Body)
				}))
				t.Cleanup(server.Close)
				return server.URL
			}
			s, _ := New(Config{URLs: []string{serve(workers)}, RetryFor: time.Minute, ShareFrom: math.MaxInt64})
			reply, err := s.Send(t.Context(), &Request{Kind: Pipeline, Method: http.MethodPost, Tenant: "acme", Writer: serve(strangers), Lease: 1})
			if s.Close(); reply.Status != workers.Status || len(keys) != 2 {
				t.Fatalf("after a stranger's %d came %d and %v, in %d sends", strangers.Status, reply.Status, err, len(keys))
			}
			if first, second := <-keys, <-keys; first == "" || first != second {
				t.Errorf("the keys were %q and %q", first, second)
			}
		}
	}
}

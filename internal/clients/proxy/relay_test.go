package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"paddock/api"
)

func TestACallWithAKeyAndNoBodyIsSentOnce(t *testing.T) {
	for _, header := range []string{api.HeaderKey, "X-Idempotency-Key"} {
		w := startWorker(t, answerFrom(""), hangUp, answerFrom(""))
		p := start(t, w.URL)
		p.do(http.MethodGet, "/v1/keys", "") // net/http resends only on a connection that it has kept
		if got := p.do(http.MethodPost, "/v1/keys", "", header, "k"); got.status != http.StatusGatewayTimeout || len(w.requests()) != 2 {
			t.Errorf("with %s: %+v, after %q", header, got, w.requests())
		}
	}
}

func TestAGatewaysRefusalIsNotPassedOnAsAWorkers(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusServiceUnavailable} {
		w := startWorker(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprint(w, `{"code":"UNAVAILABLE","message":"no upstream"}`)
		})
		p := start(t, w.URL)
		if got := p.do(http.MethodPost, "/v1/keys", ""); got.status != http.StatusGatewayTimeout || !strings.Contains(got.body, "OUTCOME_UNKNOWN") {
			t.Errorf("a call that changes state gave %+v", got)
		}
		if got := p.do(http.MethodGet, "/v1/keys", ""); got.status != status || len(w.requests()) != 2 {
			t.Errorf("a GET gave %+v, after %q", got, w.requests())
		}
	}
}

func TestAVersionCheckAllowsItsOriginOnce(t *testing.T) {
	w := startWorker(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", api.HeaderTXID)
	})
	got := start(t, w.URL).do(http.MethodGet, "/db/acme/v2", "", "Origin", "https://app.example")
	if len(got.header.Values("Access-Control-Allow-Origin")) != 1 || len(got.header.Values("Access-Control-Expose-Headers")) != 1 {
		t.Errorf("%+v", got)
	}
}

package workload

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"paddock/internal/lab/verify/history"
)

// The checker excuses a send by what befell its worker.
func TestASendOverWebSocketIsRecordedAtTheWorkerOfItsSocket(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	w, acme := &Workload{Config: Config{History: &history.Recorder{}}}, &tenant{name: "acme"}
	req := acme.readRequest(history.Read)
	req.stream = &socketStream{tenant: acme}
	for _, name := range []string{"first", "second"} {
		if got := w.send(Worker{name, server.URL}, req).Worker; got != "first" {
			t.Errorf("a send for the %s worker is recorded at the %s", name, got)
		}
	}
}

package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
)

func shed(w http.ResponseWriter, _ *http.Request) {
	w.WriteHeader(api.Overloaded.Status())
	_ = json.NewEncoder(w).Encode(&api.Error{Code: api.Overloaded, Message: "no", Shed: true})
}

func TestAShedCallGoesToItsWriterAgain(t *testing.T) {
	writer := startWorker(t, shed, shed, answer(executed))
	other := startWorker(t, answer(executed, api.HeaderWriter, "w", api.HeaderWriterURL, writer.URL))
	db := connect(t, 0, other.URL).Tenant("a")
	for range 2 {
		if _, err := db.Exec(t.Context(), "x"); err != nil {
			t.Fatal(err)
		}
	}
	if direct, forwarded := writer.sent(api.HeaderThrottled), other.sent(api.HeaderKey); len(direct) != 3 || direct[0] == "" || len(forwarded) != 1 {
		t.Errorf("the writer got %q, and the other worker %q", direct, forwarded)
	}
}

func TestAFloodIsRefusedByTheClient(t *testing.T) {
	const calls, conns = 2000, 8
	var sends atomic.Int64
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		sends.Add(1)
		time.Sleep(5 * time.Millisecond)
		shed(w, r)
	})
	c, err := New(Config{URLs: []string{w.URL}, MaxConns: conns})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var flood sync.WaitGroup
	for i := range calls {
		flood.Go(func() {
			if _, err := c.Tenant(fmt.Sprint("t", i%10)).Exec(t.Context(), "x"); Code(err) != api.Overloaded {
				t.Error(err)
			}
		})
	}
	flood.Wait()
	if sends.Load() > calls/2 {
		t.Errorf("%d calls made %d sends", calls, sends.Load())
	}
}

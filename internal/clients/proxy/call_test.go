package proxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
)

func TestAnAttemptThatNobodyWaitsForIsTakenUpIfItIsSlowOrFails(t *testing.T) {
	for name, treat := range map[string]func(conn *duplex.Conn, slot *mux.Slot, key string){
		"slow": func(_ *duplex.Conn, slot *mux.Slot, key string) {
			time.AfterFunc(600*time.Millisecond, func() { slot.Answer(mux.Answer{Status: http.StatusOK, Body: []byte(key)}) })
		},
		"refused": func(_ *duplex.Conn, slot *mux.Slot, _ string) {
			slot.Answer(mux.Refuse(api.Errorf(api.OutcomeUnknown, "no"), 0))
		},
		"broken": func(conn *duplex.Conn, _ *mux.Slot, _ string) { conn.Close(io.EOF) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sharedKeys := make(chan string, 1)
			writer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != mux.Path {
					w.Header().Set(api.HeaderWriter, "w")
					w.Header().Set(api.HeaderWriterURL, "http://"+r.Host)
					fmt.Fprint(w, r.Header.Get(api.HeaderKey))
					return
				}
				socket, _, _ := w.(http.Hijacker).Hijack()
				fmt.Fprint(socket, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
				conn := duplex.New(socket, nil)
				conn.Start(mux.NewServer(conn, func(_ context.Context, in mux.Request[[]byte], slot *mux.Slot) {
					select {
					case sharedKeys <- string(in.Key):
						treat(conn, slot, string(in.Key))
					default:
						slot.Answer(mux.Answer{Status: http.StatusOK, Body: in.Key})
					}
				}, nil))
			}))
			defer writer.Close()
			proxy, answer := start(t, writer.URL), ""
			for len(sharedKeys) == 0 {
				req, _ := http.NewRequest(http.MethodPost, proxy.url+"/db/acme/v2/pipeline", strings.NewReader("{}"))
				req.Header.Set("Authorization", "Bearer token")
				resp, err := writer.Client().Do(req)
				if err != nil {
					t.Fatal(err)
				}
				body, _ := io.ReadAll(resp.Body)
				resp.Body.Close()
				answer = string(body)
			}
			if key := <-sharedKeys; answer != key || key == "" {
				t.Errorf("the first attempt had the key %q, and the answer is %q", key, answer)
			}
		})
	}
}

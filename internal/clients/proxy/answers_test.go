package proxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/mux"
)

var longAnswer = strings.Repeat("0123456789abcdefghijk", 1<<20)

// startLongWriter starts a writer whose every answer is long. It counts those that go on a shared connection.
func startLongWriter(t *testing.T, shares bool) (url string, shared *atomic.Int64) {
	shared = new(atomic.Int64)
	server := httptest.NewUnstartedServer(nil)
	url = "http://" + server.Listener.Addr().String()
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			w.Header().Set(api.HeaderWriter, "w")
			w.Header().Set(api.HeaderWriterURL, url)
			fmt.Fprint(w, longAnswer)
		case r.URL.Path == mux.Path && shares:
			socket, _, _ := w.(http.Hijacker).Hijack()
			fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", mux.Protocol)
			conn := duplex.New(socket, nil)
			conn.Start(mux.NewServer(conn, func(_ context.Context, _ mux.Request[[]byte], s *mux.Slot) {
				shared.Add(1)
				go s.AnswerFrom(mux.Answer{Status: http.StatusOK, Writer: "w", WriterURL: url}, strings.NewReader(longAnswer), int64(len(longAnswer)))
			}, nil))
		}
	})
	server.Start()
	t.Cleanup(server.Close)
	return url, shared
}

// postUnread takes a new connection. On one that has been read from, the kernel's buffer may have grown to take a whole answer.
func (r rig) postUnread(tenant string) *http.Response {
	http.DefaultClient.CloseIdleConnections()
	resp, err := http.Post(r.url+"/db/"+tenant+"/v2/pipeline", api.ContentJSON, strings.NewReader("{}"))
	if err != nil {
		r.t.Fatal(err)
	}
	return resp
}

func (a *answers) left() (memory, disk int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.memory.Load(), a.disk
}

func TestUnreadAnswersStayWithinTheProxysMemory(t *testing.T) {
	for name, shares := range map[string]bool{"over HTTP": false, "on a shared connection": true} {
		t.Run(name, func(t *testing.T) {
			memory, disk := int64(len(longAnswer)*3/2), int64(len(longAnswer)*8)
			url, shared := startLongWriter(t, shares)
			p := startWith(t, func(p *Proxy) { p.answers = newAnswers(memory, t.TempDir(), disk) }, url)
			for shares && shared.Load() == 0 {
				p.post("{}")
			}

			var unread []io.ReadCloser
			for {
				resp := p.postUnread("acme")
				defer resp.Body.Close()
				if resp.StatusCode == http.StatusTooManyRequests && len(unread) >= 5 {
					break
				} else if resp.StatusCode != http.StatusOK || len(unread) == 6 {
					t.Fatalf("after %d unread answers, the next is a %d", len(unread), resp.StatusCode)
				}
				unread = append(unread, resp.Body)
			}
			if got := p.do(http.MethodPost, "/db/other/v2/pipeline", "{}"); got.body != longAnswer {
				t.Errorf("another tenant got a %d with %d bytes, and %v", got.status, len(got.body), got.err)
			}
			unread[0].Close() // a client that hangs up frees its room too
			for _, answer := range unread[1:] {
				if body, err := io.ReadAll(answer); string(body) != longAnswer {
					t.Errorf("an answer has %d bytes, and %v", len(body), err)
				}
			}
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
				if m, d := p.answers.left(); m == memory && d == disk {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("%d bytes of memory and %d of the disk are still held", memory-m, disk-d)
				}
			}
		})
	}
}

func TestAnAnswerThatFindsNoRoomIsInDoubt(t *testing.T) {
	url, _ := startLongWriter(t, false)
	p := startWith(t, func(p *Proxy) { p.answers = newAnswers(1<<20, filepath.Join(os.DevNull, "dir"), 1<<30) }, url)
	if got := p.post("{}"); got.status != http.StatusGatewayTimeout || !strings.Contains(got.body, "was dropped") {
		t.Errorf("got %d, %.200s", got.status, got.body)
	}
	if memory, disk := p.answers.left(); memory != 1<<20 || disk != 1<<30 {
		t.Errorf("%d bytes of memory and %d of the disk are left", memory, disk)
	}
}

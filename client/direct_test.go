package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/duplex"
	"paddock/internal/base/lease"
	"paddock/internal/base/mux"
)

func TestANewDBGoesStraightToAWriterThatTheClientKnows(t *testing.T) {
	t.Parallel()
	writer := startWorker(t, answer(executed))
	given := startWorker(t, answer(executed, api.HeaderWriter, "w", api.HeaderWriterURL, writer.URL))
	c := connect(t, 0, given.URL)
	for _, db := range []*DB{c.Tenant("a"), c.Tenant("a"), c.Tenant("a").WithToken("own"), c.Tenant("b")} {
		if _, err := db.Exec(t.Context(), "x"); err != nil {
			t.Fatal(err)
		}
	}
	if forwarded, direct := len(given.sent(api.HeaderKey)), len(writer.sent(api.HeaderKey)); forwarded != 2 || direct != 2 {
		t.Errorf("%d calls were forwarded, and %d went to the writer", forwarded, direct)
	}
}

func TestADialOfItsOwnMakesTheConnectionsAndItsFailureLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	w := startWorker(t, answer(executed))
	for _, refusal := range []error{nil, errors.New("the tunnel is down")} {
		c, err := New(Config{URLs: []string{"http://127.0.0.1:0"}, RetryFor: time.Nanosecond, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			if refusal != nil {
				return nil, refusal
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, w.Listener.Addr().String())
			return struct{ net.Conn }{conn}, err
		}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err = c.Tenant("a").Exec(t.Context(), "x"); !errors.Is(err, refusal) || errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("got %v, want %v", err, refusal)
		}
		c.Close()
	}
}

// trusting returns the URL of a worker that names itself as the writer, and trusts the proxy's token "secret".
func trusting(t *testing.T, handle mux.Handler, vouch mux.Judge) string {
	w := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(mux.HeaderProxy) != "secret" {
			answer(executed, api.HeaderWriter, "w", api.HeaderWriterURL, "http://"+r.Host)(w, r)
			return
		}
		socket, _, _ := w.(http.Hijacker).Hijack()
		t.Cleanup(func() { socket.Close() })
		fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\n%s: %s\r\n\r\n", mux.HeaderProxy, mux.Trusted)
		conn := duplex.New(socket, nil)
		conn.Start(mux.NewServer(conn, handle, vouch))
	}))
	t.Cleanup(w.Close)
	return w.URL
}

func TestWithAProxysTokenAnAnswerIsShownOnlyOnAStandbysWord(t *testing.T) {
	t.Parallel()
	const replica, tenure, unconfirmed = 77, 5, 2
	for name, vouch := range map[string]mux.Judge{
		"open":   func(c lease.Condition, verdict func(bool)) { verdict(c.Replica == replica) },
		"closed": func(_ lease.Condition, verdict func(bool)) { verdict(false) },
		"silent": func(c lease.Condition, verdict func(bool)) {
			if c.Replica != replica {
				verdict(false)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var entrusted atomic.Bool
			var writer string
			standby := trusting(t, nil, vouch)
			writer = trusting(t, func(_ context.Context, in mux.Request[[]byte], slot *mux.Slot) {
				a := mux.Answer{Status: http.StatusOK, Writer: "w", WriterURL: writer, Body: []byte(executed)}
				a.Tenure, a.Standbys[0] = tenure+1, mux.Standby{URL: standby, Replica: replica}
				if in.Offer.Replica == replica && !entrusted.Swap(true) {
					a.Tenure, a.Condition = tenure, lease.Condition{Lease: tenure, Replica: replica, Open: true}
					a.Body = []byte(strings.Replace(executed, "1", fmt.Sprint(unconfirmed), 1))
				}
				slot.Answer(a)
			}, func(_ lease.Condition, verdict func(bool)) { verdict(false) })
			config, _, _ := parseSource(writer + "?authToken=token&proxyToken=secret")
			c, err := New(config)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			shown := false
			for began := time.Now(); !entrusted.Load() && time.Since(began) < time.Minute; {
				result, err := c.Tenant("a").Query(t.Context(), "SELECT 1")
				if err != nil {
					t.Fatal(err)
				}
				if shown = result.RowsAffected == unconfirmed; name == "open" && !shown {
					entrusted.Store(false) // on a busy machine the verdict may be late
				}
			}
			if !entrusted.Load() || shown != (name == "open") {
				t.Errorf("an answer was left to the client: %v, and shown: %v", entrusted.Load(), shown)
			}
		})
	}
}

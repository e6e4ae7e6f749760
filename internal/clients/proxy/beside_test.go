package proxy

import (
	"context"
	"fmt"
	"io"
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

// trusting returns the URL of a worker that names itself as the writer, and trusts any proxy.
func trusting(t *testing.T, serve func(*duplex.Conn)) string {
	worker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != mux.Path {
			w.Header().Set(api.HeaderWriter, "w")
			w.Header().Set(api.HeaderWriterURL, "http://"+r.Host)
			fmt.Fprint(w, "confirmed")
			return
		}
		socket, _, _ := w.(http.Hijacker).Hijack()
		t.Cleanup(func() { socket.Close() })
		fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\n%s: %s\r\n\r\n", mux.HeaderProxy, mux.Trusted)
		serve(duplex.New(socket, nil))
	}))
	t.Cleanup(worker.Close)
	return worker.URL
}

const likelyCommit = `{"requests":[{"type":"execute","stmt":{"sql":"DELETE FROM t"}},{"type":"close"}]}`

func TestNoStandbyIsAskedAboutACommitThatProvesItself(t *testing.T) {
	t.Parallel()
	const replica = 77
	var offers, questions atomic.Int32
	standby := trusting(t, func(c *duplex.Conn) {
		c.Start(mux.NewServer(c, nil, func(c lease.Condition, verdict func(bool)) {
			if c.Replica == replica {
				questions.Add(1)
			}
			verdict(true)
		}))
	})
	var writer string
	answer := func(_ context.Context, in mux.Request[[]byte], slot *mux.Slot) {
		if in.Offer.Replica == replica {
			offers.Add(1)
		}
		a := mux.Answer{Status: http.StatusOK, Writer: "w", WriterURL: writer}
		a.Standbys[0] = mux.Standby{URL: standby, Replica: replica}
		slot.Answer(a)
	}
	writer = trusting(t, func(c *duplex.Conn) {
		c.Start(mux.NewServer(c, answer, func(_ lease.Condition, verdict func(bool)) { verdict(false) }))
	})
	web := &http.Client{Transport: new(http.Transport)}
	defer web.CloseIdleConnections()
	for proxy := start(t, writer); offers.Load() < 50; {
		req, _ := http.NewRequest(http.MethodPost, proxy.url+"/db/acme/v2/pipeline", strings.NewReader(likelyCommit))
		req.Header.Set("Authorization", "Bearer token")
		resp, err := web.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
	}
	if n := questions.Load(); n > 0 {
		t.Errorf("the standby was asked %d times", n)
	}
}

func TestAnUnconfirmedAnswerLeavesOnlyWithAProof(t *testing.T) {
	t.Parallel()
	const replica, tenure = 77, 5
	standbys := map[string]func(*duplex.Conn){
		"open": func(c *duplex.Conn) {
			c.Start(mux.NewServer(c, nil, func(c lease.Condition, verdict func(bool)) { verdict(c.Replica == replica && c.Stored.TXID < 2) }))
		},
		"closed": func(c *duplex.Conn) {
			c.Start(mux.NewServer(c, nil, func(c lease.Condition, verdict func(bool)) { verdict(c.Replica != replica) }))
		},
		"silent": func(*duplex.Conn) {},
	}
	for _, test := range []struct {
		standby string
		tenure  uint64     // of the writer, when it is asked to confirm by itself
		stored  lease.TXID // what the standby must have; the open one has only 1
		shown   bool
	}{
		{"open", tenure + 1, 0, true}, {"open", tenure + 1, 1, true}, {"open", tenure + 1, 2, false}, {"open", tenure, 2, true},
		{"closed", tenure, 0, true}, {"closed", tenure + 1, 0, false}, {"closed", 0, 0, false},
		{"silent", tenure, 0, true}, {"silent", tenure + 1, 0, false}, {"silent", tenure + 1, 1, false},
	} {
		long := strings.Repeat("long ", mux.MaxCopied)
		for _, exchange := range [][2]string{{"{}", "unconfirmed"}, {"{}", long}, {likelyCommit, "unconfirmed"}, {likelyCommit, long}} {
			request, unconfirmed := exchange[0], exchange[1]
			t.Run(fmt.Sprint(test, len(request), len(unconfirmed)), func(t *testing.T) {
				t.Parallel()
				var entrusted atomic.Bool
				var writer string
				standby := trusting(t, standbys[test.standby])
				answer := func(_ context.Context, in mux.Request[[]byte], slot *mux.Slot) {
					a := mux.Answer{Status: http.StatusOK, Writer: "w", WriterURL: writer, Body: []byte("confirmed")}
					a.Tenure, a.Standbys[0] = test.tenure, mux.Standby{URL: standby, Replica: replica}
					if in.Offer.Replica == replica && !entrusted.Swap(true) {
						a.Condition = lease.Condition{Lease: tenure, Replica: replica, Open: true, Stored: lease.Pos{TXID: test.stored}}
						a.Tenure, a.Body = tenure, []byte(unconfirmed)
					}
					slot.Answer(a)
				}
				writer = trusting(t, func(c *duplex.Conn) {
					c.Start(mux.NewServer(c, answer, func(_ lease.Condition, verdict func(bool)) { verdict(false) }))
				})
				var body []byte
				web := &http.Client{Transport: new(http.Transport)}
				defer web.CloseIdleConnections()
				for proxy, began := start(t, writer), time.Now(); !entrusted.Load(); {
					req, _ := http.NewRequest(http.MethodPost, proxy.url+"/db/acme/v2/pipeline", strings.NewReader(request))
					req.Header.Set("Authorization", "Bearer token")
					sent := time.Now()
					resp, err := web.Do(req)
					if err != nil {
						t.Fatal(err)
					}
					body, _ = io.ReadAll(resp.Body)
					resp.Body.Close()
					late := time.Since(sent) >= 3*time.Millisecond // no verdict is given up sooner
					if late && test.shown && test.tenure != tenure && string(body) == "confirmed" && time.Since(began) < time.Minute {
						entrusted.Store(false) // only the standby's word will do, and on a busy machine that may be late
					}
				}
				if want := map[bool]string{true: unconfirmed, false: "confirmed"}[test.shown]; string(body) != want {
					t.Errorf("the client got %.30q, and not %.30q", body, want)
				}
			})
		}
	}
}

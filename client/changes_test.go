package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/ctxtime"
)

func clientOfFeeds(t *testing.T, maxConns int, feed, other http.HandlerFunc) *Client {
	paths := http.NewServeMux()
	paths.Handle("/db/acme/changes", feed)
	paths.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/tenants/") {
			other(w, r)
		}
	})
	worker := httptest.NewServer(paths)
	t.Cleanup(worker.Close)
	c, err := New(Config{URLs: []string{worker.URL}, MaxConns: maxConns})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestACommitThatIsCutShortNeverGoesOnAsAnother(t *testing.T) {
	t.Parallel()
	var answers atomic.Int32
	c := clientOfFeeds(t, 0, func(w http.ResponseWriter, _ *http.Request) {
		n := answers.Add(1)
		fmt.Fprintf(w, `{"type":"begin","txid":2,"time":"2027-01-0%dT09:30:00Z"}`+"\n", n)
		fmt.Fprint(w, strings.Repeat(`{"type":"insert"}`+"\n", int(n)))
		if n > 1 {
			fmt.Fprintln(w, `{"type":"commit","cursor":"c2"}`+"\n"+`{"type":"position","cursor":"c2"}`)
		}
	}, nil)
	var got []string
	for change, err := range c.Tenant("acme").Changes(t.Context(), ChangeOptions{After: "c1"}) {
		got = append(got, string(change.Type)+string(Code(err)))
	}
	if fmt.Sprint(got) != "[begin insert START_AFRESH]" {
		t.Errorf("got %v", got)
	}
}

func TestFeedsLeaveTheConnectionsToOtherCalls(t *testing.T) {
	t.Parallel()
	const calls = 3
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var arrived atomic.Int32
	together := make(chan struct{})
	c := clientOfFeeds(t, calls+1, func(w http.ResponseWriter, r *http.Request) {
		for open := true; open; open = ctxtime.Sleep(r.Context(), time.Second) {
			fmt.Fprintln(w, `{"type":"position","cursor":"c1"}`)
			w.(http.Flusher).Flush()
		}
	}, func(w http.ResponseWriter, _ *http.Request) {
		if arrived.Add(1) == calls {
			close(together)
		}
		select {
		case <-together:
			fmt.Fprint(w, "{}")
		case <-ctx.Done():
		}
	})
	for range 2 * calls {
		next, stop := iter.Pull2(c.Tenant("acme").Changes(ctx, ChangeOptions{Follow: true}))
		defer stop()
		if _, err, _ := next(); err != nil {
			t.Fatal(err)
		}
	}
	var calling sync.WaitGroup
	for range calls {
		calling.Go(func() {
			if _, err := c.CreateTenant(ctx, "acme"); err != nil {
				t.Error(err)
			}
		})
	}
	calling.Wait()
}

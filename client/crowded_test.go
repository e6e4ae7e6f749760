package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
)

// serveSQL starts a worker that passes its health checks, and gives handle the body of each SQL request.
func serveSQL(t *testing.T, handle func(ctx context.Context, body string) string) string {
	w := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			answer(handle(r.Context(), string(body)), api.HeaderWriter, "w")(out, r)
		}
	}))
	t.Cleanup(w.Close)
	return w.URL
}

func TestAnOpenTransactionNeverWaitsBehindCallsThatWaitForIt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	waiting, committed := make(chan struct{}, 10), make(chan struct{})
	url := serveSQL(t, func(ctx context.Context, body string) string {
		switch {
		case strings.Contains(body, "BEGIN"):
			return `{"baton":"+b","results":[{}]}`
		case strings.Contains(body, "COMMIT"):
			close(committed)
		default:
			waiting <- struct{}{}
			select {
			case <-committed:
			case <-ctx.Done():
			}
		}
		return executed
	})
	c, _ := New(Config{URLs: []string{url}, MaxConns: 1})
	defer c.Close()
	tx, err := c.Tenant("a").Begin(ctx)
	if err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	for range cap(waiting) {
		writers.Go(func() { _, _ = c.Tenant("a").Exec(ctx, "x") })
	}
	<-waiting
	if err := tx.Commit(ctx); err != nil {
		t.Fatal(err)
	}
}

func TestASlowQueryThatHoldsTheLastConnectionRunsOnce(t *testing.T) {
	var sends, probes atomic.Int64
	handle := func(ctx context.Context, body string) string {
		if !strings.Contains(body, "slow") {
			probes.Add(1)
		} else if sends.Add(1) == 1 {
			for probes.Load() < 4 && ctx.Err() == nil { // two comparisons of both workers
				time.Sleep(time.Millisecond)
			}
		}
		return executed
	}
	c, _ := New(Config{URLs: []string{serveSQL(t, handle), serveSQL(t, handle)}, MaxConns: 1})
	defer c.Close()
	if _, err := c.Tenant("a").Exec(t.Context(), "slow"); err != nil || sends.Load() != 1 {
		t.Fatalf("got %v after %d sends", err, sends.Load())
	}
}

func TestOpenTransactionsKeepToMaxConns(t *testing.T) {
	for _, baton := range []string{"+b", "+" + hrana.Turnless + "b"} {
		const maxConns = 4
		var under, over atomic.Int64
		url := serveSQL(t, func(context.Context, string) string {
			if under.Add(1) > maxConns {
				over.Add(1)
			}
			defer under.Add(-1)
			time.Sleep(5 * time.Millisecond)
			return `{"baton":"` + baton + `","results":[{}]}`
		})
		c, _ := New(Config{URLs: []string{url}, MaxConns: maxConns})
		defer c.Close()
		var queries sync.WaitGroup
		for range 40 {
			s := c.Tenant("a").Session()
			s.baton = baton
			queries.Go(func() {
				if _, err := s.Exec(t.Context(), "x"); err != nil {
					t.Error(err)
				}
			})
		}
		if queries.Wait(); over.Load() > 0 {
			t.Errorf("with the baton %s, %d requests passed the bound", baton, over.Load())
		}
	}
}

func TestTheTransactionWithTheTurnNeverWaitsBehindThoseThatWantIt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	waiting, committed := make(chan struct{}, 10), make(chan struct{})
	url := serveSQL(t, func(ctx context.Context, body string) string {
		if strings.Contains(body, "COMMIT") {
			close(committed)
		} else if strings.Contains(body, "UPDATE") {
			waiting <- struct{}{}
			select {
			case <-committed:
			case <-ctx.Done():
			}
		}
		return executed
	})
	c, _ := New(Config{URLs: []string{url}, MaxConns: 3})
	defer c.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	for range cap(waiting) {
		s := c.Tenant("a").Session()
		s.baton = "+" + hrana.Turnless + "b"
		writers.Go(func() { _, _ = s.Exec(ctx, "UPDATE") })
	}
	<-waiting
	<-waiting
	holder := c.Tenant("a").Session()
	holder.baton = "+b"
	if err := holder.tx().Commit(ctx); err != nil {
		t.Fatal(err)
	}
}

func TestAnOpenCursorLeavesTheOtherConnectionToACall(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	w := startWorker(t, func(out http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(out, "{}\n"+`{"type":"step_begin","step":0,"cols":[{"name":"n"}]}`+"\n")
		_ = http.NewResponseController(out).Flush()
		<-r.Context().Done()
	}, answer(executed))
	c, _ := New(Config{URLs: []string{w.URL}, MaxConns: 2})
	defer c.Close()
	cursor, err := c.Tenant("a").Cursor(ctx, "SELECT n FROM t")
	if err != nil {
		t.Fatal(err)
	}
	defer cursor.Close()
	if _, err := c.Tenant("a").Exec(ctx, "x"); err != nil {
		t.Error(err)
	}
}

func TestOpenCursorsLeaveAConnectionToTheTransactionWithTheTurn(t *testing.T) {
	const maxConns = 3
	for cursors := 1; cursors < maxConns; cursors++ {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		waiting, committed := make(chan struct{}, 10), make(chan struct{})
		w := startWorker(t, func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "cursor") {
				_, _ = io.WriteString(out, "{}\n"+`{"type":"step_begin","step":0,"cols":[{"name":"n"}]}`+"\n")
				_ = http.NewResponseController(out).Flush()
				<-r.Context().Done()
				return
			}
			if strings.Contains(r.URL.Path, "holder") {
				close(committed)
			} else {
				waiting <- struct{}{}
			}
			select {
			case <-committed:
				answer(executed)(out, r)
			case <-ctx.Done():
			}
		})
		c, _ := New(Config{URLs: []string{w.URL}, MaxConns: maxConns})
		defer c.Close()
		for range cursors {
			cursor, err := c.Tenant("a").Cursor(ctx, "SELECT n FROM t")
			if err != nil {
				t.Fatal(err)
			}
			defer cursor.Close()
		}
		var writers sync.WaitGroup
		for range cap(waiting) {
			writers.Go(func() { _, _ = c.Tenant("a").Exec(ctx, "x") })
		}
		<-waiting
		time.Sleep(100 * time.Millisecond) // for the others to take what they can
		holder := c.Tenant("holder").Session()
		holder.baton = "+b"
		if err := holder.tx().Commit(ctx); err != nil {
			t.Errorf("with %d cursors: %v", cursors, err)
		}
		writers.Wait()
	}
}

package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/clients/delivery"
)

const executed = `{"results":[{"response":{"result":{"affected_row_count":1}}},{}]}`

// A worker answers each request with the next of its handlers, and then always with the last.
type worker struct {
	*httptest.Server
	mu   sync.Mutex
	seen []http.Header
}

func startWorker(t *testing.T, handlers ...http.HandlerFunc) *worker {
	w := &worker{}
	w.Server = httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" || r.URL.Path == "/readyz" {
			return
		}
		if r.URL.Path == "/v1/time" {
			_ = json.NewEncoder(out).Encode(api.Time{Time: time.Now()})
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.mu.Lock()
		next := handlers[min(len(w.seen), len(handlers)-1)]
		w.seen = append(w.seen, r.Header)
		w.mu.Unlock()
		next(out, r)
	}))
	t.Cleanup(w.Close)
	return w
}

func (w *worker) sent(header string) (values []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, h := range w.seen {
		values = append(values, h.Get(header))
	}
	return values
}

func answer(body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		_, _ = io.WriteString(w, body)
	}
}

func refuse(code api.Code) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.HeaderStamp, strconv.FormatInt(time.Now().Add(time.Hour).UnixMilli(), 10))
		w.WriteHeader(code.Status())
		_ = json.NewEncoder(w).Encode(api.Errorf(code, "no"))
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func connect(t *testing.T, retryFor time.Duration, urls ...string) *Client {
	c, err := New(Config{URLs: urls, RetryFor: retryFor})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestEveryAttemptCarriesTheSameKeyAndStamp(t *testing.T) {
	w := startWorker(t, refuse(api.Unavailable), hangUp, refuse(api.OutcomeUnknown), refuse(api.Overloaded), answer(executed))
	if result, err := connect(t, 0, w.URL).Tenant("a").Exec(t.Context(), "x"); err != nil || result.RowsAffected != 1 {
		t.Fatal(result, err)
	}
	for _, header := range []string{api.HeaderKey, api.HeaderStamp} {
		sent := w.sent(header)
		for _, value := range sent {
			if len(sent) != 5 || value == "" || value != sent[0] {
				t.Fatalf("%s was %q", header, sent)
			}
		}
	}
}

func TestTheOutcomeIsUnknownOnlyIfAnAttemptMayHaveApplied(t *testing.T) {
	gateway := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }
	for name, test := range map[string]struct {
		handlers []http.HandlerFunc
		retryFor time.Duration
		unknown  bool
	}{
		"refused":                 {[]http.HandlerFunc{refuse(api.Forbidden)}, 0, false},
		"always unavailable":      {[]http.HandlerFunc{refuse(api.Unavailable)}, 50 * time.Millisecond, false},
		"hung up, then refused":   {[]http.HandlerFunc{hangUp, refuse(api.Unauthorized)}, 0, true},
		"unknown, then expired":   {[]http.HandlerFunc{refuse(api.OutcomeUnknown), refuse(api.KeyExpired), answer(executed)}, 0, true},
		"ran under this key":      {[]http.HandlerFunc{refuse(api.AnswerLost)}, 0, true},
		"a proxy's error":         {[]http.HandlerFunc{gateway}, 50 * time.Millisecond, true},
		"an answer that is short": {[]http.HandlerFunc{answer(`{"results":[]}`)}, 0, true},
	} {
		_, err := connect(t, test.retryFor, startWorker(t, test.handlers...).URL).Tenant("a").Exec(t.Context(), "x")
		if err == nil || errors.Is(err, ErrOutcomeUnknown) != test.unknown {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// net/http would resend by itself on a reused connection, and report only the failed dial.
func TestAWorkerThatDiesWithTheRequestLeavesItInDoubt(t *testing.T) {
	listener := make(chan io.Closer, 1)
	w := startWorker(t, answer(executed), func(http.ResponseWriter, *http.Request) {
		(<-listener).Close()
		panic(http.ErrAbortHandler)
	})
	listener <- w.Listener
	db := connect(t, 50*time.Millisecond, w.URL).Tenant("a")
	for _, want := range []error{nil, ErrOutcomeUnknown} {
		if _, err := db.Exec(t.Context(), "x"); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}

func TestARequestThatFindsNothingListeningIsNotInDoubt(t *testing.T) {
	// Any process may take a port that has been freed. None can listen on that of an open connection.
	held, err := net.Dial("tcp", startWorker(t, answer(executed)).Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	db := connect(t, 50*time.Millisecond, "http://"+held.LocalAddr().String()).Tenant("a")
	if _, err := db.Exec(t.Context(), "x"); err == nil || errors.Is(err, ErrOutcomeUnknown) {
		t.Fatal(err)
	}
}

func TestAWrongClockIsCorrectedWithANewKey(t *testing.T) {
	w := startWorker(t, refuse(api.KeyExpired), answer(executed))
	if _, err := connect(t, 0, w.URL).Tenant("a").Exec(t.Context(), "x"); err != nil {
		t.Fatal(err)
	}
	keys := w.sent(api.HeaderKey)
	stamp, _ := strconv.ParseInt(w.sent(api.HeaderStamp)[1], 10, 64)
	if keys[0] == keys[1] || time.Until(time.UnixMilli(stamp)) < 50*time.Minute {
		t.Fatal(keys, time.UnixMilli(stamp))
	}
}

func TestTheCallersKeyHasNoStamp(t *testing.T) {
	w := startWorker(t, answer(executed))
	if _, err := connect(t, 0, w.URL).Tenant("a").Exec(WithKey(t.Context(), "mine"), "x"); err != nil {
		t.Fatal(err)
	}
	if key, stamp := w.sent(api.HeaderKey)[0], w.sent(api.HeaderStamp)[0]; key != "mine" || stamp != "" {
		t.Fatal(key, stamp)
	}
}

// HTTP trims a header and a shared connection doesn't, so two attempts could have different keys, or none.
func TestAKeyThatAHeaderWouldChangeIsRefused(t *testing.T) {
	w := startWorker(t, answer(executed))
	db := connect(t, time.Second, w.URL).Tenant("a")
	for _, key := range []string{" ", "paid ", "\tpaid", "paid\r\n", "a\x00b"} {
		if _, err := db.Exec(WithKey(t.Context(), key), "x"); !errors.Is(err, errBadKey) {
			t.Errorf("%q: %v", key, err)
		}
	}
	if _, err := db.Exec(WithKey(t.Context(), "facture n° 7"), "x"); err != nil || len(w.sent(api.HeaderKey)) != 1 {
		t.Errorf("the worker got the keys %q: %v", w.sent(api.HeaderKey), err)
	}
}

func TestASilentWriterIsLeftForAnotherWorker(t *testing.T) {
	ctx, resume := context.WithCancel(t.Context())
	asked := make(chan string, 100)
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked <- r.Header.Get(api.HeaderKey)
		<-ctx.Done()
	}))
	defer paused.Close()
	defer resume()
	w := startWorker(t, answer(executed, api.HeaderWriterURL, paused.URL))
	db := connect(t, 0, w.URL).Tenant("a")
	for range 3 {
		if _, err := db.Exec(t.Context(), "x"); err != nil {
			t.Fatal(err)
		}
	}
	if key := <-asked; key != w.sent(api.HeaderKey)[1] {
		t.Fatalf("the writer got key %q, and the other worker %q", key, w.sent(api.HeaderKey))
	}
	for len(asked) > 0 {
		if <-asked != "" {
			t.Fatal("the silent writer got another request")
		}
	}
}

func TestASlowQueryOnAHealthyWorkerRunsOnce(t *testing.T) {
	w := startWorker(t, func(out http.ResponseWriter, r *http.Request) {
		time.Sleep(1500 * time.Millisecond)
		answer(executed)(out, r)
	})
	if _, err := connect(t, time.Millisecond, w.URL).Tenant("a").Exec(t.Context(), "x"); err != nil || len(w.sent(api.HeaderKey)) != 1 {
		t.Fatal(err, w.sent(api.HeaderKey))
	}
}

func TestARestoreInDoubtIsNotSentAgain(t *testing.T) {
	w := startWorker(t, hangUp, answer("{}"))
	if _, err := connect(t, 0, w.URL).RestoreTenant(t.Context(), "a", api.Point{}); !errors.Is(err, ErrOutcomeUnknown) {
		t.Fatal(err)
	}
}

func TestATransactionWithoutABatonEnds(t *testing.T) {
	w := startWorker(t, answer(`{"baton":"b","results":[{}]}`), answer(`{"results":[{}]}`))
	tx, err := connect(t, 0, w.URL).Tenant("a").Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []error{nil, errSessionClosed} {
		if _, err := tx.Exec(t.Context(), "x"); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}

func TestACursorThatEndsEarlyFails(t *testing.T) {
	const rows = `{"baton":null}` + "\n" + `{"type":"step_begin","cols":[{"name":"n"}]}` + "\n" + `{"type":"row","row":[{"type":"null"}]}` + "\n"
	const end, failure = `{"type":"step_end"}` + "\n", `{"type":"error","error":{"code":"X"}}` + "\n"
	for ending, whole := range map[string]bool{end: true, "": false, `{"type":"ro`: false, failure: false, end + failure: false} {
		cursor, err := connect(t, 0, startWorker(t, answer(rows+ending)).URL).Tenant("a").Cursor(t.Context(), "x")
		if err != nil {
			t.Fatal(err)
		}
		if !cursor.Next() || cursor.Next() || (cursor.Err() == nil) != whole {
			t.Errorf("ending in %q: %v", ending, cursor.Err())
		}
		cursor.Close()
	}
}

// Leaving would only add a new connection and a second copy of the request to the overload.
func TestRequestsStayWhenEveryWorkerIsSlow(t *testing.T) {
	var requests atomic.Int64
	ready := time.Now().Add(2 * time.Second)
	var urls []string
	for range 3 {
		slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Once a health check is answered, the client may compare the workers, by requests with no key.
			if r.Method == http.MethodPost && (r.Header.Get(api.HeaderKey) != "" || time.Now().Before(ready)) {
				requests.Add(1)
			}
			time.Sleep(time.Until(ready))
			answer(executed)(w, r)
		}))
		defer slow.Close()
		urls = append(urls, slow.URL)
	}
	if _, err := connect(t, 0, urls...).Tenant("a").Exec(t.Context(), "x"); err != nil || requests.Load() != 1 {
		t.Fatal(requests.Load(), err)
	}
}

func TestATransactionWhoseFirstStatementWasRefusedCommitsNothing(t *testing.T) {
	const begun = `{"baton":"b","results":[{"response":{"result":{"step_results":[{},{}],"step_errors":[null,null]}}}]}`
	w := startWorker(t, refuse(api.Overloaded), answer(begun))
	err := connect(t, time.Nanosecond, w.URL).Tenant("a").Transact(t.Context(), func(tx *Tx) error {
		_, _ = tx.Exec(t.Context(), "the debit")
		_, _ = tx.Exec(t.Context(), "the credit")
		return nil
	})
	if sends := len(w.sent(api.HeaderKey)); Code(err) != api.Overloaded || sends != 1 {
		t.Errorf("got %v after %d sends", err, sends)
	}
}

func TestCallsGoOnWhenAProxyRefusesToUpgrade(t *testing.T) {
	var upgrades atomic.Int64
	var crowded sync.WaitGroup
	crowded.Add(shareFrom + 1)
	names := func(out http.ResponseWriter, r *http.Request) {
		answer(executed, api.HeaderWriterURL, "http://"+r.Host)(out, r)
	}
	gathers := func(out http.ResponseWriter, r *http.Request) {
		crowded.Done()
		if r.Header.Get("Upgrade") != "" {
			upgrades.Add(1)
			out.WriteHeader(http.StatusNotImplemented)
			return
		}
		crowded.Wait()
		names(out, r)
	}
	w := startWorker(t, slices.Concat([]http.HandlerFunc{names}, slices.Repeat([]http.HandlerFunc{gathers}, shareFrom+1), []http.HandlerFunc{names})...)
	db := connect(t, time.Nanosecond, w.URL).Tenant("a")
	exec := func() {
		if _, err := db.Exec(t.Context(), "x"); err != nil {
			t.Error(err)
		}
	}
	exec()
	var callers sync.WaitGroup
	for range shareFrom {
		callers.Go(exec)
	}
	callers.Wait()
	exec()
	if upgrades.Load() != 1 {
		t.Fatalf("it asked %d times", upgrades.Load())
	}
}

func TestATokenFromAFileWorks(t *testing.T) {
	w := startWorker(t, answer(executed))
	c, _ := New(Config{URLs: []string{w.URL}, Token: "one\n"})
	defer c.Close()
	_, first := c.Tenant("a").Exec(t.Context(), "x")
	_, second := c.Tenant("a").WithToken("two\r\n").Exec(t.Context(), "x")
	if got := w.sent("Authorization"); errors.Join(first, second) != nil || got[0] != "Bearer one" || got[1] != "Bearer two" {
		t.Fatal(got, first, second)
	}
}

// An errgroup cancels its other calls with the first one's error as the cause.
func TestACancelledCallIsNotJudgedByItsContextsCause(t *testing.T) {
	for _, cause := range []error{&net.OpError{Op: "dial", Err: io.EOF}, &tls.CertificateVerificationError{}, delivery.ErrUnsendable, api.Errorf(TransactionLost, "no")} {
		ctx, cancel := context.WithCancelCause(t.Context())
		w := startWorker(t, func(_ http.ResponseWriter, r *http.Request) { cancel(cause); <-r.Context().Done() })
		_, err := connect(t, 0, w.URL).Tenant("a").Exec(ctx, "x")
		if !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) || Code(err) != "" {
			t.Errorf("with the cause %T, a call that had arrived gave %v, code %q", cause, err, Code(err))
		}
	}
}

// Following it would turn the call into a GET, which succeeds and does nothing. A gateway may also
// redirect to its error page, after it has passed the call on.
func TestARedirectIsNoSuccess(t *testing.T) {
	w := startWorker(t, answer("{}"))
	proxy := startWorker(t, func(out http.ResponseWriter, r *http.Request) {
		http.Redirect(out, r, w.URL+r.URL.Path, http.StatusMovedPermanently)
	})
	if err := connect(t, 0, proxy.URL).DeleteTenant(t.Context(), "a"); !errors.Is(err, ErrOutcomeUnknown) || len(w.sent("")) != 0 {
		t.Errorf("got %v", err)
	}
}

func TestASuccessThatIsCutShortMayHaveApplied(t *testing.T) {
	c := connect(t, 0, startWorker(t, answer(`{"baton":null}`+"\n"+`{"ty`)).URL)
	for sql, unknown := range map[string]bool{"DELETE FROM t RETURNING n": true, "SELECT n FROM t": false} {
		if _, err := c.Tenant("a").Cursor(t.Context(), sql); err == nil || errors.Is(err, ErrOutcomeUnknown) != unknown {
			t.Errorf("%s gave %v", sql, err)
		}
	}
	if _, err := c.RestoreTenant(t.Context(), "a", api.Point{}); !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("a restore gave %v", err)
	}
}

func TestNoStatementRunsAfterOneHasEndedItsTransaction(t *testing.T) {
	const ended = `{"baton":"b","results":[{"response":{"result":{"step_results":[{},{}],"step_errors":[null,null]}}}]}`
	commitAndGoOn := func(tx *Tx) error {
		if _, err := tx.Exec(t.Context(), "COMMIT"); err != nil {
			t.Fatal(err)
		}
		_, err := tx.Exec(t.Context(), "DELETE FROM t")
		return err
	}
	w := startWorker(t, answer(`{"baton":"+b","results":[{}]}`), answer(ended))
	db := connect(t, 0, w.URL).Tenant("a")
	tx, err := db.Begin(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := commitAndGoOn(tx); !errors.Is(err, errTxEnded) {
		t.Errorf("after Begin: %v", err)
	}
	if err := db.Transact(t.Context(), commitAndGoOn); !errors.Is(err, errTxEnded) {
		t.Errorf("in Transact: %v", err)
	}
	if _, err := db.Batch(t.Context(), SQL("ROLLBACK"), SQL("DELETE FROM t")); !errors.Is(err, errEndsBatch) {
		t.Errorf("in Batch: %v", err)
	}
}

func TestASessionsPragmaDeclaresThatItKeepsItsStream(t *testing.T) {
	inTransaction := answer(`{"baton":"+b","results":[{},{}]}`)
	check := func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), "get_autocommit") || !strings.Contains(string(body), `"pinned":true`) {
			t.Errorf("it sent %s", body)
		}
		inTransaction(w, r)
	}
	w := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			check(w, r)
		}
	}))
	defer w.Close()
	s := connect(t, 0, w.URL).Tenant("a").Session()
	for range 2 {
		if err := s.Script(t.Context(), "COMMIT; PRAGMA foreign_keys=OFF; BEGIN"); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyTransactCommitsItsTransaction(t *testing.T) {
	open := answer(`{"baton":"+b","results":[{"response":{"result":{"step_results":[{},{}],"step_errors":[null,null]}}},{}]}`)
	for _, key := range []string{"", "paid"} {
		ctx, sent := t.Context(), 0
		w := startWorker(t, open, open, open, open)
		err := connect(t, 0, w.URL).Tenant("a").Transact(WithKey(ctx, key), func(tx *Tx) error {
			_, _ = tx.Exec(ctx, "DELETE FROM t")
			defer func(before int) { sent = len(w.sent("Host")) - before }(len(w.sent("Host")))
			return tx.Commit(ctx)
		})
		if !errors.Is(err, errCommitsInTransact) || sent > 0 {
			t.Errorf("with the key %q, Commit sent %d requests, and got %v", key, sent, err)
		}
	}
}

func TestAStampThatIsRefusedInBandIsCorrectedOnceUnlessInDoubt(t *testing.T) {
	const aborted = `{"results":[{"error":{"code":"OUTCOME_UNKNOWN"}},{}]}`
	inBand := answer(aborted, api.HeaderStamp, "9000000000000")
	for name, test := range map[string]struct {
		handlers []http.HandlerFunc
		keys     int
		succeeds bool
	}{
		"once":     {[]http.HandlerFunc{inBand, answer(executed)}, 2, true},
		"always":   {[]http.HandlerFunc{inBand}, 2, false},
		"in doubt": {[]http.HandlerFunc{hangUp, inBand, answer(executed)}, 1, false},
	} {
		w := startWorker(t, test.handlers...)
		_, err := connect(t, 0, w.URL).Tenant("a").Exec(t.Context(), "x")
		if keys := w.sent(api.HeaderKey); len(keys) != 2 || len(slices.Compact(keys)) != test.keys || (err == nil) != test.succeeds {
			t.Errorf("%s: %v, after the keys %q", name, err, keys)
		}
	}
}

func TestACorrectedStampIsAlwaysATime(t *testing.T) {
	// This correction takes the stamp below zero, as an earlier one does when a clock that was decades ahead is set right.
	w := startWorker(t, answer(executed, api.HeaderStamp, "-9000000000000"), answer(executed))
	_, err := connect(t, 0, w.URL).Tenant("a").Exec(t.Context(), "x")
	if stamps := w.sent(api.HeaderStamp); err != nil || len(stamps) != 2 || stamps[1] != "1" {
		t.Fatal(stamps, err)
	}
}

func TestAStampThatAGatewayEchoesIsNoRefusal(t *testing.T) {
	w := startWorker(t, func(w http.ResponseWriter, r *http.Request) {
		answer(executed, api.HeaderStamp, r.Header.Get(api.HeaderStamp))(w, r)
	})
	if _, err := connect(t, 0, w.URL).Tenant("a").Exec(t.Context(), "x"); err != nil || len(w.sent(api.HeaderKey)) != 1 {
		t.Errorf("%v, after the keys %q", err, w.sent(api.HeaderKey))
	}
}

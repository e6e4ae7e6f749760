package engine_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"paddock/internal/base/hrana"
	"paddock/internal/base/lease"
	"paddock/internal/base/rights"
	"paddock/internal/base/txn"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func newEngine(t testing.TB) *engine.Engine {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir()})
	must(t, err)
	t.Cleanup(e.Close)
	return e
}

// A testingT is a test or a property.
type testingT interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A tenant is a database, with a log that commits at once and keeps receipts in memory.
type tenant struct {
	*engine.Database
	t     testingT
	name  string
	pages *pages.DB

	serving  atomic.Int32 // requests
	borrower *borrower    // through which they come; may be nil

	mu        sync.Mutex
	receipts  map[string]receipt
	commitErr error
	noted     txn.Switch

	toolsToken bool // its stock clients have a schema tool's token
}

type receipt struct {
	answer []byte
	txid   lease.TXID
}

func newTenant(t testing.TB, e *engine.Engine, schema string) *tenant {
	return newTenantOn(t, e, pagestest.New(t), schema)
}

func newTenantOn(t testing.TB, e *engine.Engine, db *pages.DB, schema string) *tenant {
	tn := &tenant{t: t, name: "acme", pages: db, receipts: map[string]receipt{}}
	tn.moveTo(e)
	t.Cleanup(func() { tn.Close() })
	tn.stream().script(schema)
	return tn
}

func (tn *tenant) Serve(ctx context.Context, req *engine.Request, dst []byte) ([]byte, engine.Basis, error) {
	tn.serving.Add(1)
	defer tn.serving.Add(-1)
	if tn.borrower != nil {
		return tn.borrower.serve(ctx, req, dst)
	}
	return tn.Database.Serve(ctx, req, dst)
}

// moveTo gives the tenant a new writer.
func (tn *tenant) moveTo(e *engine.Engine) {
	if tn.Database != nil {
		tn.Close()
		for tn.serving.Load() > 0 || tn.Busy() {
			time.Sleep(time.Millisecond)
		}
	}
	tn.Database = e.Open(tn.name, lease.TenantID{1}, tn.pages, engine.Limits{})
}

func (tn *tenant) commit(w *pages.Writer) (lease.TXID, error) {
	if tn.commitErr != nil {
		return 0, tn.commitErr
	}
	if _, err := w.Seal(context.Background(), nil); err != nil {
		return 0, err
	}
	txid := tn.pages.TXID() + 1
	w.Apply(txid)
	return txid, nil
}

type requestLog struct {
	*tenant
	key string
}

func (l requestLog) Recall(context.Context) ([]byte, lease.TXID, bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, found := l.receipts[l.key]
	return r.answer, r.txid, found, nil
}

func (l requestLog) ClearNotes(_ context.Context, of txn.Switch) (lease.TXID, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.noted &^= of
	return l.pages.TXID(), nil
}

func (requestLog) Begin() {}

func (requestLog) Running() {}

func (requestLog) Busy() {}

func (l requestLog) Commit(_ context.Context, w *pages.Writer, answer []byte, shown lease.TXID) (lease.TXID, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	changes := w.Drafted()
	txid, err := l.commit(w)
	if changes {
		shown = txid
	}
	if err == nil && l.key != "" {
		l.receipts[l.key] = receipt{bytes.Clone(answer), shown}
	}
	return txid, err
}

func (tn *tenant) request(key string, body []byte) *engine.Request {
	tn.mu.Lock()
	defer tn.mu.Unlock()
	return &engine.Request{Body: body, Key: []byte(key), KeyedTransaction: hrana.ReadHeader(body).KeyedTransaction, Noted: tn.noted, Log: requestLog{tn, key}}
}

type object = map[string]any

func value(v any) object {
	switch v := v.(type) {
	case int:
		return object{"type": "integer", "value": strconv.Itoa(v)}
	case float64:
		return object{"type": "float", "value": v}
	case string:
		return object{"type": "text", "value": v}
	case []byte:
		return object{"type": "blob", "base64": base64.StdEncoding.EncodeToString(v)}
	}
	return object{"type": "null"}
}

func stmt(sql string, args ...any) object {
	values := []object{}
	for _, arg := range args {
		values = append(values, value(arg))
	}
	return object{"sql": sql, "args": values}
}

func execute(sql string, args ...any) object {
	return object{"type": "execute", "stmt": stmt(sql, args...)}
}

var closeStream = object{"type": "close"}

type wireError struct {
	Code, Message string
	Extended      string `json:"extended_code"`
}

type wireValue struct {
	Type, Base64 string
	Value        json.RawMessage
}

func (v wireValue) String() string {
	var text string
	switch v.Type {
	case "null":
		return "NULL"
	case "blob":
		return "blob:" + v.Base64
	case "float":
		return "float:" + string(v.Value)
	}
	_ = json.Unmarshal(v.Value, &text)
	return text
}

type stmtResult struct {
	Cols     []struct{ Name, Decltype string }
	Rows     [][]wireValue
	Affected int     `json:"affected_row_count"`
	RowID    *string `json:"last_insert_rowid"`
}

type result struct {
	Error    *wireError
	Response struct {
		Autocommit bool `json:"is_autocommit"`
		Result     struct {
			stmtResult
			Results  []*stmtResult `json:"step_results"`
			Errors   []*wireError  `json:"step_errors"`
			Params   []struct{ Name string }
			ReadOnly bool `json:"is_readonly"`
		}
	}
}

// String gives the error's code, or the rows as "a,b;c,d".
func (r result) String() string {
	if r.Error != nil {
		return r.Error.Code
	}
	var rows []string
	for _, row := range r.Response.Result.Rows {
		var cells []string
		for _, v := range row {
			cells = append(cells, v.String())
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	return strings.Join(rows, ";")
}

// A stream is a client that keeps its baton.
type stream struct {
	tn         *tenant
	baton      *string
	readOnly   bool
	stock      bool // it doesn't declare that it never replaces its stream
	rebuilds   bool
	operator   bool
	rights     rights.Rights
	subject    string
	concurrent bool   // by the tenant's setting
	key        string // of the next request only
	horizon    engine.Horizon
	patience   time.Duration
	basis      engine.Basis // of the last answer
}

func (tn *tenant) stream() *stream { return &stream{tn: tn} }

// stock returns a stream of a client that may replace it unnoticed.
func (tn *tenant) stock() *stream { return &stream{tn: tn, stock: true, rebuilds: tn.toolsToken} }

func (s *stream) body(requests ...object) []byte {
	fields := object{"baton": s.baton, "requests": requests}
	if len(requests) > 0 && requests[0]["type"] == "sequence" { // or it would look like one of Turso's clients
		fields["client"] = "test"
	}
	body, err := json.Marshal(fields)
	must(s.tn.t, err)
	if !s.stock && bytes.Contains(bytes.ToLower(body), []byte("pragma")) { // as the Go client's Session does
		body = append(body[:len(body)-1], `,"pinned":true}`...)
	}
	return body
}

func (s *stream) try(requests ...object) ([]result, error) {
	req := s.tn.request(s.key, s.body(requests...))
	req.ReadOnly, req.Rebuilds, req.Operator, s.key = s.readOnly, s.rebuilds, s.operator, ""
	if s.patience != 0 {
		req.Deadline = time.Now().Add(s.patience)
	}
	req.Rights, req.Subject = s.rights, s.subject
	req.Concurrent, req.Horizon = s.concurrent, s.horizon
	answer, basis, err := s.tn.Serve(context.Background(), req, nil)
	if err != nil {
		return nil, err
	}
	s.basis = basis
	return s.take(answer)
}

func (s *stream) take(answer []byte) ([]result, error) {
	var decoded struct {
		Baton   *string
		Results []result
	}
	if err := json.Unmarshal(answer, &decoded); err != nil {
		return nil, fmt.Errorf("%w in %s", err, answer)
	}
	s.baton = decoded.Baton
	return decoded.Results, nil
}

func (s *stream) send(requests ...object) []result {
	s.tn.t.Helper()
	results, err := s.try(requests...)
	must(s.tn.t, err)
	return results
}

func (s *stream) run(sql string, args ...any) result {
	s.tn.t.Helper()
	return s.send(execute(sql, args...))[0]
}

// want runs a statement, and compares its rows or its error's code.
func (s *stream) want(sql, want string, args ...any) result {
	s.tn.t.Helper()
	got := s.run(sql, args...)
	if got.String() != want {
		s.tn.t.Fatalf("%.200s: got %.200q (%+v), want %q", sql, got, got.Error, want)
	}
	return got
}

func (s *stream) script(sql string) *stream {
	s.tn.t.Helper()
	if err := s.send(object{"type": "sequence", "sql": sql})[0].Error; err != nil {
		s.tn.t.Fatalf("%.200s: %+v", sql, err)
	}
	return s
}

// fork returns a client with the same baton, to send a request again.
func (s *stream) fork(key string) *stream {
	again := *s
	again.key = key
	return &again
}

func equal[T any](t testingT, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

package convert_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"paddock/internal/base/lease"
	"paddock/internal/worker/convert"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func newConverter(t testing.TB) convert.Converter {
	e, err := engine.New(engine.Config{BatonKey: []byte("test"), TempDir: t.TempDir()})
	must(t, err)
	t.Cleanup(e.Close)
	return convert.Converter{Engine: e}
}

// A tenant is a database whose commits take effect at once.
type tenant struct {
	*engine.Database
	t         testing.TB
	converter convert.Converter
	pages     *pages.DB
}

func newTenant(t testing.TB, v convert.Converter, script string) *tenant {
	return newTenantOn(t, v, pagestest.New(t), script)
}

func newTenantOn(t testing.TB, v convert.Converter, db *pages.DB, script string) *tenant {
	tn := &tenant{t: t, converter: v, pages: db}
	tn.reopen()
	tn.stream().script(script)
	return tn
}

// reopen has the tenant forget all that it knows of its pages.
func (tn *tenant) reopen() {
	tn.Database = tn.converter.Engine.Open("acme", lease.TenantID{1}, tn.pages, engine.Limits{})
	tn.t.Cleanup(tn.Close)
}

func (tn *tenant) file(t testing.TB) []byte {
	file, err := pagestest.Bytes(t.Context(), tn.pages)
	must(t, err)
	return file
}

func (tn *tenant) commit(w *pages.Writer) (lease.TXID, error) {
	_, err := w.Seal(tn.t.Context(), nil)
	if err == nil {
		w.Apply(tn.pages.TXID() + 1)
	}
	return tn.pages.TXID(), err
}

func (tn *tenant) repair(ctx context.Context, commit func(*pages.Writer) (lease.TXID, error)) (convert.Unrepaired, error) {
	return tn.converter.Repair(ctx, tn.Database, commit)
}

// A requestLog keeps no receipts.
type requestLog struct {
	engine.Log
	tn *tenant
}

func (requestLog) Recall(context.Context) ([]byte, lease.TXID, bool, error) {
	return nil, 0, false, nil
}
func (requestLog) Begin()   {}
func (requestLog) Running() {}
func (requestLog) Busy()    {}

func (l requestLog) Commit(_ context.Context, w *pages.Writer, _ []byte, _ lease.TXID) (lease.TXID, error) {
	return l.tn.commit(w)
}

// A stream is a client that keeps its baton, and so its PRAGMAs.
type stream struct {
	tn    *tenant
	baton *string
}

func (tn *tenant) stream() *stream { return &stream{tn: tn} }

type object = map[string]any

func execute(sql string) object { return object{"type": "execute", "stmt": object{"sql": sql}} }

type result struct {
	Error    *struct{ Code, Message string }
	Response struct {
		Result struct{ Rows [][]struct{ Value any } }
	}
}

// String gives the error's code, or the values of all rows with commas between them.
func (r result) String() string {
	if r.Error != nil {
		return r.Error.Code
	}
	var values []string
	for _, row := range r.Response.Result.Rows {
		for _, cell := range row {
			values = append(values, fmt.Sprint(cell.Value))
		}
	}
	return strings.Join(values, ",")
}

// try sends one pipeline, and returns the error if all of it is refused.
func (s *stream) try(requests ...object) ([]result, error) {
	body, err := json.Marshal(object{"baton": s.baton, "pinned": true, "requests": requests})
	must(s.tn.t, err)
	answer, _, err := s.tn.Serve(s.tn.t.Context(), &engine.Request{Body: body, Log: requestLog{tn: s.tn}}, nil)
	if err != nil {
		return nil, err
	}
	var pipeline struct {
		Baton   *string
		Results []result
	}
	must(s.tn.t, json.Unmarshal(answer, &pipeline))
	s.baton = pipeline.Baton
	return pipeline.Results, nil
}

// send returns the first request's result.
func (s *stream) send(requests ...object) result {
	s.tn.t.Helper()
	results, err := s.try(requests...)
	must(s.tn.t, err)
	return results[0]
}

func (s *stream) run(sql string) result { return s.send(execute(sql)) }

func (s *stream) want(sql, want string) result {
	s.tn.t.Helper()
	got := s.run(sql)
	if got.String() != want {
		s.tn.t.Fatalf("%s: got %q (%v), want %q", sql, got, got.Error, want)
	}
	return got
}

func (s *stream) script(sql string) *stream {
	s.tn.t.Helper()
	if got := s.send(object{"type": "sequence", "sql": sql}); got.Error != nil {
		s.tn.t.Fatalf("%s: %v", sql, got.Error)
	}
	return s
}

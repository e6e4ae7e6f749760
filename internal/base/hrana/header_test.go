package hrana

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"paddock/internal/base/sqlcall"
)

var headers = map[string]sqlcall.Header{
	string(Upkeep(sqlcall.CheckToken)):                {Purpose: sqlcall.CheckToken},
	`{"renewal":true,"requests":[]}`:                  {Purpose: sqlcall.RenewCursor},
	`{"token_check":false,"requests":[]}`:             {},
	KeyedStart + `"baton":"+b","requests":[]}`:        {KeyedTransaction: true, Transaction: sqlcall.HoldsTurn},
	`{"requests":[{"type":"close"}],"baton":"+.b"}`:   {Transaction: sqlcall.Turnless},
	`{"b\u0061ton":"\u002bb","requests":[]}`:          {Transaction: sqlcall.HoldsTurn},
	`{"baton":"!b","requests":[]}`:                    {},
	`{"baton":null,"requests":[],"x":{"baton":"+b"}}`: {},
	`{"baton":null,"requests":[],"baton":"+b"}`:       {Transaction: sqlcall.HoldsTurn},
}

func TestReadHeader(t *testing.T) {
	for text, want := range headers {
		if got := ReadHeader([]byte("\uFEFF" + text)); got != want {
			t.Errorf("%s has the header %+v, want %+v", text, got, want)
		}
	}
	if got := string(Upkeep(sqlcall.RenewCursor)); headers[got].Purpose != sqlcall.RenewCursor {
		t.Errorf("workers of 0.5.0 don't know %s", got)
	}
}

func FuzzSpacesChangeNoHeader(f *testing.F) {
	for text := range headers {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		want := ReadHeader(text)
		var spaced bytes.Buffer
		if json.Indent(&spaced, text, "\r", " ") != nil || max(len(text), spaced.Len()) > HeadBytes {
			return
		}
		if got := ReadHeader(spaced.Bytes()); got != want {
			t.Errorf("%s has the header %+v, and with spaces %+v", text, want, got)
		}
	})
}

func BenchmarkReadHeader(b *testing.B) {
	body := []byte(`{"requests":[` + strings.Repeat(`{"type":"execute","stmt":{"sql":"SELECT balance FROM accounts WHERE id = 7"}},`, 25) + `{"type":"close"}]}`)
	for b.Loop() {
		ReadHeader(body)
	}
}

func TestOnlyAnAnswersOwnBatonIsAwaited(t *testing.T) {
	t.Parallel()
	for baton, want := range map[string]bool{"": false, "b": false, "+b/1": false, "+@b/1": false, "!^b/1": false, "+^b/1": true, "+@^b/1": true} {
		var a Answer
		a.Reset(nil, false)
		a.write(`"+^b"`)
		if got := IsAwaited(a.Finish([]byte(baton))); got != want {
			t.Errorf("with the baton %q, it is %v", baton, got)
		}
	}
	if h := ReadHeader([]byte(`{"baton":"+@^b/1"}`)); h.Loan != 1 || !h.HasTurn() {
		t.Errorf("the sign has changed the header to %+v", h)
	}
}

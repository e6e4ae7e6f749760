package hrana

import (
	"bytes"

	"paddock/internal/base/sqltext"
)

// LikelyBegins guesses whether a request begins a transaction that may write, and leaves that open. Nothing but speed may depend on it.
func LikelyBegins(body []byte) (begins bool) {
	const largest, firstWords = 32 << 10, 64
	if len(body) > largest || bytes.HasSuffix(body, []byte(`{"type":"close"}]}`)) {
		return false
	}
	for {
		var found bool
		if _, body, found = bytes.Cut(body, []byte(`"sql":`)); !found {
			return begins
		}
		sql, _, _ := bytes.Cut(bytes.TrimLeft(body[:min(len(body), firstWords)], ` "`), []byte(`"`))
		switch sqltext.Classify(sql) {
		case sqltext.Begin, sqltext.BeginWrite, sqltext.Savepoint:
			begins = sqltext.ModeOf(sql) != sqltext.Concurrent
		case sqltext.Commit:
			return false
		}
	}
}

// LikelyCommits guesses whether a pipeline commits a change: it closes its stream, and either holds the write turn or
// begins with a write. It only glances at the body, so nothing but speed may depend on it.
func LikelyCommits(body []byte) bool {
	const glance, firstWord = 1 << 10, 16
	if !bytes.HasSuffix(body, []byte(`{"type":"close"}]}`)) {
		return false
	}
	head := body[:min(len(body), glance)]
	rest := head
	for range 2 { // the first may be a BEGIN
		_, rest, _ = bytes.Cut(rest, []byte(`"sql":"`))
		if kind := sqltext.Classify(rest[:min(len(rest), firstWord)]); kind == sqltext.Insert || kind == sqltext.Modify {
			return true
		}
	}
	return ReadHeader(head).HasTurn()
}

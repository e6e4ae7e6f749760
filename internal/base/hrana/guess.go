package hrana

import (
	"bytes"

	"paddock/internal/base/sqltext"
)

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
	return HasTurn(head)
}

// AsksAutocommit says whether a body ends by asking if its stream is in a transaction. A cursor can do that only with a step's condition.
func (b *Body) AsksAutocommit() bool {
	if len(b.Requests) == 0 {
		return false
	}
	last := &b.Requests[len(b.Requests)-1]
	if len(last.Steps) == 0 {
		return last.Type == GetAutocommit
	}
	condition := last.Steps[len(last.Steps)-1].Condition
	return len(condition) == 1 && condition[0].kind == condAutocommit
}

// LikeGoChunk says whether a body is framed as libsql-client-go frames each part of a script of over 20 MiB.
// It then commits whatever the steps' errors are, and stops only for one of the whole request.
func LikeGoChunk(body []byte) bool {
	baton, rest, _ := bytes.Cut(body, []byte(","))
	return bytes.HasPrefix(baton, []byte(`{"baton":"`)) && bytes.HasPrefix(rest, []byte(`"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":`)) &&
		(bytes.HasSuffix(rest, []byte(`","want_rows":false}}]}}]}`)) || bytes.HasSuffix(rest, []byte(`","want_rows":true}}]}}]}`)))
}

// LikeKnexBegin says whether a body is just the request with which Knex begins a transaction.
func (b *Body) LikeKnexBegin() bool {
	return len(b.Requests) == 1 && b.Requests[0].Type == Execute && string(b.Requests[0].Steps[0].SQL.Text) == "BEGIN;"
}

// LikeTursoReplica says whether a body, decoded from text, opens a stream in the very bytes that @tursodatabase/sync uses for a remote write.
func (b *Body) LikeTursoReplica(text []byte) bool {
	return len(b.Requests) == 1 && len(b.Requests[0].Steps) <= 1 &&
		(bytes.HasPrefix(text, []byte(`{"baton":null,"requests":[{"type":"sequence","sql":`)) ||
			bytes.HasPrefix(text, []byte(`{"baton":null,"batch":`)) && bytes.HasSuffix(text, []byte(`,"args":[],"named_args":[],"want_rows":true}}]}}`)))
}

// FromEarlierShell says whether a body has the very bytes that the shell of 0.4.0 puts around a PRAGMA.
// They come from its Session.Run, which no pool calls, and a session never goes on with another stream.
func FromEarlierShell(body []byte) bool {
	const start, end = `"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"`, `","args":[]}}]}},{"type":"get_autocommit"}]}`
	return bytes.HasSuffix(body, []byte(end)) &&
		(bytes.HasPrefix(body, []byte("{"+start)) || bytes.HasPrefix(body, []byte(`{"baton":"`+string(leadingBaton(body))+`",`+start)))
}

// SwapsLimit says whether a body is libsql's describe of a statement whose LIMIT a, b it would then send as LIMIT a OFFSET b.
// That client prints each statement anew, except a CREATE TABLE.
func SwapsLimit(body, sql []byte) bool {
	if !bytes.HasSuffix(body, []byte(`","sql_id":null,"replication_index":null}]}`)) {
		return false
	}
	asItIs := sqltext.Starts(sql, "create", "table") || sqltext.Starts(sql, "create", "temp", "table") || sqltext.Starts(sql, "create", "temporary", "table")
	return !asItIs && sqltext.HasCommaLimit(sql)
}

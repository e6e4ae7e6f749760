package hrana

import (
	"bytes"
	"slices"

	"paddock/internal/base/sqlcall"
)

// A writer can't see that a client has hung up on whoever passed its request on. So that one tells it, once it has an answer with
// the write turn and nobody to give it to. The client may have sent the request again elsewhere, so only the writer can judge.
// To a writer of 0.6.0 the call is an empty pipeline.

const disownStart, disownEnd = `{"disowned":"`, `","requests":[]}`

// Disown returns the pipeline that says so, if a call has begun a transaction that holds the turn, and its client has hung up.
// Otherwise it returns nil.
func Disown(call sqlcall.Header, answer []byte, client interface{ HungUp() bool }) []byte {
	if call.InTransaction() {
		return nil
	}
	signs, name := CutName(openBaton(answer))
	if len(name) == 0 || bytes.HasPrefix(signs, []byte(Turnless)) || client == nil || !client.HungUp() {
		return nil
	}
	return slices.Concat([]byte(disownStart), name, []byte(disownEnd))
}

// Disowned returns the stream that such a pipeline names.
func Disowned(body []byte) (stream uint64, ok bool) {
	if body, ok = bytes.CutPrefix(body, []byte(disownStart)); !ok {
		return 0, false
	}
	return ParseName(bytes.TrimSuffix(body, []byte(disownEnd)))
}

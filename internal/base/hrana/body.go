// Package hrana is the adapter for Hrana, libSQL's protocol: it decodes package sqlcall's calls from JSON, and encodes
// their answers. It uses no reflection, and allocates nothing once its buffers have grown.
package hrana

import (
	"paddock/internal/base/buffer"
	"paddock/internal/base/sqlcall"
)

// A Body is one decoded HTTP request: a pipeline, or a cursor as a pipeline of one batch. Its
// slices point into the JSON and into buffers that the next decoding reuses.
type Body struct {
	sqlcall.Call

	steps  []sqlcall.Step
	args   []sqlcall.Arg
	values []sqlcall.Value
	conds  []sqlcall.Cond
	text   []byte // strings that had escapes, and blobs
	roomy  bool   // the lists have room for the next body
}

// Release empties a body, and gives up its memory for others' use.
func (b *Body) Release() {
	buffer.Release(b.text)
	*b = Body{}
}

var requestNames = [...]string{
	sqlcall.Execute: "execute", sqlcall.Batch: "batch", sqlcall.Sequence: "sequence", sqlcall.Describe: "describe",
	sqlcall.StoreSQL: "store_sql", sqlcall.CloseSQL: "close_sql", sqlcall.GetAutocommit: "get_autocommit", sqlcall.Close: "close",
}

var condNames = [...]string{
	sqlcall.IfOK: "ok", sqlcall.IfError: "error", sqlcall.IfNot: "not", sqlcall.IfAll: "and", sqlcall.IfAny: "or", sqlcall.IfAutocommit: "is_autocommit",
}

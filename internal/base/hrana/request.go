// Package hrana decodes the requests and encodes the answers of Hrana, libSQL's protocol, as JSON
// over HTTP. It uses no reflection, and allocates nothing once its buffers have grown.
package hrana

import "paddock/internal/base/buffer"

// A Body is one decoded HTTP request: a pipeline, or a cursor as a pipeline of one batch. Its
// slices point into the JSON and into buffers that the next decoding reuses. Requests and their steps
// may be changed, but not the bytes and conditions that they point to.
type Body struct {
	Baton    []byte // empty on a new stream
	Requests []Request
	MayClose bool   // its sender can't tell yet whether a close comes next: see [Body.Foresee]
	Pinned   bool   // its sender declares that it never goes on with another stream, so its PRAGMAs may outlast the request
	Echo     uint64 // the highest replication_index that its connection has been given: see [Answer.Mark]

	steps  []Step
	args   []Arg
	values []Value
	conds  []Cond
	text   []byte // strings that had escapes, and blobs
	roomy  bool   // the lists have room for the next body
}

// Release empties a body, and gives up its memory for others' use.
func (b *Body) Release() {
	buffer.Release(b.text)
	*b = Body{}
}

// A RequestType says what a Request asks for.
type RequestType uint8

// The request types.
const (
	Execute RequestType = iota + 1
	Batch
	Sequence
	Describe
	StoreSQL
	CloseSQL
	GetAutocommit
	Close
)

var requestNames = [...]string{
	Execute: "execute", Batch: "batch", Sequence: "sequence", Describe: "describe",
	StoreSQL: "store_sql", CloseSQL: "close_sql", GetAutocommit: "get_autocommit", Close: "close",
}

func (t RequestType) String() string { return requestNames[t] }

// A Request is one request on a stream.
type Request struct {
	Type  RequestType
	SQL   SQL    // for Sequence, Describe, StoreSQL and CloseSQL
	Steps []Step // for Batch; Execute has exactly one
}

// SQL is a text, the id of a stored text, or for StoreSQL both.
type SQL struct {
	Text           []byte
	ID             int32
	HasText, HasID bool
}

// A Step is a statement, and the condition on which it runs.
type Step struct {
	SQL       SQL
	Args      []Arg
	NamedArgs []Arg
	SkipRows  bool
	Condition Condition // empty if it always runs
}

// An Arg is a value to bind.
type Arg struct {
	Name []byte
	Value
}

// A ValueType is one of SQLite's storage classes.
type ValueType uint8

// The value types.
const (
	Null ValueType = iota
	Integer
	Float
	Text
	Blob
)

// A Value holds the field that its type names. For Text and Blob that is Bytes, which is never nil.
type Value struct {
	Type  ValueType
	Int   int64
	Float float64
	Bytes []byte
}

// A Condition is a tree in prefix order: its root, then each of the root's operands.
type Condition []Cond

// A Cond is one node of a Condition.
type Cond struct {
	kind condKind
	step int32
	size int32 // nodes in this subtree
}

type condKind uint8

const (
	condOK condKind = iota + 1
	condError
	condNot
	condAnd
	condOr
	condAutocommit
)

var condNames = [...]string{
	condOK: "ok", condError: "error", condNot: "not", condAnd: "and", condOr: "or", condAutocommit: "is_autocommit",
}

// An Outcome is what became of a step.
type Outcome uint8

// The outcomes.
const (
	Skipped Outcome = iota
	Succeeded
	Failed
)

// Holds evaluates c, given the outcomes of all earlier steps.
func (c Condition) Holds(earlier []Outcome, autocommit bool) bool {
	if len(c) == 0 {
		return true
	}
	switch root := c[0]; root.kind {
	case condOK:
		return earlier[root.step] == Succeeded
	case condError:
		return earlier[root.step] == Failed
	case condAutocommit:
		return autocommit
	case condNot:
		return !c[1:].Holds(earlier, autocommit)
	default:
		decisive := root.kind == condOr
		for rest := c[1:root.size]; len(rest) > 0; rest = rest[rest[0].size:] {
			if rest.Holds(earlier, autocommit) == decisive {
				return decisive
			}
		}
		return !decisive
	}
}

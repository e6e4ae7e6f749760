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
	Options

	steps  []Step
	args   []Arg
	values []Value
	conds  []Cond
	text   []byte // strings that had escapes, and blobs
	roomy  bool   // the lists have room for the next body
}

// Options are what a body says besides its baton and its requests.
type Options struct {
	Cursor   bool   // it asks for one
	MayClose bool   // its sender can't tell yet whether a close comes next: see [Body.Foresee]
	Pinned   bool   // its sender declares that it never goes on with another stream, so its PRAGMAs may outlast the request
	Traits   Fields // of NullBaton, NullIndex and Reordered, those that it has
	Echo     uint64 // the highest replication_index that its connection has been given: see [Answer.Mark]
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
	Fields    Fields    // of HasArgs, HasNamedArgs and HasWantRows, those that it has
	Condition Condition // empty if it always runs
}

// Fields notes which optional ones were sent, and how. That changes no request's meaning, but package stock tells clients apart by it.
type Fields uint8

// The fields.
const (
	NullBaton Fields = 1 << iota
	NullIndex        // a replication_index that is null
	Reordered        // a script comes before its type, or a statement's text after its other fields
	HasArgs
	HasNamedArgs
	HasWantRows
)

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

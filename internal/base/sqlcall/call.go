// Package sqlcall has what a client asks of a tenant's SQL, and what comes of it, in no protocol's encoding.
// An adapter, such as package hrana, decodes a [Call] and its [Header], and encodes the results.
package sqlcall

// A Call is requests that run in order on one session. Its requests and their steps
// may be changed, but not the bytes and conditions that they point to.
type Call struct {
	Baton    []byte // names the session, and is empty for a new one
	Requests []Request
	Options
}

// Options are what a call says besides its baton and its requests.
type Options struct {
	Cursor       bool   // it asks for one
	MayClose     bool   // its sender can't tell yet whether a close comes next: see [Call.Foresee]
	Pinned       bool   // its sender declares that it never goes on with another stream, so its PRAGMAs may outlast the request
	Retries      bool   // its sender runs a transaction again after a conflict, and accepts rowids with gaps and out of order
	Keyed        bool   // it says what [Header.KeyedTransaction] does, though perhaps too late for the header
	Named        bool   // its sender has named itself, and so is no stock client
	TakesRawText bool   // its sender can read [Value.Raw]
	Traits       Fields // of NullBaton, NullIndex and FromStatements, those that it has
	Echo         uint64 // the highest replication_index that its connection has been given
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

// Fields notes which optional ones were sent, but never in what order. That changes no request's meaning, but package stock tells clients apart by it.
type Fields uint8

// The fields.
const (
	NullBaton Fields = 1 << iota
	NullIndex        // a replication_index that is null
	HasArgs
	HasNamedArgs
	HasWantRows
	FromStatements // the call came as a list of statements, to POST /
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
	Raw   bool // it is text that travels in base64, so it needn't be UTF-8
	Int   int64
	Float float64
	Bytes []byte
}

// A Condition is a tree in prefix order: its root, then each of the root's operands.
type Condition []Cond

// A Cond is one node of a Condition.
type Cond struct {
	Kind CondKind
	Step int32 // for IfOK and IfError
	Size int32 // nodes in this subtree
}

// A CondKind says what a Cond asks.
type CondKind uint8

// The kinds of condition.
const (
	IfOK CondKind = iota + 1
	IfError
	IfNot
	IfAll
	IfAny
	IfAutocommit
)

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
	switch root := c[0]; root.Kind {
	case IfOK:
		return earlier[root.Step] == Succeeded
	case IfError:
		return earlier[root.Step] == Failed
	case IfAutocommit:
		return autocommit
	case IfNot:
		return !c[1:].Holds(earlier, autocommit)
	default:
		decisive := root.Kind == IfAny
		for rest := c[1:root.Size]; len(rest) > 0; rest = rest[rest[0].Size:] {
			if rest.Holds(earlier, autocommit) == decisive {
				return decisive
			}
		}
		return !decisive
	}
}

// AsksAutocommit says whether a call ends by asking if its stream is in a transaction. A cursor can do that only with a step's condition.
func (c *Call) AsksAutocommit() bool {
	if len(c.Requests) == 0 {
		return false
	}
	last := &c.Requests[len(c.Requests)-1]
	if len(last.Steps) == 0 {
		return last.Type == GetAutocommit
	}
	condition := last.Steps[len(last.Steps)-1].Condition
	return len(condition) == 1 && condition[0].Kind == IfAutocommit
}

// NoStatements is the body of a pipeline that reaches the writer and does nothing there.
const NoStatements = `{"requests":[{"type":"close"}]}`

// Package sqltext splits SQL into statements and tells what kind each is, from its text alone.
//
// That lets a request be judged before it has a database to be prepared against, and the same way
// on every attempt, whatever has happened to the schema in between.
package sqltext

import "bytes"

// A Kind says what a statement may do.
type Kind uint8

// The kinds.
const (
	Empty         Kind = iota // only space, comments and semicolons
	Query                     // SELECT or VALUES
	Explain                   // EXPLAIN of anything
	Pragma                    // a PRAGMA that never changes the database
	Insert                    // INSERT or REPLACE
	Modify                    // UPDATE or DELETE
	Define                    // anything else: it may change the database and its schema
	Begin                     // a deferred BEGIN
	BeginWrite                // BEGIN IMMEDIATE or EXCLUSIVE
	BeginReadOnly             // BEGIN TRANSACTION READONLY
	Commit                    // COMMIT or END
	Rollback                  // of the whole transaction
	Savepoint
	Release
	RollbackTo
)

// Writes says whether a statement of this kind may change the database's content.
func (k Kind) Writes() bool { return k == Insert || k == Modify || k == Define }

// Classify returns the kind of the first statement in sql.
func Classify(sql []byte) Kind {
	t, first := opening(sql)
	if kind, ok := verb(first); ok {
		return kind
	}
	switch {
	case first == nil:
		return Empty
	case is(first, "begin"):
		return t.begin()
	case is(first, "commit"), is(first, "end"):
		return Commit
	case is(first, "rollback"):
		if t.finds("to") {
			return RollbackTo
		}
		return Rollback
	case is(first, "savepoint"):
		return Savepoint
	case is(first, "release"):
		return Release
	case is(first, "with"):
		kind, _ := verb(t.afterWith())
		return kind
	case is(first, "explain"):
		return Explain
	case is(first, "pragma"):
		return t.pragma()
	}
	return Define
}

func verb(word []byte) (Kind, bool) {
	switch {
	case is(word, "select"), is(word, "values"):
		return Query, true
	case is(word, "insert"), is(word, "replace"):
		return Insert, true
	case is(word, "update"), is(word, "delete"):
		return Modify, true
	}
	return Define, false
}

func (t *tokens) begin() Kind {
	switch mode := t.next(); {
	case is(mode, "immediate"), is(mode, "exclusive"):
		return BeginWrite
	case t.finds("readonly"):
		return BeginReadOnly
	}
	return Begin
}

// afterWith finds the verb that follows the last common table expression's closing parenthesis.
func (t *tokens) afterWith() []byte {
	depth, closed := 0, false
	for word := t.next(); word != nil; word = t.next() {
		if _, ok := verb(word); ok && closed {
			return word
		}
		switch word[0] {
		case '(':
			depth++
		case ')':
			depth--
		}
		closed = word[0] == ')' && depth == 0
	}
	return nil
}

// Removes says whether a statement is a DELETE or a DROP.
func Removes(sql []byte) bool {
	t, word := opening(sql)
	if is(word, "with") {
		word = t.afterWith()
	}
	return is(word, "delete") || is(word, "drop")
}

// NewName returns the name that an ALTER TABLE gives its table, or "".
func NewName(sql []byte) string {
	for t := (tokens{First(sql)}); t.finds("rename"); {
		if Starts(t.rest, "to") {
			t.next()
			return Unquote(string(t.next()))
		}
	}
	return ""
}

func (t *tokens) pragma() Kind {
	name, sets := t.pragmaName()
	if is(name, "optimize") || is(name, "incremental_vacuum") ||
		sets && (is(name, "user_version") || is(name, "application_id")) {
		return Define
	}
	return Pragma
}

func (t *tokens) pragmaName() (name []byte, hasArgument bool) {
	name, after := t.next(), t.next()
	if is(after, ".") {
		name, after = t.next(), t.next()
	}
	return bytes.Trim(name, "\"'`[]"), is(after, "=") || is(after, "(")
}

// PragmaOf returns the name, in lower case, of the PRAGMA that a statement runs or
// explains, if there is one.
func PragmaOf(stmt []byte) (name string, hasArgument bool) {
	t := tokens{First(stmt)}
	if !is(t.afterExplain(), "pragma") {
		return "", false
	}
	word, hasArgument := t.pragmaName()
	return string(bytes.ToLower(word)), hasArgument
}

// afterExplain takes the statement's first word that isn't part of EXPLAIN QUERY PLAN.
func (t *tokens) afterExplain() []byte {
	word := t.next()
	for is(word, "explain") || is(word, "query") || is(word, "plan") {
		word = t.next()
	}
	return word
}

// Cut returns the first statement of a script, with its semicolon, and the rest. It knows that the
// semicolons in a trigger's body don't end the statement. At the script's end, stmt is empty.
func Cut(script []byte) (stmt, rest []byte) {
	t, word := opening(script)
	if word == nil {
		return nil, nil
	}
	start := len(script) - len(t.rest) - len(word)
	trigger := (&tokens{script[start:]}).opensTrigger()
	var last, beforeLast []byte
	for ; word != nil; word = t.next() {
		if is(word, ";") && (!trigger || is(beforeLast, ";") && is(last, "end")) {
			break
		}
		beforeLast, last = last, word
	}
	return script[start : len(script)-len(t.rest)], t.rest
}

func (t *tokens) opensTrigger() bool {
	if !is(t.afterExplain(), "create") {
		return false
	}
	word := t.next()
	if is(word, "temp") || is(word, "temporary") {
		word = t.next()
	}
	return is(word, "trigger")
}

// Starts says whether sql's first statement begins with the given keywords, which must be in lower case.
func Starts(sql []byte, keywords ...string) bool {
	t := tokens{First(sql)}
	for _, keyword := range keywords {
		if !is(t.next(), keyword) {
			return false
		}
	}
	return true
}

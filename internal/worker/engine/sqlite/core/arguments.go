package core

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"paddock/internal/base/sqlcall"
)

// SQLite's compiler looks at some arguments, and then has the statement prepared again for each run. A shared
// statement never is. These hooks note why the compiler looked: either only to judge costs, so that the program
// is right for any argument, or to build the value into the program. A reason that they don't know counts as the latter.

// Weighed is what the compiler made of a statement's arguments.
type Weighed struct {
	Hints  []Hint
	Probes []Probe
	Guards []Guard
}

// A Hint says that another kind of argument might get another plan.
type Hint struct {
	Param   int // from 0
	Kind    HintKind
	Literal sqlcall.Value // for Compared
}

// A HintKind is a reason for looking at an argument.
type HintKind uint8

// The reasons.
const (
	Limit    HintKind = iota // it is a LIMIT
	Flag                     // as 0 or 1 it would be taken to match more rows
	Pattern                  // for LIKE or GLOB, which an index can serve if it has a prefix
	Compared                 // it could match a literal, as in the condition of a partial index
)

// A Probe says that arguments were compared with the samples of one column of an index.
type Probe struct {
	Index   string
	Column  int
	Ranged  bool // as the ends of a range, and not as values to be equal to
	Params  []int
	Samples []ProbedSample
	Usual   int64 // rows that have a value which is in no sample
}

// A ProbedSample is an index's record, and how many rows equal it up to the probed column.
type ProbedSample struct {
	Record []byte
	Rows   int64
}

// A Guard says that a program is right only while an argument has one value.
type Guard struct {
	Param   int
	Value   sqlcall.Value
	Literal bool // the value is from the schema or the statement's text, and isn't the argument itself
}

// Admits says whether arguments pass the guards.
func (w *Weighed) Admits(args []sqlcall.Arg) bool {
	for i := range w.Guards {
		if g := &w.Guards[i]; !Equal(&args[g.Param].Value, &g.Value) {
			return false
		}
	}
	return true
}

// Equal says whether one value can stand for the other in any expression. 100 can't for 100.0, since they divide differently.
func Equal(a, b *sqlcall.Value) bool {
	return a.Type == b.Type && a.Int == b.Int && a.Float == b.Float && bytes.Equal(a.Bytes, b.Bytes)
}

// weighing is the state of the hooks.
type weighing struct {
	args     []sqlcall.Arg // nil if the compiler sees none
	sampling bool          // it wants a value to compare with samples
	probe    *Probe        // of those, if they are known
	prefixes []Guard       // which apply if the program uses a pattern's prefix
}

// preparePlainly is how SQLite prepares statements of its own, perhaps in the middle of a shared one.
func (m *machine) preparePlainly(db, text, size, flags, old, out, tail int32) int32 {
	outer, own := m.compiled, int(bit(old == 0)) // or else it prepares the sender's again
	m.compiled, m.nested = nil, m.nested+own
	code := m._sqlite3LockAndPrepare(db, text, size, flags, old, out, tail)
	m.compiled, m.nested = outer, m.nested-own
	return code
}

// dependOnArgument is called for each argument that the compiler has looked at. Parameters count from 1.
func (m *machine) dependOnArgument(stmt, param, asFlag int32) {
	switch c := m.compiled; {
	case c == nil || asFlag != 0:
		m.hint(stmt, param, asFlag, Hint{Kind: Flag})
	case c.sampling:
		if c.probe != nil && !slices.Contains(c.probe.Params, int(param-1)) {
			c.probe.Params = append(c.probe.Params, int(param-1))
		}
	case c.args != nil:
		c.Guards = append(c.Guards, c.guard(param))
	}
}

func (c *compiled) guard(param int32) Guard {
	value := c.args[param-1].Value
	value.Bytes = bytes.Clone(value.Bytes)
	return Guard{Param: int(param - 1), Value: value}
}

// hint notes h if the statement is shared, and otherwise lets SQLite go on in its own way.
func (m *machine) hint(stmt, param, asFlag int32, h Hint) {
	h.Param = int(param - 1)
	if c := m.compiled; c == nil {
		m._sqlite3VdbeReprepareOnBind(stmt, param, asFlag)
	} else if !slices.ContainsFunc(c.Hints, h.Same) {
		c.Hints = append(c.Hints, h)
	}
}

// Same says whether two hints are.
func (h Hint) Same(other Hint) bool {
	return h.Param == other.Param && h.Kind == other.Kind && Equal(&h.Literal, &other.Literal)
}

// isFixedLimit says whether a query's LIMIT goes into the program as a number. An argument only lowers the estimate of its rows.
func (m *machine) isFixedLimit(query, limit, out, parse, asFlag int32) int32 {
	c := m.compiled
	if c == nil || m.memory[limit] != variableExpr {
		return m._sqlite3ExprIsInteger(limit, out, parse, asFlag)
	}
	param := int32(m.get16(limit + exprColumn))
	m.hint(0, param, 0, Hint{Kind: Limit})
	if c.args == nil {
		return 0
	}
	if n := c.args[param-1].Int; n > 0 && n <= math.MaxInt32 {
		if rows := int16(m._sqlite3LogEst(n)); rows < int16(m.get16(query+selectRows)) {
			m.set16(query+selectRows, uint16(rows))
			m.set32(query+selectFlags, m.get32(query+selectFlags)|fixedLimit)
		}
	}
	return 0
}

func (m *machine) readPattern(stmt, param, asFlag int32) {
	m.hint(stmt, param, asFlag, Hint{Kind: Pattern})
}

// usePrefix is called when a pattern's prefix has become the ends of a range, for which there may be no index.
func (m *machine) usePrefix(stmt, param, asFlag int32) {
	m.readPattern(stmt, param, asFlag)
	if c := m.compiled; c != nil {
		c.prefixes = append(c.prefixes, c.guard(param))
	}
}

// valueOfLiteral gives the compiler a constant to compare an argument with, if that is a literal, or a number with a sign.
// Any other it would fold by other rules than the program's: -'2.0' to an integer, for one.
func (m *machine) valueOfLiteral(db, expr, encoding, affinity, out int32) int32 { //nolint:unparam // the generated calls need a result
	const integerExpr, stringExpr, blobExpr, plusExpr, minusExpr = floatExpr + 2, 118, floatExpr + 1, functionExpr + 1, functionExpr + 2
	switch kind := m.memory[expr]; kind {
	case plusExpr, minusExpr:
		if operand := m.memory[m.get32(expr+exprLeft)]; operand != integerExpr && operand != floatExpr {
			break
		}
		fallthrough
	case integerExpr, floatExpr, stringExpr, blobExpr:
		return m._sqlite3ValueFromExpr(db, expr, encoding, affinity, out)
	}
	m.set32(out, 0)
	return ok
}

func (m *machine) compareArgument(literal, stmt, param, asFlag int32) {
	m.hint(stmt, param, asFlag, Hint{Kind: Compared, Literal: m.copyValue(literal)})
}

// argumentIfEqual keeps from the compiler an argument that isn't surely the literal's equal.
func (m *machine) argumentIfEqual(literal, bound, param int32) int32 {
	if c := m.compiled; c != nil {
		g := Guard{Param: int(param - 1), Value: m.copyValue(literal), Literal: true}
		if c.args == nil || !Equal(&c.args[g.Param].Value, &g.Value) {
			return 0
		}
		c.Guards = append(c.Guards, g)
	}
	return m._sqlite3VdbeGetBoundValue(bound, param)
}

func (m *machine) copyValue(at int32) (v sqlcall.Value) {
	m.readValue(at, &v)
	v.Bytes = bytes.Clone(v.Bytes)
	return v
}

func (m *machine) valueForSamples(parse, expr, affinity, room, out int32) int32 {
	if c := m.compiled; c != nil && !c.sampling {
		c.sampling = true
		defer func() { c.sampling = false }()
	}
	return m._stat4ValueFromExpr(parse, expr, affinity, room, out)
}

func (m *machine) probeEqual(parse, index, record, expr, count, column, out int32) int32 {
	defer m.probing(index, column, false)()
	return m._sqlite3Stat4ProbeSetValue(parse, index, record, expr, count, column, out)
}

func (m *machine) probeRange(parse, index, record, expr, count, column, out int32) int32 {
	defer m.probing(index, column, true)()
	return m._sqlite3Stat4ProbeSetValue(parse, index, record, expr, count, column, out)
}

// probing notes which arguments are compared with a column's samples, until its result is called.
func (m *machine) probing(index, column int32, ranged bool) (end func()) {
	c := m.compiled
	if c == nil || c.args == nil {
		return func() {}
	}
	name := m.peekString(m.get32(index + indexName))
	known := slices.IndexFunc(c.Probes, func(p Probe) bool { return p.Index == name && p.Column == int(column) && p.Ranged == ranged })
	if known >= 0 {
		c.probe = &c.Probes[known]
	} else {
		c.probe = &Probe{Index: strings.Clone(name), Column: int(column), Ranged: ranged}
	}
	return func() {
		if known < 0 && len(c.probe.Params) > 0 {
			m.copySamples(index, c.probe)
			c.Probes = append(c.Probes, *c.probe)
		}
		c.probe = nil
	}
}

func (m *machine) copySamples(index int32, p *Probe) {
	count, at := m.get32(index+indexSampleCount), 8*int32(p.Column)
	p.Usual, p.Samples = m.get64(m.get32(index+indexAverages)+at), make([]ProbedSample, count)
	for i := range count {
		sample := m.get32(index+indexSamples) + i*sampleSize
		record := m.bytes(m.get32(sample+sampleKey), m.get32(sample+sampleKeySize))
		p.Samples[i] = ProbedSample{bytes.Clone(record), m.get64(m.get32(sample+sampleCounts) + at)}
	}
}

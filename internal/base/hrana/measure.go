package hrana

import (
	"unsafe"

	"paddock/internal/base/sqlcall"
)

// A Size is at least what decoding a body makes.
type Size struct{ requests, steps, args, conds, text int }

// measuredFrom is the size of body from which it is measured before it is decoded, so that each list is made only once.
const measuredFrom = 64 << 10

// Memory returns how many bytes the lists of the decoded body take. Its values take at most the body's own size again.
func (n Size) Memory() int64 {
	return int64(n.requests)*int64(unsafe.Sizeof(sqlcall.Request{})) + int64(n.steps)*int64(unsafe.Sizeof(sqlcall.Step{})) +
		int64(n.args)*int64(unsafe.Sizeof(sqlcall.Arg{})) + int64(n.conds)*int64(unsafe.Sizeof(sqlcall.Cond{}))
}

// Measure returns the size of a body without decoding it. It goes by the names of fields, wherever they stand. It counts up to the first error, as far as the decoder could come.
func Measure(body []byte) Size {
	m := measurer{scanner: scanner{in: body}}
	m.word("\uFEFF")
	m.value(nil, false)
	return m.found
}

type measurer struct {
	scanner
	found Size
}

// value takes any value. Each object in it, or in its arrays, adds one to count, which may be nil.
func (m *measurer) value(count *int, encoded bool) {
	switch m.peek() {
	case '{':
		if count != nil {
			*count++
		}
		for more := m.object(); more; more = m.nextField() {
			m.member(count)
		}
	case '[':
		for more := m.array(); more; more = m.nextItem() {
			m.value(count, false)
		}
	case '"':
		raw, plain := m.rawString()
		if !plain {
			m.found.text += raw
		}
		if encoded {
			m.found.text += raw/4*3 + 3
		}
	default:
		m.skip()
	}
}

// member takes a field of an object that was counted in parent.
func (m *measurer) member(parent *int) {
	m.text = m.text[:0]
	name, present := m.field()
	m.found.text += len(m.text)
	if !present {
		return
	}
	var count *int
	switch string(name) {
	case "requests":
		count = &m.found.requests
	case "steps":
		count = &m.found.steps
	case "stmt":
		if parent != &m.found.steps {
			count = &m.found.steps
		}
	case "args", "named_args":
		count = &m.found.args
	case "condition", "cond", "conds":
		count = &m.found.conds
	}
	m.value(count, string(name) == "base64")
}

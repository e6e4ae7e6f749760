package hrana

import (
	"errors"
	"strconv"

	"paddock/internal/base/buffer"
	"paddock/internal/base/sqlcall"
)

// Decode replaces b with what data holds: a cursor request if cursor is set, else a pipeline.
// Unknown fields are ignored. known, which may be nil, is what the tenant has sent before.
func (b *Body) Decode(data []byte, cursor bool, known *Shapes) error {
	if cursor || known == nil {
		return b.decode(data, cursor, nil)
	}
	return b.decodePipeline(data, known)
}

// decode also notes where each argument's value stands, if values isn't nil.
func (b *Body) decode(data []byte, cursor bool, values *[]span) error {
	if len(data) > measuredFrom && !b.roomy {
		b.MakeRoom(Measure(data))
	}
	d := b.newDecoder(data)
	d.values = values
	return d.whole(cursor)
}

// maxOutline bounds the memory of a body that is decoded where nothing has claimed any: some 100,000 statements.
const maxOutline = 16 << 20

// ErrLongOutline says nothing of whether the body is valid.
var ErrLongOutline = errors.New("the request has too many statements to be read here")

// Outline is Decode in bounded memory, and drops the arguments.
func (b *Body) Outline(data []byte, cursor bool) error {
	n := Measure(data)
	if n.args = 0; n.Memory() > maxOutline {
		return ErrLongOutline
	}
	b.MakeRoom(n)
	d := b.newDecoder(data)
	d.dropsArgs = true
	return d.whole(cursor)
}

// Invalid says whether a body surely isn't Hrana.
func Invalid(body []byte, cursor bool) bool {
	err := new(Body).Outline(body, cursor)
	return err != nil && !errors.Is(err, ErrLongOutline)
}

// MakeRoom saves the next decoding from measuring a large body itself. Room matters since what is decoded points into the lists, and so would keep every array that they outgrew.
func (b *Body) MakeRoom(n Size) {
	b.roomy = true
	b.Requests, b.steps = roomFor(b.Requests, n.requests+1), roomFor(b.steps, n.steps+1)
	b.args, b.conds, b.text = roomFor(b.args, n.args+1), roomFor(b.conds, n.conds+1), buffer.Grow(b.text[:0], n.text)
}

func roomFor[T any](list []T, n int) []T {
	if n <= cap(list) {
		return list
	}
	return make([]T, 0, n)
}

func (d *decoder) whole(cursor bool) error {
	d.word("\uFEFF")
	d.body(cursor)
	d.peek()
	if d.pos < len(d.in) {
		d.fail("text follows the request")
	}
	d.out.text, d.out.Cursor, d.out.Traits = d.text, cursor, d.traits
	return d.err
}

type decoder struct {
	scanner
	out    *Body
	values *[]span

	traits    sqlcall.Fields
	dropsArgs bool
}

func (b *Body) newDecoder(data []byte) decoder {
	*b = Body{Call: sqlcall.Call{Requests: b.Requests[:0]}, steps: b.steps[:0], args: b.args[:0], values: b.values[:0], conds: b.conds[:0], text: b.text[:0]}
	return decoder{scanner: scanner{in: data, text: b.text}, out: b}
}

// nextPresent takes fields up to the first whose value is not null, and returns its name. At the
// object's end it returns false. more says whether any field is left.
func (d *decoder) nextPresent(more bool) ([]byte, bool) {
	for ; more; more = d.nextField() {
		switch name, present := d.field(); {
		case present:
			return name, d.err == nil
		case string(name) == "baton":
			d.traits |= sqlcall.NullBaton
		case string(name) == "replication_index":
			d.traits |= sqlcall.NullIndex
		}
	}
	return nil, false
}

// fields yields the name of each field that is not null. The loop's body must take the value.
func (d *decoder) fields(yield func(name []byte) bool) {
	name, ok := d.nextPresent(d.object())
	for ok && yield(name) {
		name, ok = d.nextPresent(d.nextField())
	}
}

func (d *decoder) require(present bool, field string) {
	if !present {
		d.fail("the field %q is missing", field)
	}
}

// oneOf takes a string, and returns its index in names.
func (d *decoder) oneOf(names []string, what string) uint8 {
	got := d.string()
	for i, name := range names {
		if name != "" && name == string(got) {
			return uint8(i)
		}
	}
	d.fail("unknown type of %s %.40q", what, got)
	return 0
}

func (d *decoder) body(cursor bool) {
	found := false
	for name := range d.fields {
		switch {
		case string(name) == "baton":
			d.out.Baton = d.string()
		case !cursor && string(name) == "may_close":
			d.out.MayClose = d.bool()
		case string(name) == "client" && d.peek() == '"':
			d.out.Named = len(d.string()) > 0
		case string(name) == "text_as_base64":
			d.out.TakesRawText = d.bool()
		case string(name) == "retries":
			d.out.Retries = d.bool()
		case string(name) == statementsField:
			d.traits |= sqlcall.FromStatements
			d.skip()
		case string(name) == keyedField:
			d.out.Keyed = d.bool()
		case string(name) == "pinned":
			d.out.Pinned = d.bool()
		case cursor && string(name) == "batch":
			d.out.Requests, found = append(d.out.Requests[:0], sqlcall.Request{Type: sqlcall.Batch, Steps: d.batch()}), true
		case !cursor && string(name) == "requests":
			d.out.Requests, found = d.out.Requests[:0], true
			for more := d.array(); more; more = d.nextItem() {
				d.out.Requests = append(d.out.Requests, d.request())
			}
		default:
			d.skip()
		}
	}
	d.require(found || !cursor, "batch")
	d.require(found, "requests")
}

func (d *decoder) request() (r sqlcall.Request) {
	var stmt []sqlcall.Step
	hasBatch := false
	for name := range d.fields {
		switch string(name) {
		case "type":
			r.Type = sqlcall.RequestType(d.oneOf(requestNames[:], "request"))
		case "stmt":
			d.out.steps = append(d.out.steps, sqlcall.Step{})
			stmt = d.out.steps[len(d.out.steps)-1:]
			d.stmt(&stmt[0])
		case "batch":
			r.Steps, hasBatch = d.batch(), true
		default:
			d.sqlField(name, &r.SQL)
		}
	}
	d.require(r.Type != 0, "type")
	if r.Type != sqlcall.Batch {
		r.Steps = nil
	}
	switch r.Type {
	case sqlcall.Execute:
		d.require(stmt != nil, "stmt")
		r.Steps = stmt
	case sqlcall.Batch:
		d.require(hasBatch, "batch")
	case sqlcall.Sequence, sqlcall.Describe:
		d.requireOneSQL(r.SQL)
	case sqlcall.StoreSQL, sqlcall.CloseSQL:
		d.require(r.SQL.HasID, "sql_id")
		d.require(r.SQL.HasText || r.Type == sqlcall.CloseSQL, "sql")
	}
	return r
}

// sqlField takes the value of "sql" or "sql_id", and skips any other.
func (d *decoder) sqlField(name []byte, sql *sqlcall.SQL) {
	switch string(name) {
	case "sql":
		sql.Text, sql.HasText = d.string(), true
	case "sql_id":
		sql.ID, sql.HasID = d.int32(), true
	default:
		d.skip()
	}
}

func (d *decoder) requireOneSQL(sql sqlcall.SQL) {
	if sql.HasText == sql.HasID {
		d.fail(`exactly one of "sql" and "sql_id" is needed`)
	}
}

func (d *decoder) batch() []sqlcall.Step {
	start := -1
	for name := range d.fields {
		if string(name) == "replication_index" {
			d.echo()
			continue
		} else if string(name) != "steps" {
			d.skip()
			continue
		}
		start = len(d.out.steps)
		for more := d.array(); more; more = d.nextItem() {
			d.out.steps = append(d.out.steps, sqlcall.Step{})
			last := len(d.out.steps) - 1
			d.step(&d.out.steps[last], int32(last-start))
		}
	}
	d.require(start >= 0, "steps")
	return d.out.steps[max(start, 0):]
}

func (d *decoder) step(step *sqlcall.Step, index int32) {
	hasStmt := false
	for name := range d.fields {
		switch string(name) {
		case "stmt":
			d.stmt(step)
			hasStmt = true
		case "condition":
			start := len(d.out.conds)
			d.cond(index)
			step.Condition = d.out.conds[start:]
		default:
			d.skip()
		}
	}
	d.require(hasStmt, "stmt")
}

// cond appends the condition of the step with the given index.
func (d *decoder) cond(index int32) {
	at := len(d.out.conds)
	d.out.conds = append(d.out.conds, sqlcall.Cond{})
	node, operands := sqlcall.Cond{Step: -1}, 0
	for name := range d.fields {
		switch string(name) {
		case "type":
			node.Kind = sqlcall.CondKind(d.oneOf(condNames[:], "condition"))
		case "step":
			node.Step = d.int32()
		case "cond":
			d.cond(index)
			operands++
		case "conds":
			for more := d.array(); more; more = d.nextItem() {
				d.cond(index)
				operands++
			}
		default:
			d.skip()
		}
	}
	d.require(node.Kind != 0, "type")
	d.require(node.Kind != sqlcall.IfNot || operands == 1, "cond")
	if (node.Kind == sqlcall.IfOK || node.Kind == sqlcall.IfError) && (node.Step < 0 || node.Step >= index) {
		d.fail("the condition of step %d must name an earlier step", index)
	}
	node.Size = int32(len(d.out.conds) - at)
	d.out.conds[at] = node
}

func (d *decoder) stmt(step *sqlcall.Step) {
	for name := range d.fields {
		switch string(name) {
		case "args":
			start := len(d.out.args)
			for more := d.array(); more; more = d.nextItem() {
				d.addArg(sqlcall.Arg{Value: d.value()})
			}
			step.Args, step.Fields = d.out.args[start:], step.Fields|sqlcall.HasArgs
		case "named_args":
			start := len(d.out.args)
			for more := d.array(); more; more = d.nextItem() {
				d.addArg(d.namedArg())
			}
			step.NamedArgs, step.Fields = d.out.args[start:], step.Fields|sqlcall.HasNamedArgs
		case "replication_index":
			d.echo()
		case "want_rows":
			step.SkipRows, step.Fields = !d.bool(), step.Fields|sqlcall.HasWantRows
		default:
			d.sqlField(name, &step.SQL)
		}
	}
	d.requireOneSQL(step.SQL)
}

// echo reads [Body.Echo]. Anything but a number counts as 0.
func (d *decoder) echo() {
	from := d.pos
	if d.skip(); d.err == nil {
		d.out.Echo, _ = strconv.ParseUint(string(d.in[from:d.pos]), 10, 63)
	}
}

func (d *decoder) addArg(arg sqlcall.Arg) {
	if !d.dropsArgs {
		d.out.args = append(d.out.args, arg)
	}
}

func (d *decoder) namedArg() (arg sqlcall.Arg) {
	hasValue := false
	for name := range d.fields {
		switch string(name) {
		case "name":
			arg.Name = d.string()
		case "value":
			arg.Value, hasValue = d.value(), true
		default:
			d.skip()
		}
	}
	d.require(arg.Name != nil, "name")
	d.require(hasValue, "value")
	return arg
}

var valueNames = [...]string{sqlcall.Null: "null", sqlcall.Integer: "integer", sqlcall.Float: "float", sqlcall.Text: "text", sqlcall.Blob: "blob"}

// valueFields are what a value's JSON holds, before its type gives them a meaning.
type valueFields struct {
	typ                   sqlcall.ValueType
	text, number, encoded []byte
}

// usualStarts are how clients begin the values that they send most.
var usualStarts = [...]string{sqlcall.Integer: `{"type":"integer","value":`, sqlcall.Float: `{"type":"float","value":`, sqlcall.Text: `{"type":"text","value":`}

// usualValue takes a value that has a usual start and no other field, or else takes nothing.
func (d *decoder) usualValue() (f valueFields, ok bool) {
	from := d.pos
	for f.typ = sqlcall.Integer; f.typ <= sqlcall.Text; f.typ++ {
		if d.word(usualStarts[f.typ]) && d.peek() != 'n' {
			d.scalar(&f)
			if d.take('}') || d.err != nil {
				return f, true
			}
		}
		d.pos = from
	}
	return f, false
}

func (d *decoder) scalar(f *valueFields) {
	if d.peek() == '"' {
		f.text, f.number = d.string(), nil
	} else {
		f.text, f.number = nil, d.number()
	}
}

func (d *decoder) anyValue() (f valueFields) {
	typed, traits := false, d.traits
	for name := range d.fields {
		switch string(name) {
		case "type":
			f.typ, typed = sqlcall.ValueType(d.oneOf(valueNames[:], "value")), true
		case "value":
			d.scalar(&f)
		case "base64":
			f.encoded = d.string()
		default:
			d.skip()
		}
	}
	d.require(typed, "type")
	d.traits = traits // a value is no part of a shape
	return f
}

func (d *decoder) value() (v sqlcall.Value) {
	from := d.pos
	f, ok := d.usualValue()
	if !ok {
		f = d.anyValue()
	}
	if d.values != nil {
		*d.values = append(*d.values, span{from, d.pos})
	}
	v.Type = f.typ
	var err error
	switch v.Type {
	case sqlcall.Integer:
		if v.Int, err = strconv.ParseInt(string(f.text), 10, 64); err != nil {
			d.fail("an integer's value must be a string of digits that fits 64 bits")
		}
	case sqlcall.Float:
		d.require(f.number != nil, "value")
		v.Float, _ = strconv.ParseFloat(string(f.number), 64) // 1e999 is how infinity is written
	case sqlcall.Text:
		if f.text == nil && f.encoded != nil && d.out != nil && d.out.TakesRawText { // a reply has no out
			v.Bytes = d.blob(f.encoded)
			break
		}
		d.require(f.text != nil, "value")
		v.Bytes = f.text
	case sqlcall.Blob:
		d.require(f.encoded != nil, "base64")
		v.Bytes = d.blob(f.encoded)
	}
	return v
}

func (d *decoder) blob(encoded []byte) []byte {
	start := len(d.text)
	var err error
	if d.text, err = decodeBase64(d.text, encoded); err != nil {
		d.fail("a blob is not valid base64")
	}
	if len(d.text) == start {
		return []byte{}
	}
	return d.text[start:len(d.text):len(d.text)]
}

package core

import (
	"errors"
	"strings"

	"paddock/internal/base/sqlcall"
	"paddock/internal/worker/engine/django"
)

// djangoCalls connects the functions of package django to a machine. It is their [django.Sandbox].
type djangoCalls struct {
	*machine
	added    bool
	withheld bool // the functions with common names fail
	args     [4]sqlcall.Value
	room     int32 // that the running function has taken for its result
	pattern  *django.Pattern
	spreads  map[int32]*django.Spread // by the address of SQLite's own state for the aggregate
}

// What SQLite's functions may be declared as.
const utf8Text, deterministic, innocuous = 1, 0x800, 0x200000

// define takes a function, or an aggregate's step and its end. The others are nil.
func (m *machine) define(name string, args int, flags int32, callbacks [3]any) {
	var pointers [3]int32
	for i, callback := range callbacks {
		if callback != nil {
			pointers[i], m.table = int32(len(m.table)), append(m.table, callback)
		}
	}
	text := m.newString(name)
	m.Xsqlite3_create_function(m.db, text, int32(args), utf8Text|flags, 0, pointers[0], pointers[1], pointers[2])
	m.Xsqlite3_free(text)
}

// replaceRegexp comes as the connection opens, since it would expire the statements.
func (m *machine) replaceRegexp() {
	m.django.machine = m
	m.define("regexp", 2, deterministic|innocuous, [3]any{m.django.regexp})
}

// AddDjango defines Django's functions, unless it has, and lets REGEXP take Python's patterns.
func (c *Conn) AddDjango() {
	d := &c.m.django
	if d.added {
		return
	}
	d.added, d.spreads = true, map[int32]*django.Spread{}
	for i := range django.Functions {
		f := &django.Functions[i]
		d.define(f.Name, f.Args, bit(!f.Varies)*deterministic, [3]any{func(context, count, args int32) {
			if d.withholds(context, f.Name) {
				return
			}
			result, err := f.Call(d, d.read(count, args))
			d.answer(context, f.Name, result, err)
		}})
	}
	for _, measure := range django.Measures {
		d.defineAggregate(measure.Name, d.addToSpread, func(context int32) { d.endSpread(context, measure) })
	}
	d.defineAggregate("any_value", d.keepFirst, d.giveFirst)
}

func (d *djangoCalls) defineAggregate(name string, step func(context, count, args int32), end func(context int32)) {
	d.define(name, 1, 0, [3]any{nil, step, func(context int32) {
		end(context)
		d.withholds(context, name)
	}})
}

// WithholdCommonNames makes those of Django's functions fail whose names don't say that they are.
func (c *Conn) WithholdCommonNames(on bool) { c.m.django.withheld = on }

var errWithheld = errors.New("this tenant's schema called functions of such names before Paddock had Django's, which may give other results. " +
	"To use Django's, drop the triggers and views that call them, and once that is committed make them again in a new request, or import a dump with --allow-missing")

// withholds fails the call if it must.
func (d *djangoCalls) withholds(context int32, name string) bool {
	if !d.withheld || strings.HasPrefix(name, "django_") {
		return false
	}
	d.answer(context, name, sqlcall.Value{}, errWithheld)
	return true
}

func (d *djangoCalls) read(count, args int32) []sqlcall.Value {
	for i := range count {
		d.readValue(d.get32(args+4*i), &d.args[i])
	}
	return d.args[:count]
}

var errTooBig = errors.New("string or blob too big")

func (d *djangoCalls) Room(size int64) ([]byte, error) {
	const lengthLimit = 0
	if size > int64(d.Xsqlite3_limit(d.db, lengthLimit, -1)) {
		return nil, errTooBig
	}
	d.room = d.allocate(int(size) + 1)
	d.memory[int64(d.room)+size] = 0
	return d.bytes(d.room, int32(size)), nil
}

func (d *djangoCalls) Random(p []byte) {
	room := d.push()
	defer d.pop()
	d.random(int32(len(p)), room)
	copy(p, d.bytes(room, int32(len(p))))
}

func (d *djangoCalls) Stopped() bool { return !d.host.Progress() }

func (d *djangoCalls) answer(context int32, name string, v sqlcall.Value, err error) {
	switch {
	case errors.Is(err, errTooBig):
		d.Xsqlite3_result_error_toobig(context)
	case errors.Is(err, django.ErrStopped):
		d.Xsqlite3_result_error_code(context, interrupted)
	case err != nil:
		message := d.newString(name + ": " + err.Error())
		d.Xsqlite3_result_error(context, message, -1)
		d.Xsqlite3_free(message)
	case v.Type == sqlcall.Integer:
		d.Xsqlite3_result_int64(context, v.Int)
	case v.Type == sqlcall.Float:
		d.Xsqlite3_result_double(context, v.Float)
	case v.Type == sqlcall.Text && d.room != 0:
		d.Xsqlite3_result_text_go(context, d.room, int64(len(v.Bytes)))
	case v.Type == sqlcall.Text:
		d.Xsqlite3_result_text_go(context, d.newString(borrow(v.Bytes)), int64(len(v.Bytes)))
	}
	d.room = 0
}

func (d *djangoCalls) regexp(context, count, args int32) {
	if pattern := d.get32(args); !d.added || d.Xsqlite3_value_type(pattern) != textType || !django.IsPattern(d.textOf(pattern)) {
		d._re_sql_func(context, count, args)
		return
	}
	var found sqlcall.Value
	var err error
	values := d.read(count, args)
	if values[1].Type == sqlcall.Null {
		return
	}
	if d.pattern, err = django.Compile(values[0].Bytes, d.pattern); err == nil {
		found, err = d.pattern.Search(d, values[1])
	}
	d.answer(context, "regexp", found, err)
}

// aggregateState returns the address of four bytes that start as zeros.
func (m *machine) aggregateState(context int32) int32 {
	at := m.Xsqlite3_aggregate_context(context, 4)
	if at == 0 {
		panic(ErrNoMemory)
	}
	return at
}

// addToSpread counts on SQLite to end each aggregate that it has begun, even if the statement fails.
func (d *djangoCalls) addToSpread(context, count, args int32) {
	at := d.aggregateState(context)
	if d.spreads[at] == nil {
		d.spreads[at] = new(django.Spread)
	}
	d.answer(context, "variance", sqlcall.Value{}, d.spreads[at].Add(d.read(count, args)[0]))
}

func (d *djangoCalls) endSpread(context int32, measure django.Measure) {
	at := d.aggregateState(context)
	if spread := d.spreads[at]; spread != nil {
		delete(d.spreads, at)
		result, err := measure.Of(spread)
		d.answer(context, measure.Name, result, err)
	}
}

func (m *machine) keepFirst(context, _, args int32) {
	if at := m.aggregateState(context); m.get32(at) == 0 {
		kept := m.Xsqlite3_value_dup(m.get32(args))
		if kept == 0 {
			panic(ErrNoMemory)
		}
		m.set32(at, kept)
	}
}

func (m *machine) giveFirst(context int32) {
	kept := m.get32(m.aggregateState(context))
	m.Xsqlite3_result_value(context, kept) // which takes 0 for NULL
	m.Xsqlite3_value_free(kept)
}

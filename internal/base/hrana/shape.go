package hrana

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/hint"
	"paddock/internal/base/sqlcall"
)

const (
	maxShapeBytes = 8 << 10
	// learnOneIn is how many requests of an unknown shape it takes, on average, to have that learnt.
	// So requests that never repeat pay little for it.
	learnOneIn = 32
)

// A shape is a pipeline without the values of its arguments. An application sends the same few again
// and again, and one of a known shape is decoded by comparing bytes, and reading only its values.
// A shape never changes.
type shape struct {
	text     string            // the pipeline, with numbers for values
	between  [][]byte          // the JSON before each value, and after the last
	requests []sqlcall.Request // each argument is an integer: the number of its value
	options  sqlcall.Options
}

// Tenants share the memory of their shapes. One that was forgotten comes back under a new number.
var (
	shapes     = hint.New[uint32, *shape](512)
	numbers    = hint.New[string, uint32](512) // by text
	lastNumber atomic.Uint32
)

// Shapes are those that one tenant has taught. Its requests are compared with no others, so their
// speed says nothing of another tenant's SQL. The zero value is empty, and safe for concurrent use.
type Shapes struct {
	places [32]atomic.Uint64 // a key in the upper half, and a shape's number in the lower
}

// place returns where key is, or else where it may go.
func (k *Shapes) place(key uint32) (_ *atomic.Uint64, found bool) {
	for i := range k.places {
		if held := k.places[i].Load(); held == 0 || uint32(held>>32) == key {
			return &k.places[i], held != 0
		}
	}
	return &k.places[rand.N(len(k.places))], false
}

func (k *Shapes) get(key uint32) (*shape, bool) {
	if place, found := k.place(key); found {
		return shapes.Get(uint32(place.Load()))
	}
	return nil, false
}

// learn does the same work whether or not another tenant has taught s.
func (k *Shapes) learn(key uint32, s *shape) {
	number, known := numbers.Get(s.text)
	if _, kept := shapes.Get(number); !known || !kept {
		number = lastNumber.Add(1)
	}
	shapes.Put(number, s)
	numbers.Put(s.text, number)
	place, _ := k.place(key)
	place.Store(uint64(key)<<32 | uint64(number))
}

// A span is where a value stands in its JSON.
type span struct{ from, to int }

// shapeKey hashes what comes before the first argument. Shapes may share a key, and then take turns.
func shapeKey(data []byte) (key uint32, ok bool) {
	if len(data) > maxShapeBytes || bytes.HasPrefix(data, []byte(`{"baton":"`)) { // a baton never comes twice
		return 0, false
	}
	head, _, ok := bytes.Cut(data, []byte(`args":[{`))
	return uint32(xxh3.Hash(head)), ok
}

// decodePipeline is decode, sped up by shapes.
func (b *Body) decodePipeline(data []byte, known *Shapes) error {
	key, ok := shapeKey(data)
	if !ok {
		return b.decode(data, false, nil)
	}
	if s, ok := known.get(key); ok && b.decodeAs(s, data) {
		return nil
	}
	err := b.decode(data, false, nil)
	if err == nil && b.Baton == nil && rand.N(learnOneIn) == 0 {
		known.learn(key, shapeOf(data))
	}
	return err
}

// shapeOf takes a valid pipeline.
func shapeOf(data []byte) *shape {
	var values []span
	_ = new(Body).decode(data, false, &values)
	var s shape
	var numbered []byte
	at := 0
	for i, value := range values {
		s.between, at = append(s.between, bytes.Clone(data[at:value.from])), value.to
		numbered = fmt.Appendf(numbered, `%s{"type":"integer","value":"%d"}`, s.between[i], i)
	}
	s.between = append(s.between, bytes.Clone(data[at:]))
	var b Body
	numbered = append(numbered, data[at:]...)
	_ = b.decode(numbered, false, nil) // one value is as valid as another
	s.text, s.requests, s.options = string(numbered), b.Requests, b.Options
	return &s
}

// decodeAs decodes data, if that has the shape.
func (b *Body) decodeAs(s *shape, data []byte) bool {
	d := b.newDecoder(data)
	d.depth = maxDepth - 1 // the real one isn't known, so a value with anything nested doesn't fit
	for i, text := range s.between {
		if !bytes.HasPrefix(data[d.pos:], text) {
			return false
		}
		d.pos += len(text)
		if i < len(s.between)-1 {
			b.values = append(b.values, d.value())
		}
	}
	b.text, b.Options = d.text, s.options
	if d.err != nil || d.pos < len(data) {
		return false
	}
	for _, r := range s.requests {
		start := len(b.steps)
		for _, step := range r.Steps {
			step.Args, step.NamedArgs = b.fill(step.Args), b.fill(step.NamedArgs)
			b.steps = append(b.steps, step)
		}
		if len(r.Steps) > 0 {
			r.Steps = b.steps[start:]
		}
		b.Requests = append(b.Requests, r)
	}
	return true
}

// fill returns a shape's arguments with their values.
func (b *Body) fill(numbered []sqlcall.Arg) []sqlcall.Arg {
	if len(numbered) == 0 {
		return numbered
	}
	start := len(b.args)
	for i := range numbered {
		b.args = append(b.args, sqlcall.Arg{Name: numbered[i].Name, Value: b.values[numbered[i].Int]})
	}
	return b.args[start:]
}

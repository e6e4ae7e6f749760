package hrana

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"paddock/internal/hint"
)

const (
	maxShapeBytes = 8 << 10
	// learnOneIn is how many requests of an unknown shape it takes, on average, to have that learnt.
	// So requests that never repeat pay little for it.
	learnOneIn = 64
)

// A shape is a pipeline without the values of its arguments. An application sends the same few again
// and again, and one of a known shape is decoded by comparing bytes, and reading only its values.
// A shape never changes, and all tenants share it.
type shape struct {
	between  [][]byte  // the JSON before each value, and after the last
	requests []Request // each argument is an integer: the number of its value
}

var shapes = hint.New[uint64, *shape](512)

// A span is where a value stands in its JSON.
type span struct{ from, to int }

// shapeKey hashes what comes before the first argument. Shapes may share a key, and then take turns.
func shapeKey(data []byte) (key uint64, ok bool) {
	if len(data) > maxShapeBytes {
		return 0, false
	}
	head, _, ok := bytes.Cut(data, []byte(`args":[{`))
	return xxh3.Hash(head), ok
}

// decodePipeline is decode, sped up by shapes.
func (b *Body) decodePipeline(data []byte) error {
	key, ok := shapeKey(data)
	if !ok {
		return b.decode(data, false, nil)
	}
	if s, known := shapes.Get(key); known && b.decodeAs(s, data) {
		return nil
	}
	err := b.decode(data, false, nil)
	if err == nil && b.Baton == nil && rand.N(learnOneIn) == 0 { // a baton never comes twice
		shapes.Put(key, shapeOf(data))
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
	_ = b.decode(append(numbered, data[at:]...), false, nil) // one value is as valid as another
	s.requests = b.Requests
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
		if d.pos += len(text); i < len(s.between)-1 {
			b.values = append(b.values, d.value())
		}
	}
	if b.text = d.text; d.err != nil || d.pos < len(data) {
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
func (b *Body) fill(numbered []Arg) []Arg {
	if len(numbered) == 0 {
		return numbered
	}
	start := len(b.args)
	for i := range numbered {
		b.args = append(b.args, Arg{numbered[i].Name, b.values[numbered[i].Int]})
	}
	return b.args[start:]
}

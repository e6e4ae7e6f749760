package delta

import "paddock/internal/base/wire"

// Apply applies a delta to data in place. scratch has room for as many bytes. After an error, data
// may be partly changed.
func Apply(data, delta, scratch []byte) error {
	// Moves read the earlier version, so what each operation overwrites is saved first. All that
	// lies before at is in scratch, and all the rest is still in data.
	size, at := uint64(len(data)), uint64(0)
	r := wire.NewReader(delta)
	for r.More() {
		op, gap := r.Uint(), r.Uint()
		length := op >> 1
		if gap > size-at || length > size-at-gap {
			return wire.ErrMalformed
		}
		start, end := at+gap, at+gap+length
		copy(scratch[at:end], data[at:end])
		at = end
		if op&1 == 0 {
			copy(data[start:end], r.Take(int(length)))
			continue
		}
		from := start - uint64(r.Int())
		if from > size-length {
			return wire.ErrMalformed
		}
		saved := copy(data[start:end], scratch[min(from, end):end])
		copy(data[start+uint64(saved):end], data[max(from, end):])
	}
	return r.Close()
}

package engine

import "paddock/internal/base/hrana"

// Begin starts a step's result in the answer.
func (r *run) Begin(columns hrana.Columns) { r.answer.BeginStep(columns) }

// Row adds a row to the answer.
func (r *run) Row(values []hrana.Value) error {
	size := int64(r.answer.Len())
	for i := range values {
		size += int64(len(values[i].Bytes))
	}
	if size <= r.limits.ResultBytes {
		r.answer.Row(values)
		r.req.tab.rowsRead++
		size = int64(r.answer.Len())
	}
	switch {
	case size > r.limits.ResultBytes:
		return r.limits.ResultError()
	case size >= min(chunkBytes, r.limits.ResultBytes/2) && r.streams():
		return r.flush()
	}
	return nil
}

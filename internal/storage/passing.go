package storage

import "context"

// A Part is some of the bytes of one read, counted from that read's offset.
type Part struct{ Start, End int }

type passingKey struct{ dst *byte }

// Passing marks the read of a file into dst, which isn't empty, as one of very many. It may wait a moment to share a call
// with others, and need only fill the parts, which are in order and don't overlap.
func Passing(ctx context.Context, dst []byte, parts []Part) context.Context {
	return context.WithValue(ctx, passingKey{&dst[0]}, parts)
}

// PassingParts returns what [Passing] was given for dst, or nil.
func PassingParts(ctx context.Context, dst []byte) (parts []Part) {
	if len(dst) > 0 {
		parts, _ = ctx.Value(passingKey{&dst[0]}).([]Part)
	}
	return parts
}

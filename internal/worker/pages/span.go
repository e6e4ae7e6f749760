package pages

import (
	"context"
	"fmt"
	"sync"

	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/worker/pages/pagefile"
)

// A span is the changes between two checkpoints, in pieces. A piece is a list of changes, each
// behind its txid, given as the distance from the one before, and its length.

var piecePool = sync.Pool{New: func() any { return new([]byte) }}

func writeSpan(builder *pagefile.Builder, log Log, after, upTo lease.TXID) (span []pagefile.Block, err error) {
	if after == upTo {
		return nil, nil
	}
	piece := piecePool.Get().(*[]byte)
	defer piecePool.Put(piece)
	*piece = (*piece)[:0]
	var last lease.TXID
	var outline, one []byte
	flush := func() {
		span = append(span, builder.AddLog(*piece, outline))
		*piece, outline, last = (*piece)[:0], outline[:0], 0
	}
	if err := log(after, upTo, func(txid lease.TXID, change []byte) error {
		if len(change) > 0 && builder.Encrypts() {
			one = AppendOutline(one[:0], change)
			outline = wire.Bytes(wire.Uint(outline, txid-last), one)
		}
		if len(change) > 0 {
			*piece, last = wire.Bytes(wire.Uint(*piece, txid-last), change), txid
		}
		if len(*piece) >= pagefile.BlockSize {
			flush()
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read the log: %w", err)
	}
	if len(*piece) > 0 {
		flush()
	}
	builder.EndLog()
	return span, nil
}

// SpanLog returns a checkpoint's span as a log.
func SpanLog(ctx context.Context, blocks pagefile.Blocks, span []pagefile.Block) Log {
	return func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
		for _, block := range span {
			piece, err := blocks(ctx, block)
			if err != nil {
				return err
			}
			r := wire.NewReader(piece)
			for txid := lease.TXID(0); r.More(); {
				txid += lease.TXID(r.Uint())
				switch change := r.Bytes(); {
				case r.Err() != nil:
					return fmt.Errorf("read a span of history: %w", r.Err())
				case txid > upTo:
					return nil
				case txid > after:
					if err := fn(txid, change); err != nil {
						return err
					}
				}
			}
		}
		return nil
	}
}

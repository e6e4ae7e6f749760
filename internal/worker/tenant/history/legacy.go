package history

import (
	"context"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/replay"
)

// Legacy returns what reads the idempotency keys that the tenant inherits if it comes back at a place, under its name.
// A tenant that has only its tags has lost them, so it can come back only at a tag that is older than any key that is still valid.
// The result is then nil.
func (s Source) Legacy(place Place) (func(context.Context) io.ReadCloser, error) {
	if !s.OnlyTags {
		return func(ctx context.Context) io.ReadCloser {
			return replay.Legacy(ctx, s.Cache, s.Name, s.Head, place.TXID)
		}, nil
	}
	if end := place.Tag.Time.Add(receipt.KeepPlain); s.Cache.Clock().Now().Before(end) {
		return nil, api.Errorf(api.BadRequest, "the tenant's idempotency keys ended with its retention, so a request that is sent again would apply twice: "+
			"bring it back under another name, or under its own from %s", end.UTC().Format(time.RFC3339))
	}
	return nil, nil
}

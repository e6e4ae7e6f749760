package s3

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/pace"
	"paddock/internal/base/parallel"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
)

// A cold head may never be written again. So from level 5 on, one pass rewrites those that lack a checksum. Its
// progress is a head too, and so goes back with the bucket.

const (
	rewriteFormat = 1
	// rewriteRest also lets the other workers hear of the level before a pass begins.
	rewriteRest  = 3 * time.Second
	rewriteRetry = 30 * time.Second
	// rewriteRecheck is for a bucket that is put back to a copy while the worker runs.
	rewriteRecheck = time.Hour
)

// rewritePage is how many heads come between two notes of the progress.
var rewritePage = maxKeys - 1

// AddChecksums makes that pass while this is the worker that should, until ctx ends. Several at once are safe.
func (s *Storage) AddChecksums(ctx context.Context, active func() bool, log *slog.Logger) {
	ctx = pace.WithRank(ctx, pace.Background)
	for ready := false; ctxtime.Sleep(ctx, rewriteRest); ready = level.Has(level.Fifth) {
		var done bool
		var err error
		for ready && !done && err == nil && active() {
			done, err = s.rewriteSome(ctx, log)
		}
		if done {
			ctxtime.Sleep(ctx, rewriteRecheck)
		} else if err != nil && ctx.Err() == nil {
			log.Warn("can't give earlier heads their checksums; will try again", "error", err)
			ctxtime.Sleep(ctx, rewriteRetry)
		}
	}
}

// rewriteSome takes the pass one page further. It leaves a head that can't be read as it is.
func (s *Storage) rewriteSome(ctx context.Context, log *slog.Logger) (done bool, _ error) {
	progress, err := s.Read(ctx, storage.ChecksumsName)
	if err != nil {
		return false, err
	}
	after := ""
	if progress.Head.Lease != 0 {
		r := wire.NewReader(progress.Head.Settings)
		r.Version("the progress of the checksums", rewriteFormat)
		if after = r.Text(); r.Close() != nil || after == "" {
			return r.Err() == nil, r.Err()
		}
	}
	names, last, err := s.firstNames(ctx, "", after, rewritePage, map[string]uint64{})
	if err != nil {
		return false, err
	}
	if err := parallel.Times(ctx, readsAtOnce, len(names), func(ctx context.Context, i int) error {
		o, err := s.load(ctx, names[i])
		if unreadable(err) {
			log.Error("a head can't be given a checksum", "error", err)
			return nil
		} else if err != nil {
			return err
		}
		return s.rewrite(ctx, names[i], o)
	}); err != nil {
		return false, err
	}
	_, err = storage.Update(ctx, s, storage.ChecksumsName, func(lease.Number, lease.Head) (lease.Head, error) {
		return lease.Head{Content: lease.Content{Settings: wire.Bytes([]byte{rewriteFormat}, last)}}, nil
	})
	if done = err == nil && last == ""; done {
		log.Info("every head in the bucket that can be read has a checksum")
	}
	return done, err
}

func (s *Storage) rewrite(ctx context.Context, name string, o object) (err error) {
	for err == nil && o.etag != "" && !o.checked {
		next := o
		next.checked = true
		if _, err = s.replace(ctx, name, o, next); !errors.Is(err, errConflict) {
			break
		}
		o, err = s.load(ctx, name)
	}
	return err
}

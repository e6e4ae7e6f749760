package feed

import (
	"context"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/worker/feed/notices"
)

// pollEvery is how often a stream asks the workers for news. A busy tenant gets one notice in that time.
const pollEvery = 250 * time.Millisecond

// A noticeStream tells one caller which tenants have changed.
type noticeStream struct {
	feeds  *Feeds
	cursor *notices.Cursor
}

// Tenants accepts a request for notices. part is like "2/8", or empty for all tenants.
func (f *Feeds) Tenants(ctx context.Context, cursor, part string) (Stream, error) {
	place := f.Notices.Check
	if cursor == api.AfterNow {
		cursor, place = "", f.Notices.Skip
	}
	c, err := notices.ParseCursor(cursor, part)
	if err == nil {
		err = place(ctx, c)
	}
	if err != nil {
		return nil, refusal(err)
	}
	return &noticeStream{f, c}, nil
}

func (*noticeStream) Abandon() {}

func (s *noticeStream) Run(ctx context.Context, w io.Writer, terms Terms) error {
	s.feeds.ofTenants.streams.Inc()
	defer s.feeds.ofTenants.streams.Dec()
	out := &output{Terms: terms, to: w}
	return out.finish(s.run(ctx, out))
}

func (s *noticeStream) run(ctx context.Context, out *output) error {
	emit := func(n api.Notice) error {
		s.feeds.ofTenants.events.Inc()
		if out.add(n, ""); len(out.pending) < flushBytes {
			return nil
		}
		return out.flush(ctx)
	}
	for began, reported := time.Now(), (time.Time{}); ; {
		polled, before := time.Now(), out.bytes()
		behind, err := s.feeds.Notices.Poll(ctx, s.cursor, emit)
		if err != nil {
			return err
		}
		sent := out.bytes() > before
		patience := out.patience(began, sent)
		if sent || patience <= 0 || time.Since(reported) >= api.FeedHeartbeat {
			cursor := s.cursor.String()
			out.add(api.Notice{Type: api.ChangePosition, Cursor: cursor, Behind: behind}, cursor)
			if reported, err = time.Now(), out.flush(ctx); err != nil || patience <= 0 {
				return err
			}
		}
		if (!behind || !sent) && !ctxtime.Sleep(ctx, min(patience, pollEvery-time.Since(polled))) {
			return ctx.Err()
		}
	}
}

package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/clients/delivery"
)

// feedSilence is how long a worker may send nothing of a feed, before another is asked.
const feedSilence = 3 * api.FeedHeartbeat

// A feed is one reading of either change feed, through all the requests that it takes.
type feed struct {
	client *Client
	token  string
	follow bool
	path   func() string // of the next request
	// take handles an event. It calls advanced if that was new.
	take       func(event []byte) (more bool, _ error)
	stuckSince time.Time
	failures   int
}

func (f *feed) advanced() { f.failures = 0 }

// run returns nil once take wants no more. It gives up when it has made no progress for the client's RetryFor.
func (f *feed) run(ctx context.Context) error {
	for {
		err := f.request(ctx)
		if f.failures++; f.failures == 1 {
			f.stuckSince = time.Now()
		}
		if !errors.Is(err, errCutShort) || time.Since(f.stuckSince) > f.client.retryFor {
			return err
		}
		if !ctxtime.Sleep(ctx, resumptions.Pause(f.failures)) {
			return ctx.Err()
		}
	}
}

func (f *feed) request(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	req := &delivery.Request{Method: http.MethodGet, Path: f.path(), Token: f.token, Repeatable: true, Endless: true, Kind: delivery.Download}
	if f.follow {
		req.Header = http.Header{"Accept": {api.ContentEvents}}
	}
	reply, err := f.client.sender.Send(ctx, req)
	if err != nil {
		return err
	}
	answer := reply.Open()
	defer answer.Close()
	for lines := bufio.NewReaderSize(impatient{answer, hangUp}, 16<<10); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("%w: %s", errCutShort, err.Error())
		}
		if event := bytes.TrimLeft(bytes.TrimPrefix(line, []byte("data:")), " "); event[0] == '{' {
			if more, err := f.take(event); !more {
				return err
			}
		}
	}
}

// failure returns the error of an event that ends a feed.
func (*feed) failure(code api.Code, message string) error {
	err := &Error{Code: code, Message: message}
	if code == api.Unavailable || code == api.Overloaded {
		return fmt.Errorf("%w: %w", errCutShort, err)
	}
	return err
}

// An impatient reader hangs up on a read that takes feedSilence.
type impatient struct {
	io.Reader
	hangUp func()
}

func (r impatient) Read(p []byte) (int, error) {
	defer time.AfterFunc(feedSilence, r.hangUp).Stop()
	return r.Reader.Read(p)
}

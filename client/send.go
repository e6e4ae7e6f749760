package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/mux"
	"paddock/internal/clients/picker"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 500 * time.Millisecond
)

var (
	errSilent     = errors.New("the worker stopped answering")
	errUnsendable = errors.New("the request can't be sent")
)

// A request is one call, which may take several attempts.
type request struct {
	method, path string
	token        string
	writer       string // the URL to try first, if known
	body         []byte
	file         io.Reader // an SQLite file in place of body; it can be sent only once
	key          string
	stamp        int64  // goes with a key of our own
	repeatable   bool   // sending it again does no harm, even if it was applied
	pipeline     bool   // it may use a shared connection
	tenant       string // of a pipeline
	streamed     bool   // the caller reads the answer as it arrives
}

// A reply is an answer, whichever way it came. Its stream is set, in place of its body, for a streamed request.
type reply struct {
	mux.Answer
	stream io.ReadCloser
}

// A failure is an attempt that got no successful answer.
type failure struct {
	err       error
	transient bool  // another attempt may fare better
	inDoubt   bool  // this attempt may have been applied
	clockMS   int64 // the cluster's clock, if it refused our stamp
}

// stampKey gives r a fresh key of the client's own.
func (c *Client) stampKey(r *request) {
	r.key, r.stamp = rand.Text(), time.Now().UnixMilli()+c.skewMS.Load()
}

// send makes attempts until one succeeds, one fails for good, or time runs out.
func (c *Client) send(ctx context.Context, r *request) (reply, error) {
	deadline := time.Now().Add(c.retryFor)
	inDoubt := false
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		answer, failed := c.attempt(ctx, c.workers.Pick(r.writer), r)
		if failed == nil {
			return answer, nil
		}
		r.writer = ""
		inDoubt = inDoubt || failed.inDoubt
		if failed.clockMS != 0 && r.stamp != 0 && !inDoubt {
			// The key was never run, so our clock is wrong.
			c.skewMS.Store(failed.clockMS - time.Now().UnixMilli())
			c.stampKey(r)
			failed.transient = true
		}
		err := failed.err
		if failed.transient && (r.repeatable || !inDoubt) && time.Now().Before(deadline) {
			if ctxtime.Sleep(ctx, backoff/2+mathrand.N(backoff/2)) {
				continue
			}
			err = fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
		if inDoubt && r.method != http.MethodGet {
			err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
		return reply{}, err
	}
}

// attempt sends r to one worker, once.
func (c *Client) attempt(ctx context.Context, w *picker.Worker, r *request) (reply, *failure) {
	if err := ctx.Err(); err != nil {
		return reply{}, &failure{err: err}
	}
	watched, cancel := context.WithCancelCause(ctx)
	stop := w.Watch(func() { cancel(errSilent) })
	release := func() { stop(); cancel(nil) }
	answer, err := c.exchange(watched, w, r)
	if answer.stream != nil {
		answer.stream = &stream{answer.stream, release}
		return answer, nil
	}
	defer release()
	switch {
	case err != nil && ctx.Err() != nil: // err may be ctx's cause, which says nothing of this request
		return reply{}, &failure{err: ctx.Err(), inDoubt: true}
	case errors.Is(err, errUnsendable):
		return reply{}, &failure{err: err}
	case err != nil:
		w.Fail()
		return reply{}, broken(err)
	case answer.Status/100 != 2:
		failed := refused(w.URL, answer)
		failed.transient = failed.transient && r.file == nil
		return reply{}, failed
	}
	return answer, nil
}

// exchange sends r on the writer's shared connection if it can, and else as an HTTP request.
func (c *Client) exchange(ctx context.Context, w *picker.Worker, r *request) (reply, error) {
	if !r.pipeline || w.URL != strings.TrimSuffix(r.writer, "/") {
		return c.post(ctx, w, r)
	}
	shared := c.sharedConn(w.URL)
	shared.calls.Add(1)
	defer shared.calls.Add(-1)
	conn := shared.get(func() *mux.Client { return c.upgrade(w.URL, r.token) })
	if conn == nil {
		return c.post(ctx, w, r)
	}
	answer, err := conn.Call(ctx, mux.Request[string]{Tenant: r.tenant, Token: r.token, Key: r.key, Stamp: r.stampText(), Body: r.body})
	switch {
	case err == nil:
		w.Answered()
	case errors.Is(err, mux.ErrNotSent):
		return c.post(ctx, w, r)
	case errors.Is(err, errSilent):
		conn.Break(err)
	}
	return reply{Answer: answer}, err
}

func (c *Client) post(ctx context.Context, w *picker.Worker, r *request) (reply, error) {
	req, err := r.build(ctx, w.URL)
	if err != nil {
		return reply{}, fmt.Errorf("%w: %w", errUnsendable, err)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return reply{}, err
	}
	w.Answered()
	h := resp.Header
	answer := reply{Answer: mux.Answer{Status: resp.StatusCode, Writer: h.Get(api.HeaderWriter), WriterURL: h.Get(api.HeaderWriterURL)}}
	answer.Stamp, _ = strconv.ParseInt(h.Get(api.HeaderStamp), 10, 64)
	answer.Lease, _ = strconv.ParseUint(h.Get(api.HeaderLease), 10, 64)
	answer.TXID, _ = strconv.ParseUint(h.Get(api.HeaderTXID), 10, 64)
	if r.streamed && resp.StatusCode == http.StatusOK {
		answer.stream = resp.Body
		return answer, nil
	}
	defer resp.Body.Close()
	answer.Body, err = io.ReadAll(resp.Body)
	return answer, err
}

func (r *request) stampText() string {
	if r.stamp == 0 {
		return ""
	}
	return strconv.FormatInt(r.stamp, 10)
}

func (r *request) build(ctx context.Context, base string) (*http.Request, error) {
	body, contentType := io.Reader(bytes.NewReader(r.body)), api.ContentJSON
	if r.file != nil {
		body, contentType = io.NopCloser(r.file), api.ContentSQLite
	}
	req, err := http.NewRequestWithContext(ctx, r.method, base+r.path, body)
	if err != nil {
		return nil, err
	}
	// Otherwise net/http resends a keyed request by itself, and reports only its last try (E4).
	req.GetBody = nil
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Authorization", "Bearer "+r.token)
	if r.key != "" {
		req.Header.Set(api.HeaderKey, r.key)
	}
	if r.stamp != 0 {
		req.Header.Set(api.HeaderStamp, r.stampText())
	}
	return req, nil
}

// broken classifies an attempt that got no whole answer.
func broken(err error) *failure {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &failure{err: err}
	}
	op, ok := errors.AsType[*net.OpError](err)
	return &failure{err: err, transient: true, inDoubt: !ok || op.Op != "dial"}
}

// refused classifies an answer that isn't a success.
func refused(workerURL string, answer reply) *failure {
	refusal := &Error{}
	if json.Unmarshal(answer.Body, refusal) != nil || refusal.Code == "" {
		// A proxy answered, and can't tell whether the worker got the request.
		unsure := answer.Status >= http.StatusInternalServerError
		err := fmt.Errorf("%s answered %d %s, and not as a Paddock worker would", workerURL, answer.Status, http.StatusText(answer.Status))
		return &failure{err: err, transient: unsure, inDoubt: unsure}
	}
	failed := &failure{err: refusal}
	switch refusal.Code {
	case api.Unavailable, api.Overloaded:
		failed.transient = true
	case api.OutcomeUnknown:
		failed.transient, failed.inDoubt = true, true
	case api.AnswerLost: // an earlier call with the caller's key has run
		failed.inDoubt = true
	case api.KeyExpired:
		failed.clockMS = answer.Stamp
	}
	return failed
}

// A stream is an answer's body, whose worker is watched until it is closed.
type stream struct {
	io.ReadCloser
	release func()
}

func (s *stream) Close() error {
	defer s.release()
	return s.ReadCloser.Close()
}

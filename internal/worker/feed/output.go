package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
)

// flushBytes of events are sent together. An event is sent unfinished only once it has made that unfinishedBytes.
const flushBytes, unfinishedBytes = 32 << 10, 64 << 10

// Terms say how a caller wants a feed.
type Terms struct {
	// Events asks for server-sent events, without end. Otherwise the answer is lines of JSON, and ends once it has all that there is.
	Events bool
	Wait   time.Duration // for which such an answer is held while there is nothing
	// InForce says why the caller's token is no longer valid, if it isn't. It is asked before anything is sent.
	InForce func(context.Context) error
}

// patience returns how long an answer that has caught up should now wait for more. At 0 or less, it ends.
func (t Terms) patience(began time.Time, sent bool) time.Duration {
	switch {
	case t.Events:
		return api.FeedHeartbeat
	case sent:
		return 0
	}
	return min(t.Wait-time.Since(began), api.FeedHeartbeat)
}

// A Stream is a feed that has been accepted. The caller calls one of its methods, once.
type Stream interface {
	// Run sends the feed. A failure other than w's becomes its last event, unless it comes in the midst of a long one.
	Run(ctx context.Context, w io.Writer, terms Terms) error
	Abandon()
}

// An output frames events, and gathers them.
type output struct {
	Terms
	to      io.Writer
	pending []byte
	sent    int64
	// unfinished says that what has been sent may end in the midst of an event.
	unfinished bool
}

// begin returns the buffer to which an event's JSON is appended, for end.
func (o *output) begin() []byte {
	if o.Events {
		return append(o.pending, "data: "...)
	}
	return o.pending
}

func (o *output) end(b []byte, cursor string) {
	b = append(b, '\n')
	if o.Events && cursor != "" {
		b = append(append(append(b, "id: "...), cursor...), '\n')
	}
	if o.Events {
		b = append(b, '\n')
	}
	o.pending = b
}

func (o *output) add(event any, cursor string) {
	text, _ := json.Marshal(event) // package api's types always encode
	o.end(append(o.begin(), text...), cursor)
}

// keepAlive adds what both kinds of reader pass over: a comment, or space before the next line's JSON.
func (o *output) keepAlive() {
	if o.Events {
		o.pending = append(o.pending, ":\n\n"...)
	} else {
		o.pending = append(o.pending, ' ')
	}
}

func (o *output) bytes() int64 { return o.sent + int64(len(o.pending)) }

func (o *output) flush(ctx context.Context) error {
	if err := o.InForce(ctx); err != nil {
		return err
	}
	_, err := o.to.Write(o.pending)
	o.unfinished = o.unfinished && (err != nil || !bytes.HasSuffix(o.pending, []byte("\n")))
	if o.sent, o.pending = o.bytes(), o.pending[:0]; cap(o.pending) > 2*flushBytes {
		o.pending = nil
	}
	return err
}

// finish tells the caller of a failure, if there was one, in place of whatever is unsent.
func (o *output) finish(failure error) error {
	if failure == nil || o.unfinished { // nothing can follow half an event, so its connection is cut
		return failure
	}
	r := refusal(failure)
	o.pending = o.pending[:0]
	o.add(api.Change{Type: api.ChangeError, Code: r.Code, Message: r.Message}, "")
	_, err := o.to.Write(o.pending)
	return err
}

// refusal returns what a caller should hear of an error. A feed changes nothing, so no outcome is unknown.
func refusal(err error) *api.Error {
	switch code := api.CodeOf(err); {
	case errors.Is(err, sqlitefile.ErrDamaged):
		return api.Errorf(api.BadDatabase, "%v", err)
	case errors.Is(err, pages.ErrTooLarge):
		return api.Errorf(api.TooLarge, "%v", err)
	case code == "" || code == api.OutcomeUnknown:
		return api.Errorf(api.Unavailable, "%v", err)
	default:
		return &api.Error{Code: code, Message: call.AsRefusal(err).Message}
	}
}

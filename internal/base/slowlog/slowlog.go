// Package slowlog logs the SQL requests that took long. Every worker that a request passed names it
// by the same id, so that its lines can be put together.
package slowlog

import (
	"cmp"
	"encoding/hex"
	"log/slog"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"paddock/internal/base/call"
	"paddock/internal/base/trace"
)

const (
	threshold = time.Second
	// Requests that took 1, 2, 4 and 8 seconds or more are rationed apart, so that a crowd of slow ones can't hide a slower one.
	classes = 4
	burst   = 20
	perSec  = 2
	// searchedBytes is how far into a request a comment may name its trace.
	searchedBytes = 64 << 10
)

// A Log is safe for concurrent use.
type Log struct {
	logger   *slog.Logger
	message  string
	rations  [classes]*rate.Limiter
	unlogged atomic.Int64 // since the last line
}

// New returns a log whose lines have that message. With a nil logger it has none.
func New(logger *slog.Logger, message string) *Log {
	l := &Log{logger: logger, message: message}
	for i := range l.rations {
		l.rations[i] = rate.NewLimiter(perSec, burst)
	}
	return l
}

// Admit says whether a request that took so long gets a line. If so, the caller must Write it.
func (l *Log) Admit(req *call.Request, took time.Duration) bool {
	if took < threshold || !req.Op.SQL() || l.logger == nil {
		return false
	}
	class := min(bits.Len64(uint64(took/threshold)), classes) - 1
	if l.rations[class].Allow() {
		return true
	}
	l.unlogged.Add(1)
	return false
}

// Write logs a request with details, which are as for slog. It never blocks, and doesn't keep req.
// Of a refusal it gives only the code, since the message may quote SQL.
func (l *Log) Write(req *call.Request, took time.Duration, err error, details ...any) {
	outcome := "answered"
	if err != nil {
		outcome = string(call.AsRefusal(err).Code)
	}
	args := []any{"request_id", req.Tag.ID.String(), "request", hex.EncodeToString(req.Key.ID[:]), "tenant", req.Tenant, "took", Round(took), "outcome", outcome}
	args = append(args, details...)
	if p := cmp.Or(req.Tag.Parent, trace.ParentIn(req.Body[:min(len(req.Body), searchedBytes)])); p != (trace.Parent{}) {
		args = append(args, "trace_id", hex.EncodeToString(p.Trace[:]), "span_id", hex.EncodeToString(p.Span[:]))
	}
	if n := l.unlogged.Swap(0); n > 0 {
		args = append(args, "unlogged", n)
	}
	go l.logger.Info(l.message, args...)
}

// Round makes a duration fit for a line.
func Round(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

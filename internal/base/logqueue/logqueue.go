// Package logqueue keeps a log whose reader has stalled from holding up those who write to it.
package logqueue

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"paddock/internal/base/redact"
)

const (
	patience = 250 * time.Millisecond
	maxLines = 4096
)

// A Writer waits for each line to be written, so that none is lost when the program ends. Once one has taken
// too long, it queues them without waiting, and drops those that don't fit, until the reader has caught up.
type Writer struct {
	lines   chan line
	behind  atomic.Bool
	dropped atomic.Int64
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a Writer to out, which lasts as long as the program.
func New(out io.Writer) *Writer {
	w := &Writer{lines: make(chan line, maxLines)}
	go w.drain(out)
	return w
}

// Write takes one whole line, leaves out any token, and never fails.
func (w *Writer) Write(text []byte) (int, error) {
	l := line{[]byte(redact.Tokens(string(text))), make(chan struct{})}
	select {
	case w.lines <- l:
	default:
		w.dropped.Add(1)
		return len(text), nil
	}
	if !w.behind.Load() {
		select {
		case <-l.written:
		case <-time.After(patience):
			w.behind.Store(true)
		}
	}
	return len(text), nil
}

func (w *Writer) drain(out io.Writer) {
	for l := range w.lines {
		_, _ = out.Write(l.text) // there is nowhere to report it
		close(l.written)
		if len(w.lines) > 0 {
			continue
		}
		if n := w.dropped.Swap(0); n > 0 {
			_, _ = fmt.Fprintf(out, "time=%s level=WARN msg=\"the log wasn't being read, so lines were dropped\" lines=%d\n", time.Now().Format(time.RFC3339), n)
		}
		w.behind.Store(false)
	}
}

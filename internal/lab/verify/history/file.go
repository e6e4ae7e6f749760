package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const version = 1

// A line of a history file, which is JSON lines under zstd. One field is set, and a Run comes first.
type line struct {
	Run     *Run     `json:"run,omitempty"`
	Op      *Op      `json:"op,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Book    *Book    `json:"book,omitempty"`
	Feed    *Feed    `json:"feed,omitempty"`
	Notices *Notices `json:"notices,omitempty"`
	Log     *Log     `json:"log,omitempty"`
}

// A Recorder writes a history to a file as it happens. It is safe for concurrent use.
type Recorder struct {
	started time.Time

	mu   sync.Mutex
	file *os.File
	zstd *zstd.Encoder
	err  error
}

// Create starts a history, and its clock.
func Create(path string, seed uint64, setup string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	r := &Recorder{started: time.Now(), file: file}
	r.zstd, r.err = zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	r.write(line{Run: &Run{Version: version, Seed: seed, Started: r.started, Setup: setup}})
	return r, r.err
}

// Now reads the history's monotonic clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.started) }

// WallTime returns what this machine's clock said at a time of the history.
func (r *Recorder) WallTime(at time.Duration) time.Time { return r.started.Add(at) }

// Op records a finished op.
func (r *Recorder) Op(o Op) { r.write(line{Op: &o}) }

// Fault records a fault that has ended.
func (r *Recorder) Fault(f Fault) { r.write(line{Fault: &f}) }

// Book records a tenant's final content.
func (r *Recorder) Book(b Book) { r.write(line{Book: &b}) }

// Feed records what a follower of a tenant got.
func (r *Recorder) Feed(f Feed) { r.write(line{Feed: &f}) }

// Notices records what the feed of all tenants told.
func (r *Recorder) Notices(n Notices) { r.write(line{Notices: &n}) }

// Log records what a node's log showed.
func (r *Recorder) Log(l Log) { r.write(line{Log: &l}) }

func (r *Recorder) write(l line) {
	b, err := json.Marshal(l)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = errors.Join(r.err, err)
	if r.err == nil {
		_, r.err = r.zstd.Write(append(b, '\n'))
	}
}

// Close finishes the file, and reports whatever went wrong in writing it.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.zstd.Close(), r.file.Close())
}

// Load reads a history that a [Recorder] wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	h, err := decode(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole history from paddock verify: %w", path, err)
	}
	return h, nil
}

func decode(text io.Reader) (*History, error) {
	lines := json.NewDecoder(text)
	var first line
	if err := lines.Decode(&first); err != nil {
		return nil, err
	}
	if first.Run == nil || first.Run.Version != version {
		return nil, fmt.Errorf("it doesn't start with a run of version %d", version)
	}
	h := &History{Run: *first.Run}
	for {
		var l line
		switch err := lines.Decode(&l); {
		case errors.Is(err, io.EOF):
			return h, nil
		case err != nil:
			return nil, err
		case l.Op != nil:
			h.Ops = append(h.Ops, *l.Op)
		case l.Fault != nil:
			h.Faults = append(h.Faults, *l.Fault)
		case l.Book != nil:
			h.Books = append(h.Books, *l.Book)
		case l.Feed != nil:
			h.Feeds = append(h.Feeds, *l.Feed)
		case l.Notices != nil:
			h.Notices = l.Notices
		case l.Log != nil:
			h.Logs = append(h.Logs, *l.Log)
		}
	}
}

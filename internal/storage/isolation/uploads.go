package isolation

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A link may pass reads, and be too slow for uploads. Tenants' own differ too much in size to compare, so trial
// uploads stand in for them. A worker is suspect below about 3 Mbit/s, is cleared above 7, and a witness needs 42.
const (
	ownBytes      = 1 << 20
	ownUploadWait = 3 * round * 4 / 5 // or one that ends just after the verdict would lift it again

	// earlyBytes fill a few packets, which get through beside any upload that moves at all.
	earlyBytes = 4 << 10

	// Trials must not add to a network that is full for all. So a worker makes no larger one until a witness has been quick,
	// a witness works up from a small one, and one that has been slow makes none for a while.
	witnessFirstBytes, witnessBytes = 8 << 10, 2 << 20
	witnessRest                     = 30 * time.Second
)

const putFile = "put_file"

// A backlog is the worker's own uploads. A trial would share the link with them, so it says nothing until they
// have had the time that the slowest acceptable link needs.
type backlog struct {
	mu   sync.Mutex
	need time.Duration // by those under way
	due  time.Time
}

func (b *backlog) around(bytes int, upload func(context.Context) error) func(context.Context) error {
	need := ownWait * time.Duration(bytes) / ownBytes
	return func(ctx context.Context) error {
		b.mu.Lock()
		if b.need == 0 {
			b.due = time.Now()
		}
		b.need, b.due = b.need+need, b.due.Add(need)
		b.mu.Unlock()

		err := upload(ctx)

		b.mu.Lock()
		defer b.mu.Unlock()
		if b.need -= need; err != nil {
			b.due = b.due.Add(-need)
		}
		if latest := time.Now().Add(b.need); b.due.After(latest) { // speed in the past excuses nothing
			b.due = latest
		}
		return err
	}
}

func (b *backlog) overdue() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !time.Now().Before(b.due)
}

// An Uploader can try the way that a name's files take, and keeps nothing of it.
type Uploader interface {
	TryUpload(ctx context.Context, name string, data []byte) error
}

var errSlowUploads = errors.New("this worker's uploads aren't quick either")

// A trial is a witness's latest, which serves all who ask meanwhile.
type trial struct {
	mu    sync.Mutex
	name  string
	quick bool
	at    time.Time
}

func (w *Watch) uploads(ctx context.Context, name string, size int, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return w.cfg.Uploader.TryUpload(ctx, name, make([]byte, size)) == nil
}

// witnessUpload succeeds if this worker's uploads are quick. It outlasts its caller, who may ask again.
func (w *Watch) witnessUpload(name string) error {
	t := &w.trial
	if !t.mu.TryLock() {
		return errSlowUploads
	}
	defer t.mu.Unlock()
	if age := time.Since(t.at); age > witnessRest || t.quick && (age > ownWait || t.name != name) {
		t.quick = true
		for size := witnessFirstBytes; t.quick && size <= witnessBytes; size *= 4 {
			t.quick = w.uploads(context.Background(), name, size, witnessWait)
		}
		t.name, t.at = name, time.Now()
	}
	if !t.quick {
		return errSlowUploads
	}
	return nil
}

// trialBytes is the size of the worker's own trial.
func (q question) trialBytes() int {
	if q.early {
		return earlyBytes
	}
	return ownBytes
}

// uploadsAreSuspect says whether they are worth an inquiry.
func (w *Watch) uploadsAreSuspect(ctx context.Context, q question) bool {
	if q.early {
		return !w.uploads(ctx, q.name, q.trialBytes(), ownWait)
	}
	witness, _ := w.witness(ctx, q, "")
	return witness != "" && !w.uploads(ctx, q.name, ownBytes, ownWait)
}

package entry

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"paddock/api"
	"paddock/internal/base/buffer"
	"paddock/internal/base/call"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/pace"
	"paddock/internal/base/threads"
	"paddock/internal/base/timing"
	"paddock/internal/worker/admit"
)

// Large bodies are on the disk for as long as they travel, so that a slow client holds no memory. So are the answers
// for which their tenant has no share of memory left.

const (
	// freeAnswer is the size up to which an answer counts as part of its client's connection.
	freeAnswer = 16 << 10
	// SmallAnswer is the size up to which an answer is sent whatever its tenant has on the disk.
	SmallAnswer = 256 << 10
	// SpoolStep is how much of a body is claimed at a time. A client can't hold more by only announcing it.
	SpoolStep = 1 << 20
	// smallBodyPatience is how long a body that is read straight into memory may wait for that.
	smallBodyPatience = time.Second
	// waitingBody is what such a request holds meanwhile: its stack, and its connection's buffers.
	waitingBody = 48 << 10
)

var errTooLarge = api.Errorf(api.TooLarge, "the request is over the limit request_bytes, which can't be raised above %d", api.MaxRequestBytes)

// errNoRoomForAnswer is for the requests that were already under way when their tenant went over its share.
var errNoRoomForAnswer = api.Errorf(api.OutcomeUnknown, "the request ran, but its answer was dropped: the tenant's unread answers fill its share of this worker's disk")

// A spoolFile holds one body or answer.
type spoolFile struct {
	file  *fsutil.TempFile
	claim *admit.Claim
	read  int64
}

// spooling takes turns among the pieces of all that travels. A quick client never makes its goroutine wait,
// so a few would otherwise hold every thread, and nothing would look for small requests.
var spooling = sync.OnceValue(func() *pace.Gate {
	return pace.NewGate(pace.Config{Limits: pace.Limits{Floor: 1, Usual: 1, Ceiling: max(1, float64(threads.Cores()/2))}})
})

func inTurn(transfer func() (int, error)) (int, error) {
	turn, _ := spooling().Enter(context.Background()) // it fails only when its context ends
	defer turn.Leave()
	return transfer()
}

func (f *spoolFile) Write(b []byte) (written int, _ error) {
	for piece := range buffer.Pieces(b) {
		n, err := inTurn(func() (int, error) { return f.file.Write(piece) })
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Read begins at the file's start.
func (f *spoolFile) Read(b []byte) (int, error) {
	n, err := inTurn(func() (int, error) { return f.file.ReadAt(b[:min(len(b), buffer.Piece)], f.read) })
	f.read += int64(n)
	return n, err
}

func (e *Entry) newSpoolFile(tenant string) (*spoolFile, error) {
	f, err := fsutil.CreateTemp(e.SpoolDir, "spool-")
	if err != nil {
		return nil, err
	}
	return &spoolFile{file: f, claim: e.Spool.Claim(tenant)}, nil
}

func (f *spoolFile) Close() error {
	f.claim.Release()
	return f.file.Close()
}

// An Upload is a body that is arriving.
type Upload interface {
	io.Reader
	Left() int   // the bytes that are still to come, or a negative number if that isn't known
	Ended() bool // it has been read to its end
}

// A holding is what a request's body holds. Both are nil for one of up to [admit.FreeBody].
type holding struct {
	file   *spoolFile // has what follows the request's body, until that is whole
	memory *admit.Claim
}

func (u *holding) release() {
	u.memory.Release()
	if u.file != nil {
		_ = u.file.Close() // it has no name, so nothing is lost
	}
	*u = holding{}
}

// rest returns what follows the part of a refused body that is in memory, or nil if nothing does.
func (u *holding) rest(from Upload) io.Reader {
	switch {
	case u.file != nil:
		return io.MultiReader(io.NewSectionReader(u.file.file, 0, math.MaxInt64), from)
	case from.Ended():
		return nil
	}
	return from
}

// readBody reads a whole body. After an error, r has at most its beginning.
func (r *request) readBody(from Upload) error {
	if from.Left() > api.MaxRequestBytes {
		return errTooLarge
	}
	if err := r.entry.Spool.Check(r.Tenant); err != nil {
		return err
	}
	for len(r.body) <= admit.SmallBody {
		if len(r.body) > admit.FreeBody && r.memory == nil {
			if len(r.body)+from.Left() > admit.SmallBody {
				break
			}
			if err := r.claimSmallBody(from); err != nil {
				return err
			}
		}
		r.body = slices.Grow(r.body, bytes.MinRead)
		n, err := from.Read(r.body[len(r.body):min(cap(r.body), admit.SmallBody+1)])
		r.body = r.body[:len(r.body)+n]
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return call.Unreadable(err)
		}
	}
	return r.readLargeBody(from)
}

// claimSmallBody makes room for as much of the body as is read straight into memory.
func (r *request) claimSmallBody(from Upload) error {
	size := admit.SmallBody
	if from.Left() >= 0 {
		size = min(size, len(r.body)+from.Left())
	}
	r.memory = r.entry.SmallBodies.Claim(r.Tenant)
	if pool := r.entry.SmallBodies; int64(pool.Waiting())*waitingBody >= pool.Size() && r.memory.Grow(int64(size)) != nil {
		return api.Errorf(api.Overloaded, "too many requests wait for memory for their bodies")
	}
	if err := r.awaitMemory(r.memory, int64(size), smallBodyPatience); err != nil {
		return err
	}
	r.body = slices.Grow(r.body, size+bytes.MinRead-len(r.body))
	return nil
}

// awaitMemory takes its wait out of the request's patience, and leaves a sixth of that for the writer.
func (r *request) awaitMemory(memory *admit.Claim, bytes int64, longest time.Duration) error {
	began, patience := time.Now(), cmp.Or(r.Patience, timing.Hold)
	if memory.Grow(bytes) == nil {
		return nil
	}
	longest = min(longest, patience*5/6)
	if err := memory.Await(bytes, longest, r.ctx.Err); err != nil {
		return api.Errorf(api.Overloaded, "the request found no memory for its body within %v", longest)
	}
	r.Patience = max(patience-time.Since(began), patience/6)
	return nil
}

func (r *request) readLargeBody(from Upload) (err error) {
	if r.file, err = r.entry.newSpoolFile(r.Tenant); err != nil {
		return diskError(err)
	}
	spooled, err := r.file.fill(from, int64(api.MaxRequestBytes-len(r.body)))
	if err != nil {
		return err
	}
	memory, size := r.entry.Bodies.Claim(r.Tenant), int64(len(r.body))+spooled
	if err := r.awaitMemory(memory, size, timing.Hold); err != nil {
		return err
	}
	whole := buffer.Take(int(size))[:size]
	if _, err := io.ReadFull(r.file, whole[copy(whole, r.body):]); err != nil {
		memory.Release()
		return diskError(err)
	}
	r.release()
	r.body, r.memory = whole, memory
	return nil
}

// fill copies a body's rest, which may have up to limit bytes.
func (f *spoolFile) fill(from io.Reader, limit int64) (size int64, _ error) {
	for room := make([]byte, 16<<10); ; {
		n, err := from.Read(room)
		if _, err := f.Write(room[:n]); err != nil {
			return size, diskError(err)
		}
		size += int64(n)
		switch {
		case size > limit:
			return size, errTooLarge
		case err == io.EOF:
			return size, nil
		case err != nil:
			return size, call.Unreadable(err)
		}
		if err := f.claim.Grow((size/SpoolStep + 1) * SpoolStep); err != nil {
			return size, err
		}
	}
}

func diskError(err error) error {
	return api.Errorf(api.Unavailable, "this worker's disk can't hold a large request: %v", err)
}

// A heldAnswer is in memory until its client has taken it.
type heldAnswer struct {
	*bytes.Reader
	whole []byte
	claim *admit.Claim
}

func (a *heldAnswer) Close() error {
	a.claim.Release()
	a.Reset(nil)
	releaseAnswer(a.whole)
	a.whole = nil
	return nil
}

func releaseAnswer(answer []byte) {
	if len(answer) > SmallAnswer { // a smaller one may lie in a buffer that isn't its own
		buffer.Release(answer)
	}
}

// KeepAnswer keeps an answer over freeAnswer for as long as it travels. The caller may use it no more.
func (e *Entry) KeepAnswer(tenant string, answer []byte) io.ReadCloser {
	if claim := e.SmallAnswers.Claim(tenant); claim.Share(int64(cap(answer))) == nil {
		return &heldAnswer{bytes.NewReader(answer), answer, claim}
	}
	return e.spoolAnswer(tenant, answer)
}

// spoolAnswer moves an answer to the disk, or leaves it in memory if that fails. The caller may use it
// no more. It may take its tenant over its share, whose next requests are then refused.
func (e *Entry) spoolAnswer(tenant string, answer []byte) io.ReadCloser {
	file, err := e.newSpoolFile(tenant)
	if err == nil {
		file.claim.Force(int64(len(answer)))
		if _, err = file.Write(answer); err == nil {
			releaseAnswer(answer)
			return file
		}
		err = errors.Join(err, file.Close())
	}
	e.Logger.Warn("sending a large answer from memory", "error", err)
	return io.NopCloser(bytes.NewReader(answer))
}

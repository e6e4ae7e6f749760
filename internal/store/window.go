package store

import (
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	widestWindow      = 64
	usualWindow       = 2
	narrowestWindow   = 1.0 / 16
	longestRest       = 2 * time.Second
	congestedPatience = 4 * time.Second
)

// A window bounds one client's uploads to one group. Its stores pass each file on over the same
// network, so once the workers fill that, no upload succeeds, and their retries keep it full.
//
// As in TCP, a prompt upload widens the window, a slow one halves it, and a failed one closes it to
// one. A thousand workers can be too many even then, so below one they rest between uploads.
type window struct {
	mu         sync.Mutex
	size       float64
	running    int
	narrowedAt time.Time // uploads that began earlier say nothing about the present size
	waiting    list.List // of channels, each closed at its turn
}

func newWindow() *window { return &window{size: usualWindow} }

// enter waits for a turn, which leave must end.
func (w *window) enter(ctx context.Context) error {
	turn := make(chan struct{})
	w.mu.Lock()
	place := w.waiting.PushBack(turn)
	w.admit()
	w.mu.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-turn:
		return nil
	default:
		w.waiting.Remove(place)
		return ctx.Err()
	}
}

// patience is how long an upload keeps to one store. On a full network every store seems slow, and
// a copy to the next would only add to that.
func (w *window) patience() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size < usualWindow {
		return congestedPatience
	}
	return 0
}

func (w *window) admit() {
	for w.waiting.Len() > 0 && w.running < max(int(w.size), 1) {
		w.running++
		close(w.waiting.Remove(w.waiting.Front()).(chan struct{}))
	}
}

// leave ends the turn of an upload that should have taken no longer than allowed.
func (w *window) leave(began time.Time, allowed time.Duration, failed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	took := time.Since(began)
	switch prompt := !failed && took <= allowed; {
	case prompt && w.size >= usualWindow && w.waiting.Len() == 0: // room that isn't used is unproven
		w.size = max(w.size-1/w.size, usualWindow)
	case prompt:
		w.size = min(w.size+min(w.size, 1/w.size), widestWindow)
	case failed && w.size > 1:
		w.size, w.narrowedAt = 1, time.Now()
	case !began.Before(w.narrowedAt):
		w.size, w.narrowedAt = max(w.size/2, narrowestWindow), time.Now()
	}
	if w.size >= 1 {
		w.release()
		return
	}
	rest := min(time.Duration(float64(took)*(1/w.size-1)), longestRest)
	time.AfterFunc(rest/2+rand.N(rest+1), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.release()
	})
}

func (w *window) release() {
	w.running--
	w.admit()
}

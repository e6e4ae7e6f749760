package pace

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// shortestStep is how long a turn runs before [Turn.Yield] does anything, since a rest costs a wake-up.
const shortestStep = time.Millisecond

// A Lane runs the steps of one kind of work in order, as its [Window] allows. It is safe for concurrent use.
type Lane struct {
	patience time.Duration
	born     time.Time

	mu              sync.Mutex
	window          Window
	urgent, routine list.List // of *waiter
	timer           *time.Timer
}

type waiter struct {
	since time.Duration
	start func(Turn) // must not block
}

// NewLane returns a lane that gives way to [Clients]. A step that has waited for patience becomes urgent,
// so that work which must keep up does. With a patience of 0, none ever does.
func NewLane(limits Limits, patience time.Duration) *Lane {
	return &Lane{patience: patience, born: time.Now(), window: NewWindow(limits)}
}

// Waiting returns the number of steps that wait.
func (l *Lane) Waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.urgent.Len() + l.routine.Len()
}

// Narrowed says whether the window is below its usual size.
func (l *Lane) Narrowed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.window.Size() < l.window.Usual
}

// Widen is [Window.Widen]. The end of the next turn lets the others in.
func (l *Lane) Widen(size float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.window.Widen(size)
}

// Go runs step on a goroutine of its own when its turn comes. Until then it has none.
func (l *Lane) Go(step func()) { l.push(&l.routine, spawn(step)) }

// Hurry is Go for a step that goes ahead of the others, and is bound only by the ceiling.
func (l *Lane) Hurry(step func()) { l.push(&l.urgent, spawn(step)) }

func spawn(step func()) func(Turn) {
	return func(t Turn) {
		go func() {
			defer t.Leave()
			step()
		}()
	}
}

// Enter waits for a turn, which the caller must end.
func (l *Lane) Enter(ctx context.Context) (Turn, error) {
	granted := make(chan Turn, 1)
	place := l.push(&l.routine, func(t Turn) { granted <- t })
	select {
	case t := <-granted:
		return t, nil
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(granted) > 0 {
		return <-granted, nil
	}
	l.routine.Remove(place)
	return Turn{}, ctx.Err()
}

func (l *Lane) push(line *list.List, start func(Turn)) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.born)
	place := line.PushBack(&waiter{now, start})
	l.admit(now)
	return place
}

// admit starts the steps that may start, and sees to it that it is called again when more may.
func (l *Lane) admit(now time.Duration) {
	for line := l.next(now); line != nil; line = l.next(now) {
		l.window.Enter()
		line.Remove(line.Front()).(*waiter).start(Turn{l, now})
	}
	if l.routine.Len() == 0 || !l.window.OpenToUrgent() {
		return
	}
	at := now + longestRest
	if len(l.window.resting) > 0 {
		at = l.window.resting[0]
	}
	if l.patience > 0 {
		at = min(at, l.overdueAt())
	}
	if l.timer == nil {
		l.timer = time.AfterFunc(at-now, l.wake)
	} else {
		l.timer.Reset(at - now)
	}
}

// next returns the line whose first step may start, or nil.
func (l *Lane) next(now time.Duration) *list.List {
	switch {
	case !l.window.OpenToUrgent():
	case l.urgent.Len() > 0:
		return &l.urgent
	case l.routine.Len() == 0:
	case l.window.Open(now), l.patience > 0 && now >= l.overdueAt():
		return &l.routine
	}
	return nil
}

func (l *Lane) overdueAt() time.Duration { return l.routine.Front().Value.(*waiter).since + l.patience }

func (l *Lane) wake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.admit(time.Since(l.born))
}

// A Turn is one step's place in a lane. Ending the zero value does nothing.
type Turn struct {
	lane  *Lane
	began time.Duration
}

// Leave ends the turn, with the outcome that [Clients] shows.
func (t *Turn) Leave() { t.End(Clients.Outcome()) }

// End ends the turn of a step that knows its own outcome.
func (t *Turn) End(outcome Outcome) {
	l := t.lane
	if l == nil {
		return
	}
	t.lane = nil
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.born)
	l.window.Leave(t.began, now, outcome, l.urgent.Len()+l.routine.Len() > 0)
	l.admit(now)
}

// Yield is for a long job to call between its steps. It ends the turn and waits for another. After an
// error, the turn is over.
func (t *Turn) Yield(ctx context.Context) (err error) {
	if l := t.lane; l != nil && time.Since(l.born)-t.began >= shortestStep {
		t.Leave()
		*t, err = l.Enter(ctx)
	}
	return err
}

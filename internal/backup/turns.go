package backup

import "time"

const (
	// A name whose head hasn't come within lendAfter lets another have its turn. A pass waits for waitsAtOnce of those.
	lendAfter   = time.Second
	waitsAtOnce = 512
)

// turns bounds the names that a pass works on.
type turns chan struct{}

func (t turns) take()  { t <- struct{}{} }
func (t turns) leave() { <-t }

// lend gives up the caller's turn, unless back is called soon.
func (t turns) lend() (back func()) {
	timer := time.AfterFunc(lendAfter, t.leave)
	return func() {
		if !timer.Stop() {
			t.take()
		}
	}
}

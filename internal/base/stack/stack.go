// Package stack spares new goroutines the growth of their stacks. Go doubles a stack each time that it is
// full, and rewrites every frame on it. With thousands of new goroutines that took a tenth of a failover.
package stack

// Grow takes the caller's stack to 32 KiB in one step, which is cheap while it has few frames.
//
//go:noinline
func Grow() {
	var frame [20 << 10]byte
	keep(frame[:])
}

//go:noinline
func keep([]byte) {}

// Aside runs work on another goroutine's stack, so that the caller's stays small while it waits for something else.
func Aside(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		Grow()
		work()
	}()
	<-done
}

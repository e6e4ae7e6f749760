//go:build linux

package loop

import "time"

const (
	// wakeAfter is the wait, past or expected, that is worth waking a thread for, which takes about half as long, and costs as much as a request.
	wakeAfter = 100 * time.Microsecond
	// helpAfter is the past wait that is worth more runners than the load needs, each of which starts with cold caches.
	helpAfter = 400 * time.Microsecond
)

// A crew counts the runners that aren't idle, and decides when they need another.
type crew struct {
	// active counts the runners that are at work, and can be relied on to come back soon. Nobody can tell
	// which runner is held up, so a doubt begins a new epoch, in which each must be counted anew.
	active  int
	waiting int // for the poller. The kernel wakes one of those for each event, the latest first
	coming  int // have been called, or are giving way

	rung     bool // the bell has been, and nobody has heard it yet
	parked   bool // the only one that waits does so through Go's poller
	relaying bool // see [poller]
}

func (c *crew) size() int { return c.active + c.waiting + c.coming }

// awaitsBell says whether a runner is waking for the bell. If another looked at the sockets and heard it first, that one would sleep on.
func (c *crew) awaitsBell() bool { return c.rung && c.waiting > 0 && !c.parked }

// A help is a way to get one more runner.
type help byte

const (
	noHelp     help = iota
	ringBell        // for one that waits
	callRunner      // that is idle
	// standIn is callRunner, though one waits. It can have the caller's own thread, as soon as the caller waits for its answer.
	standIn
)

// needsAny says what help keeps the sockets, and any work, from being left to nobody.
func (c *crew) needsAny(work bool) help {
	switch {
	case c.active+c.coming > 0:
	case c.waiting == 0:
		return callRunner
	case work:
		return standIn
	}
	return noHelp
}

// needs says what help a backlog calls for. width and full are as in [load].
func (c *crew) needs(b backlog, width, cores int, full bool) help {
	working, patience := c.active+c.coming, helpAfter
	if full {
		patience = behindAfter
	}
	worth := b.waited > patience || working < width && (b.waited > wakeAfter || b.length > wakeAfter*time.Duration(working))
	switch {
	case c.active == 0:
		return c.needsAny(b.any)
	case working >= cores || !worth:
		return noHelp
	case c.waiting > 0 && !c.rung:
		return ringBell
	case c.coming == 0 && (c.waiting == 0 || c.size() < width):
		return callRunner
	}
	return noHelp
}

package router

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A network is congested if, within one spell, most attempts met a worker that was late to answer
	// a probe, and those were in this many failure domains. No one failure does that. A cluster with
	// fewer has few connections, on which messages batch as the load grows.
	congestedDomains = 6
	spell            = 500 * time.Millisecond
	// calmAfter is how long a congested spell counts.
	calmAfter = 3 * spell
)

// A congestion tells a slow network from a failed worker. On a slow network, a request must wait for
// its writer. Asking others would start connections, heartbeats and reads of heads, and slow it more.
type congestion struct {
	prompt atomic.Int64 // attempts in this spell

	mu       sync.Mutex
	slow     int64                // attempts in this spell
	spellAt  time.Time            // when it began
	troubled map[string]time.Time // by failure domain: when an attempt there was last slow
	until    time.Time
}

// notePrompt counts an attempt that the network didn't hold up.
func (c *congestion) notePrompt() { c.prompt.Add(1) }

// noteSlow counts one that it may have.
func (c *congestion) noteSlow(domain string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.slow, c.troubled[domain] = c.slow+1, now
	if now.Sub(c.spellAt) < spell {
		return
	}
	maps.DeleteFunc(c.troubled, func(_ string, at time.Time) bool { return now.Sub(at) > calmAfter })
	if c.slow > c.prompt.Swap(0) && len(c.troubled) >= congestedDomains {
		c.until = now.Add(calmAfter)
	}
	c.slow, c.spellAt = 0, now
}

func (c *congestion) present() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.until)
}

package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// peekWait bounds one look at an address, which takes two round trips. Addresses in --stores that have gone silent
// add it to a new directory's first start.
const peekWait = 2 * time.Second

// checkFlags keeps a new directory from the stores that the coordinators name, if most of those have a namesake running
// at its address in --stores: that is a second group. An address that is only out of date has nobody behind it.
func (n *Node) checkFlags() error {
	view, stores := n.View(), n.config.Stores
	twins := make([]string, len(stores))
	var peeking sync.WaitGroup
	for i, name := range stores {
		m, known := view.Member(name)
		if seed := n.config.Seeds[name]; known && seed != m.Addr {
			peeking.Go(func() {
				if twoRun(n.ctx, seed, m.Addr, func(ctx context.Context, addr string) uint64 { return n.peers.Peek(ctx, name, addr) }) {
					twins[i] = fmt.Sprintf("%s runs at both %s and %s", name, seed, m.Addr)
				}
			})
		}
	}
	peeking.Wait()
	if twins = slices.DeleteFunc(twins, func(s string) bool { return s == "" }); len(twins) <= len(stores)/2 {
		return nil
	}
	return &wrongStorage{"--stores and --coordinators name different clusters, so correct them and restart this worker: " + strings.Join(twins, ", ")}
}

// twoRun says whether different processes run at two addresses at once. It looks at the first again, since one process
// that has both may have restarted meanwhile. peek gives a process's start, or 0 if nobody answers.
func twoRun(ctx context.Context, a, b string, peek func(ctx context.Context, addr string) uint64) bool {
	start := func(addr string) uint64 {
		ctx, cancel := context.WithTimeout(ctx, peekWait)
		defer cancel()
		return peek(ctx, addr)
	}
	first := start(a)
	return first != 0 && !slices.Contains([]uint64{0, first}, start(b)) && start(a) == first
}

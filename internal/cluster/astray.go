package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// peekWait is what addresses in --stores that have gone silent add to a new directory's first start.
const peekWait = time.Second

// checkFlags keeps a new directory from the stores that the coordinators name, if most of those have a namesake running
// at its address in --stores: that is a second group. An address that is only out of date has nobody behind it.
func (n *Node) checkFlags() error {
	ctx, cancel := context.WithTimeout(n.ctx, peekWait)
	defer cancel()
	view, stores := n.View(), n.config.Stores
	twins := make([]string, len(stores))
	var peeking sync.WaitGroup
	for i, name := range stores {
		m, known := view.Member(name)
		if seed := n.config.Seeds[name]; known && seed != m.Addr {
			peeking.Go(func() {
				if twoRun(seed, m.Addr, func(addr string) uint64 { return n.peers.Peek(ctx, name, addr) }) {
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
// that has both may have restarted meanwhile. start gives 0 if nobody answers.
func twoRun(a, b string, start func(addr string) uint64) bool {
	first := start(a)
	return first != 0 && !slices.Contains([]uint64{0, first}, start(b)) && start(a) == first
}

package cluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"paddock/internal/base/level"
	"paddock/internal/base/peer"
)

// namesakeWait is how long nodes that are silent can delay a start.
const namesakeWait = time.Second

// takeName returns the directory's number, and this process's [Member.Started]. The process that starts last ends any other
// of its name, as a replacement must. But one on a directory that has run before is more likely the host that was replaced.
func (n *Node) takeName(transport peer.Config) (directory uint64, started int64, _ error) {
	var holder peer.Holder
	var found peer.Presence
	if file := n.cache("directory"); !file.load(&directory) {
		directory = rand.Uint64() | 1
		file.save(directory)
	} else if n.Level().Now() >= level.Third {
		ctx, cancel := context.WithTimeout(n.ctx, namesakeWait)
		defer cancel()
		holder, found = peer.Namesake(ctx, transport, slices.Collect(maps.Values(n.config.Seeds)))
	}
	c, last := n.config, n.cache("started")
	switch later := last.load(&started) && holder.Started > started; {
	case found == peer.Present:
		return 0, 0, fmt.Errorf("%s already runs at %s: if that has replaced this node, keep this one off. To go back to %s, stop the other first", c.Name, holder.Addr, c.Dir)
	case found == peer.Silent && later && holder.Addr != cmp.Or(c.Advertise, c.Listen):
		return 0, 0, fmt.Errorf("%s has been replaced by a node at %s, which doesn't answer: keep this one off. To go back to it, make sure that the other is off, and delete %s", c.Name, holder.Addr, last.path)
	}
	started = max(time.Now().UnixMicro(), started+1, holder.Started+1)
	last.save(started)
	return directory, started, nil
}

func (n *Node) holder(name string) peer.Holder {
	if m, known := n.View().Member(name); known {
		return peer.Holder{Addr: m.Addr, Started: m.Started}
	}
	return peer.Holder{Addr: n.config.Seeds[name]}
}

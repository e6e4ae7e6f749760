package peer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// A Doubt is that of a process whose search for a [Namesake] went [Unheard]. It must start all the same, as the first after
// a power cut does. But its first greeting would end any replacement, so it searches again just before that, when some node can answer.
type Doubt struct {
	Seeds []string                     // addresses to ask, beside that node's
	Judge func(Holder, Presence) error // if it fails, no peer is ever greeted

	inquirer inquirer
	once     sync.Once
	err      error
	over     atomic.Bool
}

func (d *Doubt) stands() bool { return d != nil && !d.over.Load() }

// settle comes before a greeting to the node at addr, which is "" if it isn't known.
func (d *Doubt) settle(ctx context.Context, addr string) error {
	if !d.stands() {
		return nil
	}
	d.once.Do(func() {
		addrs := slices.Clip(d.Seeds)
		if addr != "" && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
		d.err = d.Judge(d.inquirer.search(ctx, addrs))
		d.over.Store(d.err == nil)
	})
	return d.err
}

// Vet has a holder that storage has named judged, if this process is still in [Doubt].
func (t *Transport) Vet(h Holder) error {
	if !t.doubt.stands() {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, namesakeWait)
	defer cancel()
	return t.doubt.Judge(h, t.doubt.inquirer.visit(ctx, h))
}

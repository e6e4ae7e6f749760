package notices

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/storage"
	"paddock/internal/worker/pages/pagefile"
)

const (
	// A chunk that would have maxChunk names keeps three quarters, and leaves the rest to a new one.
	maxChunk  = 4096
	listNames = 512
	// publishEvery is how often a long pass shows what it has found.
	publishEvery = 2 * time.Second
	stepTimeout  = 2 * time.Minute
)

var errOvertaken = errors.New("another worker has taken the census meanwhile")

// A pass brings the register up to the heads, a chunk at a time. It claims the register only once it has something to store.
// So any number may run at once: storage fences all but the last.
type pass struct {
	*Census
	register *register
	head     lease.Head
	claimed  bool
	files    int   // written so far
	next     stamp // of the changes that await publishing, or 0
	since    time.Time
}

// passOver first finishes a pass that was cut short, so that the last names get their turn however often that happens.
func (c *Census) passOver(ctx context.Context) error {
	p := &pass{Census: c}
	err := p.step(ctx, p.begin)
	for whole := false; err == nil && (!whole || p.register.resume != ""); {
		whole = whole || p.register.resume == ""
		err = p.step(ctx, p.reviseChunk)
	}
	if err != nil || !p.claimed {
		return err
	}
	return p.step(ctx, p.sweep)
}

func (p *pass) step(ctx context.Context, work func(context.Context) error) error {
	turn, err := p.gate.Enter(ctx)
	if err != nil {
		return err
	}
	defer turn.Leave()
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return work(ctx)
}

func (p *pass) begin(ctx context.Context) (err error) {
	if p.head, err = p.Settled(ctx, storage.ChangesName); err != nil {
		return err
	}
	if p.register, err = readRegister(p.head); err == nil {
		p.published.Store(uint64(p.register.published))
	}
	return err
}

func (p *pass) reviseChunk(ctx context.Context) error {
	g := p.register
	i := g.chunkAfter(g.resume)
	old, err := g.chunks[i].read(ctx, p.Storage)
	lost := errors.Is(err, storage.ErrNoFile) // so all its names count as changed
	if err != nil && !lost {
		return err
	}
	found, last, err := p.list(ctx, old, g.resume, g.chunks[i].last)
	if err != nil {
		return err
	}
	now := max(p.next, g.published+1, stamp(p.Now().UnixNano()))
	cut := sort.Search(len(old), func(i int) bool { return old[i].Name > last })
	if entries, changed := revise(old[:cut], found, now); changed || lost || last != g.chunks[i].last || g.id == 0 {
		if err := p.replace(ctx, i, last, entries, old[cut:]); err != nil {
			return err
		}
		p.next = now
	}
	if g.resume = last; last == lastName {
		g.resume = ""
	}
	if p.claimed && (g.resume == "" || time.Since(p.since) > publishEvery) {
		return p.publish(ctx)
	}
	return nil
}

// list returns the states and tags of the names after one and up to another, or up to an earlier last if they are too many for a chunk.
func (p *pass) list(ctx context.Context, old []entry, after, upTo string) (found []entry, last string, _ error) {
	tags, states := map[string]uint64{}, map[string]State{}
	for _, e := range old {
		if states[e.Name] = e.State; e.tag != 0 {
			tags[e.Name] = e.tag
		}
	}
	for page, err := range storage.Pages(ctx, p.Storage, storage.Query{After: after, Limit: listNames, KeepUnreadable: true, Known: tags}) {
		if err != nil {
			return nil, "", err
		}
		for _, e := range page.Entries {
			if e.Name > upTo {
				return found, upTo, nil
			}
			state := states[e.Name]
			if !e.Known && !e.Unreadable { // which gets no tag, so each pass tries it again
				if state, err = p.stateOf(ctx, e); err != nil {
					return nil, "", err
				}
			}
			if state.ID != (lease.TenantID{}) {
				found = append(found, entry{State: state, tag: e.Tag})
			}
			if len(found) == maxChunk {
				found = found[:maxChunk*3/4]
				return found, found[len(found)-1].Name, nil
			}
		}
	}
	return found, upTo, nil
}

func (p *pass) stateOf(ctx context.Context, e storage.Entry) (_ State, err error) {
	head := e.Head
	if e.Doubt != storage.Settled { // and so may be a creation or a deletion that comes to nothing
		head, err = p.Settled(ctx, e.Name)
	}
	if err != nil || !head.Exists() {
		return State{Name: e.Name, ID: head.Tenant, Deleted: true}, err
	}
	return State{Name: e.Name, ID: head.Tenant, Born: head.Born, TXID: head.TXID, Restored: p.Restored(head)}, nil
}

// replace stores a chunk's entries up to last, and any later names as another chunk.
func (p *pass) replace(ctx context.Context, i int, last string, entries, later []entry) error {
	if err := p.claim(ctx); err != nil {
		return err
	}
	var chunks []chunk
	for _, last := range slices.Compact([]string{last, p.register.chunks[i].last}) {
		p.files++
		s, data := newChunk(last, fmt.Sprintf("%d-%d", p.head.Lease, p.files), entries)
		if err := p.Storage.PutFile(ctx, storage.ChangesName, p.head.Lease, s.file, data); err != nil {
			return err
		}
		chunks, entries = append(chunks, s), later
	}
	p.register.chunks = slices.Replace(p.register.chunks, i, i+1, chunks...)
	return nil
}

func (p *pass) claim(ctx context.Context) (err error) {
	if p.claimed {
		return nil
	}
	read := p.head.Settings
	p.head, err = storage.Update(ctx, p.Storage, storage.ChangesName, func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if !bytes.Equal(head.Settings, read) {
			return head, errOvertaken
		}
		return lease.Head{Content: head.Content}, nil
	})
	if p.claimed, p.since = true, time.Now(); p.register.id == 0 {
		p.register.id = rand.Uint64() | 1
	}
	return err
}

func (p *pass) publish(ctx context.Context) error {
	p.register.published, p.next, p.since = max(p.register.published, p.next), 0, time.Now()
	p.head.Seq++
	p.head.Settings = p.register.encode()
	err := p.Storage.Publish(ctx, storage.ChangesName, p.head)
	if err == nil {
		p.published.Store(uint64(p.register.published))
	}
	return err
}

// sweep deletes the files of this lease and earlier ones that the settled register doesn't name (F4).
func (p *pass) sweep(ctx context.Context) error {
	files, err := p.Storage.ListFiles(ctx, storage.ChangesName, storage.MayBeIncomplete) // a later pass finds any others
	named := map[string]bool{}
	for _, s := range p.register.chunks {
		named[s.file] = true
	}
	var doomed []string
	for _, f := range files {
		if !named[f.Name] && pagefile.WrittenBy(f.Name) <= p.head.Lease {
			doomed = append(doomed, f.Name)
		}
	}
	for batch := range slices.Chunk(doomed, 1000) {
		err = errors.Join(err, p.Storage.DeleteFiles(ctx, storage.ChangesName, p.head.Lease, batch))
	}
	return err
}

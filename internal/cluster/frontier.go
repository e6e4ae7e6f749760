package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fault"
	"paddock/internal/base/hint"
	"paddock/internal/base/olddisk"
	"paddock/internal/base/peer"
)

// A mark follows a head by a second. So before a publish returns, its head is also on the worker's disk, in an [olddisk.Frontier].
// The next start looks for those heads, and so does this one after an outage.
// That worker may stay off, so a tenant's head is lodged on a second worker's disk too.

// frontierRoom is taken at the start, so that a full disk stops no save, and an fsync has no metadata to write.
const frontierRoom = 64 << 10

type frontier struct {
	saver
	files [2]cache                                // overwritten in turn, since a power cut may tear one
	id    uint64                                  // in the mark too, so that the files end with it, whichever release finds that deleted
	tried *hint.Cache[olddisk.Landmark, struct{}] // heads whose publish has failed

	lodging saver // of [Binding.lodgeFrontier]

	turn    int // only a save uses these
	failing bool

	mu      sync.Mutex
	heads   olddisk.Frontier
	lodged  map[string]lodged // by other workers
	unfound map[olddisk.Landmark]bool
}

type lodged struct {
	heads []olddisk.Landmark
	at    time.Duration
}

type savedFrontier struct {
	ID    uint64             `json:"id"`
	Heads []olddisk.Landmark `json:"heads"`
}

// load takes over what the last start left, and puts that in the mark, which must be saved before [frontier.prepare].
func (f *frontier) load(n *Node, own *mark) {
	f.id, f.save, f.lodged = rand.Uint64()|1, f.write, map[string]lodged{}
	f.tried, f.unfound = hint.New[olddisk.Landmark, struct{}](1<<14), map[olddisk.Landmark]bool{}
	f.miss(own.Unfound)
	for i := range f.files {
		f.files[i] = n.cache(fmt.Sprint("frontier.", i))
		content, _ := os.ReadFile(f.files[i].path) // as if it were torn
		const header = 6                           // at most, and only that may have a zero
		if end := bytes.IndexByte(content[min(header, len(content)):], 0); end >= 0 {
			var saved savedFrontier
			if decode("the last heads", content[:header+end], &saved) == nil && saved.ID == own.Frontier {
				f.miss(saved.Heads)
			}
		}
	}
	own.Frontier, own.Unfound = f.id, f.missed()
}

func (f *frontier) prepare() {
	for _, file := range f.files {
		if _, err := os.Stat(file.path); err != nil {
			file.warn(file.replace(make([]byte, frontierRoom)))
		}
	}
}

func (f *frontier) write() {
	file := f.files[f.turn]
	err := overwrite(file.path, append(encode(savedFrontier{f.id, f.landmarks()}), 0))
	if err == nil {
		f.turn = 1 - f.turn
	}
	if !f.failing {
		file.warn(err)
	}
	f.failing = err != nil
}

func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return cmp.Or(err, fault.Disk(fault.Sync), unix.Fdatasync(int(file.Fd())), file.Close())
}

func (f *frontier) add(head olddisk.Landmark, group int, began, now time.Duration) {
	if _, again := f.tried.Get(head); again { // storage may have had it since the first try
		began = 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heads.Add(head, group, began, now)
}

func (f *frontier) own() []olddisk.Landmark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heads.Landmarks()
}

func (f *frontier) landmarks() []olddisk.Landmark {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := f.heads.Landmarks()
	for _, l := range f.lodged {
		all = append(all, l.heads...)
	}
	return all
}

// lodge returns once another worker's frontier is saved in place of its last.
func (b *Binding) lodge(worker string, heads []olddisk.Landmark) {
	f := &b.frontier
	f.mu.Lock()
	f.lodged[worker] = lodged{heads, b.node.peers.Now()}
	f.mu.Unlock()
	for _, head := range heads {
		b.noteWrite(head.Name)
	}
	f.await(b.node.ctx)
}

// coverLodged forgets the heads for which a mark that was raised since then stands. Or else the loss of one tenant's head would stop all others.
func (b *Binding) coverLodged(since time.Duration) {
	f := &b.frontier
	f.mu.Lock()
	defer f.mu.Unlock()
	for worker, l := range f.lodged {
		l.heads = slices.DeleteFunc(slices.Clone(l.heads), func(head olddisk.Landmark) bool { return l.at < since && b.landmarks.groupOf(head.Name) == 0 })
		f.lodged[worker] = l
	}
}

// After keeperPatience the next keeper is asked too, so that one which has paused holds up no failover.
const keeperPatience = 20 * time.Millisecond

// lodgeFrontier gives this worker's to the first of its keepers that takes it.
func (b *Binding) lodgeFrontier() {
	n := b.node
	ctx, cancel := context.WithTimeout(n.ctx, readTimeout)
	defer cancel()
	body := encode(mark{Lodged: b.frontier.own()})
	var calls sync.WaitGroup
	for _, worker := range b.circle().keepers {
		if ctx.Err() != nil || !n.peers.Reachable(worker) {
			continue
		}
		calls.Go(func() {
			if _, err := n.peers.Call(ctx, worker, peer.Mark, body); err == nil {
				cancel()
			}
		})
		ctxtime.Sleep(ctx, keeperPatience)
	}
	calls.Wait()
}

func (f *frontier) miss(heads []olddisk.Landmark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, one := range heads {
		f.unfound[one] = true
	}
}

func (f *frontier) missed() []olddisk.Landmark {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.unfound))
}

func (f *frontier) found(one olddisk.Landmark) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.unfound, one)
}

// seekFrontier fails only if storage lacks one of the heads. One that it doesn't give may be damaged, or in a sealed slot,
// so that holds up no other, and is left to the next look.
func (b *Binding) seekFrontier(ctx context.Context, heads []olddisk.Landmark) error {
	errs := make([]error, len(heads))
	var seeking sync.WaitGroup
	for i, one := range heads {
		seeking.Go(func() {
			err := b.find(ctx, one)
			if wrong, old := errors.AsType[*wrongStorage](err); old {
				b.landmarks.Doubt(one)
				errs[i] = wrong
			} else if err == nil {
				b.frontier.found(one)
			}
		})
	}
	seeking.Wait()
	return cmp.Or(errs...)
}

// checkFrontiers is the part of a check that is about the last heads of this worker, and of those that it has heard from.
// It waits only for the first group, which has just answered.
func (b *Binding) checkFrontiers(heard []mark) error {
	heads := b.frontier.missed()
	for _, m := range heard {
		heads = append(heads, m.Unfound...)
	}
	if len(heads) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(b.node.ctx, readTimeout)
	defer cancel()
	if err := b.landmarks.ReadMap(ctx); err != nil {
		return err
	}
	var first []olddisk.Landmark
	for _, one := range heads {
		if b.landmarks.groupOf(one.Name) == 0 {
			first = append(first, one)
		} else if b.landmarks.HasRoom(one) {
			b.landmarks.Doubt(one)
		}
	}
	return b.seekFrontier(ctx, first)
}

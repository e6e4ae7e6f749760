package store

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/internal/base/ctxtime"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

// longestRest is between two walks. A full store with many files would otherwise do nothing else.
const longestRest = 10 * time.Second

// A pass brings over one peer's files and deletions. The passes over both peers share the work: each
// takes the next file that the other hasn't, so a slow link doesn't set the pace of a fast one.
type pass struct {
	*node
	peer       *link
	transfers  transfers
	incomplete atomic.Bool // this walk has set a file aside

	mu   sync.Mutex
	left map[string]bool // to the other pass, which may yet fail
}

func newPass(n *node, peer *link) *pass {
	return &pass{node: n, peer: peer, transfers: newTransfers(storage.MaxFile), left: map[string]bool{}}
}

// run gives up only when the node stops. A file that it can't take holds up nothing else, least of all
// the deletions that would make room for it: it goes through the peer's list again.
func (p *pass) run() bool {
	for range passRetries.Tries(p.ctx) {
		began := time.Now()
		p.incomplete.Store(false)
		if p.walk() && !p.incomplete.Load() {
			return p.disk.Sync() == nil
		}
		ctxtime.Sleep(p.ctx, min(time.Since(began), longestRest))
	}
	return false
}

func (p *pass) walk() bool {
	clear(p.left)
	q := query{table: disk.Files, limit: pageRows}
	for more := true; more; more = q.from != "" {
		if !p.insist("listing the files of store "+p.peer.name, func() error { return p.takePage(&q) }) {
			return false
		}
		maps.DeleteFunc(p.left, func(key string, _ bool) bool { return !p.lacks(key) })
	}
	for key := range p.left {
		p.fetch(key)
	}
	return true
}

// takePage moves q on if it succeeds.
func (p *pass) takePage(q *query) error {
	reply, err := ask(p.ctx, p.calls, p.peer.name, &request{op: opScan, query: *q})
	if err != nil {
		return err
	}
	page, err := decodePage(reply)
	if err != nil {
		return err
	}
	var fetches errgroup.Group
	place := p.heads.table.place.Load()
	for _, row := range page.rows {
		theirs, err := disk.DecodeFileInfo(row.value)
		switch {
		case err != nil:
			return errors.Join(err, fetches.Wait())
		case place.gone(disk.Files.Name(row.key)):
		case theirs.DeletedAt != 0:
			p.disk.DeleteFile(row.key, theirs.DeletedAt)
		case p.lacks(row.key):
			p.transfers.start(p.ctx, &fetches, theirs.Size, func() error {
				p.take(row.key)
				return nil
			})
		}
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	q.from = page.next
	return nil
}

func (p *pass) take(key string) {
	if !p.lacks(key) { // it came during the wait for memory
		return
	}
	if _, taken := p.files.taking.LoadOrStore(key, nil); !taken {
		defer p.files.taking.Delete(key)
		p.fetch(key)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left[key] = true
}

func (p *pass) fetch(key string) {
	if room, _ := p.disk.Room(); !room {
		p.incomplete.Store(true)
	} else if err := p.files.fetch(p.ctx, key, p.peer.index); err != nil {
		p.incomplete.Store(true)
		p.Logger.Debug("copying a peer's file", "file", key, "error", err)
	}
}

func (p *pass) lacks(key string) bool {
	_, err := p.disk.Stat(key)
	return errors.Is(err, storage.ErrNoFile)
}

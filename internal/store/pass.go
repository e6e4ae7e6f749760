package store

import (
	"context"
	"errors"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"paddock/internal/storage"
	"paddock/internal/store/disk"
)

// A pass brings over one peer's files and deletions. The passes over both peers share the work: each
// takes the next file that the other hasn't, so a slow link doesn't set the pace of a fast one.
type pass struct {
	*node
	peer      *link
	transfers transfers

	mu   sync.Mutex
	left map[string]bool // to the other pass, which may yet fail
}

func newPass(n *node, peer *link) *pass {
	return &pass{node: n, peer: peer, transfers: newTransfers(storage.MaxFile), left: map[string]bool{}}
}

// run gives up only when the node stops.
func (p *pass) run() bool {
	q := query{table: disk.Files}
	for more := true; more; more = q.from != "" {
		if !p.insist("copying the files of store "+p.peer.name, func() error { return p.takePage(&q) }) {
			return false
		}
		maps.DeleteFunc(p.left, func(key string, _ bool) bool { return !p.lacks(key) })
	}
	for key := range p.left {
		if !p.insist("copying the files of store "+p.peer.name, func() error { return p.files.fetch(p.ctx, key, p.peer.index) }) {
			return false
		}
	}
	return p.disk.Sync() == nil
}

// takePage moves q on if it succeeds.
func (p *pass) takePage(q *query) error {
	q.limit = pageRows
	if room, _ := p.disk.Room(); !room {
		q.limit = 1 // no use in fetching many files only to drop them
	}
	reply, err := ask(p.ctx, p.calls, p.peer.name, &request{op: opScan, query: *q})
	if err != nil {
		return err
	}
	page, err := decodePage(reply)
	if err != nil {
		return err
	}
	fetches, ctx := errgroup.WithContext(p.ctx)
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
			p.transfers.start(ctx, fetches, theirs.Size, func() error { return p.take(ctx, row.key) })
		}
	}
	if err := fetches.Wait(); err != nil {
		return err
	}
	q.from = page.next
	return nil
}

func (p *pass) take(ctx context.Context, key string) error {
	if !p.lacks(key) { // it came during the wait for memory
		return nil
	}
	if _, taken := p.files.taking.LoadOrStore(key, nil); !taken {
		defer p.files.taking.Delete(key)
		return p.files.fetch(ctx, key, p.peer.index)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left[key] = true
	return nil
}

func (p *pass) lacks(key string) bool {
	_, err := p.disk.Stat(key)
	return errors.Is(err, storage.ErrNoFile)
}

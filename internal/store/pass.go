package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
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

// A pass brings over what one peer lists: all its files and deletions, or the heads, files and deletions in a span of its log.
// The passes over both peers share the work: each takes the next file that the other hasn't, so a slow link doesn't set the pace of a fast one.
type pass struct {
	*node
	peer       *link
	list       query
	ahead      disk.Position // how far [pass.lookAhead] has come in the peer's log, if that is to be read
	transfers  transfers
	incomplete atomic.Bool // this walk has set something aside

	mu   sync.Mutex
	left map[string]bool // to the other pass, which may yet fail
}

func newPass(n *node, peer *link, list query, ahead disk.Position) *pass {
	return &pass{node: n, peer: peer, list: list, ahead: ahead, transfers: newTransfers(storage.MaxFile), left: map[string]bool{}}
}

// run gives up only when the node stops, or with [storage.ErrUnlisted] if the peer's log lacks the span. A file that it can't take
// holds up nothing else, least of all the deletions that would make room for it: it takes what has come since, and goes through the peer's list again.
func (p *pass) run() error {
	for range passRetries.Tries(p.ctx) {
		began := time.Now()
		p.incomplete.Store(false)
		if err := p.walk(p.list); err != nil || !p.incomplete.Load() {
			return cmp.Or(err, p.disk.Sync())
		}
		rest := min(time.Since(began), longestRest)
		p.lookAhead()
		ctxtime.Sleep(p.ctx, rest)
	}
	return p.ctx.Err()
}

// lookAhead goes once over the peer's log up to its present end. It moves no cursor, so a later pass finds whatever it can't take.
func (p *pass) lookAhead() {
	r := p.peer.report()
	if p.ahead.Start == 0 || r == nil || r.Log == nil || r.Log.Start == 0 || *r.Log == p.ahead {
		return
	}
	_ = p.walk(logSpan(p.ahead, *r.Log)) // if the log has lost the position, the next look starts from its end
	p.ahead = *r.Log
}

func logSpan(from, to disk.Position) query {
	return query{table: disk.Log, from: from.Key(), to: to.Key(), limit: pageRows}
}

func (p *pass) walk(q query) (err error) {
	clear(p.left)
	for more := true; more; more = q.from != "" {
		p.insist("listing the data of store "+p.peer.name, func() error {
			if err = p.takePage(&q); errors.Is(err, storage.ErrUnlisted) {
				return nil
			}
			return err
		})
		if err = cmp.Or(err, p.ctx.Err()); err != nil {
			return err
		}
		maps.DeleteFunc(p.left, func(key string, _ bool) bool { return !p.lacks(key) })
	}
	for key := range p.left {
		p.fetch(key)
	}
	return nil
}

// takePage moves q on if it succeeds.
func (p *pass) takePage(q *query) error {
	got := askPage(p.ctx, p.calls, p.peer.name, opScan, *q)
	err, files := got.err, got.rows
	if err == nil && q.table == disk.Log {
		files, err = p.takeHeads(got.rows)
	}
	if err == nil {
		err = p.takeFiles(files)
	}
	if err == nil {
		q.from = got.next
	}
	return err
}

// takeHeads merges the heads of a page of the log, and returns its files. The map goes first, since a page names a key only at
// its first entry, and the key's slot may have left and returned since.
func (p *pass) takeHeads(rows []row) (files []row, _ error) {
	if i := slices.IndexFunc(rows, func(r row) bool { return r.key == string(disk.Heads)+storage.SlotMapName }); i > 0 {
		rows[0], rows[i] = rows[i], rows[0]
	}
	for _, r := range rows {
		if key, isFile := strings.CutPrefix(r.key, string(disk.Files)); isFile {
			if slices.Contains(p.files.links, p.peer) {
				files = append(files, row{key, r.value})
			}
			continue
		}
		name := strings.TrimPrefix(r.key, string(disk.Heads))
		theirs, err := disk.DecodeState(r.value)
		if err != nil {
			return nil, err
		}
		if !p.heads.takeIn(name, theirs) {
			p.incomplete.Store(true)
		}
	}
	return files, nil
}

func (p *pass) takeFiles(rows []row) error {
	var fetches errgroup.Group
	place := p.currentPlace() // or a file that it finds here could still be forgotten
	for _, row := range rows {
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
	return fetches.Wait()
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

package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"paddock/internal/base/buffer"
	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/store/disk"
	"paddock/internal/store/slots"
)

// Reads that name their parts share calls, since a call costs more than a small read does. That is only a short cut: it is
// tried once, at one store, and whatever it doesn't bring is read in the usual way, which finds out why and has damage repaired.

const (
	// With so many calls under way to a store, further reads wait for company, unless they fill a call.
	readBatchesAtOnce = 1
	readBatchBytes    = 96 << 10
	readBatchReads    = 64
	// maxPassingRead bounds one read, with the gaps between its parts.
	maxPassingRead = 2 << 20
	// A read that takes longer than cachedRead has probably waited for the disk, and so will those behind it.
	cachedRead = 200 * time.Microsecond
)

// A passingRead is one of those in a call of opReadMany. Its reply is a byte that says whether it succeeded, and then its parts.
type passingRead struct {
	key    string
	offset int64
	parts  []storage.Part
	dst    []byte // the client's whole read, or its place in the store's reply
	done   chan bool
}

func (p *passingRead) span() int { return p.parts[len(p.parts)-1].End }

func (p *passingRead) replySize() int {
	size := 1
	for _, part := range p.parts {
		size += part.End - part.Start
	}
	return size
}

// A readBatch is the reads of one call.
type readBatch struct {
	reads []*passingRead
	bytes int // of the reply
}

func (v *readBatch) add(p *passingRead) { v.reads, v.bytes = append(v.reads, p), v.bytes+p.replySize() }

func (v *readBatch) full() bool { return v.bytes >= readBatchBytes || len(v.reads) >= readBatchReads }

func (v *readBatch) encode() []byte {
	b := make([]byte, 0, 64*len(v.reads))
	for _, p := range v.reads {
		b = wire.Len(wire.Int(wire.Bytes(b, p.key), p.offset), len(p.parts))
		for _, part := range p.parts {
			b = wire.Int(wire.Int(b, part.Start), part.End)
		}
	}
	return b
}

func decodeReadBatch(b []byte) (v readBatch, _ error) {
	r := wire.NewReader(b)
	for r.More() {
		p, end := &passingRead{key: r.Text(), offset: r.Int()}, 0
		for range r.Len() {
			part := storage.Part{Start: int(r.Int()), End: int(r.Int())}
			if part.Start < end || part.End <= part.Start || part.End > maxPassingRead {
				return readBatch{}, wire.ErrMalformed
			}
			p.parts, end = append(p.parts, part), part.End
		}
		if len(p.parts) == 0 || v.full() {
			return readBatch{}, wire.ErrMalformed
		}
		v.add(p)
	}
	return v, r.Close()
}

// A readQueue is where reads wait for a call to one store.
type readQueue struct {
	mu       sync.Mutex
	next     readBatch
	underWay int
}

// dispatch returns the read batch that is due, if any, and unlocks the read queue.
func (d *readQueue) dispatch() (v readBatch) {
	defer d.mu.Unlock()
	if d.next.full() || len(d.next.reads) > 0 && d.underWay < readBatchesAtOnce {
		v, d.next = d.next, readBatch{}
		d.underWay++
	}
	return v
}

// readInPassing says whether it has filled the parts of dst.
func (c *Client) readInPassing(name, file string, offset int64, dst []byte, parts []storage.Part) bool {
	m := c.known.Load()
	order := c.stores.order(m.Groups[m.Owner[slots.Of(name)]], name)
	d := c.stores.readQueues.of(order, func() *readQueue { return new(readQueue) })
	p := &passingRead{key: disk.FileKey(name, file), offset: offset, parts: parts, dst: dst, done: make(chan bool, 1)}
	d.mu.Lock()
	d.next.add(p)
	if v := d.dispatch(); v.reads != nil {
		go func() {
			for ; v.reads != nil; v = d.dispatch() {
				c.stores.send(order[0], v)
				d.mu.Lock()
				d.underWay--
			}
		}()
	}
	return <-p.done
}

func (s *stores) send(store string, v readBatch) {
	room := buffer.Get(v.bytes + replyHeader)
	defer buffer.Put(room)
	q := &request{op: opReadMany, data: v.encode(), length: int64(v.bytes), room: *room}
	ctx, cancel := context.WithTimeout(pace.WithRank(context.Background(), pace.Background), q.allowance())
	defer cancel()
	reply, err := ask(ctx, s.peers, store, q)
	if ctx.Err() != nil {
		s.noteFailure(store)
	}
	for _, p := range v.reads {
		if err != nil || len(reply) < p.replySize() {
			p.done <- false
			continue
		}
		succeeded := reply[0] == 1
		reply = reply[1:]
		for _, part := range p.parts {
			reply = reply[copy(p.dst[part.Start:part.End], reply):]
		}
		p.done <- succeeded
	}
}

// readMany serves a read batch. Its reads run in turn, but each that is slow has two more begin beside it.
func (n *node) readMany(q *request) ([]byte, error) {
	v, err := decodeReadBatch(q.data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	q.borrowed = buffer.Get(v.bytes)
	rest := *q.borrowed
	for _, p := range v.reads {
		p.dst, rest = rest[:p.replySize()], rest[p.replySize():]
	}
	var begun atomic.Int64
	var helpers sync.WaitGroup
	var work func()
	work = func() {
		for i := int(begun.Add(1)); i <= len(v.reads); i = int(begun.Add(1)) {
			began := time.Now()
			if n.readParts(v.reads[i-1]); time.Since(began) > cachedRead && i < len(v.reads) {
				helpers.Go(work)
				helpers.Go(work)
			}
		}
	}
	work()
	helpers.Wait()
	return *q.borrowed, nil
}

func (n *node) readParts(p *passingRead) {
	if n.disk.ViewFile(p.key, p.offset, int64(p.span()), func(data []byte) {
		p.dst[0] = 1
		rest := p.dst[1:]
		for _, part := range p.parts {
			rest = rest[copy(rest, data[part.Start:part.End]):]
		}
	}) != nil {
		clear(p.dst)
	}
}

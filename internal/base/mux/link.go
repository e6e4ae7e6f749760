// Package mux carries many pipelines at once over one connection, from the Go client to a worker.
//
// Over HTTP, each request costs the worker a read, a write and its headers. Here all that are ready
// share one read or write. docs/reference/api.md has the frames.
//
// A call has a slot, which its client chooses. The slot is in use from the call's request until the
// end of its answer, even if it was cancelled. That bounds what either side holds for the other.
package mux

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"
)

const (
	// Path is where a client asks to upgrade a connection.
	Path = "/v1/mux"
	// Protocol is what it asks for, with the version.
	Protocol = "paddock-mux/1"

	maxSlots   = 1024
	headerSize = 5
	maxPayload = 32 << 10
	// roomyQueue is how much may wait to be written before a worker stops adding to it.
	roomyQueue = 256 << 10
)

// Offered says whether a client's Upgrade header lists [Protocol]. Clients and proxies are outside the cluster's level,
// so one that speaks a later version offers both, and the worker's answer names the one to use.
func Offered(header string) bool {
	for offer := range strings.SplitSeq(header, ",") {
		if strings.TrimSpace(offer) == Protocol {
			return true
		}
	}
	return false
}

type kind byte

const (
	kindRequest kind = iota + 1
	kindCancel
	kindPart    // of an answer, with more to come
	kindAnswer  // a whole answer, or its last part
	kindRetire  // the worker wants no more requests here
	kindUrgent  // a request that begins with its patience
	kindRunning // for how long the slot's SQL has run
)

var errProtocol = errors.New("the other side broke the rules of " + Protocol)

type frame struct {
	kind    kind
	slot    int
	payload []byte // valid until the next read
}

// A link is one end of a connection.
type link struct {
	socket io.ReadWriteCloser
	in     *bufio.Reader
	writer sync.WaitGroup

	mu    sync.Mutex
	queue []byte    // whole frames
	due   sync.Cond // the queue has some, or the link is closed
	taken sync.Cond // the queue is empty, or the link is closed
	cause error     // why it is closed
}

func (l *link) open(socket io.ReadWriteCloser) {
	l.socket, l.in = socket, bufio.NewReaderSize(socket, 2*maxPayload)
	l.due.L, l.taken.L = &l.mu, &l.mu
	l.writer.Go(l.write)
}

// read takes nothing from the stream if it fails, so it may be called again after a timeout.
func (l *link) read() (frame, error) {
	b, err := l.in.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	size, slot := int(binary.LittleEndian.Uint16(b[1:])), int(binary.LittleEndian.Uint16(b[3:]))
	if size > maxPayload || slot >= maxSlots {
		return frame{}, errProtocol
	}
	if b, err = l.in.Peek(headerSize + size); err != nil {
		return frame{}, err
	}
	_, err = l.in.Discard(len(b))
	return frame{kind(b[0]), slot, b[headerSize:]}, err
}

// send queues a frame whose payload is head and then body. The caller holds mu.
func (l *link) send(k kind, slot int, head, body []byte) {
	if l.cause != nil {
		return
	}
	l.queue = binary.LittleEndian.AppendUint16(append(l.queue, byte(k)), uint16(len(head)+len(body)))
	l.queue = binary.LittleEndian.AppendUint16(l.queue, uint16(slot))
	l.queue = append(append(l.queue, head...), body...)
	l.due.Signal()
}

// awaitRoom returns once the queue is short. The caller holds mu, which is released meanwhile.
func (l *link) awaitRoom() {
	for len(l.queue) > roomyQueue {
		l.taken.Wait()
	}
}

func (l *link) write() {
	var batch []byte
	for l.awaitFrames() {
		runtime.Gosched() // so that whoever is runnable joins the batch
		l.mu.Lock()
		batch, l.queue = l.queue, batch[:0]
		l.taken.Broadcast()
		l.mu.Unlock()
		if _, err := l.socket.Write(batch); err != nil {
			l.close(err)
		}
		if cap(batch) > 2*roomyQueue {
			batch = nil
		}
	}
}

func (l *link) awaitFrames() (open bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) == 0 && l.cause == nil {
		l.due.Wait()
	}
	return l.cause == nil
}

// close drops what is queued, and makes reads fail. Only the first cause counts.
func (l *link) close(cause error) {
	l.mu.Lock()
	first := l.cause == nil
	if first {
		l.cause, l.queue = cause, nil
	}
	l.due.Signal()
	l.taken.Broadcast()
	l.mu.Unlock()
	if first {
		_ = l.socket.Close()
	}
}

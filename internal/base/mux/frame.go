// Package mux carries many pipelines at once over one connection, from a proxy or the Go client to a worker.
//
// Over HTTP, each request costs the worker a read, a write and its headers. Here all that are ready
// share one read or write. docs/internals/client-protocol.md has the frames.
//
// A call has a slot, which its client chooses. The slot is in use from the call's request until the
// end of its answer, even if it was cancelled. That bounds what either side holds for the other.
package mux

import (
	"encoding/binary"
	"errors"
	"strings"

	"paddock/internal/base/duplex"
)

const (
	// Path is where a client asks to upgrade a connection.
	Path = "/v1/mux"
	// Protocol is the latest version.
	Protocol = "paddock-mux/3"
	// untimed is the version that release 0.5 speaks, and untagged that of 0.3. Each lacks one more of a request's flags.
	untimed, untagged = "paddock-mux/2", "paddock-mux/1"
	// Offers is what a client asks for.
	Offers = Protocol + ", " + untimed

	// HeaderProxy has a proxy's own token in the request for an upgrade. In the response it is [Trusted], or says why not.
	HeaderProxy = "Paddock-Proxy"
	// Trusted means that the connection takes questions, and that each of its answers has a [LeaseInfo].
	Trusted = "trusted"

	maxSlots   = 1024
	headerSize = 5
	maxPayload = 32 << 10
)

// Choose returns the latest version that a client's Upgrade header lists, or "". Clients and proxies are outside the cluster's level,
// so one that speaks a later version offers both, and the worker's answer names the one to use.
func Choose(header string) (version string) {
	for offer := range strings.SplitSeq(header, ",") {
		if offer = strings.TrimSpace(offer); offer == Protocol || offer == untimed || offer == untagged {
			version = max(version, offer)
		}
	}
	return version
}

type kind byte

const (
	kindRequest kind = iota + 1
	kindCancel
	kindPart     // of an answer, with more to come
	kindAnswer   // a whole answer, or its last part
	kindRetire   // the worker wants no more requests here
	kindUrgent   // a request that begins with its patience
	kindRunning  // for how long the slot's SQL has run
	kindBeside   // a request that begins with the replica that its proxy has asked about, and then its patience
	kindQuestion // whether a replica is open
	kindVerdict  // on the oldest question that has none

	tagged  kind = 0x80 // is added to the kind of a request that has its tag before all else
	timed   kind = 0x40 // and to that of one whose caller's clock comes next
	borrows kind = 0x20 // stands for the header Paddock-Borrow. The answer then has the standbys' URLs after the writer's
	named   kind = 0x10 // the request's user follows its caller's clock

	allFlags = tagged | timed | borrows | named
)

var errProtocol = errors.New("the other side broke the rules of " + Protocol)

type frame struct {
	kind    kind
	flags   kind
	slot    int
	payload []byte // valid until the next read
}

// eachFrame passes on the whole frames at the front of in, until take returns an error. It returns how many bytes it has used.
func eachFrame(in []byte, take func(frame) error) (used int, _ error) {
	for b := in; len(b) >= headerSize; b = in[used:] {
		size, slot := int(binary.LittleEndian.Uint16(b[1:])), int(binary.LittleEndian.Uint16(b[3:]))
		if size > maxPayload || slot >= maxSlots {
			return used, errProtocol
		}
		if len(b) < headerSize+size {
			break
		}
		if err := take(frame{kind(b[0]) &^ allFlags, kind(b[0]) & allFlags, slot, b[headerSize : headerSize+size]}); err != nil {
			return used, err
		}
		used += headerSize + size
	}
	return used, nil
}

func header(k kind, slot, size int) [headerSize]byte {
	return [...]byte{byte(k), byte(size), byte(size >> 8), byte(slot), byte(slot >> 8)}
}

// send sends a frame whose payload is head and then body.
func send(conn *duplex.Conn, k kind, slot int, head, body []byte) {
	queue(conn, k, slot, head, body)
	conn.Flush()
}

// queue is send for a caller that will flush the connection.
func queue(conn *duplex.Conn, k kind, slot int, head, body []byte) {
	h := header(k, slot, len(head)+len(body))
	conn.Queue(h[:], head, body)
}

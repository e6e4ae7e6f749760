package peer

import (
	"encoding/binary"
	"fmt"

	"paddock/internal/base/wire"
)

const (
	// MaxMessage is the largest one-way message, in bytes. Stores send each other the largest head in one, behind a page of others.
	MaxMessage = 20 << 20
	// MaxBody is the largest body of a call.
	MaxBody = 256 << 20
	// MaxReply is the largest reply that [Transport.Call] collects. No tenant's memory holds a larger answer.
	MaxReply = 2 << 30

	// A call with a larger body takes the bulk lane.
	bulkBody = 256 << 10
	// A larger reply travels as chunks.
	chunkSize = 128 << 10
)

type frameType byte

const (
	frameMessage frameType = iota
	frameCall
	frameCancel     // the caller has gone
	frameCredit     // the caller has read this many bytes of the reply
	frameChunk      // a part of a reply
	frameReply      // the last part
	frameError      // the handler's error
	frameReject     // no handler ran, and why
	frameAlive      // the sender has been reading: a probe, or a large transfer
	frameRetire     // the connection is idle: start nothing new on it
	frameSuperseded // the sender has met a later process of the receiver's name
	framePing       // the sender's time, to be echoed with the next write
	frameProbe      // the same, at once
	frameEcho       // a ping's time, and how long the sender kept it
	frameVitals     // the sender's latest
	frameBody       // the size of a large call's body, whose parts follow; 0 takes it back
	framePart
	frameLargeCall // a call of the body that has come in parts
	frameLevel     // the cluster's
	frameRewound   // the sender has known the receiver's process older than it is

	frameTypeCount
)

// A header precedes every payload. Each end numbers its own calls.
type header struct {
	size int
	typ  frameType
	kind Kind
	call uint32
}

const headerSize = 10

func appendFrame(b []byte, h header, parts [][]byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(totalSize(parts)))
	b = binary.LittleEndian.AppendUint32(append(b, byte(h.typ), byte(h.kind)), h.call)
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// parseHeader decodes the first headerSize bytes of b.
func parseHeader(b []byte) (header, error) {
	h := header{int(binary.LittleEndian.Uint32(b)), frameType(b[4]), Kind(b[5]), binary.LittleEndian.Uint32(b[6:])}
	if h.typ >= frameTypeCount || h.size > MaxBody || (h.typ == frameCredit || h.typ == frameBody) && h.size != 4 {
		return h, fmt.Errorf("%w: a peer's frame has type %d and %d bytes", wire.ErrMalformed, h.typ, h.size)
	}
	return h, nil
}

func totalSize(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

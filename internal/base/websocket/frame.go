package websocket

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"

	"paddock/internal/base/buffer"
)

// The frames are those of RFC 6455, with no extension.

type opcode byte

const (
	opMore   opcode = 0
	opText   opcode = 1
	opBinary opcode = 2
	opClose  opcode = 8
	opPing   opcode = 9
	opPong   opcode = 10

	finalBit, maskBit = 0x80, 0x80
	maxControl        = 125
	maxHeader         = 10 // of a frame with no mask
)

// A closure is why a socket is closed.
type closure struct {
	code   uint16
	reason string
}

// The codes of closures.
const (
	codeNormal     = 1000
	codeGoingAway  = 1001
	codeViolation  = 1002
	codeBinary     = 1003
	codeBadMessage = 1007
	codePolicy     = 1008
	codeTooLarge   = 1009
	codeFailure    = 1011
	codeTryLater   = 1013
)

func closing(code uint16, format string, args ...any) *closure {
	return &closure{code, fmt.Sprintf(format, args...)}
}

func (c *closure) payload() []byte {
	reason := strings.ToValidUTF8(c.reason[:min(len(c.reason), maxControl-2)], "")
	return append(binary.BigEndian.AppendUint16(nil, c.code), reason...)
}

func appendHeader(b []byte, op opcode, final bool, size int) []byte {
	first := byte(op)
	if final {
		first |= finalBit
	}
	switch {
	case size <= maxControl:
		return append(b, first, byte(size))
	case size < 1<<16:
		return binary.BigEndian.AppendUint16(append(b, first, 126), uint16(size))
	}
	return binary.BigEndian.AppendUint64(append(b, first, 127), uint64(size))
}

// A header is that of a client's frame.
type header struct {
	op    opcode // with the reserved bits
	final bool
	size  uint64
	mask  uint32 // for the next byte first, in the lowest bits
}

// readHeader returns a length of 0 if there is no whole one yet.
func readHeader(in []byte) (h header, length int, _ *closure) {
	if len(in) < 2 {
		return h, 0, nil
	}
	h = header{op: opcode(in[0] &^ finalBit), final: in[0]&finalBit != 0, size: uint64(in[1] &^ maskBit)}
	switch {
	case in[1]&maskBit == 0:
		return h, 0, closing(codeViolation, "a client's frames must be masked")
	case h.op == opBinary:
		return h, 0, closing(codeBinary, "messages must be JSON, in text frames")
	case h.op > opText && h.op < opClose, h.op > opPong:
		return h, 0, closing(codeViolation, "a frame has an unknown opcode, or a reserved bit")
	case h.op >= opClose && (!h.final || h.size > maxControl):
		return h, 0, closing(codeViolation, "a control frame must be whole, with at most %d bytes", maxControl)
	}
	extra := [...]int{0, 2, 8}[max(h.size, maxControl)-maxControl]
	if length = 2 + extra + 4; len(in) < length {
		return h, 0, nil
	}
	if extra > 0 {
		var size [8]byte
		copy(size[8-extra:], in[2:])
		h.size = binary.BigEndian.Uint64(size[:])
	}
	h.mask = binary.LittleEndian.Uint32(in[length-4:])
	return h, length, nil
}

// unmask takes the next bytes of the frame's payload.
func (h *header) unmask(b []byte) {
	h.size -= uint64(len(b))
	for wide := uint64(h.mask)<<32 | uint64(h.mask); len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, binary.LittleEndian.Uint64(b)^wide)
	}
	for i := range b {
		b[i] ^= byte(h.mask)
		h.mask = bits.RotateLeft32(h.mask, -8)
	}
}

// An assembler puts a client's messages together from whatever arrives.
type assembler struct {
	frame   header // of a message; its size is what is still to come
	begun   bool
	partial []byte
}

// next takes up to one frame from the front of in, whose bytes it changes. If that ends a message or is a control frame, it returns
// that. Otherwise op is opMore. It uses nothing if it needs more bytes.
func (a *assembler) next(in []byte, limit int) (used int, op opcode, payload []byte, bad *closure) {
	if a.frame.size == 0 {
		var h header
		switch h, used, bad = readHeader(in); {
		case used == 0, h.op >= opClose && len(in) < used+int(h.size):
			return 0, opMore, nil, bad
		case h.op >= opClose:
			payload = in[used:][:h.size]
			h.unmask(payload)
			return used + len(payload), h.op, payload, nil
		case a.begun != (h.op == opMore):
			return 0, opMore, nil, closing(codeViolation, "the frames of a message are out of order")
		case h.size > uint64(limit-len(a.partial)):
			return 0, opMore, nil, closing(codeTooLarge, "a message has over %d bytes", limit)
		}
		a.frame, a.begun = h, true
	}
	payload = in[used:][:min(len(in)-used, int(a.frame.size))]
	a.frame.unmask(payload)
	used += len(payload)
	if a.frame.size > 0 || !a.frame.final {
		a.partial = buffer.Append(a.partial, payload)
		return used, opMore, nil, nil
	}
	if len(a.partial) > 0 {
		payload = buffer.Append(a.partial, payload)
	}
	*a = assembler{}
	return used, opText, payload, nil
}

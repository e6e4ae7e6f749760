package websocket

import (
	"strconv"
	"time"

	"paddock/api"
	"paddock/internal/base/hrana"
	"paddock/internal/base/trace"
)

// An outlet keeps a socket's messages apart. A long one leaves in fragments, between which no other may come.
type outlet struct {
	taken  bool   // by a long answer
	behind []byte // the frames that wait for its end

	receipts     []byte // frames that come before any other
	receiptTimer *time.Timer
}

// Receipts wait for so long, or until they have so many bytes.
const receiptWait, maxReceipts = 5 * time.Millisecond, 512

// send queues a whole message.
func (s *socket) send(message []byte) { s.sendBoth(message, nil) }

func (s *socket) sendBoth(head, rest []byte) {
	switch {
	case s.over:
	case s.withholding:
		s.withheld = appendMessage(s.withheld, head, rest)
	case s.taken:
		s.behind = appendMessage(s.behind, head, rest)
	default:
		s.frame(opText, true, head, rest)
	}
}

func appendMessage(frames, head, rest []byte) []byte {
	return append(append(appendHeader(frames, opText, true, len(head)+len(rest)), head...), rest...)
}

func (s *socket) control(op opcode, payload []byte) { s.frame(op, true, payload, nil) }

func (s *socket) frame(op opcode, final bool, head, rest []byte) {
	if op < opClose {
		s.prompt()
	}
	s.transmit(appendHeader(make([]byte, 0, maxHeader), op, final, len(head)+len(rest)), head, rest)
}

// transmit takes the receipts along.
func (s *socket) transmit(header, head, rest []byte) {
	if !s.over {
		s.spoke = true
		s.conn.Send(s.receipts, header, head, rest)
	}
	if len(s.receipts) > 0 {
		s.receipts = s.receipts[:0]
		s.receiptTimer.Stop()
	}
}

// acknowledge is succeed for a request that stock clients don't wait for. Its response waits to share the next one's packet.
func (s *socket) acknowledge(id int32, t hrana.MessageType) {
	if s.taken || len(s.receipts) > maxReceipts {
		s.succeed(id, t)
		return
	}
	if s.receiptTimer == nil {
		s.receiptTimer = s.after(receiptWait, func() { s.transmit(nil, nil, nil) })
	} else if len(s.receipts) == 0 {
		s.receiptTimer.Reset(receiptWait)
	}
	s.receipts = appendMessage(s.receipts, appendSuccess(make([]byte, 0, headRoom), id, 0, t), []byte("}}"))
}

// takeOutlet waits for the end of any other long answer.
func (s *socket) takeOutlet() {
	for s.taken {
		s.changed.Wait()
	}
	s.taken = true
}

func (s *socket) leaveOutlet() {
	s.transmit(nil, nil, s.behind)
	s.taken, s.behind = false, nil
	s.changed.Broadcast()
}

// headRoom holds a response with no result.
const headRoom = 128

// appendHead appends the beginning of a response, up to where its type goes on with "ok" or "error".
// call is the id of the call whose answer it is a part of, if any.
func appendHead(b []byte, id int32, call trace.ID) []byte {
	b = strconv.AppendInt(append(b, `{"request_id":`...), int64(id), 10)
	if call != 0 {
		b = append(call.Append(append(b, `,"paddock_request_id":"`...)), '"')
	}
	return append(b, `,"type":"response_`...)
}

func appendSuccess(b []byte, id int32, call trace.ID, t hrana.MessageType) []byte {
	return append(append(append(appendHead(b, id, call), `ok","response":{"type":"`...), t.String()...), '"')
}

func (s *socket) succeed(id int32, t hrana.MessageType) {
	s.send(append(appendSuccess(make([]byte, 0, headRoom), id, 0, t), "}}"...))
}

func (s *socket) fail(id int32, call trace.ID, why *api.Error) {
	s.send(append(hrana.AppendRefusal(append(appendHead(nil, id, call), `error","error":`...), string(why.Code), why.Message), '}'))
}

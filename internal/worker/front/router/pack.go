package router

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"paddock/internal/base/call"
	"paddock/internal/base/wire"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/front/router/routing"
)

// A forwarded request and its answer are JSON, and twice the size of all else that its commit sends. So while commits
// wait too long, as on full links, both are packed. That takes a few percent of a request's CPU, so it isn't done otherwise.

// packed is added to the mode of an attempt whose body is packed, and whose answer's body must be. Each then begins with a byte
// that says whether the rest is compressed.
const packed routing.Mode = 0x40

// dictionary has what most bodies do. Both ends must have the same, so a change needs a level.
const dictionary = `SELECT INSERT INTO UPDATE DELETE FROM WHERE ORDER BY LIMIT VALUES (?, ?, ?) RETURNING ` +
	`{"baton":null,"requests":[{"type":"store_sql","sql_id":0,"sql":""},{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE",` +
	`"args":[],"named_args":[],"want_rows":false}},{"condition":{"type":"ok","step":0},"stmt":{"sql_id":0,"args":[{"type":"integer","value":"1"},` +
	`{"type":"float","value":1},{"type":"text","value":""},{"type":"null"}],"named_args":[],"want_rows":true}},{"condition":{"type":"not","cond":` +
	`{"type":"ok","step":1}},"stmt":{"sql":"ROLLBACK"}}]}},{"type":"execute","stmt":{"sql":"COMMIT"}},{"type":"close"}]}` +
	`{"baton":null,"base_url":null,"results":[{"type":"ok","response":{"type":"store_sql"}},{"type":"ok","response":{"type":"batch","result":` +
	`{"step_results":[{"cols":[],"rows":[],"affected_row_count":0,"last_insert_rowid":null,"replication_index":null,"rows_read":0,"rows_written":0,` +
	`"query_duration_ms":0.0},null],"step_errors":[null,null,null]}}},{"type":"ok","response":{"type":"execute","result":{"cols":[{"name":"id",` +
	`"decltype":"INTEGER"},{"name":"name","decltype":"TEXT"}],"rows":[[{"type":"integer","value":"1"}]],"affected_row_count":1,"last_insert_rowid":"1"}}},` +
	`{"type":"ok","response":{"type":"close"}}]}`

var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(admit.SmallBody),
			zstd.WithEncoderDictRaw(1, []byte(dictionary)))
		return e // it fails only for bad options
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*admit.SmallBody), zstd.WithDecoderDictRaw(1, []byte(dictionary)))
		return d
	})
)

func (r *Router) packs(req *call.Request) bool {
	return r.Overloaded != nil && req.Op.Pipeline() && len(req.Body) <= admit.SmallBody && r.Overloaded()
}

// pack returns a message's header with a byte that says whether its body is compressed, and that body.
func pack(header, body []byte) (_, _ []byte) {
	if len(body) > admit.SmallBody {
		return append(header, 0), body
	}
	return append(header, 1), packer().EncodeAll(body, make([]byte, 0, len(body)/2))
}

// unpack takes what follows the header that pack was given.
func unpack(rest []byte) ([]byte, error) {
	switch {
	case len(rest) == 0 || rest[0] > 1:
		return nil, wire.ErrMalformed
	case rest[0] == 0:
		return rest[1:], nil
	}
	return unpacker().DecodeAll(rest[1:], nil)
}

// encodeAttempt returns the two parts of a forwarded message.
func encodeAttempt(a routing.Attempt, req *call.Request) (header, body []byte) {
	header = req.AppendHeader(appendAttempt(make([]byte, 0, headerRoom), a))
	if a.Mode&packed != 0 {
		return pack(header, req.Body)
	}
	return header, req.Body
}

// encodeReply returns the two parts of the reply. The first is appended to b.
func (g *forwardedCall) encodeReply(b []byte, answer call.Answer, err error) (header, body []byte) {
	header = call.AppendReplyHeader(b, answer, err)
	if g.packed && err == nil {
		return pack(header, answer.Body)
	}
	return header, answer.Body
}

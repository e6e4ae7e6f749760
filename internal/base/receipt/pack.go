package receipt

import (
	"fmt"

	"paddock/internal/base/wire"
)

// An answer is packed by putting one byte for each phrase that Hrana's JSON repeats. The bytes are
// control characters, which JSON has no use for. A general compressor spends longer on clearing its
// tables than this takes in all.
//
// Stored answers name phrases by position, so within a format version the list can only grow. Where
// one phrase begins with another, the longer comes first.
var phrases = [...]string{
	2: `{"results":[`,
	`{"type":"ok","response":{"type":"store_sql"}},`,
	`{"type":"ok","response":{"type":"batch","result":{"step_results":[`,
	`{"type":"ok","response":{"type":"execute","result":`,
	`{"type":"ok","response":{"type":"close"}}],"baton":null,"base_url":null}`,
	`{"type":"ok","response":{"type":"`,
	`{"cols":[],"rows":[],"affected_row_count":`,
	`{"type":"integer","value":"`,
	`{"type":"text","value":"`,
	`{"type":"float","value":`,
	`{"type":"null"}`,
	`{"name":"`,
	`,"last_insert_rowid":null}`,
	`,"last_insert_rowid":"`,
	`,"step_errors":[null,null,null`,
	`,null,null`,
	`,"decltype":`,
	`,"affected_row_count":`,
	`,"base_url":null}`,
}

const (
	escape   = 0    // the next byte stands for itself
	lost     = 1    // alone: the answer was too large
	digested = 0x1e // after any txid, and no phrase: the digest of the request's body comes before the answer
	shows    = 0x1f // first of all, and no phrase: a txid comes before the answer. See [Receipt.Showing]
	control  = 0x20 // bytes from here on stand for themselves
)

// starts lists, for each byte, the phrases that begin with it.
var starts = func() (starts [256][]byte) {
	for code, phrase := range phrases {
		if phrase != "" {
			starts[phrase[0]] = append(starts[phrase[0]], byte(code))
		}
	}
	return starts
}()

// pack appends the packed answer to b.
func pack(b, answer []byte) []byte {
	packed := b
	for len(answer) > 0 {
		code, length := answer[0], 1
		if code < control {
			packed = append(packed, escape)
		}
		for _, c := range starts[code] {
			if p := phrases[c]; len(answer) >= len(p) && answer[len(p)-1] == p[len(p)-1] && string(answer[:len(p)]) == p {
				code, length = c, len(p)
				break
			}
		}
		packed, answer = append(packed, code), answer[length:]
		if len(packed)-len(b) > MaxAnswer {
			return append(b, lost)
		}
	}
	return packed
}

func unpack(packed []byte) (answer []byte, _ error) {
	r := wire.NewReader(packed)
	for r.More() {
		switch code := r.Byte(); {
		case code >= control:
			answer = append(answer, code)
		case code == escape:
			answer = append(answer, r.Byte())
		case code == lost:
			return nil, ErrAnswerLost
		case int(code) < len(phrases):
			answer = append(answer, phrases[code]...)
		default:
			r.Fail(fmt.Errorf("a receipt's answer: %w", wire.ErrMalformed))
		}
	}
	return answer, r.Close()
}

package hrana

import (
	"fmt"

	"paddock/internal/base/txn"
)

// ClientNotes are the [txn.Notes] of a client that keeps them itself, so that they end with its process and bind no other.
type ClientNotes struct {
	Given  bool
	Own    txn.Switch // or several, as bits: those of this stream
	Others txn.Switch // those of its other streams, open or lost
}

// Append adds them to the fields of a pipeline, if they are given.
func (n ClientNotes) Append(fields []byte) []byte {
	if !n.Given {
		return fields
	}
	return fmt.Appendf(fields, `,"notes":{"own":%d,"others":%d}`, n.Own, n.Others)
}

func (d *decoder) clientNotes() ClientNotes {
	n := ClientNotes{Given: true}
	for name := range d.fields {
		switch string(name) {
		case "own":
			n.Own = txn.Switch(d.int32()) & (txn.KeysOff | txn.LegacyAlter)
		case "others":
			n.Others = txn.Switch(d.int32()) & (txn.KeysOff | txn.LegacyAlter)
		default:
			d.skip()
		}
	}
	return n
}

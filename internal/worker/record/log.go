package record

import (
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
)

// A Log yields a tenant's encoded records after one txid and up to another, in order. The bytes are valid during the call.
type Log func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error

// After returns the log of records that are in memory, the first of which follows the txid base.
func After(base lease.TXID, records [][]byte) Log {
	return func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) (err error) {
		for txid := max(after, base) + 1; txid <= min(upTo, base+lease.TXID(len(records))) && err == nil; txid++ {
			err = fn(txid, records[txid-base-1])
		}
		return err
	}
}

// Records yields the log's records decoded, with the tenant's key or nil.
func (l Log) Records(key *crypt.Key, after, upTo lease.TXID, fn func(lease.TXID, Record) error) error {
	return l.decoded(func(b []byte) (Record, error) { return Decode(b, key) }, after, upTo, fn)
}

// Outlines yields the [Outline] of each.
func (l Log) Outlines(after, upTo lease.TXID, fn func(lease.TXID, Record) error) error {
	return l.decoded(Outline, after, upTo, fn)
}

func (l Log) decoded(decode func([]byte) (Record, error), after, upTo lease.TXID, fn func(lease.TXID, Record) error) error {
	return l(after, upTo, func(txid lease.TXID, b []byte) error {
		r, err := decode(b)
		if err != nil {
			return err
		}
		return fn(txid, r)
	})
}

// Changes returns only the records' changes.
func (l Log) Changes(key *crypt.Key) pages.Log {
	return func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
		return l.Records(key, after, upTo, func(txid lease.TXID, r Record) error { return fn(txid, r.Change) })
	}
}

// ChangeOutlines is [Log.Changes] for a caller that has no key, and replays nothing.
func (l Log) ChangeOutlines(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
	return l.Outlines(after, upTo, func(txid lease.TXID, r Record) error { return fn(txid, r.Change) })
}

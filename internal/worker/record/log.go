package record

import "paddock/internal/base/lease"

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

// Records yields the log's records decoded.
func (l Log) Records(after, upTo lease.TXID, fn func(lease.TXID, Record) error) error {
	return l(after, upTo, func(txid lease.TXID, b []byte) error {
		r, err := Decode(b)
		if err != nil {
			return err
		}
		return fn(txid, r)
	})
}

// Changes yields only their changes. It is a [pages.Log].
func (l Log) Changes(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
	return l.Records(after, upTo, func(txid lease.TXID, r Record) error { return fn(txid, r.Change) })
}

package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
)

// This file says whether one copy of a tenant has all the commits of another. Txids can't, since they are used again after a loss.

// end returns the position of the entry's last record.
func (e entry) end() lease.Pos { return e.at(e.head.TXID + lease.TXID(len(e.Log))) }

// at returns the position in the entry's log that is nearest to a txid.
func (e entry) at(txid lease.TXID) lease.Pos {
	pos := e.head.Checkpoint()
	for i := 0; i < len(e.Log) && pos.TXID < txid; i++ {
		pos = pos.Next(e.Log[i])
	}
	return pos
}

// passes says whether the entry's log goes through a position of a tenant's.
func (e entry) passes(id lease.TenantID, pos lease.Pos) bool {
	return e.head.Tenant == id && e.at(pos.TXID) == pos
}

// covers says whether the entry, with the records that follow it up to end, has every commit of another copy. Of those records only the last is known.
func (e entry) covers(other entry, end lease.Pos) bool {
	pos := other.end()
	return pos == end || pos.TXID == 0 || pos.TXID <= end.TXID && e.passes(other.head.Tenant, pos)
}

var errExpired = errors.New("the history that would tell has expired")

// continues says whether the copy is, whose files read gives, has every commit of was.
func continues(ctx context.Context, is, was entry, read pagefile.ReadFunc) (bool, error) {
	end := was.end()
	if is.head.Tenant != was.head.Tenant || is.head.TXID <= end.TXID {
		return is.passes(was.head.Tenant, end), nil
	}
	h, err := is.history(read)
	if err != nil {
		return false, err
	}
	for i, logged := range slices.Backward(was.Log) {
		if change := changeOf(logged); len(change) > 0 {
			return hasChange(ctx, h, was.head.TXID+lease.TXID(i)+1, change)
		}
	}
	last := was.manifest().Latest
	link, found, err := h.Checkpoint(ctx, last.Number)
	if err == nil && (!found || link.Number != last.Number) {
		err = errExpired
	}
	return err == nil && link.Catalog == last.Catalog, err
}

// hasChange looks in a history for a change, which has its time and the checksum of the whole database. An encrypted one shows only the time.
func hasChange(ctx context.Context, h replay.History, txid lease.TXID, change []byte) (has bool, _ error) {
	if txid <= h.Oldest.TXID {
		return false, errExpired
	}
	err := h.Log(ctx)(txid-1, txid, func(_ lease.TXID, stored []byte) error {
		has = bytes.Equal(stored, change) || h.Encrypted() && bytes.Equal(stored, pages.AppendOutline(nil, change))
		return nil
	})
	return has, err
}

// drops says whether commits or tags would go out of reach if the copy is, which may be none, took the place of was. In doubt they would.
func (a *auditor) drops(ctx context.Context, is, was entry) bool {
	if was.Name == "" {
		return false
	}
	continued, _ := continues(ctx, is, was, is.reader(a.place, newSmallFiles()))
	return !continued || a.dropsTags(ctx, is, was)
}

package commits

import (
	"encoding/hex"
	"fmt"

	"paddock/api"
	"paddock/internal/base/lease"
)

// A Position is a point in one tenant's history. Txids are used again after a cluster is restored or a loss accepted, so it also has
// the checksum of the content, which the log holds for every commit. The log's own hash covers receipts, which history doesn't keep.
type Position struct {
	ID   lease.TenantID
	TXID lease.TXID
	Sum  uint64

	// Two histories may come to the same content. So these are the txid and the Unix microsecond of the last commit
	// that was read. They are 0 for a reader that has had only the content.
	commit lease.TXID
	made   uint64
}

// String returns the position as a cursor. Applications store those, so the form must stay readable.
func (p Position) String() string {
	return fmt.Sprintf("%d-%s-%016x-%d-%016x", p.TXID, p.ID, p.Sum, p.commit, p.made)
}

// ParsePosition reads what [Position.String] wrote.
func ParsePosition(cursor string) (p Position, ok bool) {
	var id string
	if _, err := fmt.Sscanf(cursor, "%d-%32s-%x-%d-%x", &p.TXID, &id, &p.Sum, &p.commit, &p.made); err != nil || len(id) != 2*len(p.ID) {
		return p, false
	}
	_, err := hex.Decode(p.ID[:], []byte(id))
	return p, err == nil && p.commit <= p.TXID && p.String() == cursor
}

// startAfresh says why a position leads nowhere.
func startAfresh(format string, args ...any) error {
	return api.Errorf(api.StartAfresh, "%s: drop what you have of the tenant, and start from a snapshot", fmt.Sprintf(format, args...))
}

var errNamesake = startAfresh("that tenant was deleted, and another has its name")

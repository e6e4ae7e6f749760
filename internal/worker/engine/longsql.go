package engine

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/sqltext"
)

// longSQL remembers which requests' SQL ran long the last time, for any tenant. Such a request waits
// for a core before it starts. Otherwise, when hundreds of tenants send the same report at once, their
// first quanta and new connections add up to a long wait for everyone else.
type longSQL struct {
	sums  [256]atomic.Uint64
	until atomic.Int64 // on the engine's clock; after that no request pays for a look
}

const (
	longSQLLife = 10 * time.Second
	maskedBytes = 1 << 10 // of each statement, which tell it from others
)

func (l *longSQL) place(sum uint64) *atomic.Uint64 { return &l.sums[sum%uint64(len(l.sums))] }

func (l *longSQL) add(sum uint64, now time.Duration) {
	l.place(sum).Store(sum)
	l.until.Store(int64(now + longSQLLife))
}

func (l *longSQL) any(now time.Duration) bool { return int64(now) < l.until.Load() }
func (l *longSQL) has(sum uint64) bool        { return sum != 0 && l.place(sum).Load() == sum }
func (l *longSQL) remove(sum uint64)          { l.place(sum).CompareAndSwap(sum, 0) }

// sumSQL hashes requests' statements, without their arguments or literals, so that no tenant can test a guess at
// another's.
func sumSQL(requests []sqlcall.Request) (sum uint64) {
	var room [maskedBytes]byte
	var last, masked []byte
	add := func(sql []byte) uint64 {
		if !bytes.Equal(sql, last) { // a feed repeats one statement
			last, masked = sql, sqltext.AppendMasked(room[:0], sql, maskedBytes)
		}
		return xxh3.HashSeed(masked, sum)
	}
	for i := range requests {
		req := &requests[i]
		if req.Type != sqlcall.StoreSQL { // whose text counts where it is used
			sum = add(req.SQL.Text)
		}
		for j := range req.Steps {
			sum = add(req.Steps[j].SQL.Text)
		}
	}
	return sum
}

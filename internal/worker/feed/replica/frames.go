// Package replica has the messages of the two protocols by which embedded replicas sync: libSQL's numbered frames, and Turso's pulls.
package replica

import (
	"cmp"
	"encoding/binary"
	"strconv"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/httpconn"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages/sqlitefile"
)

// PageSize is the only one that either client takes.
const PageSize = 4096

// A frame is a header and a page.
const (
	frameHeader = 24
	FrameSize   = frameHeader + PageSize
)

// ErrPush answers a replica that sends frames of its own.
var ErrPush = api.Errorf(api.Forbidden, "Paddock takes no writes that were made offline, since their pages would overwrite what others "+
	"have committed meanwhile. Open the replica without `offline`, so that it sends its SQL to the tenant")

// A Generation stands for one of a tenant's checkpoints. Its frames are the pages of each later commit, in order.
type Generation uint32

// NoGeneration is what a replica is told if its tenant can't be reached.
const NoGeneration Generation = httpconn.NoGeneration

// FirstGeneration returns that of a tenant's creation. A replica stores only a [Frame], so this is
// all that tells it from a replica of another tenant, or of commits that were lost in an earlier era.
func FirstGeneration(tenant lease.TenantID, era string) Generation {
	return NoGeneration + 1 + Generation(xxh3.Hash(append(tenant[:], era...))%(3<<30))
}

// A Frame is a place in a tenant's history. Those of a generation count from 1, so 0 is its start.
type Frame struct {
	Generation Generation
	Number     uint64
}

// ParseFrame returns the frame before the first that a path asks for.
func ParseFrame(generation, from string) (Frame, error) {
	g, err := strconv.ParseUint(generation, 10, 32)
	n, other := strconv.ParseUint(from, 10, 32)
	if cmp.Or(err, other) != nil || n == 0 {
		return Frame{}, api.Errorf(api.BadRequest, "a generation and a frame are numbers of 32 bits, and count from 1")
	}
	return Frame{Generation(g), n - 1}, nil
}

// AppendFrame appends the frame of a page, which counts from 1.
func AppendFrame(b []byte, number uint32, page []byte) []byte {
	var header [frameHeader]byte
	binary.BigEndian.PutUint32(header[:], number)
	return append(append(b, header[:]...), page...)
}

// Lock changes a page so that its file takes frames, but no writes by SQL, and returns it. libSQL runs on the replica itself any
// script with a statement that it can't classify, such as ANALYZE. Its writes would never reach the tenant, and would damage the replica.
func Lock(number uint32, page []byte) []byte {
	if number == 1 {
		(*sqlitefile.Header)(page).ForbidWrites()
	}
	return page
}

// Superseded returns the page number for a frame whose page comes again in the same transaction. It is beyond any database's end, so
// SQLite ignores it. With the true one SQLite would write both into one place of its log, and libSQL needs that to have every frame:
// to notice local writes, and to compare the frames that it gets again after a crash.
func Superseded(frame uint64) uint32 { return 1<<31 + uint32(frame%(1<<30)) }

// Commit marks the last of some frames as the end of a transaction, which leaves the database with so many pages.
func Commit(frames []byte, pages uint32) {
	binary.BigEndian.PutUint32(frames[len(frames)-FrameSize+4:], pages)
}

// End answers a replica that has all of its generation, with the status 400.
type End struct {
	Latest Generation `json:"generation"`
}

func (*End) Error() string { return "the generation has no more frames" }

package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
	"paddock/internal/storage"
	"paddock/internal/storage/oldcopy/watermark"
	"paddock/internal/store/disk"
	"paddock/internal/store/quorum"
	"paddock/internal/store/slots"
)

const (
	protocolFormat = 1
	weightedFormat = 2 // of a call about files that has a stay or a map to go by
	maxName        = 120
)

// An op is one kind of call to a store. Any of them may be repeated, at any store of the group.
type op byte

const (
	opHead   op = iota // a quorum.Request
	opPut              // fence, store and pass on a file
	opDelete           // fence, delete and pass on
	opRead
	opScan
	opStatus
	opCopy       // from a peer: store a file
	opErase      // from a peer: delete files
	opFetch      // from another store: a whole file
	opGather     // opScan at a quorum, which this store leads
	opAcceptLoss // the operator's consent (S4)
	opScanBehind // opScan, even of the files of a store that hasn't caught up
	opHandOver   // opFetch for another group: only a store that has caught up says that the file is missing
	opSettled    // from a peer: a page of cold heads that it has settled (S6)
	opReadMany   // a read batch
	opSlots      // from another group: in which slots the store has files or marks
	ops
)

var opNames = [ops]string{
	"head", "put", "delete", "read", "scan", "status", "copy", "erase", "fetch", "gather", "accept_loss", "scan_behind", "hand_over", "settled", "read_many", "slots",
}

type request struct {
	op             op
	rank           pace.Rank      // of its caller, as it arrives
	head           quorum.Request // opHead
	mark           watermark.Mark // that the group must have, if any
	query          query          // for the scans
	name           string         // the rest is for calls about files
	lease          lease.Number
	unhurried      bool         // as in a quorum.Request
	moving         bool         // the change comes from the slot's old group, and passed the fence there
	under          lease.Number `leveltest:"zero"` // for such a change, as in a quorum.Request
	stay           uint16       `leveltest:"zero"` // for any other, likewise
	files          []string     // one, except for opDelete and opErase
	offset, length int64
	data           []byte
	room           []byte  // memory for the reply; it isn't sent
	borrowed       *[]byte // at the store: what goes back to package buffer once the reply is sent
	via            *string // if set, the store to try first, and afterwards the one that answered; it isn't sent
}

// A query asks for one page of a table, within slots whose data the store must have.
type query struct {
	table    disk.Table
	from, to string // to is past the end; empty for no end
	limit    int
	slots    []int
	sealed   bool          // the slots must be sealed, so that the page is final. With no slots: it must be on disk
	under    lease.Number  `leveltest:"zero"` // the store must have a map of this lease, or of a later one (M7)
	atHand   bool          // for files, as in [storage.MayBeIncomplete]
	within   time.Duration // for heads, as in [storage.Query.ChangedWithin]
}

// parts encodes the request without copying its data.
func (q *request) parts(rank pace.Rank) [][]byte {
	b := append(make([]byte, 0, 256), protocolFormat, byte(q.op), byte(rank))
	b = wire.Uint(wire.Uint(wire.Bytes(b, q.mark.Name), q.mark.Version.Lease), q.mark.Version.Seq)
	switch q.op {
	case opHead:
		b = q.head.Append(b)
	case opScan, opGather, opScanBehind:
		b = q.query.append(b)
	case opStatus, opAcceptLoss, opSettled, opReadMany:
	default:
		b = wire.Len(wire.Bool(wire.Bool(wire.Uint(wire.Bytes(b, q.name), q.lease), q.moving), q.unhurried), len(q.files))
		for _, file := range q.files {
			b = wire.Bytes(b, file)
		}
		if b = wire.Int(wire.Int(b, q.offset), q.length); q.under != 0 || q.stay != 0 {
			b[0] = weightedFormat
			b = wire.Uint(wire.Uint(b, q.under), q.stay)
		}
	}
	return [][]byte{b, q.data}
}

func decodeRequest(b []byte) (*request, error) {
	r := wire.NewReader(b)
	format := r.VersionUpTo("a call to a store", weightedFormat)
	q := &request{op: op(r.Byte()), rank: min(pace.Rank(r.Byte()), pace.Open)}
	q.mark = watermark.Mark{Name: r.Text(), Version: lease.Version{Lease: lease.Number(r.Uint()), Seq: r.Uint()}}
	switch q.op {
	case opHead:
		q.head = quorum.ReadRequest(r)
		q.name = q.head.Name
	case opScan, opGather, opScanBehind:
		q.query = readQuery(r)
	case opStatus, opAcceptLoss, opSettled, opReadMany:
		q.data = r.Rest()
	default:
		q.name, q.lease, q.moving, q.unhurried = r.Text(), lease.Number(r.Uint()), r.Bool(), r.Bool()
		for range r.Len() {
			q.files = append(q.files, r.Text())
		}
		if q.offset, q.length = r.Int(), r.Int(); format == weightedFormat {
			q.under, q.stay = lease.Number(r.Uint()), uint16(r.Uint())
		}
		q.data = r.Rest()
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return q, q.check()
}

func (q *request) check() error {
	foreign := func(c rune) bool {
		return (c < 'a' || c > 'z') && (c < '0' || c > '9') && !strings.ContainsRune("-_.", c)
	}
	switch head := q.head.State.Head; {
	case slices.Contains([]op{opScan, opGather, opScanBehind, opStatus, opAcceptLoss, opSettled, opReadMany, opSlots}, q.op):
		return nil
	case q.op >= ops || q.op != opHead && q.op != opDelete && q.op != opErase && len(q.files) != 1:
		return wire.ErrMalformed
	case q.name == "" || len(q.name) > maxName || strings.ContainsFunc(q.name, foreign):
		return fmt.Errorf("name %q is not 1 to %d of a-z, 0-9, '-', '_' and '.'", q.name, maxName)
	case len(head.Manifest)+len(head.Settings) > storage.MaxHead:
		return fmt.Errorf("the head of %s is over the limit of %d bytes", q.name, storage.MaxHead)
	}
	for _, file := range q.files {
		if err := storage.CheckFile(file, len(q.data)); err != nil {
			return err
		}
	}
	return nil
}

// size returns about how many bytes of files the call moves.
func (q *request) size() int64 { return int64(len(q.data)) + q.length }

// key returns the key of the request's one file.
func (q *request) key() string { return disk.FileKey(q.name, q.files[0]) }

func headRequest(q quorum.Request) *request { return &request{op: opHead, name: q.Name, head: q} }

func fileRequest(op op, key string, data []byte) *request {
	name, file := disk.SplitFileKey(key)
	return &request{op: op, name: name, files: []string{file}, data: data}
}

func (q query) append(b []byte) []byte {
	b = wire.Bytes(wire.Bytes(append(b, byte(q.table)), q.from), q.to)
	b = wire.Bool(wire.Int(b, q.within), q.atHand)
	b = wire.Len(wire.Bool(wire.Int(b, q.limit), q.sealed), len(q.slots))
	for _, slot := range q.slots {
		b = wire.Uint(b, uint16(slot))
	}
	if q.under != 0 {
		b = wire.Uint(b, q.under)
	}
	return b
}

func readQuery(r *wire.Reader) query {
	q := query{table: disk.Table(r.Byte()), from: r.Text(), to: r.Text(), within: time.Duration(r.Int()), atHand: r.Bool(), limit: int(r.Int()), sealed: r.Bool()}
	for range r.Len() {
		q.slots = append(q.slots, int(r.Uint()%slots.Count))
	}
	if r.More() {
		q.under = lease.Number(r.Uint())
	}
	if q.limit < 1 || !slices.Contains([]disk.Table{disk.Heads, disk.Due, disk.Files, disk.Leases, disk.Log}, q.table) {
		r.Fail(wire.ErrMalformed)
	}
	return q
}

// A page answers a query. It has every row before next, and next is empty at the end.
type page struct {
	rows []row
	next string
}

type row struct {
	key   string
	value []byte
}

func (p page) encode() []byte {
	b := wire.Bytes(nil, p.next)
	for _, row := range p.rows {
		b = wire.Bytes(wire.Bytes(b, row.key), row.value)
	}
	return b
}

func decodePage(b []byte) (page, error) {
	r := wire.NewReader(b)
	p := page{next: r.Text()}
	for r.More() {
		p.rows = append(p.rows, row{r.Text(), r.Bytes()})
	}
	return p, r.Close()
}

var (
	errUnavailable = errors.New("the store can't answer now")
	errElsewhere   = errors.New("the store's group doesn't serve that slot")
	errInvalid     = errors.New("the store can't take that call")
)

// A reply is a version, an index into replyErrors, and then the result or the error's text.
var replyErrors = []error{
	nil, errUnavailable, storage.ErrStale, errElsewhere, errInvalid, storage.ErrNoFile, disk.ErrDeleted, disk.ErrDamaged,
	storage.ErrWrongStorage, errLacksMark, storage.ErrUnlisted,
	storage.ErrFull, // from level 5
}

func encodeReply(result []byte, err error) [][]byte {
	for code, known := range replyErrors {
		if errors.Is(err, known) {
			if err != nil {
				result = []byte(strings.TrimPrefix(err.Error(), known.Error()))
			}
			return [][]byte{append(level.Pose(nil), protocolFormat, byte(code)), result}
		}
	}
	return encodeReply(nil, fmt.Errorf("%w: %w", errUnavailable, err))
}

func decodeReply(b []byte) ([]byte, error) {
	r := wire.NewReader(level.Unpose(b))
	r.Version("a store's reply", protocolFormat)
	code, rest := int(r.Byte()), r.Rest()
	switch {
	case r.Err() != nil:
		return nil, r.Err()
	case code >= len(replyErrors):
		return nil, wire.ErrMalformed
	case code > 0:
		return nil, fmt.Errorf("%w%s", replyErrors[code], rest)
	}
	return rest, nil
}

package concurrent

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"paddock/internal/base/sqlcall"
	"paddock/internal/base/wire"
	"paddock/internal/worker/engine/sqlite"
)

// maxTranscriptBytes is the size from which a transaction takes the write turn, or can't catch up any more.
const maxTranscriptBytes = 4 << 20

// A Transcript is what a transaction has done on its snapshot, and what its client has seen of that. It is
// enough to run the transaction again on later pages, and to tell whether the client could notice.
type Transcript struct {
	begin   sqlcall.Step
	session sqlite.Session // before that
	entries []*entry
	fresh   map[uint32]int64 // by table, the lowest rowid that SQLite proposed on the snapshot
	bytes   int64
	spent   time.Duration // on its statements
}

// An entry is one statement of a transcript, with all that chance gave it.
type entry struct {
	step   sqlcall.Step
	at     time.Time
	seed   *[32]byte          // of its random bytes; nil if it took none
	rowIDs map[uint32][]int64 // of its new rows, by table
	basis  *basis             // that its rowids were reserved on
	seen   digest             // a hash of its outcome
	wrote  digest             // a hash of the rows that it wrote, if it has a subquery
	spares bool               // no foreign key's action may change a row in it
	quoted bool               // it may have strings in double quotes
	cutOff cutOff
}

// A cutOff is a query's failure that its request caused, and not its data: the answer refused a row, or the time was up.
// Later takes have no answer and another clock, so they are ended at the same row.
type cutOff struct {
	why  *sqlcall.Error // nil if there was none
	rows int64          // that the query had found by then
}

type digest = [sha256.Size]byte

// NewTranscript starts that of a transaction, with its BEGIN and its session before that.
func NewTranscript(begin []byte, session sqlite.Session) *Transcript {
	return &Transcript{begin: sqlcall.Step{SQL: sqlcall.SQL{Text: bytes.Clone(begin), HasText: true}}, session: session, fresh: map[uint32]int64{}, bytes: int64(len(begin))}
}

// Full says whether it has become too large, or would take too long, to run again.
func (t *Transcript) Full(sqlTime time.Duration) bool {
	return t.bytes > maxTranscriptBytes || t.spent > sqlTime
}

// Bytes returns its memory.
func (t *Transcript) Bytes() int64 { return t.bytes }

// Spent returns the time that its statements have taken.
func (t *Transcript) Spent() time.Duration { return t.spent }

// Spend adds to that.
func (t *Transcript) Spend(d time.Duration) { t.spent += d }

// add copies step, whose memory is its request's.
func (t *Transcript) add(step *sqlcall.Step, now time.Time) *entry {
	const overhead = 256
	keep := func(b []byte) []byte {
		t.bytes += int64(len(b))
		return bytes.Clone(b)
	}
	keepArgs := func(args []sqlcall.Arg) []sqlcall.Arg {
		args = slices.Clone(args)
		for i := range args {
			args[i].Name, args[i].Bytes = keep(args[i].Name), keep(args[i].Bytes)
			t.bytes += overhead / 4
		}
		return args
	}
	e := &entry{at: now, step: sqlcall.Step{
		SQL: sqlcall.SQL{Text: keep(step.SQL.Text), HasText: true}, Args: keepArgs(step.Args), NamedArgs: keepArgs(step.NamedArgs), SkipRows: step.SkipRows,
	}}
	t.entries, t.bytes = append(t.entries, e), t.bytes+overhead
	return e
}

// A take is one run of an entry, the first or a later one. It stands between SQLite and the answer, and
// gives the statement the same time, random bytes and rowids in each.
type take struct {
	*entry
	again bool
	rows  sqlite.Rows // of the answer

	stream      *mathrand.ChaCha8
	used        map[uint32]int // of rowIDs, by table
	newRows     int64
	found       int64            // rows of its result
	refusal     error            // of the last of them
	latest      []row            // the last new row of each table that it has numbered rows in
	gaps        int64            // between those rows
	fresh       map[uint32]int64 // the transcript's
	seen, wrote hasher
	scratch     []byte
}

func (t *take) random(p []byte) {
	if t.seed == nil {
		t.seed = new([32]byte)
		_, _ = rand.Read(t.seed[:]) // it never fails
	}
	if t.stream == nil {
		t.stream = mathrand.NewChaCha8(*t.seed)
	}
	_, _ = t.stream.Read(p)
}

// noteRowID keeps the rowid of a new row for later takes, and returns it.
func (t *take) noteRowID(table uint32, id, proposed int64) int64 {
	if lowest, found := t.fresh[table]; !found || proposed < lowest {
		t.fresh[table] = proposed
	}
	if t.rowIDs == nil {
		t.rowIDs = map[uint32][]int64{}
	}
	t.rowIDs[table], t.newRows = append(t.rowIDs[table], id), t.newRows+1
	return id
}

// nextRowID returns what the first take gave the table's next new row, if it came so far. t may be nil.
func (t *take) nextRowID(table uint32) (id int64, found bool) {
	if t == nil || t.used[table] == len(t.rowIDs[table]) {
		return 0, false
	}
	if t.used == nil {
		t.used = map[uint32]int{}
	}
	t.used[table]++
	return t.rowIDs[table][t.used[table]-1], true
}

// noteInsert counts the gaps between a table's new rowids. A client works them all out from the last, so it would notice one.
func (t *take) noteInsert(table uint32, id int64) {
	for i := range t.latest {
		if last := &t.latest[i]; last.table == table {
			if id != last.id+1 {
				t.gaps++
			}
			last.id = id
			return
		}
	}
	if t.again && t.used[table] > 0 || !t.again && len(t.rowIDs[table]) > 0 {
		t.latest = append(t.latest, row{table, id})
	}
}

func (t *take) noteWrite(table uint32, rowID int64, record []byte) {
	t.scratch = wire.Len(wire.Int(wire.Uint(t.scratch[:0], uint64(table)), rowID), len(record))
	t.wrote.add(t.scratch)
	t.wrote.add(record)
}

func (t *take) Begin(columns sqlcall.Columns) {
	t.seen.add([]byte(columns))
	t.rows.Begin(columns)
}

func (t *take) Row(values []sqlcall.Value) error {
	for i := range values {
		v := &values[i]
		t.scratch = wire.Len(wire.Int(append(t.scratch[:0], byte(v.Type)), v.Int), len(v.Bytes))
		t.seen.add(binary.LittleEndian.AppendUint64(t.scratch, math.Float64bits(v.Float)))
		t.seen.add(v.Bytes)
	}
	if t.found++; t.found == t.cutOff.rows {
		return t.cutOff.why
	}
	t.refusal = t.rows.Row(values)
	return t.refusal
}

// noteCutOff follows a first take.
func (t *take) noteCutOff(err error) {
	if own, ok := errors.AsType[*sqlcall.Error](err); ok && (t.refusal != nil || own.Code == "SQL_TIMEOUT") {
		t.cutOff = cutOff{own, t.found}
	}
}

// finish returns the hashes of what the client sees of the statement, and of what a subquery may have decided.
func (t *take) finish(effect sqlcall.Effect, err error, subqueried bool) (seen, wrote digest) {
	t.scratch = wire.Int(wire.Int(t.scratch[:0], effect.Affected), t.gaps)
	if effect.Inserted {
		t.scratch = wire.Int(t.scratch, effect.RowID)
	}
	if own, ok := errors.AsType[*sqlcall.Error](err); ok {
		t.scratch = wire.Bytes(wire.Bytes(t.scratch[:0], own.Code), own.Message)
	}
	t.seen.add(wire.Bool(t.scratch, err != nil))
	if subqueried {
		wrote = t.wrote.sum()
	}
	return t.seen.sum(), wrote
}

// A hasher makes a digest of values that users choose, for which they can find no twin.
type hasher struct{ state hash.Hash }

func (h *hasher) add(b []byte) {
	if h.state == nil {
		h.state = sha256.New()
	}
	h.state.Write(b)
}

func (h *hasher) sum() (d digest) {
	if h.state != nil {
		h.state.Sum(d[:0])
	}
	return d
}

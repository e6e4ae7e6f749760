package feed_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/worker/feed"
	"paddock/internal/worker/feed/replica"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagestest"
	"paddock/internal/worker/pages/sqlitefile"
)

var anyReplica = feed.Caller{Tenant: "acme", Grant: call.Grant{Admin: true}, InForce: func(context.Context) error { return nil }}

func received(d *feed.Download, err error) ([]byte, error) {
	var answer bytes.Buffer
	if err == nil {
		err = d.Send(&answer)
	}
	return answer.Bytes(), err
}

// essence returns what SQLite uses of a database.
func essence(file []byte) []byte {
	if len(file) == 0 {
		file = sqlitefile.Empty()
	}
	file = must(io.ReadAll(sqlitefile.Scrubbed(bytes.NewReader(file), int64(len(file)))))
	(*sqlitefile.Header)(file).EnterWAL()
	return file
}

func (r *rig) essence() []byte { return essence(must(pagestest.Bytes(r.t.Context(), r.tenant.DB))) }

// A device has a replica, and does what the real clients do.
type device struct {
	file     []byte
	frame    replica.Frame
	revision string
	pages    int
	got      func(number uint32, page []byte)
}

func (d *device) put(number uint32, page []byte) {
	if number == 1 {
		(*sqlitefile.Header)(page).EnterWAL() // which takes off libSQL's lock
	}
	d.resize(max(number, uint32(len(d.file)/replica.PageSize)))
	copy(d.file[(number-1)*replica.PageSize:], page)
	if d.pages++; d.got != nil {
		d.got(number, page)
	}
}

func (d *device) resize(pages uint32) {
	size := int(pages) * replica.PageSize
	d.file = append(d.file, make([]byte, max(size-len(d.file), 0))...)[:size]
}

// askFrames makes one of libSQL's calls, and says whether its sync is over.
func (d *device) askFrames(r *rig) (done bool, _ error) {
	ctx := r.t.Context()
	if d.file == nil {
		d.frame.Generation = must(r.feeds.Generation(ctx, anyReplica))
		file, err := received(r.feeds.Export(ctx, anyReplica, d.frame.Generation))
		for page := range slices.Chunk(file, replica.PageSize) {
			d.put(uint32(d.pages+1), page)
		}
		return false, err
	}
	frames, err := received(r.feeds.Frames(ctx, anyReplica, d.frame))
	if end, ok := errors.AsType[*replica.End](err); ok {
		if done = end.Latest <= d.frame.Generation; !done {
			d.frame = replica.Frame{Generation: d.frame.Generation + 1}
		}
		return done, nil
	}
	if err == nil && (len(frames) == 0 || binary.BigEndian.Uint32(frames[len(frames)-replica.FrameSize+4:]) == 0) {
		r.t.Fatal("an answer doesn't end with a commit")
	}
	seen := roaring.New()
	for frame := range slices.Chunk(frames, replica.FrameSize) {
		d.frame.Number++
		if number := binary.BigEndian.Uint32(frame); !seen.CheckedAdd(number) {
			r.t.Fatalf("an answer has page %d twice", number)
		} else if number != replica.Superseded(d.frame.Number) {
			d.put(number, frame[replica.FrameSize-replica.PageSize:])
		}
		if size := binary.BigEndian.Uint32(frame[4:]); size > 0 {
			d.resize(size)
		}
	}
	return false, err
}

func (d *device) askPull(r *rig) (done bool, _ error) {
	return true, d.pull(r, replica.Pull{Has: d.revision})
}

func (d *device) pull(r *rig, pull replica.Pull) error {
	answer, err := received(r.feeds.Pull(r.t.Context(), anyReplica, pull))
	if err != nil {
		return err
	}
	next := func() (number uint64, text []byte) { // the first of each kind
		message, n := protowire.ConsumeBytes(answer)
		answer = answer[n:]
		for range 2 {
			if _, kind, tag := protowire.ConsumeTag(message); kind == protowire.BytesType {
				text, n = protowire.ConsumeBytes(message[tag:])
			} else {
				number, n = protowire.ConsumeVarint(message[tag:])
			}
			message = message[1+n:]
		}
		return number, text
	}
	size, revision := next()
	for len(answer) > 0 {
		id, page := next()
		d.put(uint32(id+1), page)
	}
	d.resize(uint32(size))
	d.revision = string(revision)
	return nil
}

type protocol func(*device, *rig) (done bool, _ error)

var protocols = map[string]protocol{"frames": (*device).askFrames, "pulls": (*device).askPull}

func (ask protocol) sync(d *device, r *rig) (err error) {
	r.t.Helper()
	for done := false; !done && err == nil; {
		done, err = ask(d, r)
	}
	if err == nil && !bytes.Equal(essence(d.file), r.essence()) {
		r.t.Fatalf("at txid %d, a replica differs from the tenant", r.tenant.TXID())
	}
	return err
}

func eachProtocol(t *testing.T, test func(*testing.T, protocol)) {
	t.Parallel()
	for name, ask := range protocols {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, ask) })
	}
}

// storeUnpublished makes a checkpoint that readers see only once r.unpublished is nil again.
func (r *rig) storeUnpublished() {
	if r.unpublished == nil {
		r.unpublished = new(r.tenant.Source().Head)
	}
	r.checkpoint(time.Hour)
}

// These write the same bytes again and again, so that pages come back into use unchanged.
var repetitive = []string{
	`REPLACE INTO u(id, code, pad) VALUES (-@, -@, printf('%.*c', # * 97, 'x'))`,
	`UPDATE u SET pad = printf('%.*c', 4000 + # * @0, 'x') WHERE id = -@`,
	`DELETE FROM u WHERE id = -@`,
	`REPLACE INTO w(v, k, j) VALUES (printf('%.*c', 1500 + #0, 'x'), 'same', @)`,
	`CREATE TABLE same AS ` + series + `SELECT printf('%.900c', 'x') FROM s`, `DROP TABLE same`,
}

func TestAReplicaIsAlwaysTheTenantAtSomeCommitWithNothingInItsFreeSpace(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			r := newRig(t, nil)
			states, exported := map[uint64]lease.TXID{}, map[uint64]bool{}
			note := func() {
				file := r.essence()
				states[xxh3.Hash(file)] = r.tenant.TXID()
				for i := range len(file) / replica.PageSize {
					exported[xxh3.HashSeed(file[i*replica.PageSize:][:replica.PageSize], uint64(i+1))] = true
				}
			}
			note()
			must(0, r.tenant.Write(t.Context(), newFile(t, fmt.Sprintf("PRAGMA auto_vacuum = %d;", []int{0, 0, 1, 2}[seed%4])+schema), 0))
			fresh := device{got: func(number uint32, page []byte) {
				if !exported[xxh3.HashSeed(page, uint64(number))] {
					t.Fatalf("page %d is in no export of the tenant", number)
				}
			}}
			devices := []device{fresh, fresh, fresh, fresh}
			for note(); r.tenant.TXID() < 80; {
				i := []int{0, 0, 0, 1, 1, 1, 2, 3}[random.IntN(8)]
				d, ask := &devices[i], protocols[[]string{"frames", "pulls"}[i%2]]
				switch n := random.IntN(100); {
				case n < 55:
					_ = r.try(strings.Split(draw(random, [][]string{common, repetitive, rare}[n/22]), ";")...)
					note()
				case n < 57:
					must(r.tenant.Record(t.Context()))
				case n < 66 && r.unpublished == nil:
					r.storeUnpublished()
				case n < 66:
					r.unpublished = nil
				case n < 69 && r.unpublished == nil:
					r.restore(lease.TXID(1 + random.Uint64N(uint64(r.tenant.TXID()))))
					note()
				case n < 70:
					*d = fresh
				case n < 75:
					r.feeds = feed.New(r.feeds.Config) // another worker
				case n < 85:
					was := states[xxh3.Hash(essence(d.file))]
					must(ask(d, r))
					if now, known := states[xxh3.Hash(essence(d.file))]; !known || now < was {
						t.Fatalf("a sync that was cut short took a replica from txid %d to %d", was, now)
					}
				default:
					must(0, ask.sync(d, r))
				}
			}
		})
	}
}

func TestAReplicaGetsBytesThatComeBackIntoUseUnchanged(t *testing.T) {
	eachProtocol(t, func(t *testing.T, ask protocol) {
		row := func(length int) string {
			return fmt.Sprintf("REPLACE INTO t VALUES (1, printf('%%.%dc', 'x'))", length)
		}
		for _, steps := range [][]string{
			{row(20000), "DELETE FROM t WHERE id = 1", row(20000)}, // free pages
			{row(3000), row(2000), row(2900)},                      // the end of a chain's last page
		} {
			r, d := newRig(t, nil), &device{}
			r.exec("CREATE TABLE t(id PRIMARY KEY, v) WITHOUT ROWID", steps[0], steps[1])
			r.checkpoint(time.Hour)
			must(0, ask.sync(d, r))
			r.exec(steps[2])
			must(0, ask.sync(d, r))
		}
	})
}

func TestASmallCommitTakesFewPages(t *testing.T) {
	eachProtocol(t, func(t *testing.T, ask protocol) {
		r, d := newRig(t, nil), &device{}
		must(0, ask.sync(d, r)) // while it is empty
		r.exec("CREATE TABLE t(v)", "CREATE TABLE n AS SELECT 0 v", "INSERT INTO t VALUES (randomblob(5000000))")
		must(0, ask.sync(d, r))
		for _, commits := range []int{1, 200} {
			d.pages = 0
			for range commits {
				r.exec("UPDATE n SET v = v + 1")
			}
			if must(0, ask.sync(d, r)); d.pages > 2*commits {
				t.Errorf("%d commits took %d pages", commits, d.pages)
			}
		}
		d.pages = 0
		r.exec("DROP TABLE t")
		if must(0, ask.sync(d, r)); d.pages > 5 {
			t.Errorf("to drop a table took %d pages", d.pages)
		}
	})
}

func TestAReplicaOfLostCommitsMustStartAfresh(t *testing.T) {
	eachProtocol(t, func(t *testing.T, ask protocol) {
		r, d := newRig(t, nil), &device{}
		r.exec("CREATE TABLE t(v)")
		r.checkpoint(time.Hour)
		r.exec("INSERT INTO t VALUES ('lost')")
		must(0, ask.sync(d, r))
		r.loseLog()
		for range 3 { // behind it, level with it, and beyond it
			if err := ask.sync(d, r); api.CodeOf(err) != api.StartAfresh {
				t.Fatalf("at txid %d: %v", r.tenant.TXID(), err)
			}
			r.era = "after the loss"
			r.exec("INSERT INTO t VALUES ('kept')")
		}
	})
}

func TestPastTheRetention(t *testing.T) {
	t.Parallel()
	r, frames, pulls := newRig(t, nil), protocols["frames"], protocols["pulls"]
	expire := func() { time.Sleep(time.Second); r.checkpoint(-time.Hour) }
	var away, idle, puller device
	r.exec("CREATE TABLE t(v)")
	must(0, errors.Join(frames.sync(&away, r), pulls.sync(&puller, r)))
	old := puller.revision
	r.exec("INSERT INTO t VALUES (1)")
	r.checkpoint(time.Hour)
	must(0, frames.sync(&idle, r))
	expire()
	r.loseLog() // of which there is none: a new writer expires the last checkpoint but one
	expire()
	if err := errors.Join(pulls.sync(&puller, r), frames.sync(&idle, r)); err != nil {
		t.Error(err)
	}
	for _, err := range []error{frames.sync(&away, r), new(device).pull(r, replica.Pull{Wants: old})} {
		if api.CodeOf(err) != api.StartAfresh {
			t.Errorf("an expired position gave %v", err)
		}
	}
}

func TestAReplicaIsNeverSentPagesFromBeforeItsContent(t *testing.T) {
	t.Parallel()
	r, d, frames := newRig(t, nil), &device{}, protocols["frames"]
	for _, table := range []string{"a", "b"} {
		r.exec("CREATE TABLE " + table + "(v)")
		r.storeUnpublished()
	}
	r.exec("CREATE TABLE c(v)")
	must(0, frames.sync(d, r))
	r.unpublished = nil
	if err := frames.sync(d, r); api.CodeOf(err) != api.StartAfresh {
		t.Errorf("got %v", err)
	}
}

func TestATakeoverWithoutRoomNeverTakesAReplicaBack(t *testing.T) {
	t.Parallel()
	r, d, frames := newRig(t, nil), &device{}, protocols["frames"]
	r.exec("CREATE TABLE t AS WITH s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 4000) SELECT 10 v, zeroblob(3000) FROM s")
	r.exec("CREATE TABLE n AS SELECT 10 v")
	r.storeUnpublished()
	for i := range 40 {
		r.exec(fmt.Sprint("UPDATE t SET v = 11 WHERE rowid / 100 = ", i), "UPDATE n SET v = v + 1")
	}
	must(0, frames.sync(d, r))
	r.unpublished = nil
	must(frames(d, r)) // it enters the next generation, with all those commits

	var stored int
	r.tenant.Store = func(ctx context.Context, db *pages.DB) error {
		stored++
		_, err := db.Checkpoint(ctx, pages.CheckpointOptions{Retention: time.Hour, Draft: true})
		return err
	}
	small := must(pages.NewCache(pages.Config{Storage: r.Storage, Dir: t.TempDir(), MemoryBytes: 4 << 20, DiskBytes: 8 << 20}))
	t.Cleanup(func() { must(0, small.Close()) })
	must(0, r.tenant.Reopen(t.Context(), small))
	r.checkpoint(time.Hour)
	if must(frames(d, r)); stored == 0 || !bytes.Equal(essence(d.file), r.essence()) {
		t.Errorf("after a takeover that stored %d times, the replica isn't the tenant", stored)
	}
}

func TestReplicasAtOnePlaceDoNotEachGoThroughTheirGeneration(t *testing.T) { //nolint:paralleltest // it counts allocations
	r, d, frames := newRig(t, nil), device{}, protocols["frames"]
	r.exec("CREATE TABLE t AS SELECT 0 v")
	for range 1000 {
		r.exec("UPDATE t SET v = v + 1")
	}
	must(0, frames.sync(&d, r))
	r.exec("UPDATE t SET v = 0")
	r.checkpoint(time.Hour)
	sync := func() {
		twin := d
		twin.file = bytes.Clone(d.file)
		must(0, frames.sync(&twin, r))
	}
	later := testing.AllocsPerRun(3, sync)
	if first := testing.AllocsPerRun(3, func() { r.feeds = feed.New(r.feeds.Config); sync() }); later > first/4 {
		t.Errorf("a worker's first sync allocates %.0f times, and each later one %.0f", first, later)
	}
}

func TestAPullInPartsIsOfOneRevision(t *testing.T) {
	t.Parallel()
	r, d := newRig(t, nil), &device{}
	r.exec("CREATE TABLE t(v)", "INSERT INTO t VALUES (randomblob(30000))")
	want := r.essence()
	for id := range uint32(20) {
		must(0, d.pull(r, replica.Pull{Wants: d.revision, Only: roaring.BitmapOf(id, 1<<32-1)}))
		r.exec("UPDATE t SET v = randomblob(length(v) + 500)")
	}
	if !bytes.Equal(d.file, want) || d.pages*replica.PageSize != len(want) {
		t.Errorf("its %d pages aren't the first revision's", d.pages)
	}
}

func TestOtherPageSizesAreRefused(t *testing.T) {
	eachProtocol(t, func(t *testing.T, ask protocol) {
		for _, size := range []string{"512", "8192", "65536"} {
			err := ask.sync(&device{}, newRig(t, newFile(t, "PRAGMA page_size = "+size+"; CREATE TABLE t(v)")))
			if api.CodeOf(err) != api.Conflict || !strings.Contains(err.Error(), size) {
				t.Errorf("with pages of %s bytes: %v", size, err)
			}
		}
	})
}

func TestADownloadFailsOnceItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	r, caller := newRig(t, nil), anyReplica
	r.exec("CREATE TABLE t AS SELECT randomblob(2000000)")
	var ended error
	caller.InForce = func(context.Context) error { return ended }
	download := must(r.feeds.Pull(t.Context(), caller, replica.Pull{}))
	ended = errors.New("revoked")
	if answer, err := received(download, nil); !errors.Is(err, ended) || len(answer) > 500000 {
		t.Errorf("it sent %d bytes, and gave %v", len(answer), err)
	}
}

// Replicas store these numbers, so another release must come to the same.
func TestFramesKeepTheirNumbers(t *testing.T) {
	t.Parallel()
	r, d := newRig(t, nil), &device{}
	var got []uint64
	for _, sql := range []string{
		"CREATE TABLE t(v)", "INSERT INTO t VALUES (printf('%.20000c', 'x'))", "UPDATE t SET v = substr(v, 2) || 'y'",
		"UPDATE t SET v = substr(v, 1, 9000)", "DELETE FROM t", "INSERT INTO t VALUES (printf('%.20000c', 'x'))", "DROP TABLE t", "VACUUM",
	} {
		r.exec(sql)
		must(0, protocols["frames"].sync(d, r))
		got = append(got, d.frame.Number)
	}
	if want := []uint64{2, 8, 10, 15, 18, 25, 27, 28}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

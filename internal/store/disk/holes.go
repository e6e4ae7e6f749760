package disk

import (
	"cmp"
	"context"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"paddock/internal/base/ctxtime"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/pace"
	"paddock/internal/base/wire"
)

// A deleted file's bytes are erased by making a hole in its pack. A hole may keep the whole disk busy
// for a millisecond, and a sweep deletes files by the thousand, so they are made in the background, with
// rests for others' fsyncs. The database lists those that are still to be made, so a crash loses none.
const (
	holesEvery = time.Second
	// restsEnd is how long a round of holes takes rests, so that erasure keeps up with deletion.
	restsEnd = 10 * time.Second
)

var holeLimits = pace.Limits{Floor: 1.0 / 16, Usual: 1.0 / 5, Ceiling: 1.0 / 5}

func (e extent) key() string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.pack), uint64(e.offset)))
}

func parseExtentKey(key string) extent {
	return extent{pack: binary.BigEndian.Uint64([]byte(key)), offset: int64(binary.BigEndian.Uint64([]byte(key[8:])))}
}

func orderHole(b *pebble.Batch, e extent) {
	if e.pack != 0 {
		_ = b.Set(holesToMake.key(e.key()), wire.Int(nil, e.size), nil)
	}
}

func (d *Disk) startHoles() {
	ctx, cancel := context.WithCancel(context.Background())
	var making sync.WaitGroup
	d.stopHoles = func() { cancel(); making.Wait() }
	d.holesOrdered.Store(true)
	making.Go(func() { d.keepShredding(ctx) })
	making.Go(func() {
		for ctxtime.Sleep(ctx, holesEvery) {
			if !d.holesOrdered.Swap(false) {
				continue
			}
			if err := d.makeHoles(ctx); err != nil && ctx.Err() == nil {
				d.log.Warn("can't erase deleted files; will try again", "error", err)
				d.holesOrdered.Store(true)
			}
		}
	})
}

// makeHoles makes the holes that are listed now.
func (d *Disk) makeHoles(ctx context.Context) (failure error) {
	byPack := map[uint64][]extent{}
	for key, value := range d.Scan(holesToMake, "") {
		e := parseExtentKey(key)
		e.size = wire.NewReader(value).Int()
		byPack[e.pack] = append(byPack[e.pack], e)
	}
	if len(byPack) == 0 || d.Sync() != nil { // or a crash could bring back a file's entry without its bytes
		return d.Err()
	}
	leisure, cancel := context.WithTimeout(ctx, restsEnd)
	defer cancel()
	turn, _ := pace.NewGate(pace.Config{Limits: holeLimits}).Enter(leisure)
	defer turn.Leave()
	between := func() error {
		_ = turn.Yield(leisure) // once that has failed, it no longer waits
		return ctx.Err()
	}
	for pack, holes := range byPack {
		if err := d.punch(pack, holes, between); err != nil {
			failure = err
			continue
		}
		d.write(func(b *pebble.Batch) {
			for _, e := range holes {
				_ = b.Delete(holesToMake.key(e.key()), nil)
			}
		})
	}
	return failure
}

// punch makes holes, given in order, in one pack, and syncs it. Neighbours become one hole.
// It calls between after each, and stops if that fails.
func (d *Disk) punch(pack uint64, holes []extent, between func() error) error {
	if err := d.Err(); err != nil {
		return err
	}
	f, err := os.OpenFile(d.packs.path(pack), os.O_RDWR, 0)
	if os.IsNotExist(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer f.Close()
	for len(holes) > 0 {
		from, to := holes[0].offset, holes[0].offset
		for len(holes) > 0 && holes[0].offset == to {
			to, holes = holes[0].end(), holes[1:]
		}
		if err := cmp.Or(fsutil.Punch(f, from, to-from), between()); err != nil {
			return err
		}
	}
	return d.syncPack(f)
}

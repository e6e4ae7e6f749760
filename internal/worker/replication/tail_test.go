package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"paddock/internal/base/lease"
)

func TestAStandbyReadsItsLogAcrossACheckpoint(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	workers := startFleet(t, []string{"a", "b"}, "acme").workers
	tenure, err := workers["a"].Open(ctx, "acme")
	must(t, err)
	must(t, tenure.Await(ctx, 0, false))
	standby, positions := workers["b"], []lease.Pos{{}}
	hear := func(want Standing) {
		t.Helper()
		for want.Tenant = "acme"; !slices.Contains(standby.News(nil), want); time.Sleep(time.Millisecond) {
			must(t, ctx.Err())
		}
	}
	hear(Standing{Held: true, Rank: 1})

	awaited := make(chan error)
	go func() {
		_, err := standby.AwaitTail(ctx, "acme", lease.Pos{}, 9)
		awaited <- err
	}()
	for txid := range lease.TXID(9) {
		record := fmt.Append(nil, "record ", txid+1)
		must(t, tenure.Append(txid+1, record))
		positions = append(positions, positions[txid].Next(record))
	}
	must(t, <-awaited)
	for _, checkpoint := range []lease.TXID{3, 6} {
		must(t, tenure.Publish(ctx, lease.Content{TXID: checkpoint}))
		hear(Standing{Held: true, Rank: 1, Checkpoint: checkpoint, End: 9})
	}

	for from := lease.TXID(3); from <= 9; from++ {
		for upTo := from; upTo <= 9; upTo++ {
			tail, err := standby.Tail("acme", positions[from], upTo)
			must(t, err)
			read := positions[from]
			must(t, tail.Records(from, upTo, func(_ lease.TXID, record []byte) error {
				read = read.Next(record)
				return nil
			}))
			if read != positions[upTo] || tail.End != read {
				t.Errorf("from %d to %d, it read up to %v and ends at %v", from, upTo, read, tail.End)
			}
		}
	}
	for _, from := range []lease.Pos{positions[2], {TXID: 4, Sum: 1}, {TXID: 7, Sum: 1}} {
		if _, err := standby.Tail("acme", from, AllOfIt); !errors.Is(err, ErrOtherLog) || tenure.Holds(from) {
			t.Errorf("from %v, it gave %v", from, err)
		}
	}
	if _, err := standby.Tail("acme", positions[9], 10); !errors.Is(err, ErrNotYet) {
		t.Errorf("beyond its end, it gave %v", err)
	}
	must(t, tenure.Sleep(ctx, lease.Content{TXID: 9}))
	hear(Standing{})
}

package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/wire"
	"paddock/internal/cluster"
	"paddock/internal/storage"
)

// The copying is divided into shares, each of which one worker does at a time. The first has the keys and the templates. Each other
// has a range of the tenants, or if there are few ranges, those in a range that have one hash.
const (
	mostRanges  = 1024
	leastShares = 16

	shareFormat = 1
	mostNamed   = 20 // in each list of a tally
)

// Shares returns how many shares a backup has.
func Shares(b Backup) int {
	ranges, hashes := divide(b.Splits())
	return 1 + ranges*hashes
}

func divide(splits []string) (ranges, hashes int) {
	ranges = min(max(len(splits), 1), mostRanges)
	return ranges, max(leastShares/ranges, 1)
}

// namesOf yields the names of a share that follow after.
func namesOf(ctx context.Context, b Backup, share int, after string) iter.Seq2[Found, error] {
	if share == 0 {
		return keysThenTemplates(ctx, b, after)
	}
	splits, last := b.Splits(), "~"
	ranges, hashes := divide(splits)
	nth, hash := (share-1)/hashes, uint64((share-1)%hashes)
	if nth > 0 {
		after = max(after, splits[nth*len(splits)/ranges-1])
	}
	if nth+1 < ranges {
		last = splits[(nth+1)*len(splits)/ranges-1]
	}
	return func(yield func(Found, error) bool) {
		for f, err := range b.After(ctx, false, after) {
			if f.Name > last || (err != nil || xxh3.HashString(f.Name)%uint64(hashes) == hash) && !yield(f, err) || f.Name == last {
				return
			}
		}
	}
}

// progress is how far a share has come. It is the settings of the share's head. All that it says has happened, so
// a worker that puts back an earlier one only causes work to be done again.
type progress struct {
	api.RestoreTally
	After   string `json:"after,omitempty"`   // the tally is of the names up to this
	Passed  int    `json:"passed,omitempty"`  // the round in which the last name was reached
	Trouble string `json:"trouble,omitempty"` // why the last try ended early
}

func (p progress) done() bool { return p.Passed > 0 && p.Failed == 0 }

func shareName(share int) string { return fmt.Sprintf("%s%04d", storage.RestorePrefix, share) }

func progressOf(head lease.Head) (p progress, _ error) {
	if head.Lease == 0 {
		return p, nil
	}
	r := wire.NewReader(head.Settings)
	if r.Version("a restore's progress", shareFormat); r.Err() != nil {
		return p, r.Err()
	}
	return p, json.Unmarshal(r.Rest(), &p)
}

func (r *Restorer) load(ctx context.Context, share int) (progress, error) {
	state, err := r.Storage.Read(ctx, shareName(share))
	if err != nil {
		return progress{}, err
	}
	p, err := progressOf(state.Head)
	if p.Passed > 0 && !storage.Settles(ctx, r.Storage, shareName(share), state) { // or the final count might lack it
		err = r.save(ctx, share, p)
	}
	if err != nil {
		return progress{}, err
	}
	return p, nil
}

func (r *Restorer) save(ctx context.Context, share int, p progress) error {
	_, err := storage.Update(ctx, r.Storage, shareName(share), func(_ lease.Number, head lease.Head) (lease.Head, error) {
		if was, err := progressOf(head); err != nil || was.done() {
			return head, err
		}
		text, err := json.Marshal(p)
		head.Settings = append([]byte{shareFormat}, text...)
		return head, err
	})
	return err
}

func add(sum *api.RestoreTally, more api.RestoreTally) {
	sum.Tenants, sum.Bytes, sum.LeftOut, sum.Failed = sum.Tenants+more.Tenants, sum.Bytes+more.Bytes, sum.LeftOut+more.LeftOut, sum.Failed+more.Failed
	some := func(list *[]string, more []string) {
		*list = append(*list, more[:min(len(more), mostNamed-len(*list))]...)
	}
	some(&sum.SomeLeftOut, more.SomeLeftOut)
	some(&sum.SomeKept, more.SomeKept)
	for _, problem := range more.SomeProblems {
		if slices.Contains(sum.SomeProblems, problem) { // several shares read one part of the index
			sum.Failed--
		} else {
			some(&sum.SomeProblems, []string{problem})
		}
	}
}

// Progress adds up the shares of the record's restore.
func Progress(ctx context.Context, s storage.Storage, record *cluster.Record) (api.RestoreProgress, error) {
	order := record.Restore
	if order == nil {
		return api.RestoreProgress{}, nil
	}
	sum, passed := api.RestoreProgress{Snapshot: record.Restoring + record.Restored, Cut: order.Cut, Done: !record.Copying()}, 0
	for e, err := range storage.Scan(ctx, s, storage.RestorePrefix) {
		p, unreadable := progressOf(e.Head)
		if err := cmp.Or(err, unreadable); err != nil {
			return sum, err
		}
		add(&sum.RestoreTally, p.RestoreTally)
		if sum.Trouble = cmp.Or(sum.Trouble, p.Trouble); p.done() || p.Passed >= order.Round {
			passed++
		}
	}
	sum.Stuck = passed == order.Shares && sum.Failed > 0
	return sum, nil
}

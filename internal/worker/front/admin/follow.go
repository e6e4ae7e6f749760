package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/cluster"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/outbox"
)

const (
	newsWait = 2500 * time.Millisecond
	// worryingLag is when the status reports a continuous backup as a problem.
	worryingLag = time.Minute
)

// Followers serves the processes of a continuous backup.
type Followers struct {
	*Tenants
	// Tail is [commits.History.Tail].
	Tail func(ctx context.Context, name string, after lease.TXID) (*commits.Tail, error)
	// Ask returns what [outbox.Outbox.Answer] does on a worker.
	Ask func(ctx context.Context, worker string, question []byte) ([]byte, error)
}

// Roster goes by storage, since a view of the members may be behind.
func (f *Followers) Roster(ctx context.Context) (api.Roster, error) {
	earliest, latest := f.Pages.Clock().Between()
	if earliest.IsZero() {
		return api.Roster{}, api.Errorf(api.Unavailable, "this worker has yet to hear the time from another machine")
	}
	enrolled, err := read(ctx, f.Fleet.Records.Directories)
	roster := api.Roster{Time: earliest.UTC(), Latest: latest.UTC()}
	for worker := range enrolled {
		if slices.Contains(f.Fleet.Records.Current().Removed, worker) {
			roster.Removed++
		} else {
			roster.Workers = append(roster.Workers, worker)
		}
	}
	return roster, err
}

// News returns a page of one worker's outbox, or nothing if that worker doesn't answer.
func (f *Followers) News(ctx context.Context, worker string, question []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	page, err := f.Ask(ctx, worker, question)
	if err != nil {
		return nil
	}
	return page
}

// CaptureTail is like [Tenants.Capture], but has the tenant make no checkpoint. If its log passes through
// the position known, it returns only the records after that.
func (f *Followers) CaptureTail(ctx context.Context, name string, known *lease.Pos) (api.StoredTail, error) {
	if err := CheckName(name); err != nil {
		return api.StoredTail{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, flushWait)
	defer cancel()
	for {
		head, log, err := f.wholeTail(ctx, name)
		if err != nil {
			return api.StoredTail{}, err
		}
		if rest, ok := after(known, head.Checkpoint(), log); ok {
			return api.StoredTail{Stored: api.Stored{Name: name, Head: head.Append(nil)}, Continues: true, Log: rest}, nil
		}
		stored, err := f.withFiles(ctx, name, head)
		if err != nil {
			return api.StoredTail{}, err
		}
		if state, err := f.state(ctx, name); err != nil || state.Head.Exists() && keepsFilesOf(state.Head, head) {
			return api.StoredTail{Stored: stored, Log: log}, err
		}
	}
}

// wholeTail returns a head, and all the records after it that were committed before the call.
func (f *Followers) wholeTail(ctx context.Context, name string) (head lease.Head, log [][]byte, _ error) {
	for last := commits.None; head.TXID+lease.TXID(len(log)) < last; {
		have := head.TXID + lease.TXID(len(log))
		tail, err := f.Tail(ctx, name, have)
		switch {
		case err != nil:
			return head, nil, err
		case tail.After == tail.Head.TXID:
			head, log, last = tail.Head, nil, tail.Last
		case tail.Head.Tenant != head.Tenant || tail.Head.Lease != head.Lease:
			head, log, last = lease.Head{}, nil, commits.None
			continue
		}
		for _, r := range tail.Records {
			log = append(log, r.Bytes)
		}
	}
	return head, log, nil
}

// after returns those of the records that follow a position, if the log that begins at start passes through it.
func after(known *lease.Pos, start lease.Pos, log [][]byte) ([][]byte, bool) {
	if known == nil {
		return nil, false
	}
	for len(log) > 0 && start.TXID < known.TXID {
		start, log = start.Next(log[0]), log[1:]
	}
	return log, start == *known
}

// NoteMark records how far one part of a continuous backup has come.
func (f *Fleet) NoteMark(ctx context.Context, mark api.BackupMark) (api.BackupMark, error) {
	if !(outbox.Share{Part: mark.Part - 1, Parts: mark.Parts}).Valid() || mark.Missed != "" && checkStored(mark.Missed) != nil {
		return mark, api.Errorf(api.BadRequest, "a mark needs a part from 1 to its parts, of which there are at most %d, and can miss only a tenant or a template", outbox.MaxParts)
	}
	mark.Where = brief(mark.Where)
	ctx, cancel := context.WithTimeout(ctx, storageWait)
	defer cancel()
	if err := f.Records.NoteMark(ctx, mark, f.Tokens.Clock.Now()); err != nil {
		return mark, noStorage(err)
	}
	if f.Records.Current().Backup.Followers == mark.Parts {
		return mark, nil
	}
	return mark, f.update(ctx, func(r *cluster.Record) error {
		r.Backup.Followers = mark.Parts
		return nil
	})
}

func (f *Fleet) runningMarks(ctx context.Context) ([]api.BackupMark, error) {
	return f.Records.RunningMarks(ctx, f.Tokens.Clock.Now())
}

// lag returns nil if no backup follows the cluster, or storage doesn't answer, which is a problem of its own.
func (f *Fleet) lag(ctx context.Context) *api.BackupLag {
	marks, _ := f.Records.Marks(ctx)
	_, now := f.Tokens.Clock.Between()
	return cluster.Lag(marks, now)
}

func judgeLag(lag *api.BackupLag, f *findings) {
	if lag == nil || !lag.Until.IsZero() && lag.Seconds < worryingLag.Seconds() {
		return
	}
	command := "`paddock backup run --follow`"
	if lag.Parts > 1 {
		command = fmt.Sprintf("`paddock backup run --follow --part %d/%d`", lag.Part, lag.Parts)
	}
	do := "Check that " + command + " is running" + forPlace(lag.Where) + ", and read its log. To stop following, end it and run one backup without --follow, to the same place or to an empty one."
	if lag.Missed != "" {
		do = "It can't copy " + lag.Missed + ": read the log of " + command + ". If that speaks of a deleted tenant, mend storage. Otherwise mend, restore or delete that tenant."
	}
	switch {
	case lag.Astray:
		f.note("Give every part the same place. A directory must be one that all their machines share.",
			"Part %d of the continuous backup copies to another place than part 1, so neither can be restored.", lag.Part)
	case lag.Until.IsZero() && lag.Missed != "":
		f.note(do, "The continuous backup lacks the latest of %s.", lag.Missed)
	case lag.Until.IsZero():
		f.note(do, "The continuous backup hasn't finished its first copy.")
	default:
		f.note(do, "The continuous backup is %s behind.", time.Duration(lag.Seconds+1)*time.Second)
	}
}

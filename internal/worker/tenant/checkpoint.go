package tenant

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"paddock/internal/base/lease"
	"paddock/internal/base/threads"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/lifecycle"
)

const (
	// A checkpoint costs about as much as replaying a thousand records, so age alone asks for one
	// rarely. What bounds a failover's work is the log that is left: one tenant's, and all together.
	checkpointBytes = replay.SpanBytes
	backlogBytes    = 256 << 20
	// From busyRate commits a second for each core, a worker's CPU is worth more than storage. Compressing
	// less then saves about 10 µs of each commit, and stores a third more.
	busyRate = 1500
	// retryPause is about how long a tenant waits after a failed checkpoint.
	retryPause = 2 * time.Second
	// tidyPause is the least time from a checkpoint to one that only deletes files, since that may fail or have to wait.
	tidyPause = 10 * time.Second
	// tidyPatience is how long such a one gives way to requests. The history of all open tenants may expire at once.
	tidyPatience = 10 * time.Minute
	// Such ones are first spread over tidySpacing for each open tenant, up to tidySpread. Tenants that once made
	// their checkpoints together would otherwise stay in step, since each checkpoint sets the time of the next expiry.
	tidySpacing, tidySpread = 200 * time.Millisecond, 5 * time.Minute
)

// A saver says when one tenant needs a checkpoint, and makes it.
type saver struct {
	t *tenant
	pasts

	unsaved atomic.Int64 // bytes of log that no checkpoint has
	limit   int64        // of those, from which a checkpoint is due at once
	due     moment       // 0 if there is nothing
	retry   moment       // after a failure, nothing is tried before this; 0 after a success
	saved   moment       // when the last checkpoint began
	tidyAt  moment       // when to make one that only deletes files; 0 until such a one is needed
	undated atomic.Bool  // due doesn't yet go by the log that an earlier writer left
}

// dateBacklog counts the time to a checkpoint from the oldest commit in the log, so that no move or failover puts it off.
func (s *saver) dateBacklog() {
	if !s.undated.Swap(false) {
		return
	}
	head := s.t.tenure.Head()
	if s.t.tenure.Last() == head.TXID {
		return
	}
	manifest, _ := pagefile.ParseManifest(head.Manifest)
	oldest := manifest.Latest.Time // stands in for a record that has no date, or can't be read
	_ = s.t.log().ChangeOutlines(head.TXID, head.TXID+1, func(_ lease.TXID, change []byte) error {
		made, err := pages.ChangeTime(change)
		if err == nil {
			oldest = made
		}
		return err
	})
	wait := jitter(s.t.host.cfg.CheckpointAfter)
	age := min(s.t.host.cfg.Clock.Date().Latest-oldest.Earliest, wait.Microseconds())
	s.due.lower(s.t.host.now() + wait - time.Duration(max(age, 0))*time.Microsecond)
}

// changed notes that there is more to checkpoint.
func (s *saver) changed(logBytes int) {
	if s.due.get() == 0 {
		s.due.set(s.t.host.now() + jitter(s.t.host.cfg.CheckpointAfter))
	}
	if n := s.unsaved.Add(int64(logBytes)); n >= s.limit && n-int64(logBytes) < s.limit {
		s.hurry()
	}
}

// jitter keeps tenants that woke together, or are equally busy, from checkpointing together.
func jitter[T ~int64](mean T) T { return mean/2 + rand.N(mean) }

func (s *saver) hurry() {
	now := s.t.host.now()
	s.due.set(now)
	if now >= s.retry.get() {
		s.t.host.chores.push(s.t, urgent)
	}
}

func (s *saver) isDue(now time.Duration) bool {
	due := s.due.get()
	return due != 0 && due <= now || s.unsaved.Load() >= min(s.limit, s.t.host.dueBytes.Load())
}

func (s *saver) isUntidy(now time.Duration) bool {
	d, saved := s.t.data.Load(), s.saved.get()
	return d != nil && (saved == 0 || now-saved >= tidyPause) && d.db.Untidy(s.retention())
}

// isTidyingDue is for an untidy tenant among so many that are open.
func (s *saver) isTidyingDue(now time.Duration, open int) bool {
	at := s.tidyAt.get()
	if at == 0 {
		at = now + rand.N(min(time.Duration(open)*tidySpacing, tidySpread))
		s.tidyAt.set(at)
	}
	return at <= now
}

// dueBytes returns the size of log from which tenants must checkpoint to remove so much excess.
// The largest go first, since each checkpoint costs about the same.
func dueBytes(tenants []*tenant, excess int64) int64 {
	size := int64(backlogBytes)
	if excess <= 0 {
		return size
	}
	for _, r := range rankBy(tenants, func(t *tenant) float64 { return float64(t.saver.unsaved.Load()) }) {
		size, excess = int64(r.score), excess-int64(r.score)
		if excess <= 0 {
			break
		}
	}
	return max(size, 1)
}

// checkpoint publishes everything so far, and returns a head with that content.
func (s *saver) checkpoint(ctx context.Context) (lease.Head, error) {
	return s.checkpointAfter(ctx, func(*data) error { return nil })
}

// checkpointAfter calls first when no other checkpoint is under way.
func (s *saver) checkpointAfter(ctx context.Context, first func(*data) error) (head lease.Head, err error) {
	err = s.whileSaving(ctx, func(d *data) error {
		if err := first(d); err != nil {
			return err
		}
		content, err := s.upload(ctx, d, false)
		head = s.t.tenure.Head()
		if err == nil && !same(head.Content, content) {
			d.db.Offer()
			head.Content, err = content, s.t.tenure.Publish(ctx, content)
		}
		if err != nil {
			return err
		}
		if err := d.db.Settled(ctx, content); err != nil { // F4: only now may files be deleted
			s.t.host.cfg.Logger.Debug("files are left for a later clean-up", "tenant", s.t.name, "err", err)
		}
		return nil
	})
	return head, err
}

func same(a, b lease.Content) bool {
	return a.TXID == b.TXID && bytes.Equal(a.Manifest, b.Manifest) && bytes.Equal(a.Settings, b.Settings)
}

// whileSaving runs save as the tenant's only checkpoint.
func (s *saver) whileSaving(ctx context.Context, save func(*data) error) error {
	return s.t.do(ctx, lifecycle.Checkpoint, func() error {
		end := s.beginSaving()
		return end(save(s.t.data.Load()))
	})
}

// beginSaving comes before a checkpoint's snapshot. The backlog counts as cleared if end is given no error.
func (s *saver) beginSaving() (end func(error) error) {
	start, unsaved := time.Now(), s.unsaved.Load()
	s.saved.set(s.t.host.now())
	s.tidyAt.set(0)
	s.due.set(0) // so that any commit which misses the snapshot sets a new time
	return func(err error) error {
		if !errors.Is(err, lifecycle.ErrInUse) {
			s.t.host.metrics.checkpoints.observe(start, err)
		}
		if err != nil {
			s.due.set(s.t.host.now())
			s.t.examine(err)
			return err
		}
		s.unsaved.Add(-unsaved)
		s.retry.set(0)
		return nil
	}
}

// upload writes pages, history and receipts to storage, and returns the content that names them.
// It goes on until the settings have stood still, since they must be those of the content's txid.
//
// Embedded replicas need each checkpoint in the history to have all that was committed before the previous one was published.
// So none is cut while a head is on its way, and each is a draft until it is sent.
func (s *saver) upload(ctx context.Context, d *data, cold bool) (lease.Content, error) {
	if err := s.t.tenure.FinishPublish(ctx); err != nil {
		return lease.Content{}, err
	}
	for {
		before := *d.settingsApplied()
		content, err := s.uploadOnce(ctx, d, cold)
		after := *s.t.settings.Load()
		if err != nil || before == after {
			content.Settings = d.forHead(after)
			return content, err
		}
	}
}

func (s *saver) uploadOnce(ctx context.Context, d *data, cold bool) (lease.Content, error) {
	defer d.recountReceipts()
	retention := s.retention()
	if cold { // then nothing expires, and it only says when the janitor is to come and judge for itself
		retention = s.t.keeping().Retention
	}
	return d.state.Checkpoint(ctx, pages.CheckpointOptions{
		Retention: retention,
		Confirm:   s.confirmRetention,
		Cold:      cold,
		Draft:     true,
		Busy:      s.t.host.Load().CommitsPerS > busyRate*float64(threads.Cores()),
	})
}

// prepareEarly is the tenant's [replay.Source.Early].
func (s *saver) prepareEarly(ctx context.Context) (pages.CheckpointOptions, error) {
	if err := s.t.tenure.AwaitClaim(ctx); err != nil {
		return pages.CheckpointOptions{}, err
	}
	s.due.set(s.t.host.now())
	return pages.CheckpointOptions{Retention: s.retention(), Confirm: s.confirmRetention, Busy: true}, nil
}

package backup

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/parallel"
	"paddock/internal/worker/front/audit"
)

// The audit log's files are copied in bundles. A bundle's key has its hour, and how many files that hour has with it.
// So a reader can tell that one is lost. It then leaves a note, at which the follower copies that hour's files again.

const (
	copyEventsEvery = 5 * time.Second
	// A worker that was down stores its events late, so all hours are looked at now and then.
	allHoursEvery = time.Hour
	bundleFiles   = 4096
)

var bundleKey = regexp.MustCompile(`^audit/(\d{10})-(\d+)\.` + idPattern + `$`)

const lossPrefix = auditFolder + "/lost-"

// A bundle has the content of some files, by name.
type bundle map[string][]byte

// An eventArchive is a place's copy of the audit log. It is an [audit.Archive], for one reader.
type eventArchive struct {
	place  Place
	keys   map[string][]string // by hour
	counts map[string]int      // of files, by hour
	noted  []string            // the hours that have a note of a loss
	short  []string            // those that were listed, and lack files
	open   bundle              // the last hour that was listed
}

func openEvents(ctx context.Context, place Place) (*eventArchive, error) {
	s := &eventArchive{place: place, keys: map[string][]string{}, counts: map[string]int{}}
	return s, place.List(ctx, auditFolder, func(key string, _ Tier) error {
		s.add(key)
		return nil
	})
}

func (s *eventArchive) add(key string) {
	if hour, ok := strings.CutPrefix(key, lossPrefix); ok {
		s.noted = append(s.noted, hour)
	}
	if match := bundleKey.FindStringSubmatch(key); match != nil {
		hour := match[1]
		count, _ := strconv.Atoi(match[2])
		s.keys[hour], s.counts[hour] = append(s.keys[hour], key), max(s.counts[hour], count)
	}
}

// hour passes over the bundles that are lost or damaged.
func (s *eventArchive) hour(ctx context.Context, hour string) (bundle, error) {
	return gatherAll(ctx, s.keys[hour], func(ctx context.Context, key string) (b bundle, _ error) {
		if err := load(ctx, s.place, key, &b); !ruined(err) {
			return b, err
		}
		return bundle{}, nil
	})
}

// gatherAll joins the bundles that read returns, side by side, even if some of its calls fail.
func gatherAll[T any](ctx context.Context, from []T, read func(context.Context, T) (bundle, error)) (bundle, error) {
	var mu sync.Mutex
	all := bundle{}
	return all, parallel.Each(namesAtOnce, from, func(one T) error {
		b, err := read(ctx, one)
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all, b)
		return err
	})
}

func (s *eventArchive) Files(ctx context.Context, hour string) (files []api.StoredFile, err error) {
	if s.open, err = s.hour(ctx, hour); err == nil && len(s.open) < s.counts[hour] && !slices.Contains(s.short, hour) {
		s.short = append(s.short, hour)
		_ = s.place.Put(ctx, lossPrefix+hour, nil) // it may be read-only
	}
	for file, data := range s.open {
		files = append(files, api.StoredFile{Name: file, Size: int64(len(data))})
	}
	return files, err
}

func (s *eventArchive) ReadFile(_ context.Context, _, file string, _ int) ([]byte, error) {
	return s.open[file], nil
}

// Events yields those events of the place's audit log that match, in order. An error ends the sequence.
func Events(ctx context.Context, place Place, q audit.Query) iter.Seq2[api.AuditEvent, error] {
	return func(yield func(api.AuditEvent, error) bool) {
		archive, err := openEvents(ctx, place)
		for page := (api.AuditPage{Next: q.Since}); err == nil && !page.Next.IsZero(); {
			q.Since = page.Next
			page, err = audit.Read(ctx, archive, time.Now(), q)
			for _, e := range page.Events {
				if !yield(e, nil) {
					return
				}
			}
		}
		if err := cmp.Or(err, archive.loss()); err != nil {
			yield(api.AuditEvent{}, err)
		}
	}
}

// loss reports the hours that were read, and lack files.
func (s *eventArchive) loss() error {
	if len(s.short) == 0 {
		return nil
	}
	return fmt.Errorf("the place has lost some events of the hours %s (UTC): a continuous backup copies them again within an hour, if the cluster has them", strings.Join(s.short, ", "))
}

// CheckEvents reads the place's audit log, but for the hours that a prune may be deleting.
func CheckEvents(ctx context.Context, place Place) error {
	archive, err := openEvents(ctx, place)
	oldest := time.Now().UTC().Add(-audit.Retention).Format(audit.HourLayout)
	for _, hour := range slices.Sorted(maps.Keys(archive.keys)) {
		if err == nil && hour > oldest {
			_, err = archive.Files(ctx, hour)
		}
	}
	return cmp.Or(err, archive.loss())
}

// FollowEvents copies the cluster's audit log to the place, until ctx ends.
func FollowEvents(ctx context.Context, cluster *Cluster, place Place, log *slog.Logger) {
	c := &eventCopier{cluster: cluster, place: place}
	for wait := time.Duration(0); ctxtime.Sleep(ctx, wait); wait = copyEventsEvery {
		if err := c.copy(ctx); err != nil && ctx.Err() == nil && !final(err) { // that ends the follower, which says why
			log.Warn("can't copy the audit log, and will try again", "error", err)
		}
	}
}

type eventCopier struct {
	cluster *Cluster
	place   Place
	archive *eventArchive
	swept   time.Time
	lost    []string                   // hours of which a bundle is lost
	owed    []string                   // hours that failed
	sums    map[string]uint64          // of the names of each hour's files, when the place last had them all
	names   map[string]map[string]bool // of the files that the place has, for the hours that were lately copied
}

func (c *eventCopier) copy(ctx context.Context) error {
	source, err := c.cluster.describe(ctx, "follow/cluster")
	if err != nil {
		return err
	}
	now, all := source.Time.UTC(), time.Since(c.swept) > allHoursEvery
	hours := slices.Compact([]string{now.Add(-10 * time.Minute).Format(audit.HourLayout), now.Format(audit.HourLayout)})
	if all {
		if _, err := surveyFor(ctx, c.place, source); err != nil {
			return err
		}
		if err := c.reopen(ctx); err != nil {
			return err
		}
		if hours, err = get[[]string](ctx, c.cluster, "follow/audit"); err != nil {
			return err
		}
		c.names, c.swept = map[string]map[string]bool{}, time.Now()
	}
	hours, c.owed = slices.Concat(hours, c.owed), nil
	slices.Sort(hours)
	for _, hour := range slices.Backward(slices.Compact(hours)) {
		if failure := c.copyHour(ctx, hour, now.Format(idLayout)); failure != nil {
			c.owed, err = append(c.owed, hour), failure
		} else if all {
			delete(c.names, hour)
		}
	}
	return err
}

// reopen lists the place's bundles afresh, and notes the hours that have lost any.
func (c *eventCopier) reopen(ctx context.Context) error {
	archive, err := openEvents(ctx, c.place)
	if err != nil {
		return err
	}
	if c.archive == nil {
		c.sums = map[string]uint64{}
	}
	c.lost = append(c.lost, archive.noted...)
	for hour, keys := range cmp.Or(c.archive, archive).keys {
		if len(archive.keys[hour]) < len(keys) {
			c.lost = append(c.lost, hour)
		}
	}
	c.archive, c.lost = archive, slices.Compact(slices.Sorted(slices.Values(c.lost)))
	return nil
}

// copyHour copies all the files that can be read, even if it fails.
func (c *eventCopier) copyHour(ctx context.Context, hour, run string) error {
	files, err := get[[]api.StoredFile](ctx, c.cluster, "follow/audit/"+hour)
	if err != nil {
		return err
	}
	var sum uint64
	for _, f := range files {
		sum += xxh3.HashString(f.Name)
	}
	last, known := c.sums[hour]
	if slices.Contains(c.lost, hour) || known && sum != last || !known && !c.archive.seemsToHave(ctx, hour, files) {
		err = c.copyLacking(ctx, hour, run, files)
	}
	if err == nil {
		c.sums[hour] = sum
	}
	return err
}

// seemsToHave spares a start the reading of every bundle. Counts alone may agree by chance after storage has gone back, so it also looks for the latest file.
func (s *eventArchive) seemsToHave(ctx context.Context, hour string, files []api.StoredFile) bool {
	if len(files) == 0 || len(files) != s.counts[hour] {
		return len(files) == 0
	}
	latest := slices.MaxFunc(files, func(a, b api.StoredFile) int { return cmp.Compare(a.Name, b.Name) })
	lastFirst := func(a, b string) int { return cmp.Or(cmp.Compare(len(b), len(a)), cmp.Compare(b, a)) } // by their counts
	for _, key := range slices.SortedFunc(slices.Values(s.keys[hour]), lastFirst) {
		var b bundle
		err := load(ctx, s.place, key, &b)
		if _, has := b[latest.Name]; has || err != nil {
			return err == nil
		}
	}
	return false
}

func (c *eventCopier) copyLacking(ctx context.Context, hour, run string, files []api.StoredFile) (err error) {
	has := c.names[hour]
	if has == nil {
		stored, err := c.archive.hour(ctx, hour)
		if err != nil {
			return err
		}
		has = map[string]bool{}
		for name := range stored {
			has[name] = true
		}
		c.names[hour] = has
	}
	for some := range slices.Chunk(slices.DeleteFunc(files, func(f api.StoredFile) bool { return has[f.Name] }), bundleFiles) {
		b, unread := gatherAll(ctx, some, func(ctx context.Context, f api.StoredFile) (bundle, error) {
			data, err := c.cluster.send(ctx, http.MethodGet, fmt.Sprintf("follow/audit/%s/%s?size=%d", hour, f.Name, f.Size), nil)
			if err != nil {
				return nil, err
			}
			return bundle{f.Name: data}, nil
		})
		if err = cmp.Or(err, unread); len(b) == 0 {
			continue
		}
		key := withRun(fmt.Sprintf("%s/%s-%d", auditFolder, hour, len(has)+len(b)), run)
		if err := save(ctx, c.place, key, b); err != nil {
			return err
		}
		c.archive.add(key)
		for name := range b {
			has[name] = true
		}
	}
	if i := slices.Index(c.lost, hour); i >= 0 && err == nil {
		c.lost, err = slices.Delete(c.lost, i, i+1), c.place.Delete(ctx, lossPrefix+hour)
	}
	return err
}

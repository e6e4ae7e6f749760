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
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"paddock/api"
	"paddock/internal/base/ctxtime"
	"paddock/internal/worker/front/audit"
)

// The audit log's files are copied in bundles. A bundle's key has its hour, and how many files that hour has with it.

const (
	copyEventsEvery = 5 * time.Second
	// A worker that was down stores its events late, so all hours are looked at now and then.
	allHoursEvery = time.Hour
	bundleFiles   = 4096
)

var bundleKey = regexp.MustCompile(`^audit/(\d{10})-(\d+)\.` + idPattern + `$`)

// A bundle has the content of some files, by name.
type bundle map[string][]byte

// An eventShelf is a place's copy of the audit log. It is an [audit.Archive], for one reader.
type eventShelf struct {
	place  Place
	keys   map[string][]string // by hour
	counts map[string]int      // of files, by hour
	open   bundle              // the last hour that was listed
}

func openEvents(ctx context.Context, place Place) (*eventShelf, error) {
	s := &eventShelf{place: place, keys: map[string][]string{}, counts: map[string]int{}}
	return s, place.List(ctx, auditFolder, func(key string) error {
		s.add(key)
		return nil
	})
}

func (s *eventShelf) add(key string) {
	if match := bundleKey.FindStringSubmatch(key); match != nil {
		hour := match[1]
		count, _ := strconv.Atoi(match[2])
		s.keys[hour], s.counts[hour] = append(s.keys[hour], key), max(s.counts[hour], count)
	}
}

func (s *eventShelf) hour(ctx context.Context, hour string) (bundle, error) {
	return gatherAll(ctx, s.keys[hour], func(ctx context.Context, key string) (b bundle, _ error) {
		err := load(ctx, s.place, key, &b)
		return b, err
	})
}

// gatherAll joins the bundles that read returns, side by side, even if some of its calls fail.
func gatherAll[T any](ctx context.Context, from []T, read func(context.Context, T) (bundle, error)) (bundle, error) {
	var mu sync.Mutex
	all := bundle{}
	var group errgroup.Group
	group.SetLimit(namesAtOnce)
	for _, one := range from {
		group.Go(func() error {
			b, err := read(ctx, one)
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(all, b)
			return err
		})
	}
	return all, group.Wait()
}

func (s *eventShelf) Files(ctx context.Context, hour string) (files []api.StoredFile, err error) {
	s.open, err = s.hour(ctx, hour)
	for file, data := range s.open {
		files = append(files, api.StoredFile{Name: file, Size: int64(len(data))})
	}
	return files, err
}

func (s *eventShelf) ReadFile(_ context.Context, _, file string, _ int) ([]byte, error) {
	return s.open[file], nil
}

// Events yields those events of the place's audit log that match, in order. An error ends the sequence.
func Events(ctx context.Context, place Place, q audit.Query) iter.Seq2[api.AuditEvent, error] {
	return func(yield func(api.AuditEvent, error) bool) {
		shelf, err := openEvents(ctx, place)
		for page := (api.AuditPage{Next: q.Since}); err == nil && !page.Next.IsZero(); {
			q.Since = page.Next
			page, err = audit.Read(ctx, shelf, time.Now(), q)
			for _, e := range page.Events {
				if !yield(e, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(api.AuditEvent{}, err)
		}
	}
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
	shelf   *eventShelf
	swept   time.Time
	owed    []string                   // hours that failed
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
		if c.shelf, err = openEvents(ctx, c.place); err != nil {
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

// copyHour copies all the files that can be read, even if it fails.
func (c *eventCopier) copyHour(ctx context.Context, hour, run string) error {
	files, err := get[[]api.StoredFile](ctx, c.cluster, "follow/audit/"+hour)
	if err != nil || len(files) == c.shelf.counts[hour] {
		return err
	}
	has := c.names[hour]
	if has == nil {
		stored, err := c.shelf.hour(ctx, hour)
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
		c.shelf.add(key)
		for name := range b {
			has[name] = true
		}
	}
	return err
}

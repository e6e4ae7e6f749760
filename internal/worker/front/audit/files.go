package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"paddock/api"
	"paddock/internal/base/parallel"
	"paddock/internal/storage"
)

// An Archive has the log's files, by hours in [HourLayout]. A [Log] is one, and so is a backup.
type Archive interface {
	// Files lists an hour's. A worker may add one long after that hour.
	Files(ctx context.Context, hour string) ([]api.StoredFile, error)
	ReadFile(ctx context.Context, hour, file string, size int) ([]byte, error)
}

// In an archive a file's name is followed by this, and the name in storage that it lies beneath.
const beneath = "@"

// Hours returns those that have any events, in order.
func (l *Log) Hours(ctx context.Context) ([]string, error) {
	hours, oldest := []string{}, l.Now().Add(-Retention).UTC().Format(HourLayout)
	for _, prefix := range []string{storage.FormerAuditPrefix, storage.AuditPrefix} {
		for page, err := range storage.Pages(ctx, l.Storage, storage.Query{Prefix: prefix, After: prefix + oldest, Limit: pageFiles}) {
			if err != nil {
				return nil, err
			}
			for _, e := range page.Entries {
				hour, _, _ := strings.Cut(strings.TrimPrefix(e.Name, prefix), ".")
				hours = append(hours, hour)
			}
		}
	}
	slices.Sort(hours)
	return slices.Compact(hours), nil
}

func parseHour(hour string) (time.Time, error) {
	t, err := time.Parse(HourLayout, hour)
	if err != nil {
		return t, api.Errorf(api.BadRequest, "%.80q is no hour of the form YYYYMMDDHH", hour)
	}
	return t, nil
}

// Files implements [Archive].
func (l *Log) Files(ctx context.Context, hour string) ([]api.StoredFile, error) {
	t, err := parseHour(hour)
	if err != nil {
		return nil, err
	}
	names := []string{formerName(t)}
	for page, err := range storage.Pages(ctx, l.Storage, storage.Query{Prefix: hourPrefix(t), Limit: shards}) {
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			names = append(names, e.Name)
		}
	}
	lists, err := parallel.TryMap(ctx, parallel.All, names, func(ctx context.Context, name string) (list []api.StoredFile, _ error) {
		files, err := l.Storage.ListFiles(ctx, name)
		for _, f := range files {
			list = append(list, api.StoredFile{Name: f.Name + beneath + name, Size: f.Size})
		}
		return list, err
	})
	return slices.Concat(lists...), err
}

// ReadFile implements [Archive].
func (l *Log) ReadFile(ctx context.Context, hour, file string, size int) ([]byte, error) {
	t, err := parseHour(hour)
	file, name, _ := strings.Cut(file, beneath)
	number, shelved := strings.CutPrefix(name, hourPrefix(t))
	if errors.Join(err, storage.CheckFile(file, size)) != nil || size < 0 || name != formerName(t) && (!shelved || strings.Trim(number, "0123456789") != "") {
		return nil, api.Errorf(api.BadRequest, "the audit log can have no file %.200q of %d bytes in the hour %.80q", file, size, hour)
	}
	ctx, cancel := context.WithTimeout(ctx, storeWait)
	defer cancel()
	data := make([]byte, size)
	return data, l.Storage.ReadFile(ctx, name, file, 0, data)
}

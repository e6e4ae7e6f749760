package admin

import (
	"context"
	"time"

	"paddock/api"
	"paddock/internal/cluster"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/replay"
)

func retentionOf(r *cluster.Record, group string) api.GroupRetention {
	return api.GroupRetention{RetentionS: int64(r.RetentionOf(group).Seconds()), Inherited: r.Retentions[group] == 0}
}

// GroupRetention returns how much history a group's tenants keep.
func (t *Tenants) GroupRetention(ctx context.Context, name string) (api.GroupRetention, error) {
	group, err := t.findGroup(ctx, name)
	if err != nil {
		return api.GroupRetention{}, err
	}
	record, err := read(ctx, t.Fleet.Records.Refresh)
	if err != nil {
		return api.GroupRetention{}, err
	}
	return retentionOf(record, group), nil
}

// SetGroupRetention gives a group its own retention, or the cluster's again.
func (t *Tenants) SetGroupRetention(ctx context.Context, name string, to api.GroupRetention) (api.GroupRetention, error) {
	if limit := int64(maxRetention.Seconds()); to.RetentionS < 0 || to.RetentionS > limit || to.Inherited == (to.RetentionS != 0) {
		return to, api.Errorf(api.BadRequest, "give either retention_s, from 1 to %d, or \"inherited\": true for the cluster's", limit)
	}
	group, err := t.findGroup(ctx, name)
	if err != nil {
		return to, err
	}
	var set api.GroupRetention
	err = t.Fleet.order(ctx, func(r *cluster.Record) error {
		r.ChangeRetentions(t.Pages.Clock().Now(), func() { r.SetRetention(group, time.Duration(to.RetentionS)*time.Second) })
		set = retentionOf(r, group)
		return nil
	})
	return set, err
}

// StorageUsage says what a tenant's files are needed for, as of its last checkpoint. It wakes nobody.
func (t *Tenants) StorageUsage(ctx context.Context, name string) (api.StorageUsage, error) {
	head, err := t.head(ctx, name)
	if err != nil {
		return api.StorageUsage{}, err
	}
	return read(ctx, func(ctx context.Context) (usage api.StorageUsage, _ error) {
		h, err := replay.HistoryOf(t.Pages, name, head)
		if err != nil {
			return usage, err
		}
		needed, err := h.Blocks.Needed(ctx, h.Manifest)
		if err != nil {
			return usage, err
		}
		files, err := t.Storage.ListFiles(ctx, name)
		for _, f := range files {
			switch {
			case pagefile.WrittenBy(f.Name) < head.Born: // it is a deleted namesake's
			case needed.Content[f.Name] > 0:
				usage.ContentBytes += f.Size
			case needed.Tags[f.Name] > 0:
				usage.TagBytes += f.Size
			default:
				usage.HistoryBytes += f.Size
			}
		}
		return usage, err
	})
}

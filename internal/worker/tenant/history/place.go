package history

import (
	"context"
	"errors"
	"time"

	"paddock/api"
	"paddock/internal/base/clock"
	"paddock/internal/base/lease"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/record"
	"paddock/internal/worker/replay"
	"paddock/internal/worker/tenant/tags"
)

// A Source is a tenant's past, as far as one head and the log after it show that.
type Source struct {
	tags.Tenant
	Cache *pages.Cache
	// Records follow the head's checkpoint, and are committed. They are needed only for a point that is [Source.Beyond] that.
	Records [][]byte
}

// A Place is where a point has been found.
type Place struct {
	TXID lease.TXID
	From pagefile.Link // the checkpoint or the tag's image on which its content is built
	Tag  tags.Tag      // if the point was one
}

// At opens a tenant, read-only, as it was at a txid or a time. It reads storage alone, so it sees nothing
// after the head's checkpoint. The caller closes the database.
func At(ctx context.Context, cache *pages.Cache, name string, head lease.Head, point Point, retention time.Duration) (*pages.DB, error) {
	s := Source{Tenant: tags.Tenant{Name: name, Head: head}, Cache: cache}
	place, err := s.locate(ctx, point, retention)
	if err != nil {
		return nil, err
	}
	return s.Open(ctx, place)
}

// At opens the tenant, read-only, at any point that it keeps. The caller closes the database.
func (s Source) At(ctx context.Context, point Point) (*pages.DB, Place, error) {
	place, err := s.Locate(ctx, point)
	if err != nil {
		return nil, place, err
	}
	db, err := s.Open(ctx, place)
	return db, place, err
}

// Table reads the tenant's table of tags.
func (s Source) Table(ctx context.Context) (tags.Table, error) {
	h, err := replay.HistoryOf(s.Cache, s.Name, s.Head)
	if err == nil && h.Tags.Table != (pagefile.Block{}) {
		_, err = h.Unlock(ctx)
	}
	if err != nil {
		return tags.Table{}, err
	}
	return tags.Read(ctx, h.Blocks, h.Tags)
}

// tableOutline needs no key. It lacks the digests of an encrypted tenant's tags.
func (s Source) tableOutline(ctx context.Context) (tags.Table, error) {
	h, err := replay.HistoryOf(s.Cache, s.Name, s.Head)
	if err != nil {
		return tags.Table{}, err
	}
	return tags.Read(ctx, h.Blocks, h.Tags)
}

// AllTags returns the tenant's tags, the earliest first.
func (s Source) AllTags(ctx context.Context) ([]tags.Tag, error) {
	table, err := s.Table(ctx)
	return s.Tags(table, s.Cache.Clock().Passed()), err
}

// Beyond says whether a txid or a time may be after the head's checkpoint.
func (s Source) Beyond(point Point) bool {
	if point.TXID != nil {
		return *point.TXID > s.Head.TXID
	}
	return point.Time.UnixMicro() >= s.Manifest.Latest.Time.Earliest
}

// Locate finds a point. A time, and so a tag that is pending, must have been awaited. Its refusals name what is kept.
func (s Source) Locate(ctx context.Context, point Point) (Place, error) {
	if point.Tag == "" {
		place, err := s.locate(ctx, point, s.Keeping.Span())
		if outside, ok := errors.AsType[*RangeError](err); ok {
			all, _ := s.AllTags(ctx) // they are only advice
			err = tags.Gone(outside.Error(), all)
		}
		return place, err
	}
	all, err := s.AllTags(ctx)
	if err != nil {
		return Place{}, err
	}
	tag, err := s.Named(all, point.Tag)
	if err != nil {
		return Place{}, err
	}
	return s.LocateTag(ctx, tag)
}

// LocateTag is [Source.Locate] for one of the tenant's tags.
func (s Source) LocateTag(ctx context.Context, tag tags.Tag) (place Place, err error) {
	switch {
	case tag.Sealed():
		place.TXID = lease.TXID(tag.Proof.TXID)
		place.From = pagefile.Link{TXID: place.TXID, Time: clock.At(tag.Time.UnixMicro()), Catalog: tag.Catalog}
	case tag.Lacking:
		err = api.Errorf(api.OutOfRange, "%[1]s may have lost commits from before its group's tag %[2]s, which wasn't sealed yet: read that from a backup, "+
			"or say which commit it stands for with `paddock tag create %[2]s --tenant %[1]s --at-txid TXID`", s.Name, tag.Name)
	case tag.Lost:
		err = api.Errorf(api.OutOfRange, "the tenant has lost its tag %s, since it no longer had its history of %s", tag.Name, tag.Time.Format(time.RFC3339))
	default:
		if place, err = s.locate(ctx, Point{Time: tag.Time}, replay.Forever); api.CodeOf(err) == api.OutOfRange {
			err = api.Errorf(api.OutOfRange, "the clocks leave in doubt which commit of %[1]s its group's tag %[2]s stands for, so say which with "+
				"`paddock tag create %[2]s --tenant %[1]s --at-txid TXID` (%[3]v)", s.Name, tag.Name, err)
		}
	}
	place.Tag = tag
	return place, err
}

func (s Source) past(ctx context.Context) (past, error) {
	h, err := replay.HistoryOf(s.Cache, s.Name, s.Head)
	if err != nil {
		return past{}, err
	}
	key, err := h.Unlock(ctx)
	stored, recent := h.Log(ctx), record.After(s.Head.TXID, s.Records).Changes(key)
	return past{h, s.Head.TXID + lease.TXID(len(s.Records)), func(after, upTo lease.TXID, fn func(lease.TXID, []byte) error) error {
		if err := stored(after, upTo, fn); err != nil {
			return err
		}
		return recent(after, upTo, fn)
	}}, err
}

func (s Source) locate(ctx context.Context, point Point, retention time.Duration) (place Place, _ error) {
	p, err := s.past(ctx)
	if err != nil {
		return place, err
	}
	if place.TXID, err = p.resolve(ctx, point, s.Cache.Clock().Now(), retention); err != nil {
		return place, err
	}
	place.From, _, err = p.Around(ctx, place.TXID)
	return place, err
}

// Open returns the pages at a place, read-only. The caller closes the database.
func (s Source) Open(ctx context.Context, place Place) (*pages.DB, error) {
	p, err := s.past(ctx)
	if err != nil {
		return nil, err
	}
	return replay.At(ctx, s.Cache, s.Name, s.Head, place.From, place.TXID, p.log)
}

package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/worker/feed/commits"
	"paddock/internal/worker/feed/replica"
	"paddock/internal/worker/pages"
	"paddock/internal/worker/pages/sqlitefile"
)

const (
	// partBytes of a download are sent together.
	partBytes = 256 << 10
	// scanPages or more are read past the cache of pages, and with a window that takes scanBytes.
	scanPages = 1024
	scanBytes = 1 << 20
	// A scrubber holds a byte for so many of its file's.
	bytesPerScrubbed = 512
)

// A Caller is an embedded replica.
type Caller struct {
	Tenant string
	Grant  call.Grant
	// InForce is as in [Terms].
	InForce func(context.Context) error
}

// A Download is an answer to a replica, whose first part is ready. The caller calls one of its methods, once.
type Download struct {
	Whole bool // it starts a copy of the tenant

	visit
	inForce func(context.Context) error
	encode  func(b []byte, number uint32, page []byte) []byte

	pending []byte
	yield   func(error) bool     // hands over what is pending, or a failure
	next    func() (error, bool) // makes the next part
	stop    func()
}

var errAbandoned = errors.New("the download was abandoned")

// download runs write until it has a first part. So most failures can be told as refusals, which clients show or retry.
func (f *Feeds) download(ctx context.Context, c Caller, write func(*Download) error) (*Download, error) {
	d := &Download{visit: visit{feeds: f, tenant: c.Tenant, grant: c.Grant, ctx: ctx}, inForce: c.InForce}
	d.next, d.stop = iter.Pull(func(yield func(error) bool) {
		f.ofPages.streams.Inc()
		defer f.ofPages.streams.Dec()
		d.yield = yield
		if err := d.finish(write(d)); !errors.Is(err, errAbandoned) {
			yield(err)
		}
	})
	if err, _ := d.next(); err != nil {
		d.stop()
		return nil, replicaRefusal(err)
	}
	return d, nil
}

// finish gives up the follower before the last part leaves, for the call that follows at once.
func (d *Download) finish(err error) error {
	if d.leave(); d.follower == nil {
		return err
	}
	_, ended := errors.AsType[*replica.End](err)
	if err == nil {
		err = d.check()
	}
	if err == nil || ended {
		d.park()
	} else {
		d.close()
	}
	return err
}

func (d *Download) park() {
	d.memory.Force(followerBytes)
	d.feeds.park(d.follower)
	d.follower = nil
}

func replicaRefusal(err error) error {
	if _, ended := errors.AsType[*replica.End](err); ended {
		return err
	}
	r := refusal(err)
	if r.Code == api.Overloaded { // libSQL would take a 429 for final, and report a write that has committed as failed
		r.Code = api.Unavailable
	}
	return r
}

// Send sends the download. After a failure the connection must be broken, or the replica would take a part for the whole.
func (d *Download) Send(w io.Writer) (err error) {
	defer d.Abandon()
	for more := true; more && err == nil; {
		if _, err = w.Write(d.pending); err == nil {
			d.pending = d.pending[:0]
			err, more = d.next()
		}
	}
	return err
}

// Abandon sends nothing more.
func (d *Download) Abandon() {
	d.stop()
	d.pending = nil // since a parked follower's tracker still refers to d
}

// tail returns the tenant's, if the caller may read it.
func (d *Download) tail(after lease.TXID) (*commits.Tail, error) {
	d.checked = time.Now()
	tail, err := d.feeds.History.Migrated(d.ctx, d.tenant, after)
	if err != nil {
		return nil, err
	}
	return tail, d.grant.Check(tail.Validity(tail.Head.Tenant))
}

// follow gives the download a parked follower that fits, or else a new one, and a turn at the gate.
func (d *Download) follow(tail *commits.Tail, fits func(*follower) bool, open func() (*commits.Reader, error)) (err error) {
	if d.follower = d.feeds.unpark(tail, fits); d.follower == nil {
		if d.follower, err = d.feeds.follow(d.ctx, d.tenant, open); err != nil {
			return err
		}
	}
	return d.enter()
}

func (d *Download) check() error { return cmp.Or(d.authorize(), d.inForce(d.ctx)) }

// file returns some content as replicas see it, of which about so many pages will be read.
func (d *Download) file(content *pages.Snapshot, reads int) (*io.SectionReader, error) {
	if content.Size() == 0 {
		return io.NewSectionReader(bytes.NewReader(sqlitefile.Empty()), 0, replica.PageSize), nil
	}
	var header sqlitefile.Header
	if _, err := content.ReadAt(d.ctx, header[:], 0); err != nil {
		return nil, err
	}
	if g, err := header.Geometry(); err != nil || g.PageSize != replica.PageSize {
		return nil, api.Errorf(api.Conflict, "embedded replicas need pages of %d bytes, and this tenant's have %d: export it, "+
			"run `PRAGMA page_size = %[1]d; VACUUM` on the file, and import that", replica.PageSize, g.PageSize)
	}
	read := func(p []byte, offset int64) (int, error) { return content.ReadAt(d.ctx, p, offset) }
	if reads >= scanPages {
		if err := d.memory.Share(followerBytes + partBytes + 2*scanBytes + content.Size()/bytesPerScrubbed); err != nil {
			return nil, err
		}
		read = content.Reader(d.ctx).ReadAt
	}
	return io.NewSectionReader(&pacedFile{visit: &d.visit, read: read}, 0, content.Size()), nil
}

// A pacedFile lets others have a turn now and then.
type pacedFile struct {
	visit *visit
	read  func([]byte, int64) (int, error)
}

func (f *pacedFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.visit.pages++; f.visit.pages%pausePages == 0 {
		f.visit.leave()
		if err := f.visit.enter(); err != nil {
			return 0, err
		}
	}
	return f.read(p, offset)
}

// size returns how many pages a replica has at the reader's position.
func (d *Download) size() uint32 { return uint32(max(d.reader.Content().Size()/replica.PageSize, 1)) }

// step takes the tracker from one content to another, and returns the pages that a replica then needs.
// changed is as a commit's Pages, and may lack the new ones.
func (d *Download) step(from, to *pages.Snapshot, changed []uint32) (*roaring.Bitmap, error) {
	before, err := d.file(from, len(changed))
	if err != nil {
		return nil, err
	}
	after, err := d.file(to, len(changed))
	if err != nil {
		return nil, err
	}
	numbers := roaring.AddOffset(roaring.BitmapOf(changed...), 1)
	if from.Size() != to.Size() { // since a replica has a first page even if the tenant has none
		numbers.Add(1)
	}
	return d.tracker.Step(before, after, numbers)
}

// sendPages sends some pages of the tracker's content.
func (d *Download) sendPages(numbers *roaring.Bitmap) error {
	return d.send(roaring.Values(numbers), d.tracker.Page)
}

// sendAll sends all of the reader's content.
func (d *Download) sendAll() error {
	file, err := d.file(d.reader.Content(), int(d.size()))
	if err != nil {
		return err
	}
	scrubbed := sqlitefile.Scrubbed(file, file.Size())
	d.Whole = true
	return d.send(roaring.Values(d.allPages()), func(_ uint32, page []byte) error {
		_, err := io.ReadFull(scrubbed, page)
		return err
	})
}

func (d *Download) allPages() *roaring.Bitmap {
	return roaring.Flip(roaring.New(), 1, uint64(d.size())+1)
}

// send leaves at least the last page pending.
func (d *Download) send(numbers iter.Seq[uint32], read func(uint32, []byte) error) error {
	page := make([]byte, replica.PageSize)
	for number := range numbers {
		if err := d.pauseIfFull(); err != nil {
			return err
		}
		if err := read(number, page); err != nil {
			return err
		}
		if number == 1 {
			(*sqlitefile.Header)(page).EnterWAL() // which is how both clients apply pages
			if level.Has(level.Fifth) {           // all workers must send the same, since libSQL compares the frames that it gets again after a crash
				(*sqlitefile.Header)(page).MarkAsReplica()
			}
		}
		d.pending = d.encode(d.pending, number, page)
		d.feeds.ofPages.events.Inc()
	}
	return nil
}

// pauseIfFull sends what is pending. A slow caller holds no place at the gate meanwhile.
func (d *Download) pauseIfFull() error {
	if len(d.pending) < partBytes {
		return nil
	}
	d.leave()
	if err := cmp.Or(d.check(), d.memory.Share(followerBytes+int64(cap(d.pending)))); err != nil {
		return err
	}
	if !d.yield(nil) {
		return errAbandoned
	}
	return d.enter()
}

package provision

import (
	"cmp"
	"context"
	"errors"
	"io"

	"paddock/api"
	"paddock/internal/base/fsutil"
	"paddock/internal/base/room"
	"paddock/internal/worker/pages/sqlitefile"
)

// load receives a dump, and then runs it on an empty file.
func (p *Provisioner) load(ctx context.Context, body io.Reader, file *sqlitefile.File, how api.Import) (size int64, err error) {
	dump := &spooledDump{rest: body}
	defer dump.close()
	if err = dump.receive(ctx, p.tempDir, 2*how.MaxBytes); err == nil { // blobs are in hexadecimal
		size, err = p.Editor.Load(ctx, dump, file.TempFile, file.Size, how)
	}
	if len(dump.parts) > 0 {
		if failure := cmp.Or(dump.parts[0].Err(), dump.parts[len(dump.parts)-1].Err()); failure != nil {
			return 0, api.Errorf(api.Unavailable, "this worker's disk can't hold the dump: %v", failure)
		}
	}
	return size, err
}

// spoolPart is how much of a dump each file holds. The database grows into the room of those that have been read.
const spoolPart = 64 << 20

// A spooledDump arrives on the disk before any of it runs. So its statements' memory, which other tenants may be waiting for,
// isn't held at the pace of its client.
type spooledDump struct {
	parts []*fsutil.TempFile
	read  int64     // of the first
	rest  io.Reader // what found no room; nil if the dump has ended
}

// receive takes up to about limit bytes, and leaves the disk as much room as it takes.
func (d *spooledDump) receive(ctx context.Context, dir string, limit int64) error {
	for size := int64(0); d.rest != nil && size < limit && room.Local().Fits(size+2*spoolPart) == nil; size += spoolPart {
		part, err := fsutil.CreateTemp(dir, "dump")
		if err != nil {
			return api.Errorf(api.Unavailable, "this worker's disk can't hold the dump: %v", err)
		}
		d.parts = append(d.parts, part)
		switch _, err := io.CopyN(part, d.rest, min(spoolPart, limit-size)); {
		case err == io.EOF:
			d.rest = nil
		case api.CodeOf(err) != "", ctx.Err() != nil:
			return cmp.Or(ctx.Err(), err)
		case err != nil:
			return api.Errorf(api.BadDatabase, "the dump can't be loaded: %v", err)
		}
	}
	return nil
}

func (d *spooledDump) Read(p []byte) (int, error) {
	for len(d.parts) > 0 {
		n, err := d.parts[0].ReadAt(p, d.read)
		if d.read += int64(n); !errors.Is(err, io.EOF) {
			return n, err
		} else if n > 0 {
			return n, nil
		}
		d.dropPart()
	}
	if d.rest == nil {
		return 0, io.EOF
	}
	return d.rest.Read(p)
}

func (d *spooledDump) dropPart() {
	_ = d.parts[0].Close() // it has no name, so nothing is lost
	d.parts, d.read = d.parts[1:], 0
}

func (d *spooledDump) close() {
	for len(d.parts) > 0 {
		d.dropPart()
	}
}

package pagefile

import (
	"fmt"
	"math"

	"paddock/internal/base/clock"
	"paddock/internal/base/crypt"
	"paddock/internal/base/lease"
	"paddock/internal/base/level"
	"paddock/internal/base/wire"
)

// A Manifest is what a head knows of a tenant's files. Its size depends neither on the tenant's
// size nor on the length of its history.
//
// It names the files of the checkpoint Oldest, and every file written after that one, and those of its tags.
type Manifest struct {
	Template Owner  // whose files are Shared, if any are
	Latest   Link   // the head's checkpoint
	Preload  uint32 // where, in Latest's file, the log ends and what an open needs begins
	Oldest   Link   // where history begins
	NextTime int64  // the latest time of the checkpoint after Oldest, if there is one
	Tags     Tags   `leveltest:"zero"`
	began    int64  `leveltest:"zero"` // the time of checkpoint 0, if that has expired at level 4 or later

	// Key names that of an encrypted tenant. It never changes once a head has it.
	Key crypt.KeyID `leveltest:"zero"`
	// EncryptedFrom is the first checkpoint that has nothing in a plain file, or [Converting]. It counts only with a Key.
	EncryptedFrom uint64 `leveltest:"zero"`
}

// Converting is [Manifest.EncryptedFrom] while the latest checkpoint has plain files.
const Converting = math.MaxUint64

// Encrypted says whether the tenant has a key.
func (m Manifest) Encrypted() bool { return m.Key != crypt.KeyID{} }

// Converted says whether the tenant's content and tags are all in encrypted files. Its history needn't be.
func (m Manifest) Converted() bool {
	return m.Encrypted() && m.EncryptedFrom != Converting && !m.Tags.Plain()
}

// AllEncrypted says whether its history is too.
func (m Manifest) AllEncrypted() bool { return m.Converted() && m.Oldest.Number >= m.EncryptedFrom }

// NewManifest returns the manifest of a tenant that is created at the given time, with the catalog's content.
func NewManifest(catalog Block, time clock.Date) Manifest {
	first := Link{Time: time, Catalog: catalog}
	return Manifest{Latest: first, Oldest: first}
}

// Instance returns the manifest of a tenant that starts out sharing the files of a template, whose
// manifest m is.
func (m Manifest) Instance(template Owner, time clock.Date) Manifest {
	catalog := m.Latest.Catalog
	catalog.file.Shared = catalog != Block{}
	instance := NewManifest(catalog, time)
	instance.Template = template
	return instance
}

// Extend returns the manifest with one more checkpoint.
func (m Manifest) Extend(txid lease.TXID, time clock.Date, catalog Block, preload uint32) Manifest {
	if m.Oldest.Number == m.Latest.Number {
		m.NextTime = time.Latest
	}
	m.Latest, m.Preload = Link{Number: m.Latest.Number + 1, TXID: txid, Time: time, Catalog: catalog}, preload
	return m.Before(time)
}

// At returns a manifest for reading one of m's checkpoints.
func (m Manifest) At(checkpoint Link) Manifest {
	return Manifest{Template: m.Template, Latest: checkpoint, Preload: math.MaxUint32, Oldest: checkpoint, Key: m.Key}
}

// Began returns a time that isn't after the tenant's creation. It is 0 if that expired before level 4.
func (m Manifest) Began() int64 {
	if m.Oldest.Number == 0 {
		return m.Oldest.Time.Earliest
	}
	return m.began
}

// Before returns the manifest with less doubt, given that all its checkpoints were no later than now.
func (m Manifest) Before(now clock.Date) Manifest {
	m.Latest.Time = m.Latest.Time.Before(now)
	m.Oldest.Time, m.NextTime = m.Oldest.Time.Before(m.Latest.Time), min(m.NextTime, m.Latest.Time.Latest)
	return m
}

// Only a manifest with a date in doubt has format 2, only one with what came with level 4 has format 3, and only one with a key has format 4.
const doubtFormat, tagsFormat, manifestFormat = 2, 3, 4

// Bytes encodes the manifest.
func (m Manifest) Bytes() []byte {
	format, doubt := byte(1), m.Latest.inDoubt() || m.Oldest.inDoubt()
	switch {
	case m.Encrypted():
		format, doubt = manifestFormat, true
	case m.Tags != (Tags{}) || m.began != 0:
		format, doubt = tagsFormat, true
	case doubt:
		format = doubtFormat
	}
	b := wire.Bytes(append(level.Pose(make([]byte, 0, 128)), format), m.Template.Name)
	if m.Template.Name != "" {
		b = append(b, m.Template.ID[:]...)
	}
	b = wire.Int(m.Oldest.append(wire.Uint(m.Latest.append(b, doubt), m.Preload), doubt), m.NextTime)
	if format >= tagsFormat {
		b = wire.Int(wire.Uint(m.Tags.Table.Append(wire.Int(b, m.began)), m.Tags.Stamp), m.Tags.NextEnd)
		b = wire.Uint(b, m.Tags.Orders)
	}
	if format == manifestFormat {
		b = wire.Bool(wire.Uint(append(b, m.Key[:]...), m.EncryptedFrom), m.Tags.Encrypted)
	}
	return b
}

// ParseManifest decodes what [Manifest.Bytes] wrote. No bytes at all stand for an empty database.
func ParseManifest(b []byte) (m Manifest, err error) {
	if len(b) == 0 {
		return m, nil
	}
	r := wire.NewReader(level.Unpose(b))
	format := r.VersionUpTo("a tenant's manifest", manifestFormat) // with no level.Saw, since it may be from another cluster's backup
	doubt := format >= doubtFormat
	m.Template.Name = r.Text()
	if m.Template.Name != "" {
		copy(m.Template.ID[:], r.Take(len(m.Template.ID)))
	}
	m.Latest, m.Preload = readLink(r, doubt), uint32(r.Uint())
	m.Oldest, m.NextTime = readLink(r, doubt), r.Int()
	if format >= tagsFormat {
		m.began, m.Tags = r.Int(), Tags{Table: ReadBlock(r), Stamp: r.Uint(), NextEnd: r.Int(), Orders: r.Uint()}
	}
	if format == manifestFormat {
		copy(m.Key[:], r.Take(len(m.Key)))
		m.EncryptedFrom, m.Tags.Encrypted = r.Uint(), r.Bool()
	}
	if err := r.Close(); err != nil {
		return Manifest{}, fmt.Errorf("read the manifest: %w", err)
	}
	return m, nil
}

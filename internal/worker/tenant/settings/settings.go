// Package settings is what a tenant has beside its data, in the form that its head and its log records hold.
package settings

import (
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/txn"
	"paddock/internal/base/wire"
	"paddock/internal/worker/engine"
	"paddock/internal/worker/pages/pagefile"
	"paddock/internal/worker/tenant/migrate"
)

// Versions 1 and 2 of the settings have earlier forms of the progress, and 1 lacks Limits.Concurrent and the usage. Those before 4 lack the notes,
// those before 5 the membership and the expiry, and those before 6 Limits.NotConcurrent.
// Version 7 has the form of 6, and stands for Limits.QuotedStrings.
// It proves no level, since one flipped bit gives it, and a head in a bucket has no checksum.
// From that level too, withRevoked and the revoked subjects may come before the version.
const format, quotingFormat, withRevoked = 6, 7, 8

// Settings are what a tenant's head holds beside its data. No bytes stand for the zero value.
type Settings struct {
	Epoch     uint64       // tokens of any other epoch are revoked
	Revoked   call.Revoked `leveltest:"zero"`
	Limits    api.Limits
	Migration migrate.Progress
	Notes     txn.Notes
	// The membership and the expiry never change, so any of the tenant's heads has them right.
	migrate.Membership
	Expires int64 // when a branch is deleted, in Unix seconds; 0 is never
	// By stands for the request that forked this tenant into being. It tells a second attempt of
	// that request that the name was taken by the first.
	By receipt.ID
	// Usage is only set in a head. It changes with no record, so the settings in force have none.
	Usage api.Usage
}

// Amounts returns those of the limits that are numbers, in the order in which they are stored.
func Amounts(l *api.Limits) [6]*int64 {
	return [...]*int64{&l.DatabaseBytes, &l.RequestBytes, &l.ResultBytes, &l.TransactionBytes, &l.SQLTimeMS, &l.MemoryBytes}
}

// Encode returns the settings as a head or a log record holds them.
func (s Settings) Encode() []byte {
	if s == (Settings{}) {
		return nil
	}
	b := wire.Uint([]byte{format}, s.Epoch)
	if s.Limits.QuotedStrings {
		b[0] = quotingFormat
	}
	for _, limit := range Amounts(&s.Limits) {
		b = wire.Int(b, *limit)
	}
	b = AppendUsage(wire.Bool(append(s.Migration.Append(b), s.By[:]...), s.Limits.Concurrent), s.Usage)
	b = wire.Bytes(b, string(s.Notes))
	b = wire.Int(wire.Bool(wire.Bytes(b, s.Group), s.Branch), s.Expires)
	if b = wire.Bool(b, s.Limits.NotConcurrent); s.Revoked != "" {
		b = append(wire.Bytes([]byte{withRevoked}, s.Revoked), b...)
	}
	return b
}

// Validity returns what the tokens of the tenant with these settings are judged by.
func (s *Settings) Validity(id lease.TenantID) call.Validity {
	return call.Validity{ID: id, Epoch: s.Epoch, Revoked: s.Revoked}
}

// First returns the settings of a new tenant's head.
func First(m migrate.Membership, at migrate.Progress, limits api.Limits) []byte {
	return Settings{Membership: m, Migration: at, Limits: limits}.Encode()
}

// OfSuccessor returns a new tenant's first settings, for a name that has had a tenant before. An issuer's tokens go by
// the name, so those from before the cutoff are ended, and with them any that the earlier tenant had revoked.
func OfSuccessor(first []byte, cutoff uint64) ([]byte, error) {
	s, err := Read(first)
	s.Epoch = cutoff
	return s.Encode(), err
}

// Read decodes the settings of a tenant's head.
func Read(b []byte) (s Settings, err error) {
	if len(b) == 0 {
		return s, nil
	}
	r := wire.NewReader(b)
	if r.Skip([]byte{withRevoked}) {
		return readRevoked(r)
	}
	readProgress, first := migrate.ReadProgress, r.Skip([]byte{1})
	switch {
	case first:
		readProgress = migrate.ReadFirstProgress
	case r.Skip([]byte{2}):
		readProgress = migrate.ReadSecondProgress
	case r.Skip([]byte{3}), r.Skip([]byte{4}), r.Skip([]byte{5}), r.Skip([]byte{format}):
	case r.Skip([]byte{quotingFormat}):
		s.Limits.QuotedStrings = true
	default:
		r.Version("a tenant's settings", quotingFormat)
	}
	s.Epoch = r.Uint()
	for _, limit := range Amounts(&s.Limits) {
		*limit = r.Int()
	}
	s.Migration = readProgress(r)
	copy(s.By[:], r.Take(len(s.By)))
	if !first {
		s.Limits.Concurrent, s.Usage = r.Bool(), ReadUsage(r)
	}
	if b[0] >= 4 {
		s.Notes = txn.Notes(r.Bytes())
	}
	if b[0] >= 5 {
		s.Group, s.Branch, s.Expires = r.Text(), r.Bool(), r.Int()
	}
	if b[0] >= 6 {
		s.Limits.NotConcurrent = r.Bool()
	}
	return s, r.Close()
}

func readRevoked(r *wire.Reader) (Settings, error) {
	revoked, rest := call.Revoked(r.Text()), r.Rest()
	if !revoked.Whole() || len(rest) == 0 {
		r.Fail(wire.ErrMalformed)
	}
	if err := r.Close(); err != nil {
		return Settings{}, err
	}
	s, err := Read(rest)
	s.Revoked = revoked
	return s, err
}

// EngineLimits returns the limits that the tenant's SQL runs under, given its group's.
func (s *Settings) EngineLimits(defaults api.Limits) engine.Limits {
	l := s.Limits.Or(defaults)
	return engine.Limits{
		DatabaseBytes: l.DatabaseBytes, ResultBytes: l.ResultBytes, TransactionBytes: l.TransactionBytes,
		MemoryBytes: l.MemoryBytes, SQLTime: time.Duration(l.SQLTimeMS) * time.Millisecond, QuotedStrings: l.QuotedStrings,
	}
}

// Describe returns what a head says about its tenant.
func Describe(name string, head lease.Head) (api.Tenant, error) {
	s, err := Read(head.Settings)
	route := head.Route()
	d := api.Tenant{
		Name: name, ID: head.Tenant.String(), State: api.TenantOpen,
		Lease: uint64(head.Lease), Writer: route.Writer, Standbys: append([]string{}, route.Standbys...),
		TXID: uint64(head.TXID), SizeBytes: head.Size, Limits: s.Limits, Migration: s.Migration.Level, Held: s.Migration.Held(),
		Usage: s.Usage, LonePragmas: s.Notes.Pragmas(), Kind: api.Kind{Group: migrate.GroupName(s.Group), Branch: s.Branch},
	}
	m, _ := pagefile.ParseManifest(head.Manifest) // opening it reports that
	if d.Encryption = EncryptionOf(m); s.Expires != 0 {
		d.ExpiresAt = time.Unix(s.Expires, 0).UTC()
	}
	if head.Cold() {
		d.State = api.TenantCold
	}
	return d, err
}

// EncryptionOf says how much of a manifest's tenant is encrypted.
func EncryptionOf(m pagefile.Manifest) api.Encryption {
	switch {
	case m.AllEncrypted():
		return api.Encrypted
	case m.Converted():
		return api.PlainHistory
	case m.Encrypted():
		return api.Converting
	}
	return ""
}

// OfCopy returns the first settings of a new tenant with this one's content. It doesn't expire.
func (s Settings) OfCopy() []byte {
	return Settings{Membership: s.Membership, Limits: s.Limits, Migration: s.Migration.OfCopy()}.Encode()
}

// AppendUsage encodes totals onto b.
func AppendUsage(b []byte, u api.Usage) []byte {
	for _, n := range u.Counts() {
		b = wire.Int(b, *n)
	}
	return b
}

// ReadUsage decodes what [AppendUsage] wrote.
func ReadUsage(r *wire.Reader) (u api.Usage) {
	for _, n := range u.Counts() {
		*n = r.Int()
	}
	return u
}

// Lagging returns a head's settings after [migrate.Plan.Lagging]. Any that can't be read stay as they are.
func Lagging(settings []byte, plan *migrate.Plan, until time.Time, missed bool) []byte {
	s, err := Read(settings)
	if err != nil || s.Branch {
		return settings
	}
	was := s.Migration
	if s.Migration = plan.Lagging(was, until, missed); s.Migration == was {
		return settings
	}
	return s.Encode()
}

// Promised returns encoded settings without those that change with no word to any caller. Any that can't be read stay as they are.
func Promised(settings []byte) []byte {
	s, err := Read(settings)
	if err != nil {
		return settings
	}
	s.Usage, s.Notes = api.Usage{}, ""
	return s.Encode()
}

package storage

import (
	"fmt"
	"strings"

	"paddock/internal/base/lease"
)

// These are all the names that belong to Paddock, which start with a dot. Storage keeps them for ever, so none may change,
// be used for anything else, or start with another. The package that is named owns the head's content.
const (
	// IdentityName says which cluster the storage belongs to. See [Identity].
	IdentityName = ".identity"
	// RecordName has the cluster record (cluster).
	RecordName = ".cluster"
	// EnrolmentPrefix, with a worker's name, has its latest start. That head's version is also its mark (cluster).
	EnrolmentPrefix = ".worker."
	// LogNotePrefix starts the name of a worker's note of how far its log is on disk (cluster).
	LogNotePrefix = ".log."
	// FollowedPrefix, with a number, says how far that part of a continuous backup has come (cluster).
	FollowedPrefix = ".followed."

	// SlotMapName says which group of stores serves which names (store).
	SlotMapName = ".stores"
	// FilledPrefix, with a slot's number, names an empty head. It says that a move has brought the group all of that slot (store).
	FilledPrefix = ".filled-"

	// TemplatePrefix, with a template's name, has a head and files like a cold tenant's (tenant/provision).
	TemplatePrefix = ".template."
	// KeyPrefix, with a tenant's name, a dot and an id, has one wrapped key (worker/keys). It is kept by the tenant's own group of stores.
	KeyPrefix = ".key."
	// DeletedPrefix starts the name of the record of a deleted tenant (tenant/deleted).
	DeletedPrefix = ".deleted."
	// WaiversPrefix, with a tenant's name, has what the operator has given up of that name's tags and keys (front/admin).
	WaiversPrefix = ".waivers."
	// ExpiryPrefix starts the name of a reminder that a tenant expires (tenant/history).
	ExpiryPrefix = ".expiry."
	// ChecksumsName says how far the pass has come that gives a bucket's earlier heads their checksums (storage/s3).
	ChecksumsName = ".checksums"
	// JanitorName has the terms of retention by which the janitor last went over all heads (tenant/history).
	JanitorName = ".janitor"
	// ChangesName has the register of the feed of all tenants, with its entries in the files beneath (feed/notices).
	ChangesName = ".changes"
	// BackupPrefix, with the id of a backup's place, has the cursor of its latest snapshot (front/admin).
	BackupPrefix = ".backup."
	// RestorePrefix starts the name of the progress of one share of a cluster's restore (worker/restore).
	RestorePrefix = ".restore."

	// CheckedStartsName has the workers' starts for which lost commits have been looked for (front/admin).
	CheckedStartsName = ".starts"
	// InspectedName has the last inspection of damaged tenants (front/admin).
	InspectedName = ".inspected"
	// AuditPrefix starts the names of the audit log (front/audit). Every worker writes there, so these are spread
	// over the groups of stores as tenants are. The others, but for keys, all stay in the first group.
	AuditPrefix = ".audit-"
	// FormerAuditPrefix is where earlier releases kept the audit log, in the first group.
	FormerAuditPrefix = ".audit."
)

// IsTemplate says whether a head's name is a template's.
func IsTemplate(name string) bool { return strings.HasPrefix(name, TemplatePrefix) }

// Tracked says whether a name is a tenant's, or that of a deleted one's record. [Heads.Changes] tells of those.
func Tracked(name string) bool {
	rest, isRecord := strings.CutPrefix(name, DeletedPrefix)
	if !isRecord {
		return lease.ValidName(name)
	}
	tenant, born, _ := strings.Cut(rest, ".")
	return lease.ValidName(tenant) && lease.ValidName(born)
}

// DeletedName returns that of the record of a deleted tenant, which was born under that lease. They sort by name, and then by age.
func DeletedName(tenant string, born lease.Number) string {
	return fmt.Sprintf("%s%s.%016x", DeletedPrefix, tenant, uint64(born))
}

// IsKey says whether a head's name is a wrapped key's.
func IsKey(name string) bool { return strings.HasPrefix(name, KeyPrefix) }

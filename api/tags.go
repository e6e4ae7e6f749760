package api

import (
	"crypto/ed25519"
	"fmt"
	"time"
)

// The states of a tenant's tag.
const (
	// TagPending is a group's tag that still lies in the tenant's history. It can be read, but has no proof yet.
	TagPending = "pending"
	// TagSealed is one that has its own pages, and its proof.
	TagSealed = "sealed"
	// TagLost is a group's tag whose moment the tenant no longer had, as after a restore from an earlier backup.
	TagLost = "lost"
)

// A Tag names a tenant's content at one commit, or that of all of a group's tenants at one time.
type Tag struct {
	Name      string    `json:"name"`
	Group     string    `json:"group,omitempty"` // if the whole group was tagged
	Time      time.Time `json:"time"`            // of the content
	CreatedAt time.Time `json:"created_at"`
	// KeepUntil is when it ends. Until then only a purge that names it can remove it. Without one it stays until it is deleted.
	KeepUntil time.Time `json:"keep_until,omitzero"`

	// The rest are only in a tenant's tag.
	Tenant   string    `json:"tenant,omitempty"`
	TenantID string    `json:"tenant_id,omitempty"`
	Deleted  bool      `json:"deleted,omitempty"` // that tenant is
	State    string    `json:"state,omitempty"`
	Proof    *TagProof `json:"proof,omitempty"` // once it is sealed
	// UniqueName can be written wherever a tenant's tag is named, and means this one even if others have its Name.
	UniqueName string `json:"unique_name,omitempty"`
	// Ended says that it has been deleted or has expired, and that only a legal hold or a backup still has it.
	Ended bool `json:"ended,omitempty"`
}

// A TagProof is a cluster's signed word on what a tag holds.
type TagProof struct {
	Cluster   string    `json:"cluster"`
	TXID      uint64    `json:"txid"`
	SizeBytes int64     `json:"size_bytes"` // of its export
	SHA256    string    `json:"sha256"`     // likewise, in hexadecimal
	SignedAt  time.Time `json:"signed_at"`
	Signature []byte    `json:"signature"` // Ed25519, of [Tag.Statement]
}

// Statement returns the text that a sealed tag's signature covers. Proofs last for years, so it must never change.
func (t Tag) Statement() []byte {
	p := t.Proof
	return fmt.Appendf(nil, "paddock tag 1\ncluster %s\ntenant %s\ntenant_id %s\ntag %s\ntime %d\ntxid %d\nsize_bytes %d\nsha256 %s\nsigned_at %d\n",
		p.Cluster, t.Tenant, t.TenantID, t.Name, t.Time.UnixMicro(), p.TXID, p.SizeBytes, p.SHA256, p.SignedAt.UnixMicro())
}

// SignedBy says whether the tag has a proof that was made with the key.
func (t Tag) SignedBy(key ed25519.PublicKey) bool {
	return t.Proof != nil && len(key) == ed25519.PublicKeySize && ed25519.Verify(key, t.Statement(), t.Proof.Signature)
}

// A TagList answers GET on /v1/tenants/{tenant}/tags and /v1/groups/{group}/tags, the earliest first.
type TagList struct {
	Tags []Tag `json:"tags"`
}

// CreateTag is the optional body of PUT on a tag's path. An empty Point means now. A group's tag takes only a time.
type CreateTag struct {
	Point
	KeepS int64 `json:"keep_s,omitempty"` // from now; 0 keeps it until it is deleted
}

// KeepTag is the body of PATCH on a tag's path. It can only put off the tag's end.
type KeepTag struct {
	KeepS int64 `json:"keep_s"` // from now
}

// A TagKey answers GET /v1/tag-key.
type TagKey struct {
	PublicKey []byte `json:"public_key"` // Ed25519
}

// A LegalHold keeps all that a tenant has, and all that the deleted tenants of its name have.
type LegalHold struct {
	Tenant string    `json:"tenant"`
	Reason string    `json:"reason"`
	Since  time.Time `json:"since"`
}

// PlaceLegalHold is the body of PUT /v1/tenants/{tenant}/legal-hold.
type PlaceLegalHold struct {
	Reason string `json:"reason"`
}

// A LegalHoldList answers GET /v1/legal-holds, in order of name.
type LegalHoldList struct {
	Holds []LegalHold `json:"holds"`
}

// UnreadableTags is the name by which a purge gives up the tags that damage hides. No tag can have it.
const UnreadableTags = ".unreadable"

// Purge is the optional body of POST /v1/tenants/{tenant}/purge.
type Purge struct {
	Tags []string `json:"tags,omitempty"` // it must name each that is still to be kept
}

// GroupRetention is the body and the answer of /v1/groups/{group}/retention.
type GroupRetention struct {
	RetentionS int64 `json:"retention_s,omitempty"`
	Inherited  bool  `json:"inherited,omitempty"` // it is the cluster's. A request has only one of the two
}

// StorageUsage answers GET /v1/tenants/{tenant}/storage. It counts each of the tenant's files once, in the first field that needs it.
type StorageUsage struct {
	ContentBytes int64 `json:"content_bytes"`
	TagBytes     int64 `json:"tag_bytes"`
	HistoryBytes int64 `json:"history_bytes"`
}

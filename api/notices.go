package api

// What a [Notice] can say of a tenant.
const (
	NoticeCreated ChangeType = "created" // or imported, forked or undeleted. It may have changed since
	NoticeChanged ChangeType = "changed"
	NoticeDeleted ChangeType = "deleted"
)

// A Notice is one event of GET /v1/changes, which says which tenants have changed. That also sends [ChangePosition] and [ChangeError].
type Notice struct {
	Type       ChangeType `json:"type"`
	Tenant     string     `json:"tenant,omitempty"`
	ID         string     `json:"id,omitempty"`          // tells it from others of that name
	TXID       *uint64    `json:"txid,omitempty"`        // that it has come to. A failover may yet undo the last
	RestoredAt uint64     `json:"restored_at,omitempty"` // the txid of its last restore

	Cursor string `json:"cursor,omitempty"` // of a position: it resumes after the notices so far
	Behind bool   `json:"behind,omitempty"` // more may be left to come

	Code    Code   `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
}

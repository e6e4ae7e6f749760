package api

import (
	"encoding/json"
	"time"
)

// ContentEvents is the type of server-sent events. A request for a feed that accepts it gets a stream without end.
// Any other gets [ContentLines]. Either way, each event is one JSON object.
const ContentEvents = "text/event-stream"

// FeedHeartbeat is about how often a feed that has nothing to say gives its position.
const FeedHeartbeat = 2 * time.Second

// Where GET /db/{tenant}/changes?after= can start, other than at a cursor.
const (
	AfterSnapshot = "snapshot" // with all that the tenant holds now, as one commit. This is the default
	AfterBirth    = "0"        // with all that it was created with, and then every commit since
	AfterNow      = "now"      // with its next commit
)

// A ChangeType says what an event of a feed is.
type ChangeType string

// A commit is a begin, its changes, and a commit.
const (
	ChangeBegin  ChangeType = "begin"
	ChangeCreate ChangeType = "create"
	ChangeAlter  ChangeType = "alter" // the table keeps its rows and its columns, and may gain columns
	ChangeDrop   ChangeType = "drop"  // a table's rows go with it, with no events of their own
	ChangeInsert ChangeType = "insert"
	ChangeUpdate ChangeType = "update"
	ChangeDelete ChangeType = "delete"
	ChangeCommit ChangeType = "commit"
)

// Events about the feed itself.
const (
	ChangePosition ChangeType = "position" // it has sent all that there is, unless it is Behind
	ChangeError    ChangeType = "error"    // it ends here
)

// A Change is one event of a tenant's feed.
type Change struct {
	Type ChangeType `json:"type"`

	TXID       *uint64   `json:"txid,omitempty"`        // of a begin, a commit or a position
	Time       time.Time `json:"time,omitzero"`         // of a begin, unless it is a snapshot's
	Snapshot   bool      `json:"snapshot,omitempty"`    // this begin replaces all that came before
	RestoredTo *uint64   `json:"restored_to,omitempty"` // this begin's changes bring back the content of that txid
	Cursor     string    `json:"cursor,omitempty"`      // resumes after this commit or position
	Behind     bool      `json:"behind,omitempty"`      // the answer ends at this position, though there is more

	Author // of a begin, unless it is a snapshot's

	Kind    string   `json:"kind,omitempty"` // table, index, view or trigger
	Name    string   `json:"name,omitempty"`
	Table   string   `json:"table,omitempty"` // that the row or the object belongs to
	SQL     string   `json:"sql,omitempty"`   // the object's CREATE statement
	Columns []string `json:"columns,omitempty"`
	Key     []string `json:"key,omitempty"`   // the primary key
	Added   Row      `json:"added,omitempty"` // an altered table's new columns, with their values in the rows that it had

	RowID  *int64 `json:"rowid,omitempty"` // unless the table is WITHOUT ROWID
	Before Row    `json:"before,omitempty"`
	After  Row    `json:"after,omitempty"`

	Code    Code   `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
}

// An Author says who made a commit.
type Author struct {
	// Token is "admin", "named:NAME", "issuer:URL", or "paddock" for a migration or a repair. It is empty for one of the tenant's own.
	Token   string `json:"token,omitempty"`
	Subject string `json:"subject,omitempty"` // of the token
	User    string `json:"user,omitempty"`    // as the sender claimed it, in [HeaderUser]
}

// A Row has one of the [Values] for each column's name.
type Row map[string]any

// MarshalJSON implements [json.Marshaler].
func (r Row) MarshalJSON() (_ []byte, err error) {
	fields := make(map[string]json.RawMessage, len(r))
	for name, value := range r {
		if fields[name], err = AppendValue(nil, value); err != nil {
			return nil, err
		}
	}
	return json.Marshal(fields)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (r *Row) UnmarshalJSON(text []byte) error {
	if err := decodeExactly(text, (*map[string]any)(r)); err != nil {
		return err
	}
	for name, value := range *r {
		one := [1]any{value}
		if err := convert(one[:]); err != nil {
			return err
		}
		(*r)[name] = one[0]
	}
	return nil
}

package api

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// CreateToken is the optional body of POST /v1/tenants/{tenant}/tokens. DELETE on that path revokes
// every token that the tenant has so far, or with ?subject= only that one's.
type CreateToken struct {
	ReadOnly   bool  `json:"read_only,omitempty"`
	Changes    bool  `json:"changes,omitempty"`      // it may read the tenant's history, which shows deleted rows
	Past       bool  `json:"past,omitempty"`         // it may use the tenant's read-only names, which show deleted rows too
	ExpiresInS int64 `json:"expires_in_s,omitempty"` // 0 means never
	PatienceMS int64 `json:"patience_ms,omitempty"`  // stands in for [HeaderPatience] in its requests
	// Rebuild makes a token for a schema tool, which may send PRAGMA foreign_keys=OFF in a call of its own. All of its SQL is taken
	// to count on that: DROP TABLE keeps the rows that refer to the table, and a statement fails where it would cascade.
	Rebuild bool `json:"rebuild,omitempty"`

	// Subject says whom the token is for. The tokens of one subject can be revoked by themselves.
	Subject string `json:"subject,omitempty"`
	// Allow, unless it is nil, has all that the token may do, like "entries:read,insert" or "*:read". It then can't change the schema.
	Allow    []string `json:"allow,omitzero"`
	NoSchema bool     `json:"no_schema,omitempty"` // it can't change the schema
}

// MaxSubject is the most bytes that a subject may have.
const MaxSubject = 255

// CheckSubject refuses what can't name a person or a program. Its error begins with meant.
func CheckSubject(meant, name string) error {
	if name == "" || len(name) > MaxSubject || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || name != strings.TrimSpace(name) {
		return Errorf(BadRequest, "%s must be 1 to %d bytes of UTF-8, with no control character, and no space at either end", meant, MaxSubject)
	}
	return nil
}

// A Token answers the calls that make one: POST /v1/tenants/{tenant}/tokens,
// POST /v1/tokens/monitoring and POST /v1/tokens/admin.
type Token struct {
	Token string `json:"token"`
	// Untold names the workers that may still take the admin token which this one replaces.
	Untold []string `json:"untold,omitempty"`
}

// Untold returns the error of a call that ended tokens but couldn't tell these workers, or nil if there are none.
func Untold(workers []string) error {
	if len(workers) == 0 {
		return nil
	}
	return Errorf(OutcomeUnknown, "the change is stored, but these workers didn't answer, and any of them that is running "+
		"may take the ended tokens until it reaches storage: %s", strings.Join(workers, ", "))
}

// A KeyList answers GET /v1/keys. POST /v1/keys adds a key, which signs from then on, and
// DELETE /v1/keys/{id} ends every token that an older key signed. Both answer with the new list.
type KeyList struct {
	Keys []Key `json:"keys"`
}

// A Key signs tenants' tokens.
type Key struct {
	ID      string `json:"id"`
	Signing bool   `json:"signing"` // new tokens are signed with this one
}

// MaxToken is how many bytes a token can have.
const MaxToken = 8 << 10

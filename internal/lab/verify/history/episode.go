package history

// A Theme says what an episode is about. An episode is the short life of one tenant name, in which
// clients do things that take a book back or end it, so that no final book can give their order.
type Theme string

// The themes.
const (
	Restoring Theme = "restore"  // it is restored to earlier points
	Rebirth   Theme = "rebirth"  // it is deleted, and created again
	Revival   Theme = "undelete" // it is deleted, and brought back
	Revoking  Theme = "revoke"   // its tokens are revoked
	Limiting  Theme = "limit"    // its limit on transactions is changed
)

// The steps that only episodes have.
const (
	Creation Step = "create" // empty, from a file, or as a fork
	Deletion Step = "delete"
	Show     Step = "show"
	Mint     Step = "mint" // makes a token
	Revoke   Step = "revoke"
	Limit    Step = "limit" // sets transaction_bytes
	Restore  Step = "restore"
	Audit    Step = "audit" // the episode's last read, through storage
)

// MaxTokens is the most tokens that one episode makes.
const MaxTokens = 63

// A Role is what an op of an episode adds to any other.
type Role struct {
	Theme Theme `json:"theme,omitempty"`
	// Token is the number, from 1, of the token that it makes or sends SQL with. 0 is the admin's.
	Token    int  `json:"token,omitempty"`
	ReadOnly bool `json:"read_only,omitempty"` // that token is
	// Content is the book that a Creation or a Restore should give. It is zero for a tenant with no tables.
	Content   Sight `json:"content,omitzero"`
	Revives   bool  `json:"revives,omitempty"`   // its Creation should give the book of the last deleted tenant instead
	Limit     int64 `json:"limit,omitempty"`     // that it sets
	Oversized bool  `json:"oversized,omitempty"` // its write exceeds any such limit
}

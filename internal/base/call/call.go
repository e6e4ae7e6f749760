// Package call defines the request that travels from any worker to a tenant's writer, and the
// answer or refusal that comes back.
package call

import (
	"context"
	"io"
	"time"

	"paddock/api"
	"paddock/internal/base/lease"
	"paddock/internal/base/readlease"
	"paddock/internal/base/receipt"
	"paddock/internal/base/rights"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/trace"
)

// An Op is what a request asks of the writer.
type Op byte

// The SQL operations. Their bodies and answers are Hrana's JSON.
const (
	PipelineV2 Op = iota + 1
	PipelineV3
	Cursor
)

// The administrative operations. Each answers with an api.Tenant, as JSON, unless it says otherwise.
const (
	Show         Op = iota + 16 // opens nothing: a worker that isn't the writer refuses
	Sleep                       // on a cold tenant it changes nothing
	Delete                      // the answer is empty
	Export                      // the answer is an SQLite file
	Fork                        // the body is a ForkOrder, and the answer describes the new tenant
	Restore                     // the body is an api.Point
	Revoke                      // gives the tenant a new token epoch; the body may be a subject, as JSON, which alone gets one
	SetLimits                   // the body is an api.Limits
	Move                        // the body is an api.Move
	Take                        // makes the worker that gets it the writer: the last step of a move
	Migrate                     // the body and the answer are package migrate's
	NewGrant                    // the answer is the tenant's Validity, as JSON
	Checkpoint                  // stores every acknowledged commit; like Show, it opens nothing, and its answer is empty
	ChangeLimits                // the body has some of the fields of an api.Limits
	RollBack                    // the body is a transaction's baton, whose signature stands in for a grant; it opens nothing, and its answer is empty
	Query                       // one tenant's part of a query or a fix across tenants; the body and the answer are package job's
	Tail                        // the body is a txid, and the answer package commits' Tail after it
	Tag                         // the body is package history's Order, and the answer an api.Tag
	Encrypt                     // the body is an api.MasterKey, which is empty for the group's
)

// SQL says whether the operation is one of Hrana's.
func (op Op) SQL() bool { return op < Show }

// Pipeline says whether it is one of those whose answer comes whole.
func (op Op) Pipeline() bool { return op == PipelineV2 || op == PipelineV3 }

// OpensNothing says whether a worker that isn't the writer refuses it.
func (op Op) OpensNothing() bool { return op == Show || op == Checkpoint || op == RollBack }

// A Grant is what the caller's token allows. The writer checks it on every request.
type Grant struct {
	Admin    bool           // Epoch means nothing, and with a zero ID, Request.Seen says which tenant is meant
	ID       lease.TenantID // must be the tenant's
	Epoch    uint64         // must be the tenant's
	ReadOnly bool
	Rebuilds bool // the token was made for schema tools
	Source   Source

	Rights  rights.Rights `leveltest:"zero"`
	Subject string        `leveltest:"zero"` // whom a tenant's token was made for, if it says
	Issued  uint64        `leveltest:"zero"` // the epoch of the subject's last revocation before it was made, or for an issuer's [EpochAt] its time
}

// A Source names what a token depends on, so that the writer can tell whether it has
// ended since it was checked. The zero value is for a worker's own requests.
type Source struct {
	Kind    SourceKind
	Number  int    // of the key, the admin token's generation, or the named token's or the issuer's id
	Checked uint64 // the version of the record by which it was found valid
	Expires int64  `json:"-"` // Unix seconds, or 0 for never. Only a tenant's token or an issuer's has one
	// Token is that of an [api.Author].
	Token string `json:",omitempty" leveltest:"zero"`
	// Subject is that of an issuer's token for an operator, whose calls make their own grants. It travels as the grant's.
	Subject string `json:",omitempty" leveltest:"zero"`
	// Key is the issuer's that has signed the token. Only the worker that has checked the token has it, since another may have older keys.
	Key string `json:"-" leveltest:"zero"`
}

// A SourceKind is a kind of token.
type SourceKind byte

// The kinds of token.
const (
	SigningKey SourceKind = iota + 1
	AdminToken
	NamedToken
	IssuedToken // an issuer's. It names its tenant, and has no id or epoch of that
)

// A Request is one attempt at one client request.
type Request struct {
	Tenant string // SQL may have a read-only name, as [api.Point.Name] writes it
	Op     Op
	Grant  Grant
	Key    receipt.Key // the router makes one up if the client sent none
	Tag    trace.Tag
	User   string `leveltest:"zero"` // see [api.HeaderUser]
	// Seen is a lease of the name that the router knew of before any attempt could have run. It keeps
	// a request that names no tenant's id from a tenant that was created later.
	Seen lease.Number
	// Meant, if not 0, is a lease that the client knew of. It does the same for all of the client's sends.
	Meant lease.Number
	// Patience is how long the writer may make the request wait in all: for the tenant to open, for
	// its turn, and for the commit. The time that its own SQL runs doesn't count.
	Patience time.Duration
	// Ran is how long this attempt's SQL is known to have run. Report, if set, hears of each rise. Neither travels.
	Ran    time.Duration
	Report func(ran time.Duration)
	// SQL is the header of Body, if the operation is SQL. It doesn't travel, so whoever receives such a request reads it.
	SQL  sqlcall.Header
	Body []byte // valid only until the request has its answer
	// Room is memory that the answer's body may use, if the answer has no rest. It may be nil.
	Room []byte
	// MemoryHolder, if set, accounts for the memory of a large answer until whoever made the request has passed that on.
	MemoryHolder MemoryHolder
	// Sender, if set, is the worker that forwarded it, and will meet an answer's condition. It doesn't travel.
	Sender string
	// Offer, if set, is from a trusted proxy, which will meet an answer's condition. It doesn't travel.
	Offer lease.Offer
	// Clock is the caller's, if that is a proxy or one of our clients (H2).
	Clock readlease.Reading `leveltest:"zero"`
	// Borrow says that the caller would send the transaction's next requests to this worker. It doesn't travel.
	Borrow bool
	// Loan, if set, is a standby's offer or return, in package loan's form.
	Loan []byte `leveltest:"zero"`
	// Throttled says that the client sends a request again if it is shed, and then sends fewer.
	Throttled bool
	// Client is set if its client may have left it here, and sent it elsewhere. It doesn't travel.
	Client Client
}

// A Client is the connection on which a request came.
type Client interface {
	// HungUp says what the request's context may learn only a second later. It costs a system call.
	HungUp() bool
}

// Gone says whether nobody waits for the answer to a request with that context and client, which may be nil.
func Gone(ctx context.Context, client Client) bool {
	return ctx.Err() != nil || client != nil && client.HungUp()
}

// A MemoryHolder holds one claim on memory, for an answer. Each new one releases the last.
type MemoryHolder interface {
	// Keep takes over the claim under which the answer was made. It may be nil.
	Keep(claim interface{ Release() })
	// Reserve waits until there is memory for so many bytes in all of an answer that is arriving.
	Reserve(ctx context.Context, bytes int) error
}

// A ForkOrder asks for a fork, unless a tenant has been created under the new name since the lease
// Since. So no attempt makes a fork again that was made and deleted.
type ForkOrder struct {
	api.Fork
	Since   lease.Number `json:"since"`
	Expires int64        `json:"expires,omitempty"` // when the branch does, in Unix seconds
}

// An Answer is a request's result: a 200. Everything that it reflects is committed (C4).
type Answer struct {
	TXID  lease.TXID
	Route lease.Route
	// Condition, if set, is what is left of that wait, for the request's Sender (C8) or its proxy (R4) to do.
	Condition lease.Condition
	Body      []byte // the receiver only reads it
	// Rest, if not nil, writes what follows Body. The receiver calls either it or
	// [Answer.Abandon], once. An error means that the answer is cut short.
	Rest func(io.Writer) error
	// Loan, if set, is the writer's answer to an offer, in package loan's form. The receiver only reads it.
	Loan []byte `leveltest:"zero"`

	// Members are those of the writer's head, and Tenure is the first lease of its tenure. They are for proxies, and don't travel.
	Members []lease.Member
	Tenure  lease.Number
	// StandbyWait is how long it was held for a standby and the disks. It is 0 if that says nothing of
	// their load, and it doesn't travel.
	StandbyWait time.Duration
	// Clock is that of a [Refusal] for which the answer stands in. It doesn't travel.
	Clock int64
}

// Abandon tells the rest of the answer, if there is one, that nobody will read it.
func (a Answer) Abandon() {
	if a.Rest != nil {
		r, w := io.Pipe()
		_ = r.Close()
		_ = a.Rest(w)
	}
}

package api

import "time"

// A Migration is a named SQL script that every tenant of a group takes once, in the order of adding.
type Migration struct {
	Name   string    `json:"name"`
	SQL    string    `json:"sql"`
	Paused bool      `json:"paused,omitempty"` // no tenant takes it, or any later one
	Added  time.Time `json:"added,omitzero"`   // only in answers
	Only   *Audience `json:"only,omitempty"`   // if set, other tenants take neither it nor any later one
}

// AddMigrations is the body of POST /v1/migrations. It adds all of its migrations, or none.
type AddMigrations struct {
	Migration
	Then []Migration `json:"then,omitempty"` // those that follow it
	Baseline
}

// A Baseline says what becomes of the tenants that had tables before their group had migrations, and of which nothing says
// whether they have the first. With neither Has nor Hold, such a tenant makes the adding of the first fail.
type Baseline struct {
	Has  string `json:"has,omitempty"`  // the last migration that they all have, or HasNone
	Hold bool   `json:"hold,omitempty"` // each is held until it is released
}

// An Amendment is the body of PUT /v1/migrations/{name}, which replaces a migration's SQL.
type Amendment struct {
	Name string  `json:"name,omitempty"` // if given, the same as in the path
	SQL  *string `json:"sql"`            // required; an empty one withdraws the migration
	// Keep says that the earlier SQL was right for the tenants that took it. Without it, the amendment is refused if there
	// are such tenants and no rollback came first, and any that turns up later is held as HeldOutdated.
	Keep bool `json:"keep,omitempty"`
}

// An Audience is the tenants that are listed, and a share of the others. It is the body of
// PUT /v1/migrations/{name}/audience, where 100 percent means everybody.
type Audience struct {
	Tenants []string `json:"tenants,omitempty"`
	Percent float64  `json:"percent,omitempty"`
}

// A TakerList answers GET /v1/migrations/{name}/tenants?after=. Next, unless empty, is the "after" of the next call.
type TakerList struct {
	Tenants []Taker  `json:"tenants"`
	Silent  []string `json:"silent_workers,omitempty"` // whose tenants may be missing
	Next    string   `json:"next,omitempty"`
	// OpenWaiting counts the open tenants whose turn hasn't ended. One may yet commit a migration that it began before a pause.
	OpenWaiting int `json:"open_waiting,omitempty"`
	// Templates, on the last page, are those whose tenants start out with the migration.
	Templates []string `json:"templates,omitempty"`
	// Deleted are the deleted tenants that would come back with the migration. One may be on two pages.
	Deleted []Taker `json:"deleted,omitempty"`
}

// A Taker is a tenant that has a migration, or else is held just before it, or is an import that may have it.
type Taker struct {
	Tenant string `json:"tenant"`
	ID     string `json:"id"`
	TXID   uint64 `json:"txid,omitempty"` // of the migration's commit; 0 if that isn't known
	Held   Hold   `json:"held,omitempty"`
	// Unconfirmed says that an earlier release noted only the migration's place in the order, which may have been another's.
	// A restore to before TXID should then name the migration in Undoes.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Unreadable says that it can't be read from storage, so it may or may not be any of those.
	Unreadable bool `json:"unreadable,omitempty"`
}

// A Rollout answers the calls that change the migrations: adding, amending, setting an audience, POST /v1/migrations/sweep,
// and POST /v1/migrations/{name}/pause, /stay, /resume and /retry. They wait a few seconds for it to be empty.
type Rollout struct {
	OpenWaiting int      `json:"open_waiting"`             // open tenants whose turn hasn't come yet
	Silent      []string `json:"silent_workers,omitempty"` // workers that haven't confirmed the change
	HeldBy      string   `json:"held_by,omitempty"`        // of adding: a migration, this or an earlier one, that is paused, only for some tenants, or FailedEverywhere
	// FailedEverywhere names a new migration that has failed on every tenant that tried it. Neither it nor a later one
	// is in force, so deploy nothing that needs them. The tenants go on taking writes.
	FailedEverywhere string `json:"failed_everywhere,omitempty"`
}

// WhyUnconfirmed explains [MigrationStatus.Unconfirmed], and says what to do.
const WhyUnconfirmed = "the cluster's migrations may have gone back with its storage, and may lack a migration, an amendment, a rollback or a pause. " +
	"Repeat any that they lack, in each group, and then run `paddock migrate confirm`"

// Sweep is the body of POST /v1/migrations/sweep.
type Sweep struct {
	PerS float64 `json:"per_s"` // cold tenants to wake and migrate each second; 0 stops the sweep
}

// SkipMigration is the body of POST /v1/migrations/{name}/skip, which records the migration as taken
// by one tenant without running it. If it was the tenant's next, the tenant is held before those after it.
// The answer is a MigrationResult.
type SkipMigration struct {
	Tenant string `json:"tenant"`
}

// A Hold is why a tenant takes no migration until it is released. Meanwhile it refuses its application's writes, unless it is staying.
type Hold string

// The holds.
const (
	HeldRestore  Hold = "restored" // to before a migration
	HeldFork     Hold = "forked"   // from before a migration
	HeldImport   Hold = "imported" // with no word on which it has; it refuses the admin token's writes too
	HeldSkip     Hold = "skipped"  // it had one migration already, so it may have the next
	HeldUnlisted Hold = "unlisted" // it lists fewer than release 0.1.0 had counted
	HeldUnclear  Hold = "unclear"  // its tables leave in doubt whether it has the next migration
	HeldAstray   Hold = "astray"   // it has taken migrations that its group has lost
	HeldOutdated Hold = "outdated" // it has a version of a migration that has been amended, and was rolled back or not kept; or that its group has lost
	HeldStay     Hold = "staying"  // an operator has said that its application does without the migrations that it lacked then
)

// HasNone stands for a migration's name, to say that a database has none of them.
const HasNone = "none"

// Import is the query of PUT /v1/tenants/{tenant} with an SQLite file or a dump.
type Import struct {
	Group  string // ?group=: by default, DefaultGroup
	Branch bool   // ?branch=true: it takes no migrations
	Has    string // ?has=: the last migration that the file has, or HasNone, if it doesn't list them
	Hold   bool   // ?hold=true: if it lacks a migration, it is held as after a restore
	// MaxBytes, as ?max_bytes=, lets a file of this size in, if that is more than the default limit on a database.
	MaxBytes int64
	Limits   Limits // ?limits=, as JSON: the tenant has them from the start
	// FloatDigits, as ?float_digits=, is ShortFloats or LongFloats. Without it, a file's header tells, and a dump gets LongFloats.
	FloatDigits int
	// AllowMissing, as ?allow_missing=true, lets a file in whose defaults, triggers, views or virtual tables need what Paddock lacks.
	// It also declares that the schema's calls of such functions as sha256 mean Django's.
	AllowMissing bool
	// FromBackup, as [HeaderFromBackup], says that the file is a tenant's, so that AllowMissing declares nothing that the tenant hadn't.
	FromBackup bool
	// Revives, as [HeaderRevives], is the id of the name's earlier tenant whose backup the file is. Its tags then stay, as after an undelete.
	Revives string
	// WithKeys says that the file follows the idempotency keys of the name's earlier tenant, as `paddock backup restore` sends them.
	WithKeys bool
	// KMS, as ?kms=, encrypts the tenant from the start, under a master key of its own. It needs the admin token.
	KMS string
}

// The most digits that a float has when SQL turns it into text.
const (
	ShortFloats = 15 // as in libSQL, and in SQLite before 3.52
	LongFloats  = 17
)

// ReleaseMigrations is the body of POST /v1/migrations/release, which has a held tenant take its
// migrations. The answer is a MigrationResult.
type ReleaseMigrations struct {
	Tenant string `json:"tenant"`
	// Has names the last migration that the tenant has already, or is HasNone. It may be left out if
	// there is no doubt of that.
	Has string `json:"has,omitempty"`
	// Stay has the tenant take its application's writes, and no migration until it is released again.
	Stay bool `json:"stay,omitempty"`
}

// DryRun is the body of POST /v1/migrations/dry-run, which runs SQL on some tenants and keeps nothing.
type DryRun struct {
	SQL     string   `json:"sql"`
	Then    []string `json:"then,omitempty"` // further migrations, each run after the one before
	Tenants []string `json:"tenants,omitempty"`
	Sample  int      `json:"sample,omitempty"` // without Tenants: how many to pick at random; default 10
}

// A DryRunReport answers POST /v1/migrations/dry-run.
type DryRunReport struct {
	Results []MigrationResult `json:"results"`
}

// A MigrationResult says how one tenant fared.
type MigrationResult struct {
	Tenant    string  `json:"tenant"`
	Migration string  `json:"migration,omitempty"` // the one that failed, or that it is held before
	Held      Hold    `json:"held,omitempty"`
	Why       string  `json:"why,omitempty"` // what its tables leave in doubt, if they are why it is held
	Error     string  `json:"error,omitempty"`
	MS        float64 `json:"ms,omitempty"`      // of a dry run: how long the tenant's writes would wait
	Changes   int64   `json:"changes,omitempty"` // of a dry run: the rows that its statements would insert, update or delete
	// RefusesWrites says that it lacks a migration on which its application may count, and won't take it unasked.
	RefusesWrites bool `json:"refuses_writes,omitempty"`
}

// MigrationStatus answers GET /v1/migrations?after=. In a large fleet it counts only the tenants up
// to Next, which is the "after" of the next call.
type MigrationStatus struct {
	Migrations []MigrationProgress `json:"migrations"`
	Tenants    int                 `json:"tenants"`
	Unknown    int                 `json:"unknown"`          // those of them whose writers didn't answer; they are in no other count
	Astray     int                 `json:"astray,omitempty"` // those that have migrations which the group has lost; they are in no migration's counts
	Failures   []MigrationResult   `json:"failures"`         // the first 1,000
	Held       []MigrationResult   `json:"held"`             // likewise
	SweepPerS  float64             `json:"sweep_per_s"`
	SweepWaits string              `json:"sweep_waits,omitempty"` // why that sweep wakes no tenant for now
	Next       string              `json:"next"`
	// Unreadable names the tenants, of any group, whose heads storage refuses. They are in no migration's counts.
	Unreadable []string `json:"unreadable,omitempty"`
	// Unconfirmed says that no tenant takes a migration until POST /v1/migrations/confirm. See [WhyUnconfirmed].
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	Rollout
}

// MigrationProgress counts the tenants that have taken a migration, those on which it failed, and
// those that are held before it.
type MigrationProgress struct {
	Migration
	Applied int `json:"applied"`
	Failed  int `json:"failed"`
	Held    int `json:"held"`
	// RefusingWrites counts the tenants that refuse their applications' writes because this is the first that they lack.
	RefusingWrites int  `json:"refusing_writes"`
	Stay           bool `json:"stay,omitempty"` // it is paused, and applications do without it
}

package api

import "encoding/json"

// A Rebuild begins the restore of a whole cluster, or goes on with it.
type Rebuild struct {
	StoredCluster
	Place string `json:"place"` // an s3:// URL, or a directory that every worker has at that path
	// KeyPlace is likewise where the wrapped keys are, unless that is where the place remembers.
	KeyPlace string          `json:"key_place,omitempty"`
	Keys     *BucketKeys     `json:"keys,omitempty"` // for the workers to read the bucket with, in place of their own
	Cut      json.RawMessage `json:"cut"`            // which state of the backup, in the format of docs/internals/formats.md
	// Without are names to give up, as storage spells them. A template's tenants go with it. One with a slash is a damaged part of the index.
	Without []string `json:"without,omitempty"`
	// KeepTokens keeps the snapshot's signing keys, and so the tenants' and monitors' tokens that were valid then.
	// If it is absent, the first order keeps none, and a later one changes nothing.
	KeepTokens *bool `json:"keep_tokens,omitempty"`
	// DryRun only finds out whether the restore would be refused.
	DryRun bool `json:"dry_run,omitempty"`
}

// BucketKeys give access to an S3 bucket.
type BucketKeys struct {
	ID      string `json:"id"`
	Secret  string `json:"secret"`
	Session string `json:"session,omitempty"`
}

// RestoreProgress says how far the workers have copied a backup. It is empty if no restore is under way.
type RestoreProgress struct {
	Snapshot string          `json:"snapshot,omitempty"`
	Cut      json.RawMessage `json:"cut,omitempty"`
	RestoreTally
	Done    bool   `json:"done,omitempty"`    // the cluster needs the place no longer
	Stuck   bool   `json:"stuck,omitempty"`   // only names that failed are left
	Trouble string `json:"trouble,omitempty"` // why some worker is waiting to try again
}

// A RestoreTally counts what has become of a backup's names. Its lists have only the first few.
type RestoreTally struct {
	Tenants      int      `json:"tenants"` // that are copied
	Bytes        int64    `json:"bytes"`
	LeftOut      int      `json:"left_out,omitempty"`
	Failed       int      `json:"failed,omitempty"` // since the backup is damaged
	SomeLeftOut  []string `json:"some_left_out,omitempty"`
	SomeKept     []string `json:"some_kept,omitempty"` // that were to be left out, but had been copied or asked for
	SomeProblems []string `json:"some_problems,omitempty"`
}

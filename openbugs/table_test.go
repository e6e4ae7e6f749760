//go:build long

package openbugs

// A bug's name is that of its entry in journal/bugs, and with underscores that of its case.
type bug struct {
	name    string
	shows   frequency
	cores   int
	seconds int // roughly, so that the longest start first
}

type frequency int

const (
	always    frequency = iota
	sometimes           // it is a race, or a matter of timing or load, so a run may miss it
)

var open = []bug{
	{"abandoned-transactions-refuse-writes", always, 1, 15},
	{"alter-column-refused-for-shared-counter", always, 1, 5},
	{"blind-record-repeats-migration", always, 1, 5},
	{"closed-websocket-stream-rolls-back", always, 1, 5},
	{"contentless-search-index-stays-wrong", always, 1, 5},
	{"copy-before-has-repeats-migration", always, 1, 5},
	{"copy-passes-while-its-last-writer-is-off", always, 1, 22},
	{"cut-off-host-ousts-its-replacement", sometimes, 1, 30},
	{"damaged-record-cannot-be-purged", always, 1, 25},
	{"decimal-order-misreads-text", always, 1, 5},
	{"earlier-import-keeps-altered-default", always, 1, 5},
	{"ended-tag-keeps-purged-tenants-in-backup", always, 1, 25},
	{"ended-token-works-without-storage", always, 1, 6},
	{"gateway-delivers-abandoned-call", always, 1, 5},
	{"go-pool-refuses-one-correct-call", always, 1, 5},
	{"handmade-copy-repeats-migration", always, 1, 5},
	{"joined-socket-requests-share-result-limit", always, 1, 5},
	{"knex-keeps-broken-connection", always, 1, 8},
	{"knex-stays-in-transaction-after-failed-commit", always, 1, 5},
	{"large-request-passes-the-bound", sometimes, 1, 20},
	{"libsql-capitalises-column-names", always, 1, 5},
	{"libsql-exec-swaps-limit-and-offset", always, 1, 5},
	{"libsql-sync-of-busy-tenant-never-ends", always, 1, 8},
	{"libsql-writes-join-abandoned-transaction", always, 1, 10},
	{"old-copy-lacks-later-group-tag", always, 1, 15},
	{"old-dumps-rows-miss-migration", always, 1, 5},
	{"parts-lack-renamed-tenant", always, 1, 15},
	{"purge-leaves-files-of-lost-record", always, 1, 30},
	{"purged-tenants-key-fails-every-backup", always, 1, 5},
	{"query-wakes-tenant-that-needs-mend", always, 1, 12},
	{"queued-large-writes-starve-the-turns-holder", always, 1, 12},
	{"renamed-list-repeats-migration", always, 1, 5},
	{"repair-after-failed-script-commits-alone", always, 1, 5},
	{"replica-drops-lone-begin", always, 1, 5},
	{"replica-last-insert-rowid-is-zero", always, 1, 5},
	{"replica-names-columns-by-old-schema", always, 1, 5},
	{"replica-read-misses-own-transaction", always, 1, 5},
	{"replica-write-fails-but-commits", always, 1, 5},
	{"serverless-1-1-transactions-refused", always, 1, 5},
	{"serverless-compat-swaps-named-arguments", always, 1, 5},
	{"serverless-connection-stuck-after-proxy-restart", always, 1, 5},
	{"serverless-migrate-cascades", always, 1, 5},
	{"serverless-rounds-large-integers", always, 1, 5},
	{"shell-refuses-second-dump", always, 1, 5},
	{"slow-consumer-never-gets-snapshot", sometimes, 1, 155},
	{"slow-import-refuses-other-tenants-answers", always, 1, 15},
	{"snapshot-with-memory-loses-commits", always, 1, 6},
	{"staggered-power-cut-needs-operator", sometimes, 1, 35},
	{"stop-fails-socket-call-on-its-way", always, 1, 5},
	{"stopped-part-lets-follower-drop-lost-tag", always, 1, 50},
	{"superseded-writer-stores-its-file", always, 1, 6},
	{"tags-of-once-undeleted-tenant-stay-for-good", always, 1, 25},
	{"tool-without-transaction-repeats-migration", always, 1, 5},
	{"turso-replica-keeps-its-writes", always, 1, 5},
	{"turso-replica-reads-otherwise", always, 1, 5},
	{"upgrade-changes-abs-of-negative-zero", always, 1, 5},
}

const loadedFleet = "it needs six workers at 60% of their measured peak, on ten cores that nothing else uses"

// untested are the open bugs that have no case, with the reason.
var untested = map[string]string{
	"curl-follows-redirect-to-another-path":               "it depends on the release of curl that the machine has",
	"framework-repeats-migration-after-outage":            "it needs Eloquent, so TestEloquentStillRepeatsAMigrationWhoseRecordWasLost in clients/c/test shows it",
	"idle-connections-close-at-the-limit":                 "it needs a send in the instant of the close; the tests of internal/base/httpconn show the close",
	"paused-standby-holds-writes-for-a-second":            "it needs a proxy in a standby's zone, and tells a second from a third of one, which busy cores blur",
	"starved-fleet-refuses-after-losing-a-zone":           loadedFleet,
	"empty-worker-idles-while-a-zones-survivors-refuse":   loadedFleet,
	"starved-worker-is-neither-relieved-nor-evicted":      loadedFleet,
	"swamped-group-recovers-slowly":                       "it needs minutes of load on three cores, and on busy ones a case could fail in its set-up",
	"tag-sealed-by-old-release-differs-from-pending-copy": "it needs a worker of release 0.6.0",
	"shred-by-old-release-never-reaches-new-backup":       "it needs a worker of release 0.6.0",
}

package migrate

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A tool keeps a table of the migrations that it has applied.
type tool struct {
	table string
	// rows selects, for each migration that the tool has begun and not undone, a key and whether it ended.
	// It fails with "no such column" on another tool's table of that name.
	rows string
	// keys returns those under which the tool would list a step. A number alone could be an unrelated file's, so
	// a tool that lists no more has keys only for a step with its mark.
	keys func(Step) []string
	// wrote says whether a step looks like one of the tool's own files, even if no row matches.
	wrote func(Step) bool
	// read, if set, replaces the pairing of rows with steps.
	read func(*Plan, tool, []row) reading
}

// The marks of the tools that list only numbers.
const (
	gooseMark  = "+goose"
	dbmateMark = "migrate:up"
)

var tools = []tool{
	numbersTool("goose_db_version", gooseMark, `SELECT version_id, 1 FROM goose_db_version
		WHERE version_id > 0 AND is_applied AND id IN (SELECT max(id) FROM goose_db_version GROUP BY version_id)`),
	numbersTool("schema_migrations", dbmateMark, `SELECT ltrim(version, '0'), 1 FROM schema_migrations`),
	{ // golang-migrate
		table: "schema_migrations", rows: `SELECT version, dirty NOT IN (1, 'true') FROM schema_migrations`,
		wrote: func(s Step) bool { return strings.HasSuffix(s.Name, ".up") && numbered.MatchString(s.Name) }, read: readLastVersion,
	},
	{
		table: "_sqlx_migrations", rows: `SELECT version || ' ' || description, success FROM _sqlx_migrations`, wrote: dated,
		keys: func(s Step) []string {
			_, title := versionAndTitle(s)
			return []string{cmp.Or(number(s.Name), "0") + " " + strings.ReplaceAll(title, "_", " ")}
		},
	},
	{
		table: "atlas_schema_revisions", wrote: dated,
		rows: `SELECT version || ' ' || description, applied = total FROM atlas_schema_revisions WHERE version NOT LIKE '.%'`,
		keys: func(s Step) []string {
			version, title := versionAndTitle(s)
			return []string{version + " " + title, strings.ReplaceAll(version, "-", "") + " " + title}
		},
	},
	{
		table: "__diesel_schema_migrations", rows: `SELECT version, 1 FROM __diesel_schema_migrations`, wrote: dated, read: readVersions,
		keys: func(s Step) []string {
			version, _ := versionAndTitle(s)
			return []string{strings.ReplaceAll(version, "-", "")}
		},
	},
	{
		table: "_prisma_migrations", wrote: dated, keys: named(""),
		rows: `SELECT migration_name, finished_at IS NOT NULL FROM _prisma_migrations WHERE rolled_back_at IS NULL`,
	},
	{
		table: "flyway_schema_history", wrote: func(s Step) bool { return flywayName.MatchString(s.Name) }, keys: named(".sql"),
		rows: `SELECT iif(type = 'SQL', substr(path, length(rtrim(path, replace(path, '/', ''))) + 1), version), success -- without its folder
			FROM (SELECT *, replace(script, '\', '/') AS path FROM flyway_schema_history) WHERE NOT (type LIKE 'UNDO%' AND success)
			AND installed_rank IN (SELECT max(installed_rank) FROM flyway_schema_history WHERE version <> '' AND type <> 'SCHEMA' GROUP BY version)`,
	},
	{table: "gorp_migrations", rows: `SELECT id, 1 FROM gorp_migrations`, wrote: dated, keys: named(".sql")}, // sql-migrate
	{
		table: "__drizzle_migrations", keys: Step.traits, read: readHashes,
		rows: `SELECT substr(hash, 1, 16) || ' ' || ifnull(strftime('%Y%m%d%H%M%S', created_at / 1000, 'unixepoch'), ''), 1
			FROM __drizzle_migrations ORDER BY rowid`,
		wrote: func(s Step) bool {
			return drizzleName.MatchString(s.Name) || dated(s) || strings.Contains(s.SQL, "--> statement-breakpoint")
		},
	},
}

func numbersTool(table, mark, rows string) tool {
	marked := func(s Step) bool {
		return numbered.MatchString(s.Name) && (strings.Contains(s.SQL, mark) || slices.Contains(s.Was, mark))
	}
	return tool{table: table, rows: rows, wrote: marked, keys: func(s Step) []string {
		if !marked(s) {
			return nil
		}
		return []string{number(s.Name), strings.TrimLeft(digits.FindString(s.Name), "0")} // which differ for a date with dashes
	}}
}

func named(suffix string) func(Step) []string {
	return func(s Step) []string { return []string{s.Name + suffix} }
}

var (
	digits      = regexp.MustCompile(`\d+`)
	numbered    = regexp.MustCompile(`^[Vv]?(\d{4}-\d\d-\d\d(?:-\d+)*|\d+)`)
	flywayName  = regexp.MustCompile(`^V\d[\d._]*?(__|$)`)
	drizzleName = regexp.MustCompile(`^(\d{4})_`)
)

// number returns the number that a name or a key starts with. It has no leading zeros, so 0 is "".
func number(name string) string {
	return strings.TrimLeft(strings.ReplaceAll(numbered.FindString(name), "-", ""), "Vv0")
}

func dated(s Step) bool { return len(number(s.Name)) >= len("20060102") }

// timeOf returns the time in a step's name, as much as it has of 20060102150405, or "".
func timeOf(s Step) string {
	n := number(s.Name)
	if seconds, err := strconv.ParseInt(n, 10, 64); err == nil && len(n) == len("1136214245") {
		return time.Unix(seconds, 0).UTC().Format("20060102150405")
	}
	if !dated(s) {
		return ""
	}
	return n
}

func versionAndTitle(s Step) (version, title string) {
	version, title, _ = strings.Cut(strings.TrimSuffix(s.Name, ".up"), "_")
	return version, title
}

// traits returns what tools know any version of the step by, apart from its name: their marks, and the start of
// its hash in each form that its file may have had.
func (s Step) traits() []string {
	traits := slices.Clone(s.Was)
	for _, mark := range []string{gooseMark, dbmateMark} {
		if strings.Contains(s.SQL, mark) {
			traits = append(traits, mark)
		}
	}
	for _, text := range []string{s.SQL, strings.ReplaceAll(s.SQL, "\n", "\r\n")} {
		traits = append(traits, digest(text)[:16], digest("\uFEFF" + text)[:16])
	}
	slices.Sort(traits)
	return slices.Compact(traits)
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

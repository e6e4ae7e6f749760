package migrationfile

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// A Tool keeps a table of the files that it has applied. What that shows never counts: the command suggests it to an
// operator, and a worker holds a tenant whose table speaks against what it would do.
type Tool struct {
	Table string
	// Rows selects, for each file that the tool has begun and not undone, a key and whether it ended.
	// It fails with "no such column" on another tool's table of that name.
	Rows string

	keys     func(File) []string // those under which it would list a file
	onlyLast bool                // it has one row, which stands for the earlier files too
	byText   bool                // its rows are in the order of all its files, from number 0, and know each only by its text
}

// Tools has those whose folders [Read] knows, under their tables' default names. Of two with one table, the first that can read it counts.
var Tools = []Tool{
	{Table: "goose_db_version", keys: markedNumber(gooseMark), Rows: `SELECT version_id, 1 FROM goose_db_version
		WHERE version_id > 0 AND is_applied AND id IN (SELECT max(id) FROM goose_db_version GROUP BY version_id)`},
	{ // golang-migrate
		Table: "schema_migrations", Rows: `SELECT version, dirty NOT IN (1, 'true') FROM schema_migrations`, onlyLast: true,
		keys: func(f File) []string {
			if !strings.HasSuffix(f.Name, ".up") {
				return nil
			}
			return []string{number(f.Name)}
		},
	},
	{Table: "schema_migrations", Rows: `SELECT ifnull(nullif(ltrim(version, '0'), ''), 0), 1 FROM schema_migrations`, keys: markedNumber(dbmateMark)},
	{
		Table: "_sqlx_migrations", Rows: `SELECT version || ' ' || description, success FROM _sqlx_migrations`,
		keys: func(f File) []string {
			_, title := versionAndTitle(f)
			return []string{number(f.Name) + " " + strings.ReplaceAll(title, "_", " ")}
		},
	},
	{
		Table: "atlas_schema_revisions",
		Rows:  `SELECT version || ' ' || description, applied = total FROM atlas_schema_revisions WHERE version NOT LIKE '.%'`,
		keys: func(f File) []string {
			version, title := versionAndTitle(f)
			return []string{version + " " + title, strings.ReplaceAll(version, "-", "") + " " + title}
		},
	},
	{
		Table: "__diesel_schema_migrations", Rows: `SELECT version, 1 FROM __diesel_schema_migrations`,
		keys: func(f File) []string {
			version, _ := versionAndTitle(f)
			return []string{strings.ReplaceAll(version, "-", "")}
		},
	},
	{
		Table: "_prisma_migrations", keys: named(""),
		Rows: `SELECT migration_name, finished_at IS NOT NULL FROM _prisma_migrations WHERE rolled_back_at IS NULL`,
	},
	{
		Table: "flyway_schema_history", keys: named(".sql"),
		Rows: `SELECT iif(type = 'SQL', substr(path, length(rtrim(path, replace(path, '/', ''))) + 1), version), success -- without its folder
			FROM (SELECT *, replace(script, '\', '/') AS path FROM flyway_schema_history) WHERE NOT (type LIKE 'UNDO%' AND success)
			AND installed_rank IN (SELECT max(installed_rank) FROM flyway_schema_history WHERE version <> '' AND type <> 'SCHEMA' GROUP BY version)`,
	},
	{Table: "gorp_migrations", Rows: `SELECT id, 1 FROM gorp_migrations`, keys: named(".sql")}, // sql-migrate
	{Table: "__drizzle_migrations", Rows: `SELECT substr(hash, 1, 16), 1 FROM __drizzle_migrations ORDER BY rowid`, keys: File.Traits, byText: true},
}

// CouldList says whether a file has the form that a tool with that table runs.
func CouldList(table string, f File) bool {
	return slices.ContainsFunc(Tools, func(t Tool) bool { return t.Table == table && t.keys(f) != nil })
}

func named(suffix string) func(File) []string {
	return func(f File) []string { return []string{f.Name + suffix} }
}

// markedNumber has keys only for a file with the tool's mark, since a number alone could be an unrelated file's.
func markedNumber(mark string) func(File) []string {
	return func(f File) []string {
		if !strings.Contains(f.SQL, mark) && !slices.Contains(f.Was, mark) {
			return nil
		}
		return []string{number(f.Name), number(firstDigits.FindString(f.Name))} // which differ for a date with dashes
	}
}

var (
	firstDigits   = regexp.MustCompile(`\d+`)
	leadingNumber = regexp.MustCompile(`^(\d{4}-\d\d-\d\d(-\d+)*|\d+)`)
)

// number returns the one that a name starts with, without dashes or leading zeros.
func number(name string) string {
	return cmp.Or(strings.TrimLeft(strings.ReplaceAll(leadingNumber.FindString(name), "-", ""), "0"), "0")
}

func versionAndTitle(f File) (version, title string) {
	version, title, _ = strings.Cut(strings.TrimSuffix(f.Name, ".up"), "_")
	return version, title
}

// The marks of the tools that list only numbers.
const gooseMark, dbmateMark = "+goose", "migrate:up"

// Traits returns what tools know any of the file's texts by, apart from its name: their marks, and the start of the
// hash of each form that it may have had before [Up]. Plans store them, so they must stay as they are.
func (f File) Traits() []string {
	traits := slices.Clone(f.Was)
	for _, mark := range []string{gooseMark, dbmateMark} {
		if strings.Contains(f.SQL, mark) {
			traits = append(traits, mark)
		}
	}
	crlf := strings.ReplaceAll(f.SQL, "\n", "\r\n")
	for _, text := range []string{f.SQL, crlf, "\uFEFF" + f.SQL, "\uFEFF" + crlf} {
		hash := sha256.Sum256([]byte(text))
		traits = append(traits, fmt.Sprintf("%x", hash[:8]))
	}
	slices.Sort(traits)
	return slices.Compact(traits)
}

// A Row is one that [Tool.Rows] selects.
type Row struct {
	Key   string
	Ended bool
}

// A Reading is what a tool's table says of a folder's files.
type Reading struct {
	Table string
	Count int    // of the files up to the last that it shows as applied
	Begun int    // likewise, up to the last that the tool may have begun
	Doubt string // why the database may have other files than just those
	// Digest is of all the rows, whatever the files are.
	Digest uint64
	// Strays is a digest of the rows that match no file, or 0 if there are none.
	Strays uint64
	// Overruns says that such a row isn't from before the first file, though others match. It may be any file's, under another text or name.
	Overruns bool

	unfinished bool // it has such a row
}

// Contradicts says whether the table speaks against an operator's word that its database has just so many of the first files.
func (r Reading) Contradicts(count int) bool {
	return r.unfinished || r.Overruns || r.Begun > count || r.Count < count && (r.Count > 0 || r.Strays == 0)
}

// Or joins the readings of two tables of one database.
func (r Reading) Or(other Reading) Reading {
	if other.Begun >= r.Begun {
		r.Table, r.Begun = other.Table, other.Begun
	}
	return Reading{
		Table: r.Table, Begun: r.Begun, Count: max(r.Count, other.Count), Doubt: cmp.Or(r.Doubt, other.Doubt), Digest: r.Digest + other.Digest,
		Strays: r.Strays + other.Strays, Overruns: r.Overruns || other.Overruns, unfinished: r.unfinished || other.unfinished,
	}
}

// Reader returns what reads the tool's rows against some files, in their order.
func (t Tool) Reader(files []File) func([]Row) Reading {
	places := map[string][]int{} // a later file may have an earlier one's text
	for i, f := range files {
		for _, key := range slices.Compact(slices.Sorted(slices.Values(t.keys(f)))) {
			places[key] = append(places[key], i)
		}
	}
	return func(rows []Row) (r Reading) {
		r.Table = t.Table
		shown := make([]bool, len(files))
		for n, row := range rows {
			r.Digest += xxh3.HashString(row.Key + strconv.FormatBool(row.Ended))
			free := slices.IndexFunc(places[row.Key], func(i int) bool { return !shown[i] })
			if free >= 0 {
				r.Begun = max(r.Begun, places[row.Key][free]+1)
			} else {
				early := t.byText && r.Count == 0 || !t.byText && len(files) > 0 && Precedes(row.Key, files[0].Name)
				r.Strays, r.Overruns = r.Strays+xxh3.HashString(row.Key), r.Overruns || !early
			}
			for i := r.Begun; t.onlyLast && i < len(files); i++ {
				if t.keys(files[i]) != nil && Precedes(files[i].Name, row.Key) {
					r.Begun = i + 1
				}
			}
			switch {
			case !row.Ended:
				r.unfinished, r.Doubt = true, fmt.Sprintf("%s has the row %.80q, which is unfinished", t.Table, row.Key)
			case free < 0:
				r.Doubt = cmp.Or(r.Doubt, fmt.Sprintf("%s has the row %.80q, which is none of the migrations", t.Table, row.Key))
			default:
				i := places[row.Key][free]
				shown[i], r.Count = true, max(r.Count, i+1)
				if place := number(files[i].Name); t.byText && (i != n || len(place) <= len("0000") && place != strconv.Itoa(n)) {
					r.Doubt = cmp.Or(r.Doubt, t.Table+" has the text of "+files[i].Name+" out of turn, so that may be another file's")
				}
			}
		}
		r.Overruns = r.Overruns && r.Count > 0
		for i, f := range files[:r.Count] {
			if implied := t.onlyLast && t.keys(f) != nil && Precedes(f.Name, files[r.Count-1].Name); !shown[i] && !implied {
				r.Doubt = cmp.Or(r.Doubt, t.Table+" has later migrations, and lacks "+f.Name)
			}
		}
		return r
	}
}

package migrate

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"

	"paddock/internal/base/hrana"
)

// A toolList is the table in which another tool lists the migrations that it has applied.
type toolList struct {
	table string
	// A number alone could be that of an unrelated file, so a tool that lists only numbers counts only
	// for a step with its mark: in the SQL, or at the end of the name.
	mark, suffix string
	lists        string // a condition on a row, and on the step's facts
}

var toolLists = []toolList{
	{table: "goose_db_version", mark: "+goose", lists: `version_id = step_number AND version_id > 0 AND is_applied
		AND id = (SELECT max(id) FROM goose_db_version WHERE version_id = step_number)`},
	{table: "schema_migrations", mark: "migrate:up", lists: `version = step_version`},                     // dbmate
	{table: "schema_migrations", suffix: ".up", lists: `version - (dirty IN (1, 'true')) >= step_number`}, // golang-migrate
	{table: "_sqlx_migrations", lists: `version = step_number AND description = replace(step_title, '_', ' ') AND success`},
	{table: "atlas_schema_revisions", lists: `version = step_version AND description = step_title AND applied = total`},
	{table: "__diesel_schema_migrations", lists: `version = step_version AND length(version) >= 14`},
	{table: "_prisma_migrations", lists: `migration_name = step_name AND finished_at IS NOT NULL AND rolled_back_at IS NULL`},
	{table: "flyway_schema_history", lists: `script = step_name || '.sql' AND success AND type = 'SQL'`},
	{table: "gorp_migrations", lists: `id = step_name || '.sql'`}, // sql-migrate
	{table: "__drizzle_migrations", lists: `hash IN (step_hash, step_crlf_hash)`},
}

const stepFacts = `(SELECT ?1 AS step_name, ?2 AS step_version, iif(?2 GLOB '*[^0-9]*', NULL, CAST(?2 AS INTEGER)) AS step_number,
	?3 AS step_title, ?4 AS step_hash, ?5 AS step_crlf_hash)`

// appliedByTool says whether the tool that a step was written for has applied it to the database.
func appliedByTool(s Script, tables map[any]bool, step Step) (bool, error) {
	version, title, _ := strings.Cut(strings.TrimSuffix(step.Name, ".up"), "_")
	for _, tool := range toolLists {
		if !tables[tool.table] || !strings.Contains(step.SQL, tool.mark) || !strings.HasSuffix(step.Name, tool.suffix) {
			continue
		}
		rows, err := s.Query(`SELECT 1 FROM `+tool.table+`, `+stepFacts+` WHERE `+tool.lists,
			step.Name, strings.ReplaceAll(version, "-", ""), title, digest(step.SQL), digest(strings.ReplaceAll(step.SQL, "\n", "\r\n")))
		if failure, failed := errors.AsType[*hrana.Error](err); failed && strings.HasPrefix(failure.Message, "no such column") {
			continue // the table is another tool's
		}
		if err != nil || len(rows) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

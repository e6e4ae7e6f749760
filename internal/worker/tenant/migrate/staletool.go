package migrate

import (
	"fmt"

	"paddock/internal/base/sqlcall"
)

// JudgeTool comes before a client writes the table of another tool. That tool would run every file that its table lacks, so it is
// stopped if the table has some of the steps, and lacks one that the tenant has. Tools write there before a file, or in its transaction.
func (p *Plan) JudgeTool(q Query, at Progress) error {
	tables, err := q.tables()
	if err != nil {
		return unlessSpoilt(err)
	}
	tool, _, err := p.readTools(q, tables)
	if err != nil || tool.Begun == 0 || tool.Begun >= min(at.Level, len(p.Steps)) {
		return unlessSpoilt(err)
	}
	return &sqlcall.Error{Code: "SQLITE_CONSTRAINT", Message: fmt.Sprintf("the tenant has the migration %s, which %s lacks, so that table's tool would run it again. "+
		"Give new migrations to `paddock migrate add`. Only the admin token can change the table now", p.Steps[tool.Begun].Name, tool.Table)}
}

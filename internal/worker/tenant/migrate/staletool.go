package migrate

import "paddock/internal/base/migrationfile"

// JudgeTool comes before a client writes the table of another tool. That tool would run every file that its table lacks, so it is
// stopped if the tenant has such a one. Tools write there before a file, or in its transaction.
func (p *Plan) JudgeTool(q Query, at Progress) error {
	tables, err := q.tables()
	if err != nil {
		return unlessSpoilt(err)
	}
	tool, _, err := p.readTools(q, tables)
	has := at.Has
	if err == nil && at == OfBranch { // which has no count, but came with its source's list
		var listed set
		listed, err = q.listed()
		has = func(step int) bool { return listed[p.Steps[step].Name] }
	}
	for i := tool.Begun; i < len(p.Steps) && err == nil; i++ {
		if step := &p.Steps[i]; has(i) && step.mayBeFileOf(tool) {
			return refusal("the tenant has the migration %s, which %s lacks, so that table's tool would run it again. "+
				"Give new migrations to `paddock migrate add`. Only a migration or `paddock query --write` can change the table now", step.Name, tool.Table)
		}
	}
	return unlessSpoilt(err)
}

// mayBeFileOf says whether a tool may have the step among its files. If it has listed none of the steps, only a step that could have said otherwise counts.
func (s *Step) mayBeFileOf(tool migrationfile.Reading) bool {
	return !disclaimed(s.SQL)[tool.Table] && (tool.Begun > 0 || s.Mindful && migrationfile.CouldList(tool.Table, s.file()))
}

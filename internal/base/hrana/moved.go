package hrana

import "paddock/internal/base/sqlcall"

//nolint:revive // these names have moved to package sqlcall, and go once the engine has followed
type (
	Options     = sqlcall.Options
	RequestType = sqlcall.RequestType
	Request     = sqlcall.Request
	SQL         = sqlcall.SQL
	Step        = sqlcall.Step
	Fields      = sqlcall.Fields
	Arg         = sqlcall.Arg
	ValueType   = sqlcall.ValueType
	Value       = sqlcall.Value
	Condition   = sqlcall.Condition
	Cond        = sqlcall.Cond
	Outcome     = sqlcall.Outcome
	Planner     = sqlcall.Planner
	Error       = sqlcall.Error
	Effect      = sqlcall.Effect
	Column      = sqlcall.Column
	Columns     = sqlcall.Columns
)

//nolint:revive // likewise
const (
	Execute       = sqlcall.Execute
	Batch         = sqlcall.Batch
	Sequence      = sqlcall.Sequence
	Describe      = sqlcall.Describe
	StoreSQL      = sqlcall.StoreSQL
	CloseSQL      = sqlcall.CloseSQL
	GetAutocommit = sqlcall.GetAutocommit
	Close         = sqlcall.Close
	NullBaton     = sqlcall.NullBaton
	NullIndex     = sqlcall.NullIndex
	Reordered     = sqlcall.Reordered
	HasArgs       = sqlcall.HasArgs
	HasNamedArgs  = sqlcall.HasNamedArgs
	HasWantRows   = sqlcall.HasWantRows
	Null          = sqlcall.Null
	Integer       = sqlcall.Integer
	Float         = sqlcall.Float
	Text          = sqlcall.Text
	Blob          = sqlcall.Blob
	Skipped       = sqlcall.Skipped
	Succeeded     = sqlcall.Succeeded
	Failed        = sqlcall.Failed
	NoColumns     = sqlcall.NoColumns
)

//nolint:revive // likewise
var (
	NewError        = sqlcall.NewError
	EncodeColumns   = sqlcall.EncodeColumns
	RowBytes        = sqlcall.RowBytes
	AsksBeforeClose = sqlcall.AsksBeforeClose
)

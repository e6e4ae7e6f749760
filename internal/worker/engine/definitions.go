package engine

import (
	"bytes"
	"fmt"

	"paddock/internal/base/sqltext"
	"paddock/internal/worker/engine/sqlite"
	"paddock/internal/worker/pages"
)

// Each definition is cut short by itself, so that a long one hides no other.
const maxDefinitionBytes, maxDefinitionsBytes = 200, 8 << 10

// definitions are a session's statements that may have changed the schema since its last commit, without their values.
// They may include some that it has rolled back.
type definitions struct {
	text []byte
	more int // that didn't fit
}

func (d *definitions) add(sql []byte) {
	if len(d.text) >= maxDefinitionsBytes {
		d.more++
		return
	}
	if len(d.text) > 0 {
		d.text = append(d.text, "; "...)
	}
	masked := sqltext.AppendMasked(nil, sqltext.First(sql), maxDefinitionBytes)
	d.text = append(d.text, bytes.Trim(masked[:min(len(masked), maxDefinitionBytes)], "; ")...)
}

func (d *definitions) String() string {
	if d.more > 0 {
		return fmt.Sprintf("%s; and %d more", d.text, d.more)
	}
	return string(d.text)
}

// takeDefinitions follows a request's statements. It sets [Request.Definitions] if the draft has another schema than the last commit.
func (x *executor) takeDefinitions() (err error) {
	noted := x.definitions
	if x.req.Definitions = ""; noted.text == nil {
		return nil
	}
	if !x.open() {
		x.definitions = definitions{}
	}
	if x.turn != writing || !x.db.pages.Writer().Drafted() {
		return nil
	}
	changed, err := x.changesSchema(x.db.pages.Writer())
	if changed {
		x.req.Definitions = noted.String()
	}
	return err
}

func (x *executor) changesSchema(w *pages.Writer) (bool, error) {
	before := w.Applied()
	defer before.Release()
	return sqlite.SchemasDiffer(x.ctx, before, w)
}

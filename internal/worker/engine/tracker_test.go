package engine

import (
	"testing"

	"paddock/api"
)

func TestACancelPassesOverACommitThatHasBegun(t *testing.T) {
	for _, seenBefore := range []bool{false, true} {
		d := &Database{engine: new(Engine)}
		r := &tracker{scope: &scope{db: d, engine: d.engine, req: new(Request)}, session: new(session)}
		if seenBefore {
			r.show()
		}
		if err := r.shutOutCancel(); err != nil {
			t.Fatal(err)
		}
		r.show()
		if got := d.Activity(api.Cancel{All: true}).Running; len(got) != 0 || r.cancelled() {
			t.Errorf("during the commit, the cancel gave %+v", got)
		}
		r.endStatement(0)
		r.beginStatement(nil)
		r.show()
		if got := d.Activity(api.Cancel{All: true}).Running; len(got) != 1 || !r.cancelled() {
			t.Errorf("during the next statement, the cancel gave %+v", got)
		}
	}
}

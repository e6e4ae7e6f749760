package feed_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/admit"
	"paddock/internal/worker/feed"
	"paddock/internal/worker/feed/rows"
)

func TestAFeedCompilesNoView(t *testing.T) {
	t.Parallel()
	r, columns := newRig(t, nil), "c"
	for i := range 200 {
		columns += fmt.Sprint(", c", i)
	}
	r.exec("CREATE TABLE v0(" + columns + ")")
	for i := range 13 {
		r.exec(fmt.Sprintf("CREATE VIEW v%d AS SELECT * FROM v%d UNION ALL SELECT * FROM v%[2]d", i+1, i))
	}
	if events, _ := r.poll(api.AfterSnapshot); len(events) != 16 {
		t.Errorf("a snapshot of 14 objects has %d events", len(events))
	}
}

func TestOnlyAStrictTableKeepsTheDefaultOfAnyAsItIs(t *testing.T) {
	t.Parallel()
	for definition, want := range map[string]string{
		"(id INT PRIMARY KEY) STRICT":                          "007",
		"(id INT PRIMARY KEY)strict /* ) */, WITHOUT ROWID":    "007",
		"(id INT PRIMARY KEY) WITHOUT ROWID, -- )\n Strict":    "007",
		"(strict INT PRIMARY KEY)":                             "7",
		"(id INT PRIMARY KEY) /* STRICT */ WITHOUT ROWID":      "7",
		"(\") STRICT\" INT PRIMARY KEY DEFAULT ') STRICT --')": "7",
	} {
		r := newRig(t, nil)
		r.exec("CREATE TABLE t"+definition, "INSERT INTO t VALUES (1)", "ALTER TABLE t ADD code ANY DEFAULT '007'")
		if got := r.diff(rows.NewDescriber(r.feeds.Engine), "DELETE FROM t"); got != "delete[1 "+want+"] []; " {
			t.Errorf("%s: %s", definition, got)
		}
	}
}

// A stall does something while a feed waits for its first write, unless that is a refusal.
type stall struct{ meanwhile func() }

func (s *stall) Write(p []byte) (int, error) {
	if !bytes.Contains(p, []byte(api.Overloaded)) {
		s.meanwhile()
	}
	s.meanwhile = func() {}
	return len(p), nil
}

func TestFollowersSchemasCountAgainstTheirTenantsShare(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.exec("CREATE TABLE notes(body)")
	for i := range 20 {
		r.exec(fmt.Sprintf("CREATE TRIGGER t%d AFTER DELETE ON notes BEGIN SELECT 1 /* %s */; END", i, strings.Repeat("x", 100_000)))
	}
	for pool, most := range map[int64]int{1 << 20: 1, 16 << 20: 8} {
		r.feeds.Memory = admit.NewPool("memory", pool)
		var served int
		var follow func()
		follow = func() {
			err := r.send(api.AfterSnapshot, &stall{func() {
				if served++; served <= most {
					follow()
				}
			}})
			if err != nil && api.CodeOf(err) != api.Overloaded {
				t.Error(err)
			}
		}
		if follow(); served < 1 || served > most {
			t.Errorf("%d bytes served %d followers of a schema of 2 MB at once", pool, served)
		}
	}
}

// A transcript notes the longest write.
type transcript struct {
	bytes.Buffer
	longest int
}

func (g *transcript) Write(p []byte) (int, error) {
	g.longest = max(g.longest, len(p))
	return g.Buffer.Write(p)
}

func TestALongRowIsSentInParts(t *testing.T) {
	t.Parallel()
	r, text := newRig(t, nil), strings.Repeat("\x01é€😀<", 100_000)
	r.exec("CREATE TABLE t(a, b)", "INSERT INTO t VALUES ('"+text+"', CAST('"+text+"' AS BLOB))")
	var answer transcript
	must(0, r.send(api.AfterSnapshot, &answer))
	want := fmt.Appendf(nil, `"after":{"a":%s,"b":%s}}`+"\n", must(api.AppendValue(nil, text)), must(api.AppendValue(nil, []byte(text))))
	if whole := bytes.Contains(answer.Bytes(), want); !whole || answer.longest > 256<<10 {
		t.Errorf("the longest write had %d bytes, and the row came whole: %t", answer.longest, whole)
	}

	answer.Reset()
	stream := must(r.feeds.Rows(t.Context(), "acme", call.Grant{Admin: true}, api.AfterSnapshot))
	err := stream.Run(t.Context(), &answer, feed.Terms{InForce: func(context.Context) error {
		if answer.Len() > 100_000 {
			return api.Errorf(api.Unauthorized, "the token has ended")
		}
		return nil
	}})
	if api.CodeOf(err) != api.Unauthorized || bytes.Contains(answer.Bytes(), []byte(api.Unauthorized)) {
		t.Errorf("a failure in the midst of an event gave %v, after %q", err, answer.Bytes()[answer.Len()-100:])
	}
}

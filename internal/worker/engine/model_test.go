package engine_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/worker/engine"
	"paddock/internal/worker/engine/enginetest"
)

// Tenants that share connections must each behave like a plain SQLite database of their own, where
// each stream is a new connection.
func TestTenantsBehaveLikeSeparateDatabases(t *testing.T) {
	// With room for only a few connections, they are closed and opened too.
	small, err := engine.New(engine.Config{BatonKey: []byte("test"), Memory: 2 << 20})
	must(t, err)
	defer small.Close()
	engines := rapid.SampledFrom([]*engine.Engine{small, newEngine(t)})
	rapid.Check(t, func(rt *rapid.T) {
		e := engines.Draw(rt, "engine")
		var twins []*twin
		for i := range 3 {
			tw := &twin{tenant: newTenant(t, e, shifted(i, enginetest.Schema)), plain: enginetest.NewPlain(t), secret: fmt.Sprint("secret", i)}
			tw.t, tw.client = rt, tw.stream()
			defer tw.Close()
			twins = append(twins, tw)
		}
		for range rapid.IntRange(20, 120).Draw(rt, "steps") {
			tw := twins[rapid.IntRange(0, 2).Draw(rt, "tenant")]
			switch action := rapid.IntRange(0, 11).Draw(rt, "action"); {
			case action == 0:
				tw.reconnect()
			case action == 1 && !tw.Busy():
				tw.moveTo(engines.Draw(rt, "engine"))
			default:
				tw.request(rapid.SliceOfN(enginetest.Statements(tw.secret), 1, 4).Draw(rt, "request"))
			}
		}
		for _, tw := range twins {
			tw.reconnect()
			tw.request(enginetest.Audit)
			if file := tw.file(t); bytes.Count(file, []byte("secret0"))+bytes.Count(file, []byte("secret1"))+
				bytes.Count(file, []byte("secret2")) != bytes.Count(file, []byte(tw.secret)) {
				rt.Fatalf("the file of %s holds another tenant's bytes", tw.secret)
			}
		}
	})
}

// A twin is a tenant and a plain database, which get the same statements.
type twin struct {
	*tenant
	streamState
	client *stream
	plain  *enginetest.Plain
	secret string
}

type streamState struct {
	lost     bool // its transaction is, until ROLLBACK
	ignored  bool // the open transaction's last PRAGMA foreign_keys was OFF
	refused  bool // a cascade, in this request
	madeTemp bool // so a refusal may close it
	closed   bool
	said     []string
}

// request sends statements in one request, and judges their results. If there are args, each statement has its own.
func (tw *twin) request(statements []string, args ...[]any) {
	if args == nil {
		args = make([][]any, len(statements))
	}
	var requests []object
	for i, sql := range statements {
		requests = append(requests, execute(sql, args[i]...))
	}
	for i, result := range tw.client.send(append(requests, getAutocommit)...)[:len(requests)] {
		got := result.String()
		if result.Error != nil {
			got += ": " + result.Error.Message
		}
		tw.said = append(tw.said, fmt.Sprint(statements[i], args[i]))
		if err := tw.expect(strings.Replace(statements[i], "CONCURRENT", "DEFERRED", 1), got, args[i]); err != nil {
			tw.t.Fatalf("%v\non a stream that has sent:\n%s", err, strings.Join(tw.said, "\n"))
		}
	}
	if tw.refused && tw.madeTemp {
		tw.reconnect()
	}
	tw.refused = false
}

func (tw *twin) expect(sql, got string, args []any) error {
	fails := func(want string) error {
		if !strings.HasPrefix(got, want) {
			return fmt.Errorf("%s\n got: %s\nwant: %s", sql, got, want)
		}
		return nil
	}
	switch {
	case tw.closed:
		return fails("STREAM_")
	case tw.lost && sql != `ROLLBACK`:
		return fails("STREAM_EXPIRED")
	case tw.lost:
		if tw.lost = false; got != "" {
			return fmt.Errorf("the ROLLBACK of a lost transaction got %q", got)
		}
		return nil
	case tw.refused && tw.madeTemp && strings.HasPrefix(got, "STREAM_EXPIRED: STREAM_EXPIRED: the stream has lost its temporary tables"):
		tw.closed = true
		return nil
	}
	tw.madeTemp = tw.madeTemp || strings.HasPrefix(sql, "CREATE TEMP") || strings.HasPrefix(sql, "CREATE VIRTUAL TABLE temp.")
	if tw.followSwitch(sql); tw.refusesCascade(sql, args) {
		tw.refused = true
		tw.lose()
		return fails(cascadeRefusal)
	}
	was := tw.plain.InTransaction()
	err := tw.plain.Agrees(sql, got, args...)
	tw.lost = was && !tw.plain.InTransaction() && got != ""
	return err
}

func (tw *twin) lose() {
	if tw.plain.InTransaction() {
		tw.plain.Exec(`ROLLBACK`)
		tw.lost = true
	}
}

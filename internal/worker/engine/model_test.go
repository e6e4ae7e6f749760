package engine_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"paddock/internal/base/txn"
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
				tw.client.closeLikePlain()
				tw.plain.Reconnect()
			case action == 1 && !tw.Busy():
				tw.moveTo(engines.Draw(rt, "engine"))
			default:
				tw.compare(rt, rapid.SliceOfN(enginetest.Statements(tw.secret), 1, 4).Draw(rt, "request"))
			}
		}
		for _, tw := range twins {
			tw.client.closeLikePlain()
			tw.plain.Reconnect()
			tw.compare(rt, enginetest.Audit)
			if file := tw.file(t); bytes.Count(file, []byte("secret0"))+bytes.Count(file, []byte("secret1"))+
				bytes.Count(file, []byte("secret2")) != bytes.Count(file, []byte(tw.secret)) {
				rt.Fatalf("the file of %s holds another tenant's bytes", tw.secret)
			}
		}
	})
}

type twin struct {
	*tenant
	client *stream
	plain  *enginetest.Plain
	secret string
}

func (tw *twin) compare(t *rapid.T, statements []string) {
	var requests []object
	for _, sql := range statements {
		requests = append(requests, execute(sql))
	}
	for i, result := range tw.client.sendLikePlain(requests) {
		got := result.String()
		if result.Error != nil {
			got += ": " + result.Error.Message
		}
		if err := tw.plain.Agrees(statements[i], got); err != nil {
			t.Fatal(err)
		}
	}
}

// Where plain SQLite ignores or forgets foreign_keys=OFF, Paddock refuses cascades. So these two take back each such OFF.

func (s *stream) closeLikePlain() {
	if s.tn.notes != "" {
		s.send(execute("ROLLBACK"), sequence(keysOn+legacyOff), getAutocommit)
	}
	s.send(closeStream)
	equal(s.tn.t, s.tn.notes, "")
}

func (s *stream) sendLikePlain(executes []object) (results []result) {
	s.party = txn.TenantTokens // whose ON ends no note but its own stream's
	inTransaction := object{"type": "not", "cond": object{"type": "is_autocommit"}}
	var requests []object
	for _, request := range executes {
		requests = append(requests, request)
		if strings.Contains(fmt.Sprint(request), "foreign_keys =") && !strings.Contains(fmt.Sprint(request), "foreign_keys = on") {
			requests = append(requests, object{"type": "batch", "batch": object{"steps": []object{{"stmt": stmt(keysOn), "condition": inTransaction}}}})
		}
	}
	for i, result := range s.send(append(requests, getAutocommit)...)[:len(requests)] {
		if requests[i]["type"] == "execute" {
			results = append(results, result)
		}
	}
	return results
}

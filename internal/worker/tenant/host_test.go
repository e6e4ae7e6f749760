package tenant

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/base/lease"
	"paddock/internal/base/receipt"
	"paddock/internal/worker/replication"
	"paddock/internal/worker/tenant/lifecycle"
	"paddock/internal/worker/tenant/migrate"
	"paddock/internal/worker/tenant/settings"
)

func insert(tenant, key string) *call.Request {
	return keyed(request(tenant, call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (random()) RETURNING n")), key)
}

func TestAKeyKeepsItsAnswerWhereverTheTenantGoes(t *testing.T) {
	f := newFleet(t, 4, Config{})
	f.create("a")
	answers := map[string][]byte{}
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"nothing", func() {}},
		{"a checkpoint", func() { must(f.workers[0].lookup("a").saver.checkpoint(t.Context())) }},
		{"a move", func() { f.admin("a", call.Move, `{"to":"w1"}`) }},
		{"a failover", func() { f.kill(1) }},
		{"a sleep", func() { f.admin("a", call.Sleep, "") }},
	} {
		answers[step.name] = must(f.send(insert("a", step.name))).Body
		step.do()
		for key, first := range answers {
			if again := must(f.send(insert("a", key))).Body; !bytes.Equal(again, first) {
				t.Errorf("after %s got %s, want %s", step.name, again, first)
			}
			f.refused(keyed(request("a", call.PipelineV2, pipeline("", true, "DELETE FROM t")), key), api.KeyReused)
		}
		f.expect("a", "SELECT count(*) FROM t", fmt.Sprint(len(answers)))
	}
}

func TestAFailedWriteIsNotTriedAgain(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	late := func() *call.Request {
		return keyed(request("a", call.PipelineV2, pipeline("", true, "INSERT INTO later VALUES (1)")), "k")
	}
	must(f.send(late()))
	f.expect("a", "CREATE TABLE later(n)", "")
	must(f.send(late()))
	f.expect("a", "SELECT count(*) FROM later", "0")
}

func TestALateAttemptOfAFinishedRequestNeverRuns(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	minter := receipt.NewMinter()
	var first *call.Request
	for range 2 {
		req := insert("a", "")
		req.Key = minter.Begin("a", time.Now().UnixMilli())
		must(f.workers[0].Serve(t.Context(), req))
		minter.End("a", req.Key)
		first = cmp.Or(first, req)
	}
	f.admin("a", call.Sleep, "")
	f.refused(first, api.KeyExpired)
	f.expect("a", "SELECT count(*) FROM t", "2")
}

func TestAnIdleTenantGoesColdAndLeavesNothing(t *testing.T) {
	f := newFleet(t, 3, Config{IdleAfter: 50 * time.Millisecond})
	must(f.workers[0].provisioner.Empty(f.Context(), "a", nil)) // not by create, which would have to see it before it sleeps
	f.expect("a", "CREATE TABLE t(n)", "")
	f.expect("a", "INSERT INTO t VALUES (7)", "")
	f.eventually("a lease has had both standbys", func() bool {
		f.expect("a", "SELECT n FROM t", "7")
		return f.storage.fullHeads.Load() > 0
	})
	f.eventually("it is cold everywhere", func() bool {
		return f.head("a").Cold() && !slices.ContainsFunc(f.workers, func(w *worker) bool {
			return len(w.all()) > 0 || w.replicator.Status().StandingBy > 0
		})
	})
	f.expect("a", "SELECT n FROM t", "7")
}

func TestWritesGoOnThroughSleeps(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	defer f.write()()
	for range 10 {
		if state := f.admin("a", call.Sleep, "").State; state != api.TenantCold {
			t.Errorf("the state is %s", state)
		}
	}
}

func TestAnAbandonedSleepLeavesAColdTenantCold(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.admin("a", call.Sleep, "")
	f.eventually("its standbys know", func() bool { return f.workers[1].replicator.Status().StandingBy == 0 })
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	must(f.workers[1].Serve(gone, request("a", call.Sleep, "")))
	if head := f.head("a"); !head.Cold() {
		t.Errorf("it is open on %v", head.Members)
	}
}

func TestWritesGoOnAfterASleepThatStoppedThemAndThenFailed(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	f.storage.beforePut.Store(new(func() {
		f.storage.beforePut.Store(new(func() { f.storage.down.Store(true); giveUp() }))
		must(f.send(insert("a", ""))) // which the sleep must store once it has stopped the writes
	}))
	if _, err := f.workers[0].lookup("a").sleep(ctx, lifecycle.Sleep); err == nil {
		t.Fatal("it went to sleep")
	}
	must(f.send(insert("a", "")))
}

func TestWritesGoOnAfterASleepThatMetAnEarlierHead(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.storage.heads.Lock()
	impatient, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	a := f.workers[0].lookup("a")
	_, _ = a.saver.checkpoint(impatient) // leaves a head on its way
	time.AfterFunc(time.Second, f.storage.heads.Unlock)
	_, _ = a.sleep(t.Context(), lifecycle.Sleep) // waits for that head
	must(f.send(insert("a", "")))
}

func TestCheckpointsWaitForStorageAndCommitsDoNot(t *testing.T) {
	f := newFleet(t, 3, Config{CheckpointAfter: 10 * time.Millisecond})
	f.create("a")
	f.storage.down.Store(true)
	finish := f.write()
	f.eventually("the backlog shows", func() bool {
		load := f.workers[0].Load()
		return load.FailingCheckpoints == 1 && load.BacklogBytes > 0
	})
	finish()
	f.storage.down.Store(false)
	last := lease.TXID(f.admin("a", call.Show, "").TXID)
	f.eventually("the backlog is gone", func() bool {
		load := f.workers[0].Load()
		return f.head("a").TXID == last && load.FailingCheckpoints == 0 && load.BacklogBytes == 0
	})
}

func TestTheLargestLogsAreCheckpointedFirst(t *testing.T) {
	tenants := make([]*tenant, 4)
	for i, size := range []int64{300, 0, 900, 500} {
		tenants[i] = new(tenant)
		tenants[i].saver.unsaved.Store(size)
	}
	for excess, want := range map[int64]int64{0: backlogBytes, 1: 900, 900: 900, 901: 500, 1500: 300, 9999: 1} {
		if got := dueBytes(tenants, excess); got != want {
			t.Errorf("an excess of %d makes %d bytes due, want %d", excess, got, want)
		}
	}
}

func TestALoneWorkerCommitsByCheckpoint(t *testing.T) {
	f := newFleet(t, 1, Config{})
	f.create("a")
	answer := must(f.send(insert("a", "k")))
	if saved := f.head("a").TXID; saved < answer.TXID {
		t.Errorf("txid %d was answered, and storage has %d", answer.TXID, saved)
	}
}

// A backup asks for one, and must have every commit that was acknowledged before it began.
func TestACheckpointThatIsAskedForJoinsNoEarlierOne(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	must(f.send(insert("a", "first")))
	f.settle("a")
	saved := make(chan lease.TXID, 2)
	ask := func() {
		saved <- must(f.workers[0].router.Ask(t.Context(), f.head("a").Route().Writer, request("a", call.Checkpoint, ""))).TXID
	}

	f.storage.heads.Lock()
	files := len(must(f.storage.ListFiles(t.Context(), "a")))
	go ask()
	for len(must(f.storage.ListFiles(t.Context(), "a"))) == files {
		time.Sleep(time.Millisecond)
	}
	acknowledged := must(f.send(insert("a", "second"))).TXID
	go ask()
	time.Sleep(100 * time.Millisecond) // for it to arrive while the first is under way
	f.storage.heads.Unlock()
	if latest := max(<-saved, <-saved); latest < acknowledged || f.head("a").TXID < acknowledged {
		t.Errorf("txid %d was acknowledged before the second call, which saved %d", acknowledged, latest)
	}
}

func TestTokensAndLimits(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	id := f.head("a").Tenant
	as := func(id lease.TenantID, epoch uint64) *call.Request {
		req := request("a", call.PipelineV2, pipeline("", true, "SELECT 1"))
		req.Grant = call.Grant{ID: id, Epoch: epoch}
		return req
	}
	must(f.send(as(id, 0)))
	for range 2 { // the second is a repeat
		must(f.send(keyed(request("a", call.Revoke, ""), "revoke")))
	}
	f.admin("a", call.SetLimits, `{"request_bytes":200}`)
	f.refused(request("a", call.SetLimits, `{"memory_bytes":-1}`), api.BadRequest)
	f.refused(request("a", call.SetLimits, `{"memory_bytes":2000000000}`), api.BadRequest)
	f.kill(0)
	// An attempt that goes to the dead writer leaves any refusal in doubt (E4).
	if _, err := f.send(as(id, 0)); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked token caused a failover, and got %v", err)
	}
	epoch := must(settings.Read(f.head("a").Settings)).Epoch
	must(f.send(as(id, epoch)))
	f.refused(as(id, epoch+1), api.Unauthorized) // from a cluster with the same past
	f.refused(as(id, 0), api.Unauthorized)
	f.refused(request("a", call.PipelineV2, pipeline("", true, "SELECT 1"+strings.Repeat(" ", 200))), api.TooLarge)

	f.delete("a", "")
	f.refused(as(id, epoch), api.TenantNotFound)
	must(f.workers[1].provisioner.Empty(t.Context(), "a", nil))
	f.refused(as(id, epoch), api.Unauthorized)
	f.expect("a", "SELECT count(*) FROM sqlite_schema", "0")
}

func TestForkAndRestore(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	then := must(f.send(insert("a", "first"))).TXID
	must(f.send(insert("a", "second")))

	for range 2 { // the second is a repeat
		must(f.send(keyed(request("a", call.Fork, `{"name":"now"}`), "fork")))
	}
	f.refused(request("a", call.Fork, `{"name":"now"}`), api.AlreadyExists)
	f.refused(request("a", call.Fork, `{"name":"never","at_txid":99}`), api.OutOfRange)
	f.admin("a", call.Fork, fmt.Sprintf(`{"name":"then","at_txid":%d}`, then))
	f.expect("then", "SELECT count(*) FROM t", "1")
	must(f.send(insert("now", "first"))) // keys don't cross to a fork
	f.expect("now", "SELECT count(*) FROM t", "3")
	f.delete("now", "")
	must(f.send(keyed(request("a", call.Fork, `{"name":"now"}`), "fork"))) // a late repeat
	if f.head("now").Exists() {
		t.Error("a deleted fork came back")
	}

	restore := func() {
		must(f.send(keyed(request("a", call.Restore, fmt.Sprintf(`{"at_txid":%d}`, then)), "restore")))
	}
	restore()
	f.expect("a", "SELECT count(*) FROM t", "1")
	must(f.send(insert("a", "third")))
	restore() // a repeat, which must not undo the insert
	f.kill(0)
	f.expect("a", "SELECT count(*) FROM t", "2")
}

// A worker numbers its keys apart for different tenants, so these two forks have equal ones.
func TestAForkIsNotTakenForThatOfAnotherTenant(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.create("b")
	f.admin("a", call.Fork, `{"name":"copy"}`)
	f.refused(request("b", call.Fork, `{"name":"copy"}`), api.AlreadyExists)
}

// SQLite tells schemas apart by a counter in the file, which an empty file would start again.
func TestRestoringToTheStartLeavesNoOldSchemaInUse(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	then := must(f.send(insert("a", "first"))).TXID
	f.admin("a", call.Restore, `{"at_txid":0}`)
	f.expect("a", "CREATE TABLE other(x)", "")
	f.expect("a", "SELECT count(*) FROM other", "0")
	f.admin("a", call.Restore, `{"at_txid":0}`)
	f.admin("a", call.Restore, fmt.Sprintf(`{"at_txid":%d}`, then))
	f.expect("a", "SELECT count(*) FROM other", "no such table")
	f.expect("a", "SELECT count(*) FROM t", "1")
	f.expect("a", "PRAGMA integrity_check", "ok")
}

func TestWhatHasAppliedIsNeverRefusedAsOverloaded(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	open, write := f.workers[0].lookup("a"), insert("a", "key")
	tenure := open.tenure
	resent := *write
	// The second wait ends only after the first has been taken in. Unpaced, the first would flood the protocol, and starve its heartbeats.
	for err := error(nil); !errors.Is(err, replication.ErrBacklog); err = tenure.Await(t.Context(), 0, false) {
		if err != nil {
			t.Fatal(err)
		}
		_ = tenure.Await(gone, math.MaxUint64, false) // answers that were given up still count as waiting
	}
	for _, req := range []*call.Request{write, keyed(request("a", call.Revoke, ""), "revoke")} {
		before := tenure.Last()
		if _, err := f.workers[0].Serve(t.Context(), req); api.CodeOf(err) != api.OutcomeUnknown {
			t.Errorf("operation %d: got %v, want %s", req.Op, err, api.OutcomeUnknown)
		}
		if tenure.Last() <= before {
			t.Fatalf("operation %d didn't apply", req.Op)
		}
	}
	// A standby may lack the records, unless the tenure lasts for a checkpoint. A starved writer is rightly replaced.
	_, unsaved := open.saver.checkpoint(t.Context())
	if unsaved != nil {
		if !errors.Is(unsaved, replication.ErrStopped) && !ended(tenure) {
			t.Fatalf("the checkpoint failed, though the tenure goes on: %v", unsaved)
		}
		t.Logf("the tenure ended before its checkpoint: %v", unsaved)
	}
	f.kill(0)
	if unsaved == nil {
		f.expect("a", "SELECT count(*) FROM t", "1")
	}
	must(f.send(&resent))
	f.expect("a", "SELECT count(*) FROM t", "1")
}

func TestAForkLeavesAnOpenTransactionAlone(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	baton := parse(must(f.send(request("a", call.PipelineV2, pipeline("", false, "BEGIN", "INSERT INTO t VALUES (1)"))))).Baton
	f.admin("a", call.Fork, `{"name":"b"}`)
	must(f.send(request("a", call.PipelineV2, pipeline(baton, true, "COMMIT"))))
	f.kill(0)
	f.expect("a", "SELECT count(*) FROM t", "1")
	f.expect("b", "SELECT count(*) FROM t", "0")
}

func TestALargeWriteIsRefusedWhenStorageHangs(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.storage.hangs.Store(true)
	req := request("a", call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (randomblob(3000000))"))
	req.Patience = 200 * time.Millisecond
	if _, err := f.workers[0].Serve(t.Context(), req); api.CodeOf(err) != api.Unavailable {
		t.Errorf("got %v", err)
	}
	f.expect("a", "INSERT INTO t VALUES (1) RETURNING rowid", "1")
}

func rest(answer call.Answer) []byte {
	all := bytes.NewBuffer(bytes.Clone(answer.Body))
	if answer.Rest != nil {
		must(0, answer.Rest(all))
	}
	return all.Bytes()
}

func TestAnExportOutlastsAMove(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	f.expect("a", "INSERT INTO t VALUES (randomblob(300000))", "")
	export := must(f.workers[0].Serve(t.Context(), request("a", call.Export, "")))
	f.admin("a", call.Move, `{"to":"w1"}`)
	f.expect("a", "DELETE FROM t", "")
	must(f.workers[0].provisioner.FromFile(t.Context(), "copy", bytes.NewReader(rest(export)), api.Import{MaxBytes: 1 << 30}, nil))
	f.expect("copy", "SELECT length(n) FROM t", "300000")
}

func TestALongCursorStreams(t *testing.T) {
	f := newFleet(t, 3, Config{})
	f.create("a")
	const rows = 50_000
	answer := must(f.send(request("a", call.Cursor, fmt.Sprintf(
		`{"batch":{"steps":[{"stmt":{"sql":"WITH s(n) AS (SELECT 1 UNION ALL SELECT n+1 FROM s LIMIT %d) SELECT n FROM s"}}]}}`, rows))))
	if answer.Rest == nil {
		t.Fatal("the answer came whole")
	}
	if all := rest(answer); bytes.Count(all, []byte(`"type":"row"`)) != rows || !bytes.Contains(all, []byte("step_end")) {
		t.Errorf("the answer ends with %s", all[len(all)-200:])
	}
}

func FuzzDecoders(f *testing.F) {
	all := Settings{Epoch: 3, Limits: api.Limits{MemoryBytes: 9}, Migration: migrate.Progress{Failure: "no"}.Took(4).Took(9), By: receipt.ID{1}}
	all.Group, all.Branch, all.Expires = "g", true, 1<<33
	if got := must(settings.Read(all.Encode())); got != all {
		f.Fatalf("got %+v, want %+v", got, all)
	}
	f.Add(all.Encode())
	f.Add(offer{takeOver: true, pin: time.Minute, hints: []byte{1}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := settings.Read(b); err == nil && must(settings.Read(s.Encode())) != s {
			t.Errorf("%+v doesn't survive encoding", s)
		}
		if o, err := readOffer(b); err == nil && !reflect.DeepEqual(must(readOffer(o.encode())), o) {
			t.Errorf("%+v doesn't survive encoding", o)
		}
	})
}

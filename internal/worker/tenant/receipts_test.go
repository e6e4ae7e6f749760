package tenant

import (
	"bytes"
	"fmt"
	"testing"

	"paddock/api"
	"paddock/internal/base/call"
)

const receiptPool = 8 << 20

// bulkyWrite has an answer of 100 kB.
func bulkyWrite(tenant string, i int) *call.Request {
	return keyed(request(tenant, call.PipelineV2, pipeline("", true, "INSERT INTO t VALUES (1) RETURNING hex(randomblob(50000))")), fmt.Sprint(i))
}

// fillReceipts writes to w0 until it refuses, and returns the answers until then.
func (f *fleet) fillReceipts(tenant string) (answers [][]byte) {
	for len(answers) < 200 {
		answer, err := f.workers[0].Serve(f.Context(), bulkyWrite(tenant, len(answers)))
		if api.CodeOf(err) == api.Overloaded {
			return answers
		}
		answers = append(answers, must(answer, err).Body)
	}
	f.Fatal("20 MB of receipts were taken while storage was down")
	return nil
}

func TestReceiptsStayWithinTheirPoolWhileStorageIsDown(t *testing.T) {
	f := newFleet(t, 3, Config{ReceiptMemory: receiptPool})
	f.create("a")
	f.create("b")
	f.storage.down.Store(true)
	taken := len(f.fillReceipts("a"))
	if taken < 20 || taken > 50 {
		t.Errorf("%d writes were taken, where half of the pool holds 40", taken)
	}
	f.expect("a", "SELECT count(*) FROM t", fmt.Sprint(taken))
	must(f.send(bulkyWrite("a", 0))) // a repeat needs no room
	must(f.send(bulkyWrite("b", 0)))

	f.storage.down.Store(false)
	for i := taken; i < 200; i++ {
		f.eventually("checkpoints make room", func() bool {
			_, err := f.send(bulkyWrite("a", i))
			return err == nil
		})
	}
	f.expect("a", "SELECT count(*) FROM t", "200")
	f.admin("a", call.Sleep, "")
	f.admin("b", call.Sleep, "")
	f.eventually("the pool is empty", func() bool { return f.workers[0].receipts.Used() == 0 })
}

func TestASuccessorWithLessRoomStoresReceiptsAsItOpens(t *testing.T) { succeedWithLessRoom(t, false) }

func TestASuccessorWithLessRoomStoresTheReceiptsOfItsCopy(t *testing.T) { succeedWithLessRoom(t, true) }

func succeedWithLessRoom(t *testing.T, warm bool) {
	f := newFleet(t, 3, Config{ReceiptMemory: receiptPool})
	f.create("a")
	f.storage.down.Store(true)
	answers := f.fillReceipts("a")
	for _, w := range f.workers[1:] {
		if warm {
			f.warm(w.cfg.Node)
		}
		w.receipts.Claim("others").Force(receiptPool)
	}
	f.kill(0)
	f.storage.down.Store(false)
	f.expect("a", "SELECT count(*) FROM t", fmt.Sprint(len(answers)))
	for _, w := range f.workers[1:] {
		if over := w.receipts.Used() - receiptPool; over > 2*worthSaving {
			t.Errorf("the successor is %d bytes over its pool", over)
		}
	}
	for range 2 { // the second time from storage alone
		for i, want := range answers {
			if got := must(f.send(bulkyWrite("a", i))).Body; !bytes.Equal(got, want) {
				t.Fatalf("repeat %d got %.100s", i, got)
			}
		}
		f.admin("a", call.Sleep, "")
	}
	f.expect("a", "SELECT count(*) FROM t", fmt.Sprint(len(answers)))
}

func TestAnUnreadCursorGetsNoWriteRefused(t *testing.T) {
	f := newFleet(t, 3, Config{ReceiptMemory: receiptPool})
	f.create("a")
	const endless = `{"batch":{"steps":[{"stmt":{"sql":"WITH c(n) AS (SELECT 1 UNION ALL SELECT n FROM c) SELECT zeroblob(50000) FROM c"}}]}}`
	cursor := must(f.send(request("a", call.Cursor, endless)))
	defer cursor.Abandon()
	for i := range 200 {
		if _, err := f.send(request("a", call.PipelineV2, string(bulkyWrite("a", i).Body))); err != nil {
			t.Fatalf("write %d: %v", i, err)
		}
	}
}

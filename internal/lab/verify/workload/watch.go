package workload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"paddock/internal/lab/verify/history"
)

// One more client on each worker watches the lasting tenants, in ways that don't change their books.
var watching = []choice{
	{schemaRead, 100, (*op).readSchema},
	{dryRunning, 2, (*op).dryRun},
	{"scan", 4, (*op).scan},
	{"fork-at-time", 2, (*op).forkAtTime},
	{"list", 8, (*op).list},
	{"migrate-status", 2, (*op).migrationStatus},
	{"cancel", 2, (*op).cancel},
	{"named-token", 1, (*op).namedToken},
}

const watchGap = 100 * time.Millisecond

const paddingRows = 128

// scanSQL answers with the book, then more than the sockets on its way can hold, and the book again.
var scanSQL = `WITH RECURSIVE padding(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM padding WHERE n < ?) ` +
	readSQL + ` UNION ALL SELECT hex(zeroblob(32768)), n, 0, 0 FROM padding UNION ALL ` + readSQL

// scan reads a streamed answer slowly, so that faults find it half-sent.
func (o *op) scan() {
	req := o.tenant.cursor(history.Scan, paddingRows+2, chain(statement(scanSQL, paddingRows)))
	req.linger = time.Duration(o.random.Int64N(int64(time.Second)))
	r := o.send(o.home, req)
	if len(r.Saw) > 0 {
		r.Saw = []history.Sight{r.Saw[0], r.Saw[len(r.Saw)-1]}
	}
	o.Sends = append(o.Sends, r.Send)
}

// list pages through the names of the lasting tenants, each page on any worker.
func (o *op) list() {
	limit := 1 + o.Tenants/4 + o.random.IntN(o.Tenants)
	for after := o.prefix; ; {
		req := o.admin(http.MethodGet, fmt.Sprintf("tenants?after=%s&limit=%d", after, limit), nil)
		req.step, req.lengthy = history.List, false
		r := o.send(o.anyWorker(), req)
		var page struct {
			Tenants []struct {
				Name  string
				Usage history.Usage
			}
			Next string
		}
		if r.OK() {
			r.Garbled = json.Unmarshal(r.body, &page) != nil || page.Next != "" && page.Next <= after
			r.Usage = map[string]history.Usage{}
			for _, t := range page.Tenants {
				r.Names, r.Usage[t.Name] = append(r.Names, t.Name), t.Usage
			}
			after = page.Next
			r.Last = after == "" || after > o.prefix+"-a" // theirs go on with a digit
		}
		o.Sends = append(o.Sends, r.Send)
		if !r.OK() || r.Last {
			return
		}
	}
}

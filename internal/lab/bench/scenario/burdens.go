package scenario

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"paddock/api"
	"paddock/client"
	"paddock/internal/base/ctxtime"
	"paddock/internal/base/hrana"
	"paddock/internal/lab/bench"
)

const largeBytes = 20e6

func (m *monthEnd) anyWorker() string {
	urls := m.Local.URLs()
	return urls[rand.IntN(len(urls))]
}

// pipelineOf returns a request for each statement, and then end, which may be empty.
func pipelineOf(baton, end string, statements ...string) string {
	var requests []string
	for _, sql := range statements {
		requests = append(requests, fmt.Sprintf(`{"type":"execute","stmt":{"sql":%q}}`, sql))
	}
	return fmt.Sprintf(`{"baton":%s,"requests":[%s%s]}`, cmp.Or(baton, "null"), strings.Join(requests, ","), end)
}

const closeStream = `,{"type":"close"}`

// exchange sends a pipeline, leaves its answer unread for a while, and fails if any of its requests did.
func (m *monthEnd) exchange(ctx context.Context, t *bench.Tenant, url string, body io.Reader, size int, pause time.Duration) (hrana.Reply, error) {
	answer, err := t.Pipeline(ctx, url, body, size, m.Patience)
	if err != nil {
		return hrana.Reply{}, err
	}
	defer answer.Close()
	ctxtime.Sleep(ctx, pause)
	room := new(bytes.Buffer)
	if pause > 0 { // so that the generator has one large answer in memory, and its collector doesn't delay the neighbours
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		room = largeRoom()
		room.Reset()
	}
	if _, err := room.ReadFrom(answer); err != nil {
		return hrana.Reply{}, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	text := room.Bytes()
	reply, err := hrana.DecodeReply(text)
	if err != nil {
		return reply, api.Errorf(bench.WrongAnswer, "%v in %.200s", err, text)
	}
	for _, result := range reply.Results {
		if e := result.Error; e != nil {
			return reply, &api.Error{Code: api.Code(e.Code), Message: e.Message}
		}
	}
	return reply, nil
}

var (
	oneAtATime sync.Mutex
	largeRoom  = sync.OnceValue(func() *bytes.Buffer { return bytes.NewBuffer(make([]byte, 0, 2*largeBytes)) })
)

func (m *monthEnd) send(ctx context.Context, t *bench.Tenant, body string) (hrana.Reply, error) {
	return m.exchange(ctx, t, m.anyWorker(), strings.NewReader(body), len(body), 0)
}

// holds fails unless a request's result is the one value 1.
func holds(reply hrana.Reply, request int) error {
	if len(reply.Results) <= request || fmt.Sprint(reply.Results[request].Rows) != "[[1]]" {
		return api.Errorf(bench.WrongAnswer, "a query that checks its own result didn't give 1")
	}
	return nil
}

// holdSnapshot scans the ledger in a read transaction, waits, and scans again.
func holdSnapshot(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	const scan = "SELECT (SELECT sum(length(memo)) FROM entries) > 0 AND (SELECT sum(amount) FROM lines) = 0"
	reply, err := m.send(ctx, t, pipelineOf("", "", "BEGIN TRANSACTION READONLY", scan))
	if err != nil {
		return err
	}
	ctxtime.Sleep(ctx, m.dawdle())
	if reply, err = m.send(ctx, t, pipelineOf(fmt.Sprintf("%q", reply.Baton), closeStream, scan, "COMMIT")); err != nil {
		return err
	}
	return holds(reply, 0)
}

// readSlowly asks for 20 MB, and waits before it reads them.
func readSlowly(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	const rows = largeBytes / 1000
	body := pipelineOf("", closeStream, fmt.Sprintf("SELECT hex(randomblob(487)) FROM generate_series(1, %d)", int(rows)))
	reply, err := m.exchange(ctx, t, m.Local.URLs()[rand.IntN(2)], strings.NewReader(body), len(body), m.dawdle())
	if err == nil && len(reply.Results[0].Rows) != rows {
		return api.Errorf(bench.WrongAnswer, "%d rows came", len(reply.Results[0].Rows))
	}
	return err
}

// report sorts so many copies of the ledger's entries.
func report(copies int) func(context.Context, *monthEnd, *bench.Tenant) error {
	body := pipelineOf("", closeStream, fmt.Sprintf(`SELECT sum(n) = %[1]d * (SELECT count(*) FROM entries) FROM `+
		`(SELECT count(*) AS n FROM generate_series(1, %[1]d) CROSS JOIN entries GROUP BY substr(memo, 9, 4), ref, value)`, copies))
	return func(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
		reply, err := m.send(ctx, t, body)
		if err != nil {
			return err
		}
		return holds(reply, 0)
	}
}

// makeBlob takes 30 MB in one call, which nothing can interrupt.
func makeBlob(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	reply, err := m.send(ctx, t, pipelineOf("", closeStream, "SELECT length(randomblob(30000000)) = 30000000"))
	if err != nil {
		return err
	}
	return holds(reply, 0)
}

// fillMemory takes nearly all that a small worker allows one tenant, and keeps part of it in a transaction.
func fillMemory(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	const check = "SELECT length(hex(randomblob(15000000)) || '') + length(randomblob(30000000)) = 60000000"
	reply, err := m.send(ctx, t, pipelineOf("", closeStream, check))
	if err == nil {
		err = holds(reply, 0)
	}
	if err == nil {
		reply, err = m.send(ctx, t, pipelineOf("", "", "BEGIN TRANSACTION READONLY", "SELECT count(*), length(randomblob(30000000)) FROM entries"))
	}
	if err != nil {
		return err
	}
	ctxtime.Sleep(ctx, m.dawdle()/4)
	_, err = m.send(ctx, t, pipelineOf(fmt.Sprintf("%q", reply.Baton), closeStream, "COMMIT"))
	return err
}

// dribble holds a connection, and most of a request of 60 KB, for a while.
func dribble(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	return m.storeDocument(ctx, t, m.Local.URLs()[0], 60e3, m.dawdle()/4)
}

func buildIndex(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	_, err := m.send(ctx, t, pipelineOf("", closeStream, "CREATE INDEX entries_by_memo ON entries(memo, ref)"))
	return err
}

func uploadSlowly(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	return m.storeDocument(ctx, t, m.Local.URLs()[0], largeBytes, m.dawdle())
}

func storeLargeDocument(ctx context.Context, m *monthEnd, t *bench.Tenant) error {
	return m.storeDocument(ctx, t, m.anyWorker(), largeBytes, 0)
}

// noise is base64 that doesn't compress.
var noise = sync.OnceValue(func() string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	b := make([]byte, largeBytes)
	for i := range b {
		b[i] = letters[rand.IntN(len(letters))]
	}
	return string(b)
})

// storeDocument sends a request of about size bytes, and pauses before its last few.
func (m *monthEnd) storeDocument(ctx context.Context, t *bench.Tenant, url string, size int, pause time.Duration) error {
	head := fmt.Sprintf(`{"requests":[{"type":"execute","stmt":{"sql":"CREATE TABLE IF NOT EXISTS scans(scan BLOB)"}},`+
		`{"type":"execute","stmt":{"sql":"INSERT INTO scans VALUES (?) RETURNING length(scan) = %d","args":[{"type":"blob","base64":"`, size/4*3)
	const tail = `"}]}}` + closeStream + `]}`
	body := io.MultiReader(strings.NewReader(head), strings.NewReader(noise()[:size]), delay{ctx, pause}, strings.NewReader(tail))
	reply, err := m.exchange(ctx, t, url, body, len(head)+size+len(tail), 0)
	if err != nil {
		return err
	}
	return holds(reply, 1)
}

// A delay is a reader that is empty, after a time.
type delay struct {
	ctx context.Context
	time.Duration
}

func (d delay) Read([]byte) (int, error) {
	ctxtime.Sleep(d.ctx, d.Duration)
	return 0, io.EOF
}

package workload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"paddock/internal/lab/verify/history"
)

// A client outwaits the longest pause, because what a woken worker then says matters most.
const giveUpAfter = 30 * time.Second

// A request is one HTTP request, ready to go to any worker.
type request struct {
	step         history.Step
	method, path string
	token, key   string
	stamp        string
	contentType  string
	body         []byte
	lengthy      bool
	linger       time.Duration // between the answer's headers and reading its body
	shared       bool          // it goes on the worker's shared connection, if there is one
	stream       *socketStream // if not nil, it goes there
	requests     []object      // of a pipeline
	patience     time.Duration // if not 0, the client hangs up or interrupts it after this long
	holdMS       uint64        // if not 0, its Paddock-Patience
	timed        bool          // it has a reading of the verifier's clock, if it goes by HTTP
	borrows      bool          // and then asks its worker to borrow the write turn, if that is a standby
	way          way
	sights       int // how many a successful answer holds
}

func (t *tenant) pipeline(step history.Step, baton string, sights int, requests ...object) request {
	body := object{"requests": requests}
	if baton != "" {
		body["baton"] = baton
	}
	req := t.sql(step, "v2/pipeline", sights, body)
	req.requests = requests
	return req
}

func (t *tenant) cursor(step history.Step, sights int, steps []object) request {
	return t.sql(step, "v3/cursor", sights, object{"baton": nil, "batch": object{"steps": steps}})
}

func (t *tenant) sql(step history.Step, endpoint string, sights int, body object) request {
	return request{step: step, method: http.MethodPost, path: "/db/" + t.name + "/" + endpoint, token: t.token, body: encode(body), sights: sights}
}

func (w *Workload) admin(method, path string, body object) request {
	brief := method == http.MethodDelete || strings.HasSuffix(path, "/sleep")
	return request{step: history.Admin, method: method, path: "/v1/" + path, token: w.AdminToken, body: encode(body), lengthy: !brief}
}

func (w *Workload) upload(path string, file []byte) request {
	req := w.admin(http.MethodPut, path, nil)
	req.contentType, req.body = "application/vnd.sqlite3", file
	return req
}

func encode(body object) []byte {
	if body == nil {
		return nil
	}
	b, _ := json.Marshal(body) // objects hold only strings, numbers and each other
	return b
}

// A way says whether a request goes through the proxy, if there is one.
type way byte

const (
	anyWay way = iota
	proxied
	direct
)

// proxies says whether a request goes through the proxy. A WebSocket can't change its way.
func (w *Workload) proxies(req request) bool {
	if w.Proxy == "" || strings.HasPrefix(req.path, "/v1/") || req.way == direct {
		return false
	}
	return !w.SomeProxy || req.way == proxied || req.stream == nil && w.sends.Add(1)%4 == 0
}

// send sends a request exactly once.
func (w *Workload) send(to Worker, req request) (r reply) {
	if w.proxies(req) {
		to, req.shared = Worker{history.Proxy, w.Proxy}, false
		if req.timed && w.TimedProxy != "" {
			to.URL = w.TimedProxy
		}
	}
	if req.stream != nil && req.stream.socket != nil { // a stream can't leave its socket
		to = req.stream.server
	}
	r.Step, r.Lengthy, r.Worker, r.Start = req.step, req.lengthy, to.Name, w.History.Now()
	status, header, body, err := w.share(to, req)
	r.Shared = !errors.Is(err, errNotShared)
	if r.Socket = req.stream != nil; r.Socket {
		status, header, body, err = w.converse(to, req)
	} else if !r.Shared {
		status, header, body, err = w.exchange(to, req)
	}
	r.Timed = req.timed
	r.End, r.Lingered, r.Impatient = w.History.Now(), req.linger, req.patience > 0 || req.holdMS > 0
	if err != nil {
		r.Status, r.Message = history.Broken, err.Error()
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
			r.Status = history.NotSent
		}
		return r
	}

	r.Status = status
	switch {
	case r.Status/100 != 2:
		err = r.parseRefusal(header, body)
	case strings.HasPrefix(req.path, "/v1/"):
		r.body = body
		return r
	case strings.HasSuffix(req.path, "cursor"):
		err = r.parseCursor(body)
	default:
		err = r.parsePipeline(body)
	}
	if err == nil && r.OK() {
		err = r.parseSuccess(header, req.sights)
	} else if err == nil && r.Status == http.StatusOK && r.Code == "SQLITE_BUSY" { // a conflict names its snapshot
		r.TXID, err = strconv.ParseUint(header.Get("Paddock-Txid"), 10, 64)
	}
	if err != nil {
		r.Garbled, r.Message = true, fmt.Sprintf("%v, in %.300s", err, body)
	}
	return r
}

func (r *reply) parseSuccess(header http.Header, sights int) error {
	r.Writer = header.Get("Paddock-Writer")
	if r.Writer == "" && r.Step == history.Rollback {
		return nil // any worker may end a transaction that was lost
	}
	var txidErr, leaseErr, sightsErr error
	r.TXID, txidErr = strconv.ParseUint(header.Get("Paddock-Txid"), 10, 64)
	r.Lease, leaseErr = strconv.ParseUint(header.Get("Paddock-Lease"), 10, 64)
	if sights > 0 {
		sightsErr = r.parseSights(sights)
	}
	return errors.Join(txidErr, leaseErr, sightsErr)
}

func (w *Workload) exchange(to Worker, req request) (status int, _ http.Header, body []byte, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(req.patience, giveUpAfter))
	defer cancel()
	// net/http can't rewind this body, and so never resends the request behind our back.
	out, err := http.NewRequestWithContext(ctx, req.method, to.URL+req.path, io.MultiReader(bytes.NewReader(req.body)))
	if err != nil {
		return 0, nil, nil, err
	}
	out.ContentLength = int64(len(req.body))
	if out.ContentLength == 0 {
		out.Body = nil
	}
	out.Header.Set("Authorization", "Bearer "+req.token)
	out.Header.Set("Content-Type", cmp.Or(req.contentType, "application/json"))
	if req.key != "" {
		out.Header.Set("Idempotency-Key", req.key)
	}
	if req.stamp != "" {
		out.Header.Set("Paddock-Stamp", req.stamp)
	}
	if req.timed { // the history goes by this very clock, so it never stands still
		out.Header.Set("Paddock-Clock", fmt.Sprintf("%016x-%016x-%d", 1, history.Hash([]byte(w.prefix)), w.History.Now().Milliseconds()))
		if req.borrows {
			out.Header.Set("Paddock-Borrow", "1")
		}
	}
	if req.holdMS > 0 {
		out.Header.Set("Paddock-Patience", strconv.FormatUint(req.holdMS, 10))
	}
	resp, err := w.http.Do(out)
	if err != nil {
		return 0, nil, nil, err
	}
	defer resp.Body.Close()
	time.Sleep(req.linger)
	body, err = io.ReadAll(resp.Body)
	return resp.StatusCode, resp.Header, body, err
}

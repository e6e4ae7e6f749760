package delivery

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"paddock/api"
	"paddock/internal/base/mux"
	"paddock/internal/base/readlease"
	"paddock/internal/base/search"
	"paddock/internal/base/sqlcall"
	"paddock/internal/base/timing"
	"paddock/internal/base/trace"
)

// A Kind says what a request asks for.
type Kind int

// The kinds.
const (
	Call     Kind = iota // of the administration API
	Download             // a Call whose answer may be of any size
	Pipeline
	Cursor
	// Relay is any request on another's behalf. Whatever a worker answers is final, and is no error.
	// So is whatever a gateway answers, if the request is repeatable.
	Relay
)

func (k Kind) sql() bool     { return k == Pipeline || k == Cursor }
func (k Kind) streams() bool { return k != Call && k != Pipeline }

// A Request may take several attempts.
type Request struct {
	Kind         Kind
	Method, Path string // SQL needs no path
	Token        string
	Header       http.Header // further ones, which override the usual
	Body         []byte
	Upload       io.Reader // in place of Body; it can be sent only once
	UploadBytes  int64     // its size, if known

	// Of SQL.
	Tenant     string         // "" for the token's
	SQL        sqlcall.Header // of Body
	Key, Stamp string         // the caller's. Without a key, the Sender makes both.
	User       string         // see [api.HeaderUser]
	Tag        trace.Tag      // with no id, each attempt gets its own from its worker

	// The route to try first. SQL that comes with no Writer gets the one that its tenant's last answer had.
	Writer   string // a URL
	Lease    uint64 // 0 if there was no answer yet
	Standbys Standbys

	// Patience, unless it is 0, is how long an attempt may be kept waiting. With KeepPromise, they all share that.
	Patience time.Duration

	// Repeatable says of a request other than SQL that a copy does no harm, however late it arrives.
	Repeatable bool
	// Endless says that the answer may never end. So it has a connection of its own, beyond MaxConns.
	Endless bool
	// Syncs says that a Relay is a replica's call for its Tenant, with its Token. Like SQL, it leaves a worker that can't reach that.
	Syncs bool
	// Room is memory that the reply's body may use. It may be nil.
	Room []byte
	// Tail, unless it is nil, gets what follows the reply's Body, if that is a long answer and isn't streamed.
	Tail Tail

	// Set by the Sender.
	Arrived  time.Time
	Attempts int
	Proof    Proof
	Lent     bool // net/http has had Body, and may go on reading it, so its memory must not be used again

	head      headStart
	recalled  route
	began     time.Time     // and later by the time for which failed attempts have run
	ran       time.Duration // the SQL of the last attempt, as far as is known
	reruns    timing.Reruns
	patience  time.Duration // how long this attempt's worker may hold it; 0 for as long as usual
	parks     bool          // before its first attempt
	missed    int           // as in [search.Request]
	turn      search.Turn[string, whereabouts]
	isProbe   bool // it has a connection whatever the bound
	throttled bool // it will be sent again if it is shed
	heldUp    bool // it is in the backlog
	follows   bool // it asks for its progress
	borrows   bool // it most likely begins a transaction: see [api.HeaderBorrow]
	ownKey    bool
	shedUntil time.Time // when it gives up for overload; zero until it is first shed or turned away
	harmless  bool      // it changes nothing

	deadline int64     // of this attempt, as in [api.HeaderDeadline]; 0 for none
	overruns int       // each doubles the time until the next attempt's deadline
	spent    time.Time // when the deadlines of the attempts in doubt have passed
}

// A Tail takes the rest of an answer. It is reset before each attempt, and its writes don't fail.
type Tail interface {
	io.Writer
	Reset()
}

// A Reply is an answer, whichever way it came.
type Reply struct {
	mux.Answer
	Header http.Header   // nil if it came on a shared connection
	Stream io.ReadCloser // in place of Body, if the kind of request streams and the answer is long
	Length int64         // of Stream; negative if it isn't known
}

// Open returns the body, whether it is streamed or not. Close it when done.
func (r Reply) Open() io.ReadCloser {
	if r.Stream != nil {
		return r.Stream
	}
	return io.NopCloser(bytes.NewReader(r.Body))
}

func (r *Request) build(ctx context.Context, base string) (*http.Request, error) {
	body, contentType := io.Reader(bytes.NewReader(r.Body)), api.ContentJSON
	if r.Upload != nil {
		body = io.NopCloser(r.Upload)
		if !r.Kind.sql() {
			contentType = api.ContentSQLite
		}
	}
	path := r.Path
	if r.Kind.sql() && path == "" {
		path = SQLPath(r.Tenant, r.Kind)
	}
	req, err := http.NewRequestWithContext(ctx, r.Method, base+path, body)
	if err != nil {
		return nil, err
	}
	// Otherwise net/http resends a keyed request by itself, and reports only its last try (E4).
	req.GetBody = nil
	if r.Upload != nil {
		req.ContentLength = r.UploadBytes
	}
	if r.Kind != Relay {
		req.Header.Set("Content-Type", contentType)
		req.Header.Set("Authorization", "Bearer "+r.Token)
	}
	if r.Kind.sql() {
		req.Header.Set(api.HeaderPublicURL, api.NoPublicURL)
		if clock := readlease.Now(); clock.Known() {
			req.Header.Set(api.HeaderClock, clock.String())
		}
	}
	if r.Key != "" {
		req.Header.Set(api.HeaderKey, r.Key)
		if req.Header.Get("Content-Type") == api.ContentJSON {
			req.Header.Set("Content-Type", api.ContentKeyed)
		}
	}
	if r.User != "" {
		req.Header.Set(api.HeaderUser, r.User)
	}
	if r.Stamp != "" {
		req.Header.Set(api.HeaderStamp, r.Stamp)
	}
	if r.Tag.ID != 0 {
		req.Header.Set(api.HeaderRequestID, r.Tag.ID.String())
	}
	if r.Tag.Parent != (trace.Parent{}) {
		req.Header.Set(api.HeaderTraceParent, r.Tag.Parent.String())
	}
	if r.borrows {
		req.Header.Set(api.HeaderBorrow, "1")
	}
	if r.throttled {
		req.Header.Set(api.HeaderThrottled, "1")
	}
	if r.follows {
		req.Header.Set("Connection", api.HeaderProgress)
	}
	if r.patience != 0 {
		req.Header.Set(api.HeaderPatience, strconv.FormatInt(r.patience.Milliseconds(), 10))
	}
	if r.deadline != 0 {
		req.Header.Set(api.HeaderDeadline, strconv.FormatInt(r.deadline, 10))
	}
	maps.Copy(req.Header, r.Header)
	// net/http checks this too, but its error looks like a broken connection's.
	for name, values := range req.Header {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(strings.Join(values, "")) {
			return nil, fmt.Errorf("the header %q has a control character", name)
		}
	}
	return req, nil
}

type watchedBody struct {
	io.ReadCloser
	arriving func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.arriving()
	return b.ReadCloser.Read(p)
}

func (r *Request) readReply(resp *http.Response, arriving func()) (reply Reply, err error) {
	h := resp.Header
	reply = Reply{Header: h, Answer: mux.Answer{Status: resp.StatusCode, Writer: h.Get(api.HeaderWriter), WriterURL: h.Get(api.HeaderWriterURL)}}
	reply.StandbyURLs = h.Get(api.HeaderStandbyURLs)
	reply.Stamp, _ = strconv.ParseInt(h.Get(api.HeaderStamp), 10, 64)
	reply.Lease, _ = strconv.ParseUint(h.Get(api.HeaderLease), 10, 64)
	reply.TXID, _ = strconv.ParseUint(h.Get(api.HeaderTXID), 10, 64)
	long := resp.ContentLength < 0 || resp.ContentLength > mux.WholeUpTo
	if long && r.Kind.streams() && resp.StatusCode == http.StatusOK {
		reply.Stream, reply.Length = resp.Body, resp.ContentLength
		return reply, nil
	}
	resp.Body = watchedBody{resp.Body, arriving}
	defer resp.Body.Close()
	if r.Tail == nil || resp.StatusCode != http.StatusOK {
		reply.Body, err = io.ReadAll(resp.Body)
	} else if reply.Body, err = io.ReadAll(io.LimitReader(resp.Body, mux.MaxCopied)); err == nil && len(reply.Body) == mux.MaxCopied {
		_, err = io.Copy(r.Tail, resp.Body)
	}
	return reply, err
}

// SQLPath returns the path for a tenant's pipelines or cursors. The tenant "" is the token's.
func SQLPath(tenant string, kind Kind) string {
	path := "/v3/pipeline"
	if kind == Cursor {
		path = "/v3/cursor"
	}
	if tenant == "" {
		return path
	}
	return "/db/" + url.PathEscape(tenant) + path
}

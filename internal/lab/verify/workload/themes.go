package workload

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strconv"

	"paddock/internal/lab/verify/history"
)

// The kinds of op that only episodes have.
const (
	creating   Kind = "create"
	importing  Kind = "import"
	templating Kind = "from-template"
	deleting   Kind = "delete"
	undeleting Kind = "undelete"
	showing    Kind = "show"
	minting    Kind = "token"
	revoking   Kind = "revoke"
	limiting   Kind = "limit"
	restoring  Kind = "restore"
	oversized  Kind = "oversized-write"
	auditing   Kind = "audit"
)

// A theme is the mix of ops in one kind of episode.
type theme struct {
	name         history.Theme
	adminPercent int // of its SQL that is sent with the admin token
	choices      []choice
}

// The rebirth comes up twice, since it has the most ways to go wrong.
var themes = []theme{restores, rebirths, revocations, rebirths, limits, revivals}

var (
	restores = theme{history.Restoring, 0, []choice{
		{Read, 50, (*op).notePoint},
		{Write, 40, (*op).write},
		{KeyedWrite, 30, (*op).undoableWrite},
		{LargeWrite, 1, (*op).largeWrite},
		{Transaction, 10, (*op).transaction},
		{ReadTransaction, 4, (*op).readTransaction},
		{restoring, 30, (*op).restore},
		{releasing, 15, (*op).release},
		{schemaRead, 10, (*op).readSchema},
		{Move, 4, (*op).move},
		{Sleep, 4, (*op).sleep},
	}}
	rebirths = theme{history.Rebirth, 65, []choice{
		{Read, 15, (*op).read},
		{Write, 30, (*op).write},
		{CursorWrite, 4, (*op).cursorWrite},
		{showing, 12, (*op).show},
		{deleting, 10, (*op).delete},
		{creating, 4, (*op).createEmpty},
		{importing, 4, (*op).importFile},
		{templating, 6, (*op).useTemplate},
		{Fork, 12, (*op).forkOrigin},
		{minting, 6, (*op).mint},
		{limiting, 2, (*op).setLimit},
		{schemaRead, 4, (*op).readSchema},
		{Move, 2, (*op).move},
		{Sleep, 2, (*op).sleep},
	}}
	revivals = theme{history.Revival, 50, []choice{
		{Read, 15, (*op).read},
		{Write, 45, (*op).write},
		{CursorWrite, 5, (*op).cursorWrite},
		{showing, 3, (*op).show},
		{deleting, 10, (*op).delete},
		{undeleting, 25, (*op).undelete},
		{minting, 10, (*op).mint},
		{schemaRead, 4, (*op).readSchema},
		{Move, 3, (*op).move},
		{Sleep, 2, (*op).sleep},
	}}
	revocations = theme{history.Revoking, 15, []choice{
		{Read, 25, (*op).read},
		{CursorRead, 5, (*op).cursorRead},
		{Write, 30, (*op).write},
		{minting, 20, (*op).mint},
		{revoking, 10, (*op).revoke},
		{Move, 3, (*op).move},
		{Sleep, 3, (*op).sleep},
	}}
	limits = theme{history.Limiting, 0, []choice{
		{Read, 15, (*op).read},
		{Write, 15, (*op).write},
		{oversized, 20, (*op).oversizedWrite},
		{limiting, 20, (*op).setLimit},
		{showing, 20, (*op).show},
		{Move, 4, (*op).move},
		{Sleep, 4, (*op).sleep},
	}}
)

// call makes an administration call on the episode's tenant.
func (o *op) call(step history.Step, method, path string, body object) reply {
	return o.callWith(step, o.admin(method, "tenants/"+o.Tenant+path, body))
}

// callWith sends an administration call, and notes what its answer says of the tenant.
func (o *op) callWith(step history.Step, req request) reply {
	req.step, req.lengthy = step, step == history.Restore || step == history.Creation && (req.contentType != "" || req.method == http.MethodPost)
	r := o.send(o.home, req)
	var answer struct {
		ID     string
		Limits struct {
			Transaction int64 `json:"transaction_bytes"`
		}
	}
	if r.Succeeded() && r.Status != http.StatusNoContent && step != history.Mint {
		r.Garbled = json.Unmarshal(r.body, &answer) != nil || answer.ID == ""
		r.TenantID, r.Limit = answer.ID, answer.Limits.Transaction
	}
	o.Token, o.ReadOnly = 0, false
	o.Sends = append(o.Sends, r.Send)
	return r
}

func (from *origin) content() history.Sight {
	return history.Sight{Owner: from.name, Chain: history.FirstChain(from.name)}
}

func (o *op) createEmpty() { o.call(history.Creation, http.MethodPut, "", nil) }

func (o *op) importFile() {
	o.Content = o.episode.from.content()
	o.callWith(history.Creation, o.upload("tenants/"+o.Tenant, o.episode.from.file))
}

// useTemplate imports instead, in a cluster that the run may leave no template in.
func (o *op) useTemplate() {
	if !o.Disposable {
		o.importFile()
		return
	}
	o.Content = o.episode.from.content()
	o.call(history.Creation, http.MethodPut, "", object{"template": o.episode.from.name})
}

func (o *op) forkOrigin() {
	o.Content = o.episode.from.content()
	o.callWith(history.Creation, o.admin(http.MethodPost, "tenants/"+o.episode.from.name+"/fork", object{"name": o.Tenant}))
}

func (o *op) delete() { o.call(history.Deletion, http.MethodDelete, "", nil) }

func (o *op) undelete() {
	o.Revives = true
	o.call(history.Creation, http.MethodPost, "/undelete", nil)
}

func (o *op) show() { o.call(history.Show, http.MethodGet, "", nil) }

func (o *op) revoke() { o.call(history.Revoke, http.MethodDelete, "/tokens", nil) }

func (o *op) audit() {
	o.do(o.home, o.tenant.pipeline(history.Audit, "", 1, execute(statement(thoroughSQL)), closeStream))
}

func (o *op) mint() {
	e := o.episode
	e.mu.Lock()
	e.minted++
	number := e.minted // an episode has fewer ops than history.MaxTokens
	e.mu.Unlock()
	readOnly := number > 1 && o.oneIn(4)

	r := o.call(history.Mint, http.MethodPost, "/tokens", object{"read_only": readOnly})
	o.Token = number
	var answer struct{ Token string }
	if r.Succeeded() && json.Unmarshal(r.body, &answer) == nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.bearers = append(e.bearers, bearer{&tenant{name: e.name, token: answer.Token}, number, readOnly})
	}
}

// Every limit that is set lies between the sizes of an ordinary write and an oversized one.
const (
	lowestLimit     = 256 << 10
	oversizedFiller = 3 * lowestLimit / 8 // a filler has 8 bytes for each unit of size
)

// setLimit sets a value of its own, so that an error which names it shows which call is in force.
func (o *op) setLimit() {
	o.Limit = lowestLimit + int64(o.ID%lowestLimit)
	o.call(history.Limit, http.MethodPut, "/limits", object{"transaction_bytes": o.Limit})
}

var namedLimit = regexp.MustCompile(`transaction_bytes = (\d+)`)

func (o *op) oversizedWrite() {
	o.Parts, o.Oversized = 1, true
	r := o.do(o.home, o.tenant.pipeline(history.Write, "", 1, execute(o.append(0, oversizedFiller, neverFails)), closeStream))
	if match := namedLimit.FindStringSubmatch(r.Message); match != nil {
		o.Sends[0].Limit, _ = strconv.ParseInt(match[1], 10, 64) // if it overflows, it is the wrong limit
	}
}

// notePoint reads, and offers what it saw to later restores.
func (o *op) notePoint() {
	if r := o.do(o.home, o.tenant.readRequest(history.Read)); r.OK() {
		o.episode.mu.Lock()
		defer o.episode.mu.Unlock()
		o.episode.points = append(o.episode.points, r.Send)
	}
}

func (o *op) restore() {
	o.episode.mu.Lock()
	points := o.episode.points
	o.episode.mu.Unlock()
	if len(points) > 0 {
		point := points[o.random.IntN(len(points))]
		o.Content = point.Saw[0]
		o.call(history.Restore, http.MethodPost, "/restore", object{"at_txid": point.TXID})
	}
}

// undoableWrite always repeats its key later, when a restore may have undone the write.
func (o *op) undoableWrite() {
	if req := o.keyed(o.writeRequest()); o.insist(req).Answered() {
		o.later = func() { o.do(o.anyWorker(), req) }
	}
}

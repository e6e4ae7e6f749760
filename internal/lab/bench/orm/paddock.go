package orm

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"strings"

	"paddock/api"
	"paddock/client"
	"paddock/internal/lab/bench"
)

// A tenant is reached as @libsql/client does it: BEGIN goes with the first statement, and COMMIT closes the stream.
type tenant struct {
	http        *http.Client
	urls        []string
	name, token string
	begin       string
}

// OnPaddock creates a tenant. With via any, each request goes to a random worker.
func OnPaddock(ctx context.Context, site *bench.Site, mode string, via bench.Via) (_ Database, err error) {
	t := &tenant{
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}},
		name: "orm-" + strings.ToLower(rand.Text()), begin: "BEGIN " + strings.ToUpper(mode),
	}
	if _, err = site.Admin.CreateTenant(ctx, t.name); err != nil {
		return nil, err
	}
	if t.token, err = site.Admin.CreateToken(ctx, t.name, api.CreateToken{}); err != nil {
		return nil, err
	}
	db := site.Admin.Tenant(t.name)
	if err := db.Script(ctx, schema("INTEGER PRIMARY KEY AUTOINCREMENT")); err != nil {
		return nil, err
	}
	nodes, err := site.Admin.Nodes(ctx)
	for _, n := range nodes {
		if n.Role == api.RoleWorker && (via != bench.ViaWriter || n.Name == db.Route().Writer) {
			t.urls = append(t.urls, n.URL)
		}
	}
	return t, err
}

type object = map[string]any

type result struct {
	Error    *api.Error
	Response struct {
		Result struct {
			Rows     [][]struct{ Value string }
			Affected int64 `json:"affected_row_count"`
		}
	}
}

func execute(sql string, args ...int64) object {
	values := make([]object, len(args))
	for i, arg := range args {
		values[i] = object{"type": "integer", "value": strconv.FormatInt(arg, 10)}
	}
	return object{"type": "execute", "stmt": object{"sql": strings.ReplaceAll(sql, "$", "?"), "args": values}}
}

var closeStream = object{"type": "close"}

func (t *tenant) Transact(ctx context.Context, fn func(Statement) error) error {
	var baton *string
	err := fn(func(sql string, args ...int64) (int64, error) {
		requests := []object{execute(sql, args...)}
		if baton == nil {
			requests = append([]object{execute(t.begin)}, requests...)
		}
		results, err := t.send(ctx, &baton, requests...)
		if err != nil {
			return 0, err
		}
		last := results[len(results)-1].Response.Result
		if len(last.Rows) == 0 {
			return last.Affected, nil
		}
		return strconv.ParseInt(last.Rows[0][0].Value, 10, 64)
	})
	if err == nil {
		_, err = t.send(ctx, &baton, execute("COMMIT"), closeStream)
	} else if baton != nil {
		_, _ = t.send(ctx, &baton, execute("ROLLBACK"), closeStream) // or else the writer's timeout does it
	}
	return err
}

// send fails with the first error in the answer.
func (t *tenant) send(ctx context.Context, baton **string, requests ...object) ([]result, error) {
	body, _ := json.Marshal(object{"baton": *baton, "requests": requests}) // it holds only strings
	url := t.urls[mathrand.IntN(len(t.urls))] + "/db/" + t.name + "/v2/pipeline"
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+t.token)
	resp, err := t.http.Do(req)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
	}
	defer resp.Body.Close()
	var answer struct {
		Code    api.Code
		Message string
		Baton   *string
		Results []result
	}
	if err := json.NewDecoder(resp.Body).Decode(&answer); err != nil || resp.StatusCode == http.StatusGatewayTimeout {
		return nil, fmt.Errorf("%w: status %d: %s", client.ErrOutcomeUnknown, resp.StatusCode, answer.Message)
	}
	if len(answer.Results) != len(requests) {
		return nil, api.Errorf(cmp.Or(answer.Code, bench.WrongAnswer), "status %d: %s", resp.StatusCode, answer.Message)
	}
	*baton = answer.Baton
	for _, r := range answer.Results {
		switch {
		case r.Error == nil:
		case r.Error.Code == "SQLITE_BUSY":
			return nil, errConflict
		default:
			return nil, r.Error
		}
	}
	return answer.Results, nil
}

package httpconn

import (
	"bytes"
	"net/http"
	"regexp"

	"github.com/valyala/fasthttp"
)

// InfoPath ends the path of libSQL's probe. After any failure there but a 401, it turns to a protocol that Paddock lacks, and
// tells its user to delete the replica. So servers answer with NoGeneration, and it hears the reason from its next call.
const InfoPath = "/info"

// NoGeneration is no tenant's. libSQL refuses 0.
const NoGeneration = 1

// WriteInfo answers that probe, in place of any refusal.
func WriteInfo(x *fasthttp.RequestCtx, generation uint32) {
	x.ResetBody()
	WriteJSON(x, http.StatusOK, map[string]uint32{"current_generation": generation})
}

// PullPath ends the path of the one call for a feed that is a POST. It changes nothing.
const PullPath = "/pull-updates"

// MaxPull is the longest body of that call.
const MaxPull = 64 << 10

var tenantFeed = regexp.MustCompile(`^(` + tenantPath + `[^/]+)?(/changes|` + InfoPath + `|/export/\d+|/sync/\d+/.+|` + PullPath + `)$`)

// TenantFeed says whether a path is that of a tenant's change feed, or one of its embedded replicas' calls, and
// returns it without any gateway's prefix. Those lie below the same URLs as the tenant's SQL.
func TenantFeed(path []byte) (own []byte, ok bool) {
	own = path[max(bytes.Index(path, []byte(tenantPath)), 0):]
	return own, !bytes.HasPrefix(path, []byte("/v1/")) && tenantFeed.Match(own)
}

func isTenantFeed(path []byte) bool {
	_, ok := TenantFeed(path)
	return ok
}

// IsFeed says whether a path is that of any feed, whose answer may take any time.
func IsFeed(path []byte) bool { return isTenantFeed(path) || string(path) == "/v1/changes" }

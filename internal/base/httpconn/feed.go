package httpconn

import "bytes"

// RowsFeed says whether a path is that of a tenant's change feed, and returns it without any gateway's prefix.
// It lies below the same URLs as the tenant's SQL.
func RowsFeed(path []byte) (own []byte, ok bool) {
	own = path[max(bytes.Index(path, []byte(tenantPath)), 0):]
	database, ok := bytes.CutSuffix(own, []byte("/changes"))
	return own, ok && !bytes.HasPrefix(path, []byte("/v1/")) && (len(database) == 0 || bytes.HasPrefix(database, []byte(tenantPath)))
}

// IsFeed says whether a path is that of either change feed, whose answer may never end.
func IsFeed(path []byte) bool {
	_, ok := RowsFeed(path)
	return ok || string(path) == "/v1/changes"
}

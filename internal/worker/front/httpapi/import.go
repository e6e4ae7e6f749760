package httpapi

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"strconv"

	"paddock/api"
	"paddock/internal/base/call"
	"paddock/internal/worker/front/admin"
	"paddock/internal/worker/pages/sqlitefile"
	"paddock/internal/worker/tenant"
)

// An upload is a body whose failure to arrive mustn't pass for a fault in its content.
type upload struct{ io.Reader }

func (u upload) Read(p []byte) (int, error) {
	n, err := u.Reader.Read(p)
	switch {
	case err == nil || err == io.EOF || api.CodeOf(err) != "":
		return n, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return n, api.Errorf(api.BadRequest, "the upload stood still for a minute, so nothing was created: send it again")
	}
	return n, api.Errorf(api.BadRequest, "the upload broke off, so nothing was created: send it again (%v)", err)
}

// isUpload says whether a body is a database or a dump. curl labels any as a form unless told otherwise, so it looks at the body too.
func isUpload(r *http.Request, body *bufio.Reader) bool {
	start, _ := body.Peek(16)
	label, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return label == api.ContentSQLite || label == "application/sql" || sqlitefile.LooksLikeUpload(start)
}

func (s *Server) importTenant(w *exchange, r *http.Request, body io.Reader) error {
	how, err := parseImport(r.URL.Query())
	if err != nil {
		return err
	}
	if how.KMS != "" && call.SourceOf(r.Context()).Kind != call.AdminToken {
		return api.Errorf(api.Forbidden, "only the admin token can name a master key")
	}
	how.FromBackup, how.Revives = r.Header.Get(api.HeaderFromBackup) == "true", r.Header.Get(api.HeaderRevives)
	imported, err := s.Tenants.Import(r.Context(), subject(r), how, body)
	return w.reply(http.StatusCreated, imported, err)
}

func parseImport(query url.Values) (how api.Import, err error) {
	how.Has, how.Group, how.KMS = query.Get("has"), query.Get("group"), query.Get("kms")
	for name, option := range map[string]*bool{"hold": &how.Hold, "branch": &how.Branch, "allow_missing": &how.AllowMissing, "with_keys": &how.WithKeys} {
		if *option, err = strconv.ParseBool(cmp.Or(query.Get(name), "false")); err != nil {
			return how, api.Errorf(api.BadRequest, "%s must be true or false", name)
		}
	}
	if how.MaxBytes, err = strconv.ParseInt(cmp.Or(query.Get("max_bytes"), "0"), 10, 64); err != nil {
		return how, api.Errorf(api.BadRequest, "max_bytes must be a whole number")
	}
	if digits := query.Get("float_digits"); digits != "" {
		if how.FloatDigits, _ = strconv.Atoi(digits); how.FloatDigits != api.ShortFloats && how.FloatDigits != api.LongFloats {
			return how, api.Errorf(api.BadRequest, "float_digits must be %d or %d", api.ShortFloats, api.LongFloats)
		}
	}
	var given map[string]json.RawMessage
	if err := json.Unmarshal([]byte(cmp.Or(query.Get("limits"), "{}")), &given); err != nil {
		return how, api.Errorf(api.BadRequest, "the request doesn't give limits: %v", err)
	}
	limits, _ := json.Marshal(admin.SpellOutLimits(given)) // it has just been JSON
	how.Limits, err = tenant.ParseLimits(limits)
	return how, err
}

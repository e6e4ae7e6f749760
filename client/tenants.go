package client

import (
	"context"
	"encoding/json"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"strconv"

	"paddock/api"
	"paddock/internal/clients/dbfile"
	"paddock/internal/clients/delivery"
)

func tenantPath(name string) string { return "/v1/tenants/" + url.PathEscape(name) }

// PutTemplate stores an SQLite file or an SQL dump that tenants can be created from. A template never changes.
func (c *Client) PutTemplate(ctx context.Context, name string, file io.Reader) (t api.Template, err error) {
	return c.PutTemplateWith(ctx, name, api.Import{}, file)
}

// PutTemplateWith is like [Client.PutTemplate], and heeds the options FloatDigits and AllowMissing.
func (c *Client) PutTemplateWith(ctx context.Context, name string, how api.Import, file io.Reader) (t api.Template, err error) {
	err = c.upload(ctx, "/v1/templates/"+url.PathEscape(name), how, file, &t)
	return t, err
}

// Templates lists the templates.
func (c *Client) Templates(ctx context.Context) ([]api.Template, error) {
	var list api.TemplateList
	err := c.Call(ctx, http.MethodGet, "/v1/templates", nil, &list)
	return list.Templates, err
}

// CreateTenant creates a tenant with an empty database.
func (c *Client) CreateTenant(ctx context.Context, name string) (api.Tenant, error) {
	return c.CreateTenantFrom(ctx, name, "")
}

// CreateTenantFrom creates a tenant that starts as a copy of a template.
func (c *Client) CreateTenantFrom(ctx context.Context, name, template string) (t api.Tenant, err error) {
	return c.CreateTenantWith(ctx, name, api.CreateTenant{Template: template})
}

// CreateTenantWith is like [Client.CreateTenant], with all the options, such as a group.
func (c *Client) CreateTenantWith(ctx context.Context, name string, how api.CreateTenant) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodPut, tenantPath(name), how, &t)
	return t, err
}

// ImportTenant creates a tenant from an SQLite file or an SQL dump, gzipped or not. Pass a database as its [os.File], and not wrapped
// in another reader: then it is refused if it is in use, or has commits in a journal beside it. The same goes for a template.
func (c *Client) ImportTenant(ctx context.Context, name string, file io.Reader) (t api.Tenant, err error) {
	return c.ImportMigratedTenant(ctx, name, "", file)
}

// ImportMigratedTenant is like [Client.ImportTenant], for a file that has the cluster's migrations up
// to the named one but doesn't list them. [api.HasNone] says that it has none.
func (c *Client) ImportMigratedTenant(ctx context.Context, name, has string, file io.Reader) (t api.Tenant, err error) {
	return c.ImportTenantWith(ctx, name, api.Import{Has: has}, file)
}

// ImportTenantWith is like [Client.ImportTenant], with all the options.
func (c *Client) ImportTenantWith(ctx context.Context, name string, how api.Import, file io.Reader) (t api.Tenant, err error) {
	err = c.upload(ctx, tenantPath(name), how, file, &t)
	return t, err
}

func (c *Client) upload(ctx context.Context, path string, how api.Import, content io.Reader, out any) error {
	header := http.Header{}
	if how.FromBackup {
		header.Set(api.HeaderFromBackup, "true")
	}
	if how.Revives != "" {
		header.Set(api.HeaderRevives, how.Revives)
	}
	send := func(content io.Reader) error {
		return c.call(ctx, &delivery.Request{Method: http.MethodPut, Path: path + importQuery(how), Header: header, Upload: content}, nil, out)
	}
	if file, is := content.(*os.File); is {
		return dbfile.Send(file, send)
	}
	return send(content)
}

func importQuery(how api.Import) string {
	query := url.Values{"has": {how.Has}}
	if how.Group != "" {
		query.Set("group", how.Group)
	}
	if how.Branch {
		query.Set("branch", "true")
	}
	if how.Hold {
		query.Set("hold", "true")
	}
	if how.WithKeys {
		query.Set("with_keys", "true")
	}
	if how.MaxBytes > 0 {
		query.Set("max_bytes", strconv.FormatInt(how.MaxBytes, 10))
	}
	if how.FloatDigits != 0 {
		query.Set("float_digits", strconv.Itoa(how.FloatDigits))
	}
	if how.KMS != "" {
		query.Set("kms", how.KMS)
	}
	if how.AllowMissing {
		query.Set("allow_missing", "true")
	}
	if how.Limits != (api.Limits{}) {
		limits, _ := json.Marshal(how.Limits) // numbers and a boolean
		query.Set("limits", string(limits))
	}
	return "?" + query.Encode()
}

// ExportTenant streams a consistent SQLite file of the tenant, which keeps serving. Close it when done.
func (c *Client) ExportTenant(ctx context.Context, name string) (io.ReadCloser, error) {
	return c.ExportTenantAt(ctx, name, api.Point{})
}

// ExportTenantAt is [Client.ExportTenant] for the tenant as it was at a txid or a time.
func (c *Client) ExportTenantAt(ctx context.Context, name string, at api.Point) (io.ReadCloser, error) {
	reply, err := c.sender.Send(ctx, &delivery.Request{
		Method: http.MethodGet, Path: tenantPath(name) + "/export?" + at.Query().Encode(), Token: c.token, Repeatable: true, Kind: delivery.Download,
	})
	if err != nil {
		return nil, err
	}
	return reply.Open(), nil
}

// ShowTenant describes a tenant, without waking it.
func (c *Client) ShowTenant(ctx context.Context, name string) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodGet, tenantPath(name), nil, &t)
	return t, err
}

// Tenants lists the tenants whose names sort after the given one, a page at a time. An error ends
// the sequence.
func (c *Client) Tenants(ctx context.Context, after string) iter.Seq2[api.TenantEntry, error] {
	return c.TenantsWhere(ctx, api.TenantFilter{After: after})
}

// TenantsWhere is like [Client.Tenants], for those of one group, or whose names have a prefix.
func (c *Client) TenantsWhere(ctx context.Context, only api.TenantFilter) iter.Seq2[api.TenantEntry, error] {
	return func(yield func(api.TenantEntry, error) bool) {
		query := url.Values{"limit": {"1000"}}
		if only.Group != "" {
			query.Set("group", only.Group)
		}
		if only.Prefix != "" {
			query.Set("prefix", only.Prefix)
		}
		for next := only.After; ; {
			query.Set("after", next)
			var page api.TenantList
			if err := c.Call(ctx, http.MethodGet, "/v1/tenants?"+query.Encode(), nil, &page); err != nil {
				yield(api.TenantEntry{}, err)
				return
			}
			for _, t := range page.Tenants {
				if !yield(t, nil) {
					return
				}
			}
			next = page.Next
			if next == "" {
				return
			}
		}
	}
}

// DeleteTenant deletes a tenant. It is kept for the retention, and its forks stay whole.
func (c *Client) DeleteTenant(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, tenantPath(name), nil, nil)
}

// PurgeTenant erases the tenant of that name now, with its history and the name's deleted tenants.
// It is refused if any of them has a tag that is still to be kept: see [Client.PurgeTenantWith].
func (c *Client) PurgeTenant(ctx context.Context, name string) error {
	return c.PurgeTenantWith(ctx, name, api.Purge{})
}

// PurgeTenantWith is [Client.PurgeTenant], and also erases the tags that it names.
func (c *Client) PurgeTenantWith(ctx context.Context, name string, how api.Purge) error {
	return c.erase(ctx, name, "/purge", how, nil)
}

func (c *Client) erase(ctx context.Context, name, verb string, how, out any) error {
	purge := &delivery.Request{Method: http.MethodPost, Path: tenantPath(name) + verb}
	// A gateway may deliver the call after the name has been used again. A deleted or damaged tenant shows no id.
	if t, err := c.ShowTenant(ctx, name); err == nil {
		purge.Header = http.Header{api.HeaderTenantID: {t.ID}}
	}
	return c.call(ctx, purge, how, out)
}

// UndeleteTenant creates a tenant with a deleted one's content. It needs new tokens.
func (c *Client) UndeleteTenant(ctx context.Context, name string, how api.Undelete) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodPost, tenantPath(name)+"/undelete", how, &t)
	return t, err
}

// DeletedTenants returns a page of the tenants that can be brought back, after the Next of the page before.
func (c *Client) DeletedTenants(ctx context.Context, after string) (page api.DeletedList, err error) {
	err = c.Call(ctx, http.MethodGet, "/v1/deleted?after="+url.QueryEscape(after), nil, &page)
	return page, err
}

// SleepTenant flushes a tenant to storage and closes it. Its next request wakes it.
func (c *Client) SleepTenant(ctx context.Context, name string) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodPost, tenantPath(name)+"/sleep", nil, &t)
	return t, err
}

// MoveTenant returns once the named worker is the tenant's writer.
func (c *Client) MoveTenant(ctx context.Context, name, to string) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodPost, tenantPath(name)+"/move", api.Move{To: to}, &t)
	return t, err
}

// ForkTenant creates a tenant as a copy of another, as it is now or as it was.
func (c *Client) ForkTenant(ctx context.Context, name string, fork api.Fork) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodPost, tenantPath(name)+"/fork", fork, &t)
	return t, err
}

// RestoreTenant makes one new commit that brings back the tenant's content at an earlier point.
// Under [WithKey] it applies once, however often it is called.
func (c *Client) RestoreTenant(ctx context.Context, name string, at api.Point) (t api.Tenant, err error) {
	key := keyOf(ctx)
	err = c.call(ctx, &delivery.Request{Method: http.MethodPost, Path: tenantPath(name) + "/restore", Key: key, Repeatable: key != ""}, at, &t)
	return t, err
}

// SetLimits replaces the tenant's own limits. A zero field means the default.
func (c *Client) SetLimits(ctx context.Context, name string, limits api.Limits) (t api.Tenant, err error) {
	err = c.Call(ctx, http.MethodPut, tenantPath(name)+"/limits", limits, &t)
	return t, err
}

// CreateToken returns a token for one tenant.
func (c *Client) CreateToken(ctx context.Context, name string, options api.CreateToken) (string, error) {
	return c.mint(ctx, tenantPath(name)+"/tokens", options)
}

// RevokeTokens ends every token that the tenant has so far.
func (c *Client) RevokeTokens(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, tenantPath(name)+"/tokens", nil, nil)
}

// RevokeSubject ends every token that the tenant has so far for one subject.
func (c *Client) RevokeSubject(ctx context.Context, name, subject string) error {
	return c.Call(ctx, http.MethodDelete, tenantPath(name)+"/tokens?subject="+url.QueryEscape(subject), nil, nil)
}

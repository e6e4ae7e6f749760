package client

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
)

func init() { sql.Register("paddock", Driver{}) }

// Driver is the [database/sql] driver named "paddock". Its data source is the tenant's URL, with the
// token and any further workers as parameters:
//
//	http://10.0.0.1:7400/db/acme/?authToken=TOKEN&worker=http://10.0.0.2:7400
//
// The parameter proxyToken is [Config.ProxyToken]. Each [sql.Open] makes a [Client]. To share one between tenants, use [DB.Connector].
type Driver struct{}

// Open implements [driver.Driver]. Package sql doesn't call it.
func (Driver) Open(string) (driver.Conn, error) {
	return nil, errors.New("open a Paddock database with sql.Open or sql.OpenDB")
}

// OpenConnector implements [driver.DriverContext].
func (Driver) OpenConnector(source string) (driver.Connector, error) {
	config, tenant, err := parseSource(source)
	if err != nil {
		return nil, err
	}
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	return &connector{db: c.Tenant(tenant), close: c.Close}, nil
}

// parseSource never quotes the source in an error, since it holds a token.
func parseSource(source string) (config Config, tenant string, err error) {
	const form = "write the data source like http://HOST:7400/db/TENANT/?authToken=TOKEN"
	u, err := url.Parse(strings.TrimSpace(source))
	if err != nil {
		return config, "", errors.New(form)
	}
	folder, tenant := path.Split(path.Clean("/" + u.Path))
	prefix, named := strings.CutSuffix(folder, "/db/") // a gateway may have one
	parameters, err := url.ParseQuery(u.RawQuery)
	if err != nil || !named && tenant != "" || parameters.Get("authToken") == "" {
		return config, "", errors.New(form)
	}
	for name := range parameters {
		if name != "authToken" && name != "worker" && name != "proxyToken" {
			return config, "", fmt.Errorf("the data source has the parameter %q: there are only authToken, worker and proxyToken", name)
		}
	}
	own := url.URL{Scheme: u.Scheme, Host: u.Host, Path: strings.TrimSuffix(prefix, "/")}
	return Config{URLs: append(parameters["worker"], own.String()), Token: parameters.Get("authToken"), ProxyToken: parameters.Get("proxyToken")}, tenant, nil
}

// Connector returns the database as [sql.OpenDB] takes it. Closing that leaves the Client open.
func (db *DB) Connector() driver.Connector { return &connector{db: db, close: func() {}} }

type connector struct {
	db    *DB
	close func()
}

func (c *connector) Connect(context.Context) (driver.Conn, error) {
	session := c.db.Session()
	session.pooled = true
	return &driverConn{session: session}, nil
}

func (*connector) Driver() driver.Driver { return Driver{} }

func (c *connector) Close() error {
	c.close()
	return nil
}

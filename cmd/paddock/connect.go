package main

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/api"
	"paddock/client"
	"paddock/internal/deploy/devcluster"
)

// A connection holds the flags that say which cluster a command talks to, and how it prints.
type connection struct {
	urls                      []string
	token, tokenFile, dir, ca string
	proxyToken                string // from the folder, if one was read
	json                      bool
	flags                     *pflag.FlagSet
}

// addConnectFlags gives cmd and its subcommands the flags of a connection.
func addConnectFlags(cmd *cobra.Command) *connection {
	flags := cmd.PersistentFlags()
	c := &connection{flags: flags}
	flags.StringSliceVar(&c.urls, "url", nil, "a worker's `URL`, or several with commas")
	flags.StringVar(&c.token, "token", "", "the admin token")
	flags.StringVar(&c.tokenFile, "token-file", "", "read the token from this `file`")
	flags.StringVar(&c.dir, "cluster", "", "without --url, use the cluster in this `folder` of 'paddock dev' or 'paddock fleet plan'")
	flags.StringVar(&c.ca, "ca", "", "trust the authority in this PEM `file` for https URLs")
	flags.BoolVar(&c.json, "json", false, "print JSON")
	return c
}

func (c *connection) config() (client.Config, error) {
	config, err := c.reach()
	if err == nil && len(c.urls) > 0 && config.Token == "" {
		err = errors.New("--url needs a token: set PADDOCK_TOKEN, or give --token-file")
	}
	return config, err
}

// reach is config for a command that may have no token of its own.
func (c *connection) reach() (client.Config, error) {
	config := client.Config{URLs: c.urls, Token: c.token, RetryFor: 15 * time.Second}
	if c.tokenFile != "" {
		token, err := os.ReadFile(c.tokenFile)
		if err != nil {
			return config, err
		}
		if config.Token = strings.Trim(string(token), "\ufeff \t\r\n"); config.Token == "" { // or the admin's would stand in
			return config, fmt.Errorf("%s is empty, and holds no token", c.tokenFile)
		}
	}
	if c.ca != "" {
		pem, err := os.ReadFile(c.ca)
		if err != nil {
			return config, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return config, fmt.Errorf("%s holds no PEM certificate", c.ca)
		}
	}
	if len(config.URLs) == 0 {
		return config, c.readManifest(&config)
	}
	return config, nil
}

func (c *connection) readManifest(config *client.Config) error {
	dir := cmp.Or(c.dir, devcluster.DefaultDir)
	manifest, err := devcluster.ReadManifest(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no cluster in %s: start one with `paddock dev`, or give --cluster DIR, or --url and --token", dir)
	} else if err != nil {
		return err
	}
	for _, node := range manifest.Nodes {
		if node.URL != "" {
			config.URLs = append(config.URLs, node.URL)
		}
	}
	if c.proxyToken = manifest.ProxyToken; config.Token == "" {
		config.Token = manifest.AdminToken
	}
	return nil
}

func (c *connection) client() (*client.Client, error) {
	config, err := c.config()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// print writes value as JSON, or else lets human write columns that are separated by tabs.
func (c *connection) print(cmd *cobra.Command, value any, human func(io.Writer)) error {
	if c.json {
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(value)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	human(table)
	return table.Flush()
}

// printLine writes value as JSON, or else a line of text.
func (c *connection) printLine(cmd *cobra.Command, value any, format string, args ...any) error {
	return c.print(cmd, value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// printDone reports on a call that has no answer of its own.
func (c *connection) printDone(cmd *cobra.Command, format string, args ...any) error {
	return c.printLine(cmd, map[string]bool{"ok": true}, format, args...)
}

// An action is a command that talks to the cluster.
type action func(cmd *cobra.Command, c *client.Client, args []string) error

// command completes cmd with an action. The capitalized words of its Use line are its arguments:
// those in brackets are optional, one with dots may be repeated, and TENANT and NODE are completed from the cluster.
func (c *connection) command(cmd *cobra.Command, run action) *cobra.Command {
	use, repeats := strings.CutSuffix(cmd.Use, "...")
	names := strings.Fields(use)[1:]
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) > len(names) && !repeats || len(args) < len(names)-strings.Count(cmd.Use, "[") {
			return fmt.Errorf("wrong number of arguments: use `%s`", cmd.UseLine())
		}
		for i, arg := range args {
			if name := names[min(i, len(names)-1)]; arg == "" && name != "[SQL]" {
				return fmt.Errorf("%s is empty: use `%s`", strings.Trim(name, "[]"), cmd.UseLine())
			}
		}
		return nil
	}
	// Not its own flags: a worker's PADDOCK_MEMORY would set a tenant's limit, and its PADDOCK_NAME name a migration.
	cmd.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		return cmp.Or(refuseEmpty(cmd.Flags()), readEnvironment(c.flags))
	}
	cmd.ValidArgsFunction = c.complete(names)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := c.client()
		if err != nil {
			return err
		}
		defer cluster.Close()
		return withFix(run(cmd, cluster, args))
	}
	return cmd
}

var fixes = map[api.Code]string{
	api.Unauthorized:     "Check --token or PADDOCK_TOKEN. After a rotation only the new admin token works.",
	api.Forbidden:        "Check --token or PADDOCK_TOKEN. If either is set, it takes the place of the admin token in the cluster's folder.",
	api.TenantNotFound:   "`paddock tenant list` shows the tenants, and `paddock tenant create` makes one.",
	api.TemplateNotFound: "`paddock template list` shows the templates.",
	api.NodeNotFound:     "`paddock node list` shows the nodes.",
	api.Unavailable:      "`paddock status` says what is wrong.",
}

// withFix adds to an error what the user can do about it.
func withFix(err error) error {
	fix := fixes[client.Code(err)]
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		fix = "No worker listens there. Check --url, or start the cluster with `paddock dev`."
	case errors.Is(err, http.ErrSchemeMismatch):
		fix = "That worker has no --tls-cert: write its URL with http://."
	case errors.Is(err, io.EOF) && strings.Contains(err.Error(), `"http://`):
		fix = "If that worker has --tls-cert, write its URL with https://."
	case errors.As(err, new(x509.UnknownAuthorityError)):
		fix = "Give the certificate's authority with --ca FILE."
	}
	if fix == "" || strings.Contains(err.Error(), "`paddock ") {
		return err
	}
	return fmt.Errorf("%w\n%s", err, fix)
}

package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
)

const masterKeyHelp = `URL names a master key: hashivault://NAME, awskms://ID, awskms://alias/NAME, awskms:///ARN or file:///PATH.
Every worker must be able to use it. If it is lost, so is the data, in backups too.`

func (conn *connection) groupEncrypt() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "encrypt GROUP",
		Short: "Give each of a group's tenants its own key, or see how far that has come",
		Long: `Give each of a group's tenants its own key, which a master key wraps. Tenants that exist are converted while they
serve. It can't be undone. Run it again after you rotate the master key, or to change to another, which only
wraps the tenants' keys again. Without --kms, it says how far all that has come.

` + masterKeyHelp,
		Example: "  paddock group encrypt books --kms hashivault://paddock\n  paddock group encrypt books",
	}
	master := cmd.Flags().String("kms", "", "the master key's `URL`")
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		var g api.GroupEncryption
		if cmd.Flag("kms").Changed {
			err = makingGroup(cmd, c, args[0], func() (err error) {
				g, err = c.EncryptGroup(cmd.Context(), args[0], *master)
				return err
			})
		} else {
			g, err = c.GroupEncryption(cmd.Context(), args[0])
		}
		if err != nil {
			return err
		}
		return conn.printLine(cmd, g, "%s", g.Summary)
	})
}

func (conn *connection) tenantKey() *cobra.Command {
	cmd := &cobra.Command{Use: "key", Short: "Put a tenant under its customer's own master key", Example: "  paddock tenant key set acme hashivault://acme\n  paddock tenant key show acme"}
	set := conn.command(&cobra.Command{
		Use:   "set TENANT URL",
		Short: "Wrap a tenant's key with a master key of its own",
		Long: `Wrap a tenant's key with a master key of its own, or again with its group's if you name that. A tenant that
isn't encrypted is converted first, while it serves. Its forks and the name's earlier tenants move with it,
if they have the same master key. It takes a deleted tenant too. ` + "`paddock status`" + ` says when the earlier one is free.

` + masterKeyHelp,
		Example: "  paddock tenant key set acme awskms:///arn:aws:kms:eu-west-1:111122223333:alias/books",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		stop := showWaiting(cmd, "Encrypting")
		k, err := c.SetTenantKey(cmd.Context(), args[0], args[1])
		if stop(); err != nil {
			return err
		}
		return conn.printKey(cmd, k)
	})
	show := conn.command(&cobra.Command{Use: "show TENANT", Short: "Say whether a tenant is encrypted, and under which master key", Example: "  paddock tenant key show acme"},
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			k, err := c.TenantKey(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return conn.printKey(cmd, k)
		})
	return group(cmd, set, show)
}

var encryptionText = map[api.Encryption]string{
	api.Converting:   "being converted",
	api.PlainHistory: "encrypted, but for its earlier history, which stays until the retention has passed",
	api.Encrypted:    "encrypted",
}

func (conn *connection) printKey(cmd *cobra.Command, k api.TenantKey) error {
	if k.Encryption == "" {
		return conn.printLine(cmd, k, "%s isn't encrypted.", k.Tenant)
	}
	whose := "its group's"
	if k.Own {
		whose = "its own"
	}
	return conn.printLine(cmd, k, "%s is %s. Its key was wrapped at %s by %s master key, %s.", k.Tenant, encryptionText[k.Encryption], k.WrappedAt.Format(time.RFC3339), whose, k.KMS)
}

func (conn *connection) tenantShred() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shred TENANT",
		Short: "Erase an encrypted tenant everywhere, in old backups too",
		Long: `Purge a tenant, with every deleted tenant that had the name, and destroy their keys. No copy of them can then be read,
even in a locked backup. It says when the erasure will be complete, and names what it can't reach.`,
		Example: "  paddock tenant shred acme\n  paddock tenant shred acme --tags 2026-11,2026-12 --yes",
	}
	tags := cmd.Flags().StringSlice("tags", nil, "the `names` of its tags that are still to be kept, which are erased too")
	leftBehind := cmd.Flags().Bool("left-behind", false, "also erase any tags of the name's earlier tenants that only a backup has, after a restore or an old copy of storage")
	addYesFlag(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := confirm(cmd, "This erases the tenant and every deleted tenant of that name for good, in all backups too.", args[0]); err != nil {
			return err
		}
		done, err := c.ShredTenant(cmd.Context(), args[0], api.Shred{Tags: *tags, LeftBehind: *leftBehind})
		if err != nil {
			return err
		}
		return conn.print(cmd, done, func(w io.Writer) { printShredded(w, done) })
	})
}

func printShredded(w io.Writer, done api.Shredded) {
	fmt.Fprintf(w, "Shredded %s. Keys destroyed: %d.\n", done.Tenant, done.Keys)
	if done.CompleteAt.IsZero() {
		fmt.Fprintln(w, "The erasure will be complete a minute after these have followed:")
	} else {
		fmt.Fprintf(w, "The erasure will be complete by %s.\n", done.CompleteAt.Format(time.RFC3339))
	}
	for _, b := range done.KeyBackups {
		if !b.Current {
			fmt.Fprintf(w, "- The keys' backup at %s, by its next `paddock backup run`. `paddock status` says when it has followed.\n", b.Where)
		}
	}
	if len(done.Silent) > 0 {
		fmt.Fprintf(w, "- These nodes, which didn't answer, once they are back or their disks are wiped: %s.\n", strings.Join(done.Silent, ", "))
	}
	fmt.Fprintln(w, "It doesn't reach:")
	if len(done.Forks) > 0 {
		fmt.Fprintf(w, "- Its forks, which have keys of their own: %s.\n", strings.Join(done.Forks, ", "))
	}
	fmt.Fprintf(w, "- Exports, embedded replicas, and tenants made from exports or backups. `paddock audit --tenant %s` shows who took copies.\n", done.Tenant)
	if done.PlainBefore {
		fmt.Fprintln(w, "- Forks from before it was encrypted, and backups that have its history from then. Those are plain until they are pruned.")
	}
}

func (conn *connection) backupForgetKeys() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "forget-keys WHERE",
		Short:   "Say that you have deleted an earlier place of wrapped keys",
		Long:    "The status and every shred name each place that has had the wrapped keys, until you say that it is gone. Give it as the status does.",
		Example: "  paddock backup forget-keys s3://backup-keys/books",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if err := c.Call(cmd.Context(), http.MethodPost, "/v1/backup/keys/forget", api.KeyBackup{Where: args[0]}, nil); err != nil {
			return err
		}
		return conn.printDone(cmd, "Forgot %s.", args[0])
	})
}

// freeKeysShown is how many of the latest earlier master keys the status names even if they are free. Its JSON has all.
const freeKeysShown = 8

func printEncryption(w io.Writer, status api.Status) {
	for _, g := range status.Encryption {
		fmt.Fprintln(w, g.Summary)
	}
	for _, b := range status.KeyBackups {
		if b.Current {
			fmt.Fprintf(w, "The keys' backup at %s is up to date.\n", b.Where)
		} else {
			fmt.Fprintf(w, "The keys' backup at %s has yet to follow the last shred or change of master key.\n", b.Where)
		}
		if b.Lost.Count > 0 {
			fmt.Fprintln(w, b.LostSummary())
		}
	}
	for i, e := range status.EarlierKeys {
		if !e.Free || len(status.EarlierKeys)-i <= freeKeysShown {
			fmt.Fprintln(w, e.Summary)
		}
	}
}

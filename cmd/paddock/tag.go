package main

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"paddock/api"
	"paddock/client"
	"paddock/internal/backup"
)

func init() {
	cmd := &cobra.Command{
		Use:   "tag",
		Short: "Keep a tenant's or a group's content as it was, for years",
		Long:  "A tag names a tenant's content at one commit, and never changes. Read it as TENANT@TAG, in the shell, an export or a client's URL.",
		Example: `  paddock tag create 2026-12 --group books --at-time 2026-12-31T23:59:59Z --keep 10y
  paddock tag create audit --tenant acme
  paddock shell acme@2026-12 "SELECT sum(cents) FROM lines"`,
	}
	conn := addConnectFlags(cmd)
	root.AddCommand(group(cmd, conn.tagCreate(), conn.tagList(), conn.tagShow(), conn.tagKeep(), conn.tagDelete(), conn.tagKey(), conn.tagVerify()))
}

// addOwnerFlags adds the flags that say whose tags are meant.
func addOwnerFlags(cmd *cobra.Command) func(*client.Client) client.Tags {
	tenant := cmd.Flags().String("tenant", "", "the `tenant` whose tags are meant")
	group := cmd.Flags().String("group", "", "the `group` whose tags are meant, which all its tenants have, apart from branches")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if (*tenant == "") == (*group == "") {
			return errors.New("say whose tags are meant, with either --tenant NAME or --group NAME")
		}
		return nil
	}
	return func(c *client.Client) client.Tags {
		if *group != "" {
			return c.GroupTags(*group)
		}
		return c.TenantTags(*tenant)
	}
}

// parseKeep counts a year as the calendar does, so that ten of them don't end two days early.
func parseKeep(text string) (seconds int64, _ error) {
	keep, err := parseDuration(text)
	if err != nil || keep < time.Second {
		return 0, fmt.Errorf("%q doesn't say how long to keep the tag: write it like 90d or 10y", text)
	}
	var years int
	if _, err := fmt.Sscanf(text, "%dy", &years); err == nil {
		now := time.Now().UTC()
		keep += now.AddDate(years, 0, 0).Sub(now) - time.Duration(years)*365*24*time.Hour
	}
	return int64(keep.Seconds()), nil
}

func keptText(tag api.Tag) string {
	switch {
	case tag.Ended:
		return "past its end"
	case tag.KeepUntil.IsZero():
		return "until it is deleted"
	}
	return "until " + tag.KeepUntil.Format(time.RFC3339)
}

func (conn *connection) tagCreate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Tag a tenant, or all of a group's, as it is or as it was",
		Long: `Tag a tenant, or all of a group's, as it is or as it was within the retention. A group takes two seconds, and nobody is woken.

With --keep, the tag ends by itself after that long. Until then it can't be shortened, it outlives its tenant, and only a purge removes it.`,
		Example: `  paddock tag create 2026-12 --group books --at-time 2026-12-31T23:59:59Z --keep 10y
  paddock tag create audit --tenant acme`,
	}
	owner, point := addOwnerFlags(cmd), addPointFlags(cmd)
	keep := cmd.Flags().String("keep", "", "keep it for this `long` from now, such as 90d or 10y (default until it is deleted)")
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		var how api.CreateTag
		if how.Point, err = point(c); err == nil && *keep != "" {
			how.KeepS, err = parseKeep(*keep)
		}
		if err = cmp.Or(err, api.CheckTagName(api.PlainTagName(args[0]))); err != nil {
			return err
		}
		stop := showWaiting(cmd, "Tagging")
		tag, err := owner(c).Create(cmd.Context(), args[0], how)
		stop()
		if err != nil {
			return err
		}
		return conn.printLine(cmd, tag, "Tagged %s as of %s, and will keep that %s. Read it as %s.",
			cmp.Or(tag.Tenant, "the group "+tag.Group), tag.Time.Format(time.RFC3339), keptText(tag), api.Point{AtTag: tag.Name}.Name(cmp.Or(tag.Tenant, "TENANT")))
	})
}

func (conn *connection) tagList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List a tenant's or a group's tags",
		Example: "  paddock tag list --tenant acme\n  paddock tag list --group books",
	}
	owner := addOwnerFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		all, err := owner(c).List(cmd.Context())
		if err != nil {
			return err
		}
		return conn.printTags(cmd, api.TagList{Tags: all})
	})
}

func (conn *connection) printTags(cmd *cobra.Command, list api.TagList) error {
	uses := map[string]int{}
	for _, tag := range list.Tags {
		uses[tag.Name]++
	}
	return conn.print(cmd, list, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tTIME\tKEPT\tOF\tSTATE\tTXID\tSIZE")
		for _, tag := range list.Tags {
			name, txid, size := tag.Name, "-", "-"
			if tag.Ended || uses[name] > 1 {
				name = cmp.Or(tag.UniqueName, name)
			}
			if p := tag.Proof; p != nil {
				txid, size = fmt.Sprint(p.TXID), bytesText(p.SizeBytes)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", name, tag.Time.Format(time.RFC3339), keptText(tag), ownerText(tag), cmp.Or(tag.State, "-"), txid, size)
		}
	})
}

func ownerText(tag api.Tag) string {
	owner := "tenant"
	if tag.Group != "" {
		owner = "group " + tag.Group
	}
	if tag.Deleted {
		owner += ", deleted tenant"
	}
	return owner
}

func (conn *connection) tagShow() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "show TENANT@TAG",
		Short:   "Show a tenant's tag, with its proof",
		Example: "  paddock tag show acme@2026-12\n  paddock tag show acme@2026-12 --json > proof.json",
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		tenant, at, err := parseName(args[0])
		if err != nil || at.AtTag == "" {
			return cmp.Or(err, fmt.Errorf("%q names no tag: write it like acme@2026-12", args[0]))
		}
		tag, err := c.TenantTags(tenant).Show(cmd.Context(), at.AtTag)
		if err != nil {
			return err
		}
		return conn.print(cmd, tag, func(w io.Writer) {
			fmt.Fprintf(w, "Name\t%s\nTenant id\t%s\nOf\t%s\nTime\t%s\nKept\t%s\nState\t%s\n",
				at.Name(tenant), tag.TenantID, ownerText(tag), tag.Time.Format(time.RFC3339Nano), keptText(tag), tag.State)
			if p := tag.Proof; p != nil {
				fmt.Fprintf(w, "Txid\t%d\nSize\t%s\nSHA-256\t%s\nSigned\t%s, by %s\n", p.TXID, bytesText(p.SizeBytes), p.SHA256, p.SignedAt.Format(time.RFC3339), p.Cluster)
			}
		})
	})
}

func (conn *connection) tagKeep() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keep NAME DURATION",
		Short:   "Keep a tag for longer",
		Long:    "Keep a tag for so long from now. That can't be shortened afterwards.",
		Example: "  paddock tag keep 2026-12 12y --group books",
	}
	owner := addOwnerFlags(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		seconds, err := parseKeep(args[1])
		if err != nil {
			return err
		}
		tag, err := owner(c).Keep(cmd.Context(), args[0], api.KeepTag{KeepS: seconds})
		if err != nil {
			return err
		}
		return conn.printLine(cmd, tag, "Will keep %s %s.", tag.Name, keptText(tag))
	})
}

func (conn *connection) tagDelete() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a tag",
		Example: "  paddock tag delete audit --tenant acme\n  paddock tag delete 2026-12 --group books --purge",
	}
	owner := addOwnerFlags(cmd)
	purge := cmd.Flags().Bool("purge", false, "even if it is still to be kept; needs the admin token")
	addYesFlag(cmd)
	return conn.command(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		remove := owner(c).Delete
		if *purge {
			remove = owner(c).Purge
		}
		if err := confirm(cmd, "This deletes the tag, and all that only it keeps, for good.", args[0]); err != nil {
			return err
		}
		if err := remove(cmd.Context(), args[0]); err != nil {
			return err
		}
		return conn.printDone(cmd, "Deleted the tag %s. Backups have it until they are pruned.", args[0])
	})
}

func (conn *connection) tagKey() *cobra.Command {
	return conn.command(&cobra.Command{
		Use:     "key",
		Short:   "Print the public key that checks tags' proofs",
		Example: "  paddock tag key",
	}, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		key, err := c.TagKey(cmd.Context())
		if err != nil {
			return err
		}
		return conn.printLine(cmd, key, "%s", base64.StdEncoding.EncodeToString(key.PublicKey))
	})
}

func (conn *connection) tagVerify() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FILE PROOF",
		Short: "Check an export against its tag's proof, with no cluster",
		Long:  "Check that FILE is the export of the tag in PROOF, byte for byte, and that the cluster with this public key has signed that. FILE may be - for standard input.",
		Example: `  paddock tenant export acme@2026-12 december.db
  paddock tag show acme@2026-12 --json > december.json
  paddock tag verify december.db december.json --key "$(paddock tag key)"`,
		Args: cobra.ExactArgs(2),
	}
	text := cmd.Flags().String("key", "", "the cluster's public `key`, from 'paddock tag key'")
	cmd.Flag("key").Annotations = map[string][]string{variable: {"PADDOCK_TAG_KEY"}}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		key, err := base64.StdEncoding.DecodeString(strings.TrimSpace(*text))
		if err != nil || len(key) != ed25519.PublicKeySize {
			return errors.New("--key must be the 44 characters that `paddock tag key` prints")
		}
		tag, err := readProof(args[1])
		if err != nil {
			return err
		}
		name := api.Point{AtTag: tag.Name}.Name(tag.Tenant)
		if !tag.SignedBy(key) {
			return fmt.Errorf("%s wasn't signed with that key, or has been changed since", args[1])
		}
		sum, size, err := digestOf(cmd, args[0])
		if err != nil {
			return err
		}
		if p := tag.Proof; sum != p.SHA256 {
			return fmt.Errorf("%s is not %s: it has %d bytes and the SHA-256 %s, and the proof says %d and %s", args[0], name, size, sum, p.SizeBytes, p.SHA256)
		}
		return conn.printLine(cmd, tag, "%s is %s: that tenant as of %s, at txid %d. The cluster %s signed that at %s.",
			args[0], name, tag.Time.Format(time.RFC3339), tag.Proof.TXID, tag.Proof.Cluster, tag.Proof.SignedAt.Format(time.RFC3339))
	}
	return cmd
}

func readProof(path string) (tag api.Tag, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return tag, err
	}
	defer file.Close()
	text, err := readText(file)
	if err == nil {
		err = json.Unmarshal([]byte(text), &tag)
	}
	switch {
	case err != nil || tag.Name == "":
		return tag, fmt.Errorf("%s is no proof: make one with `paddock tag show TENANT@TAG --json`", path)
	case tag.Proof == nil:
		return tag, fmt.Errorf("the tag had no proof yet when %s was made, since it was %s: make that again once the tag is sealed", path, tag.State)
	}
	return tag, nil
}

func digestOf(cmd *cobra.Command, path string) (sum string, size int64, err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return "", 0, err
		}
		defer file.Close()
	}
	metered, stop := showReading(cmd, "Read", file, 0)
	defer stop()
	digest := sha256.New()
	size, err = io.Copy(digest, metered)
	return hex.EncodeToString(digest.Sum(nil)), size, err
}

func (conn *connection) backupTags() *cobra.Command {
	return conn.snapshotCommand(&cobra.Command{
		Use:     "tags PLACE TENANT",
		Short:   "List a tenant's tags in a snapshot, with no cluster",
		Long:    "List the tags that a snapshot has of a tenant, and of the deleted ones that had its name. With --json, each has its proof.",
		Example: "  paddock backup tags /mnt/backups acme",
	}, func(cmd *cobra.Command, place backup.Place, s *backup.Snapshot, args []string) error {
		r, err := backup.NewReader(cmd.Context(), place, s)
		if err != nil {
			return err
		}
		list, err := r.Tags(cmd.Context(), args[0])
		if err = errors.Join(err, r.Close()); err != nil {
			return err
		}
		return conn.printTags(cmd, list)
	})
}

// parseName reads a tenant's name, which may be a read-only one. A command takes a number alone for a txid, but not that of an [api.LeaseName].
func parseName(text string) (tenant string, at api.Point, _ error) {
	if tenant, moment, _ := strings.Cut(text, api.MomentSeparator); moment == "0" || moment != "" && moment[0] != '0' && strings.Trim(moment, "0123456789") == "" {
		text = tenant + api.MomentSeparator + api.TXIDPrefix + moment
	}
	return api.ParseName(text)
}

// pointIn returns the tenant and the point that a name and the flags of [addPointFlags] give together.
func pointIn(name string, flags func(*client.Client) (api.Point, error), c *client.Client) (tenant string, at api.Point, _ error) {
	tenant, named, err := parseName(name)
	if err != nil {
		return "", at, err
	}
	if at, err = flags(c); err == nil && at != (api.Point{}) && named != (api.Point{}) {
		err = fmt.Errorf("%s names a moment already, so leave out --at-txid and --at-time", name)
	}
	return tenant, cmp.Or(named, at), err
}

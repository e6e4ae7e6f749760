package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"paddock/internal/base/clusterid"
	"paddock/internal/base/peer"
	"paddock/internal/cluster"
	"paddock/internal/cluster/founding"
	"paddock/internal/cluster/token"
	"paddock/internal/deploy/fleet"
	"paddock/internal/storage"
	"paddock/internal/storage/s3"
	"paddock/internal/store"
)

func init() { root.AddCommand(newInitCommand()) }

// founderName is what `paddock init` calls itself to the stores. Under a node's name it would replace that node.
const founderName = "paddock-init"

// A founder is one run of `paddock init`.
type founder struct {
	cmd                      *cobra.Command
	secretFile, plan, bucket string
	stores                   []string
	adopt                    bool
	self                     cluster.Config
}

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster on empty storage",
		Long: `Found a new cluster: draw its id, mark empty storage as that cluster's, and print the admin token.

It writes the id beside the secret, as SECRET-FILE.id, and makes the secret too if that is missing.
Every node needs both files. On Paddock's own stores it then waits until you have started those.

An id is founded only once, so it is safe to interrupt this command, or to run it again.`,
		Example: `  paddock init --secret-file secret --stores s1=10.0.0.1:7300,s2=10.0.0.2:7300,s3=10.0.0.3:7300
  paddock init --secret-file secret --storage s3://books/prod
  paddock init --plan fleet`,
		Args: cobra.NoArgs,
	}
	f, flags := &founder{cmd: cmd, self: cluster.Config{Name: founderName, Seeds: map[string]string{}}}, cmd.Flags()
	var output connection
	flags.SortFlags = false
	flags.StringVar(&f.secretFile, "secret-file", "", "the file that holds the cluster's secret, or is to")
	flags.StringSliceVar(&f.stores, "stores", nil, firstGroupHelp)
	flags.StringVar(&f.bucket, "storage", "", "s3://BUCKET/PREFIX, in place of --stores")
	flags.StringVar(&f.plan, "plan", "", "the `folder` of 'paddock fleet plan', in place of those three flags")
	flags.BoolVar(&f.adopt, "adopt", false, "found nothing, but write the id of the cluster that the bucket holds beside the secret")
	addToolTLSFlags(flags, &f.self.TLS)
	flags.BoolVar(&output.json, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := f.run(cmd.Context()); err != nil {
			return err
		}
		return output.printToken(cmd, token.Admin(f.self.Key()))
	}
	return cmd
}

// addToolTLSFlags is for a command that speaks to nodes as founderName.
func addToolTLSFlags(flags *pflag.FlagSet, files *cluster.TLSFiles) {
	flags.StringVar(&files.CA, "peer-ca", "", "your own authority's PEM certificate, if the nodes use one")
	flags.StringVar(&files.Cert, "peer-cert", "", "a PEM certificate from that authority, issued to "+founderName)
	flags.StringVar(&files.Key, "peer-key", "", "the PEM key of that certificate")
}

func (f *founder) files() founding.Files { return founding.Files(f.secretFile) }

func (f *founder) readFlags() (err error) {
	if f.plan != "" {
		if f.secretFile, f.bucket, f.stores, err = fleet.Founding(f.plan); err != nil {
			return err
		}
	}
	switch {
	case f.secretFile == "":
		return errors.New("give --secret-file, beside which the cluster's id is written, or --plan")
	case (f.bucket == "") == (len(f.stores) == 0):
		return errors.New("give either --stores NAME=HOST:PORT,... or --storage s3://BUCKET/PREFIX")
	case f.adopt && f.bucket == "":
		return errors.New("--adopt is for a bucket: stores and workers take their cluster's id from their own directories")
	}
	f.self.Stores, err = parseNodes("--stores", f.stores, f.self.Seeds)
	return cmp.Or(err, checkTLSFlags(f.self.TLS))
}

func (f *founder) run(ctx context.Context) (err error) {
	if err := f.readFlags(); err != nil {
		return err
	}
	_, missing := os.Stat(f.secretFile)
	if id, err := f.files().ID(); err == nil && missing != nil { // a new secret would fit none of its nodes
		return fmt.Errorf("put back the secret of the cluster %v, or to start a new cluster, %s: %w", id, f.wayToNewID(), missing)
	}
	if f.self.Secret, err = f.files().KeepSecret(ctx); err != nil {
		return err
	} else if missing != nil {
		f.cmd.PrintErrf("Made a new secret in %s. Keep it private, and back it up.\n", f.secretFile)
	}
	if err := peer.CheckSecret(f.self.Secret); err != nil {
		return err
	}
	f.self.Cluster, err = f.files().ID()
	if f.adopt || errors.Is(err, fs.ErrNotExist) {
		f.self.Cluster, err = f.chooseID(ctx)
	}
	if err != nil {
		return err
	}
	switch unfounded, err := f.files().Unfounded(); {
	case err != nil:
		return err
	case unfounded:
		return f.found(ctx)
	case f.adopt:
		f.cmd.PrintErrf("The bucket holds the cluster %v. Give every node %s and %s. Its first admin token is:\n", f.self.Cluster, f.secretFile, f.files().IDFile())
	default:
		f.cmd.PrintErrf("The cluster %v is founded already, or its id was drawn elsewhere, so nothing was changed.\n"+
			"To start a new cluster instead, %s, and run this again. The first admin token is:\n", f.self.Cluster, f.wayToNewID())
	}
	return nil
}

// wayToNewID says how to give up the id. A plan's has been copied into each host's folder.
func (f *founder) wayToNewID() string {
	if f.plan != "" {
		return "run `paddock fleet plan` with a new folder"
	}
	return "delete " + f.files().IDFile()
}

// chooseID draws an id, unless the bucket has one. Stores can't be asked, since they need the id to start.
func (f *founder) chooseID(ctx context.Context) (id clusterid.ID, _ error) {
	if f.bucket == "" {
		return f.files().Draw(ctx)
	}
	bucket, err := s3.Open(ctx, f.bucket)
	if err != nil {
		return id, err
	}
	found, identityErr := storage.ReadIdentity(ctx, bucket)
	inUse, err := storage.InUse(ctx, bucket)
	switch err = cmp.Or(identityErr, err); {
	case err != nil:
		return id, err
	case found.ID() == 0 && !inUse && f.adopt:
		return id, errors.New("the bucket holds no cluster at that prefix: correct --storage, or to found a new one, leave out --adopt")
	case found.ID() == 0 && !inUse:
		return f.files().Draw(ctx)
	case !f.adopt:
		return id, fmt.Errorf("%w: choose another bucket or prefix, or to run that cluster, add --adopt", storage.ErrInUse)
	}
	own := cmp.Or(found.Cluster, clusterid.OfFirstRelease(f.self.Secret))
	if id, err = f.files().Adopt(ctx, own); err != nil {
		return id, err
	} else if id != own {
		return id, fmt.Errorf("the bucket holds the cluster %v, but %s has another id: correct --storage, or delete that file", own, f.files().IDFile())
	}
	return id, storage.Inherit(ctx, bucket, id)
}

func (f *founder) found(ctx context.Context) (err error) {
	f.cmd.PrintErrf("The cluster's id is %v. Every node needs %s and %s.\n", f.self.Cluster, f.secretFile, f.files().IDFile())
	if f.bucket == "" {
		err = f.foundOnStores(ctx)
	} else if bucket, failure := s3.Open(ctx, f.bucket); failure != nil {
		err = failure
	} else {
		err = f.files().Found(ctx, bucket)
	}
	switch {
	case errors.Is(err, storage.ErrInUse) || errors.Is(err, storage.ErrNotReserved):
		return fmt.Errorf("%w: correct --stores or --storage, or to give up this id, %s", err, f.wayToNewID())
	case err != nil:
		return fmt.Errorf("the founding hasn't finished, so run this again: %w", err)
	}
	f.cmd.PrintErrln("Founded. The admin token is:")
	return nil
}

func (f *founder) foundOnStores(ctx context.Context) error {
	identity, err := f.self.Identity()
	if err != nil {
		return err
	}
	peers, err := peer.Listen(peer.Config{
		Identity: identity, Cluster: f.self.Cluster.Number, Listen: "127.0.0.1:0",
		Resolve: func(name string) (string, bool) { addr, known := f.self.Seeds[name]; return addr, known },
	})
	if err != nil {
		return err
	}
	defer peers.Close()
	stores, err := store.NewClient(peers, f.self.Stores)
	if err != nil {
		return err
	}
	f.cmd.PrintErrln("Waiting for all the stores to start.")
	for {
		if err = f.files().Found(ctx, stores); ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		f.cmd.PrintErrln("Still waiting:", err)
	}
}

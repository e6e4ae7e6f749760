package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"paddock/internal/base/level"
	"paddock/internal/cluster"
)

func (conn *connection) upgradeOffline() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "offline DIR...",
		Short: "Raise a stopped cluster of an earlier release to a level at which this one runs",
		Long: `Raise a stopped cluster of an earlier release to the oldest level at which this one runs. That can't be undone.

Stop every node first. Then run this on each host. DIR is the --dir of a node, of 'paddock fleet run' or of 'paddock dev'.
It changes nothing while a node of the earlier release answers, and it is safe to run it again.`,
		Example: `  paddock upgrade offline --secret-file /etc/paddock/secret /var/lib/paddock
  paddock upgrade offline /tmp/books   # the folder of 'paddock dev', which has its secret`,
		Args: cobra.MinimumNArgs(1),
	}
	var keys keyFlags
	u, flags := cluster.OfflineUpgrade{Config: cluster.Config{Name: founderName}}, cmd.Flags()
	flags.SortFlags = false
	keys.add(flags)
	flags.BoolVar(&u.AssumeStopped, "assume-stopped", false, "go on although some nodes give no clear answer, as when their hosts are off")
	addToolTLSFlags(flags, &u.Config.TLS)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		for _, arg := range args {
			dirs, err := cluster.NodeDirs(filepath.Clean(arg))
			if err != nil {
				return err
			}
			u.Dirs = append(u.Dirs, dirs...)
		}
		u.Dirs = slices.Compact(slices.Sorted(slices.Values(u.Dirs)))
		if keys.secret == "" && keys.secretFile == "" {
			if ofDev := filepath.Join(args[0], "secret"); fileExists(ofDev) {
				keys.secretFile = ofDev
			}
		}
		if u.Config.Secret, err = keys.readSecret(); err != nil {
			return err
		}
		if u.Config.Cluster, err = keys.givenID(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := checkTLSFlags(u.Config.TLS); err != nil {
			return err
		}
		raised, err := u.Run(cmd.Context())
		if err != nil {
			return err
		}
		return conn.printLine(cmd, map[string]any{"directories": u.Dirs, "raised": raised},
			"Raised %d of %d directories, and all can now run at level %d. Once every host's can, start the nodes.", raised, len(u.Dirs), level.Own.Oldest)
	}
	return cmd
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

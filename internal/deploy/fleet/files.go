package fleet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"paddock/internal/base/clusterid"
	"paddock/internal/cluster"
	"paddock/internal/cluster/founding"
	"paddock/internal/cluster/token"
	"paddock/internal/deploy/devcluster"
)

// The files in a host's directory.
const (
	configFile = "host.json"
	secretFile = "secret"
)

// Write gives each host a directory beneath dir, and adds a manifest for the command line. It keeps the secret
// and the id of an earlier plan, so that a fleet can grow. A first plan draws the id, which `paddock init` then founds.
func Write(ctx context.Context, dir string, configs []Config, o Options) error {
	if err := cmp.Or(checkReplan(dir, configs, o), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	keys := founding.Files(filepath.Join(dir, secretFile))
	secret, err := keys.KeepSecret(ctx)
	if err != nil {
		return err
	}
	if err := checkSecrets(dir, secret); err != nil {
		return err
	}
	id, err := keepID(ctx, dir, keys)
	if err != nil {
		return err
	}
	manifest := devcluster.Manifest{AdminToken: token.Admin(id.Key(secret)), ProxyToken: token.FirstProxy(id.Key(secret))}
	for _, c := range configs {
		if err := c.write(filepath.Join(dir, "hosts", c.Host), secret, id); err != nil {
			return err
		}
		for _, n := range c.Nodes {
			manifest.Nodes = append(manifest.Nodes, devcluster.NodeInfo{Name: n.Name, Role: string(n.Role), URL: n.URL})
		}
	}
	if err := errors.Join(writeChoices(dir, configs, o), manifest.Write(dir)); err != nil {
		return err
	}
	return removeFormerHosts(dir, configs)
}

// removeFormerHosts deletes what earlier plans wrote for hosts that this one lacks, since that has the secret.
func removeFormerHosts(dir string, configs []Config) error {
	paths, _ := fs.Glob(os.DirFS(dir), "hosts/*/"+configFile) // the pattern is sound
	for _, path := range paths {
		folder := filepath.Join(dir, filepath.Dir(path))
		former, _ := readConfig(folder) // one that can't be read names no host, and stays
		if operatorsCopy := former.Host != filepath.Base(folder); operatorsCopy || slices.ContainsFunc(configs, func(c Config) bool { return c.Host == former.Host }) {
			continue
		}
		secret := filepath.Join(folder, secretFile)
		for _, file := range []string{secret, founding.Files(secret).IDFile(), filepath.Join(folder, configFile)} {
			if err := os.RemoveAll(file); err != nil {
				return err
			}
		}
		_ = os.Remove(folder) // it stays if the operator has put anything there
	}
	return nil
}

// keepID draws no id for hosts that may be running with one.
func keepID(ctx context.Context, dir string, keys founding.Files) (clusterid.ID, error) {
	id, err := keys.ID()
	if !errors.Is(err, fs.ErrNotExist) {
		return id, err
	}
	if hosts, _ := fs.Glob(os.DirFS(dir), "hosts/*/"+configFile); len(hosts) > 0 { // the pattern is sound
		return id, fmt.Errorf("%s is missing: put the cluster's id in it, which its nodes log when they start, or for a new cluster, plan into a new directory", keys.IDFile())
	}
	return keys.Draw(ctx)
}

// Founding returns what `paddock init` needs from the plan in dir: the secret's file, and a bucket or the first group of stores.
func Founding(dir string) (secret, bucket string, stores []string, err error) {
	plan, err := ReadPlan(dir)
	if err != nil {
		return "", "", nil, err
	}
	for _, c := range plan.configs {
		for _, n := range c.Nodes {
			if i := slices.Index(n.Args, "--stores"); i >= 0 && i+1 < len(n.Args) {
				stores = strings.Split(n.Args[i+1], ",")
			}
		}
	}
	secret = filepath.Join(dir, secretFile)
	if _, err := founding.Files(secret).ID(); err != nil || len(plan.configs) == 0 { // or it would draw one that no host has
		return "", "", nil, errors.Join(fmt.Errorf("%s holds no plan with a cluster's id: make one with `paddock fleet plan`", dir), err)
	}
	return secret, plan.Storage, stores, nil
}

// checkSecrets refuses to overwrite a host's secret with another, which may be one that has leaked.
func checkSecrets(dir string, secret []byte) error {
	hosts, err := fs.Glob(os.DirFS(dir), "hosts/*/"+secretFile)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		path := filepath.Join(dir, host)
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if !bytes.Equal(cluster.TrimSecret(text), secret) {
			return fmt.Errorf("%s differs from %s: put the secret that the cluster should have in that file and in every host's", path, filepath.Join(dir, secretFile))
		}
	}
	return nil
}

func (c Config) write(dir string, secret []byte, id clusterid.ID) error {
	text, err := json.MarshalIndent(c, "", "  ")
	return errors.Join(err,
		os.MkdirAll(dir, 0o700),
		os.WriteFile(filepath.Join(dir, configFile), append(text, '\n'), 0o600),
		os.WriteFile(filepath.Join(dir, secretFile), fmt.Appendf(nil, "%s\n", secret), 0o600),
		os.WriteFile(founding.Files(filepath.Join(dir, secretFile)).IDFile(), fmt.Appendln(nil, id), 0o600),
	)
}

func readConfig(dir string) (c Config, err error) {
	path := filepath.Join(dir, configFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return c, fmt.Errorf("%w: give a host's directory, as made by `paddock fleet plan`", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	// Another version may well have unknown fields, and is the better thing to report.
	if err := decoder.Decode(&c); err != nil && c.Version <= configVersion {
		return c, fmt.Errorf("%s: %w", path, err)
	}
	if c.Version != configVersion {
		return c, fmt.Errorf("%s has version %d, and this release reads version %d", path, c.Version, configVersion)
	}
	return c, nil
}

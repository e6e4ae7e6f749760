package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"paddock/internal/cluster"
	"paddock/internal/cluster/token"
	"paddock/internal/deploy/devcluster"
)

// The files in a host's directory.
const (
	configFile = "host.json"
	secretFile = "secret"
)

// Write gives each host a directory beneath dir, and adds a manifest for the command line. It keeps
// the secret of an earlier plan, so that a fleet can grow.
func Write(dir string, configs []Config, o Options) error {
	if err := cmp.Or(checkReplan(dir, configs, o.Storage), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	secret, err := devcluster.KeepSecret(filepath.Join(dir, secretFile))
	if err != nil {
		return err
	}
	if err := checkSecrets(dir, secret); err != nil {
		return err
	}
	manifest := devcluster.Manifest{AdminToken: token.Admin(secret)}
	for _, c := range configs {
		if err := c.write(filepath.Join(dir, "hosts", c.Host), secret); err != nil {
			return err
		}
		for _, n := range c.Nodes {
			manifest.Nodes = append(manifest.Nodes, devcluster.NodeInfo{Name: n.Name, Role: string(n.Role), URL: n.URL})
		}
	}
	return errors.Join(writeChoices(dir, configs, o), manifest.Write(dir))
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

func (c Config) write(dir string, secret []byte) error {
	text, err := json.MarshalIndent(c, "", "  ")
	return errors.Join(err,
		os.MkdirAll(dir, 0o700),
		os.WriteFile(filepath.Join(dir, configFile), append(text, '\n'), 0o600),
		os.WriteFile(filepath.Join(dir, secretFile), fmt.Appendf(nil, "%s\n", secret), 0o600),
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

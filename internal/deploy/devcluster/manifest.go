package devcluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"paddock/internal/base/fsutil"
)

// ManifestFile is the file in a cluster's directory that describes it, once it serves.
const ManifestFile = "cluster.json"

// A Manifest tells other programs how to use a cluster, and how to break it.
type Manifest struct {
	AdminToken string     `json:"admin_token"`
	ProxyToken string     `json:"proxy_token"`
	Nodes      []NodeInfo `json:"nodes"`
}

// NodeInfo is one node in a [Manifest].
type NodeInfo struct {
	Name string   `json:"name"`
	Role string   `json:"role"`
	PID  int      `json:"pid"`
	URL  string   `json:"url,omitempty"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
}

// ReadManifest reads the manifest of the cluster in dir.
func ReadManifest(dir string) (m Manifest, err error) {
	path := filepath.Join(dir, ManifestFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Describe returns a manifest of the nodes, with no token.
func Describe(nodes []*Node) (m Manifest) {
	for _, n := range nodes {
		m.Nodes = append(m.Nodes, NodeInfo{n.Name, n.Role, n.PID(), n.URL, n.Dir, n.Argv})
	}
	return m
}

func (c *Cluster) writeManifest() error {
	m := Describe(c.Nodes)
	m.AdminToken, m.ProxyToken = c.AdminToken, c.ProxyToken
	return m.Write(c.Dir)
}

// Write replaces the manifest in dir.
func (m Manifest) Write(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return fsutil.Replace(filepath.Join(dir, ManifestFile), bytes.NewReader(append(text, '\n')))
}

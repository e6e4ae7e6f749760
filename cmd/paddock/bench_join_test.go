package main

import (
	"testing"

	"github.com/spf13/cobra"

	"paddock/internal/deploy/devcluster"
)

func TestABenchmarkTakesTheProxiesTokenFromTheClustersFolder(t *testing.T) {
	t.Parallel()
	cmd, dir := new(cobra.Command), t.TempDir()
	manifest := devcluster.Manifest{AdminToken: "admin", ProxyToken: "proxy", Nodes: []devcluster.NodeInfo{{URL: "http://127.0.0.1:1"}}}
	if err := manifest.Write(dir); err != nil {
		t.Fatal(err)
	}
	site, err := (&benchFlags{connection: &connection{dir: dir, flags: cmd.Flags()}}).join(cmd, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer site.Close()
	if site.ProxyToken != "proxy" {
		t.Errorf("its proxies get the token %q", site.ProxyToken)
	}
}

package packaging

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"paddock/internal/deploy/devcluster/devtest"
)

// It takes the steps of docs/operating/kubernetes.md.
func TestTheImageRunsTheKubernetesExample(t *testing.T) {
	devtest.Long(t)
	t.Parallel()
	n := &namespace{host: newHost(t, "1.2.3+test")}
	var env []string
	paddock := func(pattern string, args ...string) string {
		t.Helper()
		var complaints strings.Builder
		cmd := n.container(n.newAddress(), nil, env, args...)
		cmd.Stderr = &complaints
		out, err := cmd.Output()
		if err != nil || !regexp.MustCompile(pattern).Match(out) {
			t.Fatalf("paddock %q: %v, and wanted %q:\n%s%s", args, err, pattern, out, &complaints)
		}
		return strings.TrimSpace(string(out))
	}
	paddock(`1\.2\.3\+test`, "--version")
	shell(t, n.root, `grep -q 'BEGIN CERTIFICATE' etc/ssl/certs/ca-certificates.crt; [ "$(stat -c %u:%g var/lib/paddock) $(stat -c %a tmp)" = "$1 1777" ]`, n.config.User)

	zones := []string{"eu-west-1a", "eu-west-1b", "eu-west-1c"}
	seeds := func(role string, port int) string {
		var nodes []string
		for _, zone := range zones {
			nodes = append(nodes, fmt.Sprintf("%s-%s-0=%[1]s-%[2]s-0.nodes:%d", role, zone, port))
		}
		return strings.Join(nodes, ",")
	}
	keys := n.volume("")
	var token strings.Builder
	founder := n.container(n.newAddress(), []mount{{keys, n.config.WorkingDir, "rw"}}, nil, "init", "--secret-file", "secret", "--stores", seeds("store", 7300))
	founder.Stdout = &token
	n.start("init", founder)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(keys, "secret.id")); err == nil {
			break
		}
	}
	n.secrets = map[string]string{"cluster": n.volume("")}
	shell(t, keys, `install -m644 secret secret.id "$1"`, n.secrets["cluster"])
	n.variables = map[string][]string{"seeds": {"PADDOCK_COORDINATORS=" + seeds("coordinator", 7200), "PADDOCK_STORES=" + seeds("store", 7300)}}
	n.apply("cluster.yaml", "")
	for _, zone := range zones {
		n.apply("zone.yaml", zone)
	}
	n.awaitProbes()
	must(t, founder.Wait())

	env = []string{"PADDOCK_TOKEN=" + strings.TrimSpace(token.String()), "PADDOCK_URL=http://workers:7400"}
	redundant := "may fail as a whole: " + strings.Join(zones, ", ")
	paddock(redundant, "status", "--wait", "2m")
	n.variables["proxy"] = []string{"PADDOCK_PROXY_TOKEN=" + paddock(`^\S+\n$`, "token", "create", "proxies", "--scope", "proxy")}
	n.apply("proxy.yaml", "")
	n.awaitProbes()
	env[1] = "PADDOCK_URL=http://proxy:7100"
	paddock("", "tenant", "create", "acme")
	paddock("", "shell", "acme", "CREATE TABLE restarted(zone)")

	for _, zone := range zones {
		paddock("", "node", "can-stop", zone, "--wait", "3m")
		pods := slices.DeleteFunc(slices.Clone(n.pods), func(p *pod) bool { return p.labels["zone"] != zone })
		for _, p := range pods {
			if p.labels["role"] != "coordinator" {
				shell(t, p.folders["shm"], `ls paddock-*/"$1"-*`, p.name) // the proof of its disk, where a crash would leave it
			}
			must(t, p.process.Process.Signal(syscall.SIGTERM))
		}
		for _, p := range pods {
			must(t, p.process.Wait())
		}
		paddock("", "shell", "acme", "INSERT INTO restarted VALUES ('"+zone+"')")
		for _, p := range pods {
			n.create(p)
		}
	}
	n.awaitProbes()
	paddock("All is well", "status", "--wait", "3m")
	paddock("", "upgrade", "finish")
	paddock(strings.Join(zones, " "), "shell", "acme", "SELECT group_concat(zone, ' ') FROM restarted")
}

package main

import (
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"paddock/internal/deploy/devcluster"
	"paddock/internal/deploy/devcluster/devtest"
)

const metricsPreface = `# Metrics

Every node and proxy serves Prometheus metrics at ` + "`/metrics`" + `. [Operating](../operating/operate.md#metrics-and-alerts) shows how to scrape them,
and [alerts.yml](../alerts.yml) has example alerts. No metric has a label for each tenant. Each process also has the usual
` + "`go_*` and `process_*`" + ` metrics.
`

func TestReferenceOfMetricsIsCurrent(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{Coordinators: 1})
	coordinator, coordinatorsMetrics := c.Role("coordinator")[0], c.SpareAddr()
	coordinator.Kill()
	coordinator.Argv = append(coordinator.Argv, "--metrics-listen", coordinatorsMetrics)
	if err := coordinator.Start(); err != nil {
		t.Fatal(err)
	}
	proxy, err := devcluster.StartProxy(t.Context(), devcluster.Config{Binary: devtest.Binary(t), Dir: c.Dir}, c.URLs(), c.ProxyToken)
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()

	// A metric with labels appears only once it has counted something.
	terminal := devtest.Terminal{T: t, Dir: t.TempDir(), Env: []string{"PADDOCK_URL=" + proxy.URL, "PADDOCK_TOKEN=" + c.AdminToken}}
	if err := os.WriteFile(filepath.Join(terminal.Dir, "1_t.sql"), []byte("CREATE TABLE t(n)"), 0o600); err != nil {
		t.Fatal(err)
	}
	terminal.Prints("", "status --wait 1m")
	terminal.Prints("", "migrate add 1_t.sql")
	terminal.Prints("", "tenant create acme")
	terminal.Fails("no such table", "shell acme", "SELECT * FROM missing")
	terminal.Fails("TENANT_NOT_FOUND", "shell missing", "SELECT 1")
	terminal.Prints("", "tenant move acme worker-0")
	terminal.Prints("", "tenant move acme worker-1")
	terminal.Prints("", "tenant sleep acme")

	page := metricsPreface
	for _, role := range []struct {
		title string
		urls  []string
	}{
		{"Workers", metricsURLs(c.Role("worker"))},
		{"Stores", metricsURLs(c.Role("store"))},
		{"Coordinators", []string{"http://" + coordinatorsMetrics + "/metrics"}},
		{"The proxy", []string{proxy.MetricsURL}},
	} {
		rows := map[string]string{}
		for _, url := range role.urls {
			for name, family := range scrape(t, url, c.AdminToken) {
				if strings.HasPrefix(name, "paddock_") {
					rows[name] = metricsRow(family)
				}
			}
		}
		page += "\n## " + role.title + "\n\n| Metric | Type | Meaning |\n|---|---|---|\n"
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			page += rows[name]
		}
	}
	for _, name := range metricsInSource(t) {
		if !strings.Contains(page, "`"+name) {
			t.Errorf("no node showed %s: have this test do something that it counts", name)
		}
	}
	isCurrent(t, "docs/reference/metrics.md", page)
}

func metricsURLs(nodes []*devcluster.Node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.MetricsURL)
	}
	return urls
}

func scrape(t *testing.T, url, token string) map[string]*dto.MetricFamily {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		t.Fatalf("%s: %s: %v", url, response.Status, err)
	}
	return families
}

func metricsRow(family *dto.MetricFamily) string {
	var labels []string
	for _, label := range family.GetMetric()[0].GetLabel() {
		labels = append(labels, label.GetName())
	}
	name := family.GetName()
	if labels != nil {
		name += "{" + strings.Join(labels, ",") + "}"
	}
	return fmt.Sprintf("| `%s` | %s | %s |\n", name, strings.ToLower(family.GetType().String()), family.GetHelp())
}

// metricsInSource returns the names of metrics, or their beginnings, that the program's packages spell out.
func metricsInSource(t *testing.T) (names []string) {
	literal, internal := regexp.MustCompile(`"(paddock_\w+)"`), os.DirFS("../../internal")
	err := fs.WalkDir(internal, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(internal, path)
		if !strings.Contains(string(source), "github.com/prometheus/client_golang") {
			return err
		}
		for _, match := range literal.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("found %d metrics in the source: %v", len(names), err)
	}
	return names
}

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
	"slices"

	"paddock/internal/base/fsutil"
	"paddock/internal/cluster"
	"paddock/internal/deploy/devcluster"
)

// choicesFile says which of a directory's hosts are in its latest plan, since release 0.4 leaves those that were replaced, and what
// that was given, since its hosts needn't show it.
const choicesFile = "plan.json"

type choices struct {
	Version int      `json:"version"`
	Hosts   []string `json:"hosts"`
	Options
}

// Earlier is the plan that a directory already holds. A new plan keeps its choices.
type Earlier struct {
	Options
	configs []Config
}

// ReadPlan reads the plan in dir, which is empty the first time.
func ReadPlan(dir string) (e Earlier, err error) {
	paths, err := fs.Glob(os.DirFS(dir), "hosts/*/"+configFile)
	if err != nil {
		return e, err
	}
	for _, path := range paths {
		c, err := readConfig(filepath.Join(dir, filepath.Dir(path)))
		if err != nil {
			return e, err
		}
		e.configs = append(e.configs, c)
	}
	path := filepath.Join(dir, choicesFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return e, e.infer(dir)
	}
	var latest choices
	if err = cmp.Or(err, json.Unmarshal(text, &latest)); err != nil || latest.Version != configVersion {
		return e, fmt.Errorf("%s is damaged, or of version %d and not %d: %w", path, latest.Version, configVersion, err)
	}
	e.Options = latest.Options
	e.configs = slices.DeleteFunc(e.configs, func(c Config) bool { return !slices.Contains(latest.Hosts, c.Host) })
	return e, nil
}

// infer reads a plan of release 0.1 or 0.2, which kept no choices. Its manifest names the workers.
func (e *Earlier) infer(dir string) error {
	manifest, err := devcluster.ReadManifest(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	e.Storage = bucket(e.configs)
	e.configs = slices.DeleteFunc(e.configs, func(c Config) bool {
		workers := c.workers()
		return err == nil && len(workers) > 0 && !slices.ContainsFunc(manifest.Nodes, func(n devcluster.NodeInfo) bool { return n.Name == workers[0].Name })
	})
	for _, c := range e.configs {
		if workers := c.workers(); len(workers) > 0 {
			args := workers[0].Args
			storage := slices.IndexFunc(args, func(arg string) bool { return arg == "--stores" || arg == "--storage" })
			e.WorkerArgs = args[min(storage+2, len(args)):] // Plan puts them after its own, of which that is the last
		}
	}
	return nil
}

// WorkersFor returns how many workers to give the hosts in a list that don't say. If the plan doesn't say either, that is what most of them had.
func (e Earlier) WorkersFor(list string) int {
	if e.Workers != nil {
		return *e.Workers
	}
	had := map[string]int{}
	for _, c := range e.configs {
		had[c.Host] = len(c.workers())
	}
	withNone, _ := ParseHosts(list, 0) // the caller reports a mistake when it parses the list itself
	withOne, _ := ParseHosts(list, 1)
	most, votes := 1, map[int]int{}
	for i, h := range withNone {
		if n, planned := had[h.Addr]; planned && h != withOne[i] {
			votes[n]++
			if votes[n] > votes[most] {
				most = n
			}
		}
	}
	return most
}

func (c Config) workers() []NodeSpec {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n NodeSpec) bool { return n.Role != cluster.Worker })
}

func writeChoices(dir string, configs []Config, o Options) error {
	latest := choices{Version: configVersion, Options: o}
	for _, c := range configs {
		latest.Hosts = append(latest.Hosts, c.Host)
	}
	text, _ := json.MarshalIndent(latest, "", "  ") // plain structs always encode
	return fsutil.Replace(filepath.Join(dir, choicesFile), bytes.NewReader(append(text, '\n')))
}

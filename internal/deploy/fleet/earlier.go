package fleet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"paddock/internal/cluster"
	"paddock/internal/deploy/devcluster"
)

// Earlier is the plan that a directory already holds. A new plan keeps its choices.
type Earlier struct {
	configs []Config // also those of hosts that have been replaced, whose directories stay
	workers []string // the names of the latest plan's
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
	manifest, err := devcluster.ReadManifest(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return e, nil
	}
	for _, n := range manifest.Nodes {
		if n.Role == string(cluster.Worker) {
			e.workers = append(e.workers, n.Name)
		}
	}
	return e, err
}

// Storage returns the workers' S3 URL, or "" if they use stores.
func (e Earlier) Storage() string { return bucket(e.configs) }

// WorkerArgs returns the flags that the plan was given for the workers.
func (e Earlier) WorkerArgs() []string {
	for _, c := range e.configs {
		if workers := e.workersOn(c); len(workers) > 0 {
			args := workers[0].Args
			storage := slices.IndexFunc(args, func(arg string) bool { return arg == "--stores" || arg == "--storage" })
			return args[min(storage+2, len(args)):] // Plan puts them after its own, of which that is the last
		}
	}
	return nil
}

// Workers returns how many workers most hosts had, of those in a list that don't say.
func (e Earlier) Workers(list string) int {
	had := map[string]int{}
	for _, c := range e.configs {
		had[c.Host] = len(e.workersOn(c))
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

func (e Earlier) workersOn(c Config) []NodeSpec {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n NodeSpec) bool { return !slices.Contains(e.workers, n.Name) })
}

package nemesis

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// tear undoes the end of the latest write to a stopped node's disk, even if it was fsynced.
func tear(dir string, random *rand.Rand) (detail string, err error) {
	return spoilFiles(dir, func([]string) []int { return []int{0} }, func(used []byte) int {
		from := max(0, len(used)-1-random.IntN(6000))
		clear(used[from:])
		return from
	})
}

// corrupt flips one bit in each of a few files: the latest, a recent one, and any one.
func corrupt(dir string, random *rand.Rand) (detail string, err error) {
	choose := func(files []string) []int {
		return []int{0, random.IntN(min(len(files), 8)), random.IntN(len(files))}[random.IntN(3):]
	}
	return spoilFiles(dir, choose, func(used []byte) int {
		at := random.IntN(len(used))
		used[at] ^= 1 << random.IntN(8)
		return at
	})
}

// spoilFiles changes the chosen files, leaving alone the zeros that pad a pre-written one.
func spoilFiles(dir string, choose func(latestFirst []string) []int, spoil func(used []byte) (offset int)) (string, error) {
	files, err := latestFirst(dir)
	if err != nil || len(files) == 0 {
		return "", err
	}
	var details []string
	for _, i := range choose(files) {
		path := filepath.Join(dir, files[i])
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		if used := bytes.TrimRight(content, "\x00"); len(used) > 0 {
			details = append(details, fmt.Sprintf("%s@%d", files[i], spoil(used)))
			if err := os.WriteFile(path, content, 0o600); err != nil {
				return "", err
			}
		}
	}
	return strings.Join(details, " "), nil
}

// latestFirst lists the files under dir that aren't empty.
func latestFirst(dir string) ([]string, error) {
	var files []string
	changed := map[string]time.Time{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files, changed[path] = append(files, path), info.ModTime()
		}
		return err
	})
	slices.SortStableFunc(files, func(a, b string) int { return changed[b].Compare(changed[a]) })
	return files, err
}

package migrationfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A File is one migration.
type File struct {
	Path string
	Name string
	SQL  string // as [Up] returns it
	// Was has the [File.Traits] of the texts that it had before, since a tool may have applied one of those.
	Was []string

	datedAsText bool // its tool compares dates as text, and not as numbers
}

var (
	// undoName matches the files of golang-migrate, sqlx, diesel, Prisma, Postgrator, yoyo and Flyway that undo a migration.
	undoName = regexp.MustCompile(`(?i:(^|\.)(down|undo|rollback)(\.|$))|^U\d[\d._]*(__|$)`)
	// upName matches the files that apply one, where the name says so.
	upName = regexp.MustCompile(`(?i)^migration$|(^|\.)up$|\.do(\.|$)`)
	// undoFolder matches the folders in which such files are kept apart, as by Sqitch.
	undoFolder = regexp.MustCompile(`(?i)^(downs?|undo|rollbacks?|revert)$`)
	// maybeUndoName matches db-migrate's "-down", and so "0007_scale_down" too.
	maybeUndoName = regexp.MustCompile(`(?i)^(.*[-_])(down|undo|rollback)$`)
	// notOnceName matches Flyway's repeatable migrations, baselines and callbacks.
	notOnceName = regexp.MustCompile(`^(R__|B\d[\d._]*(__|$)|(before|after)(Each)?[A-Z][A-Za-z]*(__|$))`)
	codeFile    = regexp.MustCompile(`(?i)\.(go|java|kts?|scala|groovy|clj|cs|exs?|swift|dart|lua|pl|py|rb|rs|php|fizz|[cm]?[jt]s|sh|bash|ps1|bat|cmd)$`)
)

// Read returns the migrations in some files, or in one folder, in the order of applying. It also
// returns the files that it left out because they undo a migration.
func Read(paths ...string) (files []File, leftOut []string, err error) {
	whole := false // a folder must make its order plain, while files may come in the order given
	if len(paths) == 1 && isFolder(paths[0]) && ownScript(paths[0]) == "" {
		whole = true
		if paths, err = list(paths[0]); err != nil {
			return nil, nil, err
		}
	}
	for _, path := range paths {
		if isFolder(path) {
			folder := path
			path = ownScript(folder)
			if path == "" {
				return nil, nil, fmt.Errorf("%s has neither migration.sql nor up.sql; name one folder of migrations, or their files", folder)
			}
		}
		undo, err := undoes(path)
		if err != nil {
			return nil, nil, err
		}
		if undo {
			leftOut = append(leftOut, path)
			continue
		}
		file, err := ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, file)
	}
	switch {
	case len(files) == 0 && len(leftOut) > 0:
		return nil, nil, fmt.Errorf("%s undoes a migration; to run it all the same, give it a name of its own with --name", leftOut[0])
	case len(files) == 0:
		return nil, nil, errors.New("the folder has no .sql files")
	}
	return files, leftOut, order(files, whole)
}

// ReadFile reads one file, or the folder of one migration, whatever its name says of it.
func ReadFile(path string) (File, error) {
	path = cmp.Or(ownScript(path), path)
	text, err := os.ReadFile(path)
	if err != nil {
		return File{}, err
	}
	file := File{Path: path, Name: nameOf(path), datedAsText: datedAsText(path, string(text))}
	if file.SQL, err = upHalf(string(text), isTools(path)); err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	if flywayName.MatchString(file.Name) && strings.Contains(file.SQL, "${") {
		return file, fmt.Errorf("%s has a placeholder, ${...}, which only Flyway can fill in; write its value", path)
	}
	return file, nil
}

// isTools says whether a file is laid out for a tool that keeps the way back in another file, or nowhere.
func isTools(path string) bool {
	_, err := drizzleJournal(filepath.Dir(path))
	return err == nil || upName.MatchString(stem(path)) || flywayName.MatchString(stem(path))
}

// datedAsText says whether a file is Prisma's, diesel's, dbmate's or Atlas's. Atlas also sums the folders of other tools.
func datedAsText(path, text string) bool {
	tool := toolOf(text)
	_, noSum := os.Stat(filepath.Join(filepath.Dir(path), "atlas.sum"))
	return nameOf(path) != stem(path) || tool == "dbmate" || tool == "Atlas" || tool == "" && noSum == nil && !isTools(path)
}

// nameOf must never change for a file that an earlier release could add, or that would be added twice.
func nameOf(path string) string {
	name := stem(path)
	if name == "migration" || name == "up" {
		return folderOf(path)
	}
	return name
}

func stem(path string) string { return strings.TrimSuffix(filepath.Base(path), ".sql") }

func folderOf(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	return filepath.Base(filepath.Dir(path))
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// ownScript returns the script of a folder that is one migration, as Prisma's and diesel's are, or "".
func ownScript(folder string) string {
	for _, name := range []string{"migration.sql", "up.sql"} {
		if _, err := os.Stat(filepath.Join(folder, name)); err == nil {
			return filepath.Join(folder, name)
		}
	}
	return ""
}

// list returns what may be a migration in a folder.
func list(folder string) (paths []string, _ error) {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(folder, entry.Name())
		switch {
		case strings.HasPrefix(name, "."): // an editor's, or the system's
		case isFolder(path):
			if ownScript(path) != "" || numberedName.MatchString(name) || !undoFolder.MatchString(name) && mayHaveScripts(path) {
				paths = append(paths, path)
			}
		case isScript(name):
			paths = append(paths, path)
		case numberedName.MatchString(name) && codeFile.MatchString(name):
			return nil, fmt.Errorf("%s is a migration in code, which Paddock can't run; write it as SQL", path)
		}
	}
	return paths, nil
}

func isScript(name string) bool { return strings.EqualFold(filepath.Ext(name), ".sql") }

// mayHaveScripts looks to any depth, as Flyway does. What it can't see into may have some.
func mayHaveScripts(folder string) bool {
	entries, err := os.ReadDir(folder)
	return err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		switch name, path := entry.Name(), filepath.Join(folder, entry.Name()); {
		case strings.HasPrefix(name, "."):
			return false
		case isFolder(path):
			return !undoFolder.MatchString(name) && (!entry.IsDir() || mayHaveScripts(path)) // a link could lead in a circle
		default:
			return isScript(name)
		}
	})
}

// undoes says whether a file is there to undo a migration. It is an error if the file may be, or isn't
// meant to run once.
func undoes(path string) (bool, error) {
	name := strings.TrimSuffix(stem(path), ".SQL")
	if undoName.MatchString(name) || undoFolder.MatchString(folderOf(path)) {
		return true, nil
	}
	if notOnceName.MatchString(name) {
		return false, fmt.Errorf("%s is named as Flyway's repeatable migrations, baselines and callbacks are, "+
			"but here each runs once on every tenant; if that is right, add it by itself with --name", path)
	}
	match := maybeUndoName.FindStringSubmatch(name)
	if match == nil {
		return false, nil
	}
	for _, twin := range []string{match[1] + "up", match[1] + "UP", match[1][:len(match[1])-1]} {
		if _, err := os.Stat(filepath.Join(filepath.Dir(path), twin+".sql")); err == nil {
			return true, nil
		}
	}
	return false, fmt.Errorf("the name of %s suggests that it undoes a migration; if it doesn't, "+
		"rename it, or add it by itself with --name %s", path, name)
}

const adviceOnOrder = "name the files in their order, or if that is it, add them one at a time"

// order sorts files as their tool would. A shell puts 10 before 2.
func order(files []File, whole bool) error {
	paths := map[string]string{}
	for _, f := range files {
		if other, taken := paths[f.Name]; taken {
			return fmt.Errorf("%s and %s would both be named %s", other, f.Path, f.Name)
		}
		paths[f.Name] = f.Path
	}
	tags, err := drizzleJournal(filepath.Dir(files[0].Path))
	if !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, orderByJournal(files, tags, whole))
	}
	if i := slices.IndexFunc(files, unnumbered); i >= 0 && whole && len(files) > 1 {
		return fmt.Errorf("the name of %s starts with no number, so its place is unclear; name the files, in their order", files[i].Path)
	}
	if err := sortNumbered(files); err != nil {
		return err
	}
	for i := 1; i < len(files); i++ {
		switch a, b := files[i-1], files[i]; {
		case unnumbered(a) || unnumbered(b) || byVersion(a, b) != 0:
		case whole:
			return fmt.Errorf("%s and %s have the same number; name the files, in their order", a.Path, b.Path)
		case inShellOrder(a.Name, b.Name):
			return fmt.Errorf("%s and %s have the same number, and seem to be in a shell's order; "+adviceOnOrder, a.Path, b.Path)
		}
	}
	return nil
}

func unnumbered(f File) bool { return !numberedName.MatchString(f.Name) }

// sortNumbered sorts each run of numbered files. None passes a file without a number, which may depend on it.
func sortNumbered(files []File) error {
	var highest *File // of the earlier runs
	for end := 0; end < len(files); end++ {
		start := end
		for end < len(files) && !unnumbered(files[end]) {
			end++
		}
		if end == start {
			continue
		}
		slices.SortStableFunc(files[start:end], byVersion)
		if highest != nil && byVersion(*highest, files[start]) > 0 {
			return fmt.Errorf("%s comes after %s by its number, so the place of %s between them is unclear; "+adviceOnOrder,
				highest.Path, files[start].Path, files[start-1].Path)
		}
		highest = &files[end-1]
	}
	return nil
}

// drizzleJournal returns the names of the migrations that Drizzle would run, in its order.
func drizzleJournal(folder string) (tags []string, _ error) {
	path := filepath.Join(folder, "meta", "_journal.json")
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var journal struct{ Entries []struct{ Tag string } }
	if err := json.Unmarshal([]byte(strings.TrimPrefix(string(text), "\uFEFF")), &journal); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, entry := range journal.Entries {
		tags = append(tags, entry.Tag)
	}
	return tags, nil
}

func orderByJournal(files []File, tags []string, whole bool) error {
	for _, f := range files {
		if !slices.Contains(tags, f.Name) {
			return fmt.Errorf("%s isn't in meta/_journal.json, so Drizzle wouldn't run it; remove it, or add it by itself with --name", f.Path)
		}
	}
	for _, tag := range tags {
		if whole && !slices.ContainsFunc(files, func(f File) bool { return f.Name == tag }) {
			return fmt.Errorf("meta/_journal.json lists %s, which has no file", tag)
		}
	}
	slices.SortFunc(files, func(a, b File) int { return slices.Index(tags, a.Name) - slices.Index(tags, b.Name) })
	return nil
}

package e2e

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

const repository = ".."

// A page is a parsed Markdown file.
type page struct {
	source []byte
	root   ast.Node
}

func readPage(t *testing.T, path string) page {
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return page{source, goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))}
}

// nodesOf returns the nodes of one type beneath a node, in the order of the text.
func nodesOf[N ast.Node](parent ast.Node) (found []N) {
	for child := parent.FirstChild(); child != nil; child = child.NextSibling() {
		if n, ok := child.(N); ok {
			found = append(found, n)
		}
		found = append(found, nodesOf[N](child)...)
	}
	return found
}

func (p page) links() (links []string) {
	for _, link := range nodesOf[*ast.Link](p.root) {
		links = append(links, string(link.Destination))
	}
	for _, image := range nodesOf[*ast.Image](p.root) {
		links = append(links, string(image.Destination))
	}
	return links
}

var notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)

// anchors returns the names that GitHub gives the page's headings.
func (p page) anchors() (anchors []string) {
	for _, heading := range nodesOf[*ast.Heading](p.root) {
		var title []byte
		for _, part := range nodesOf[*ast.Text](heading) {
			title = append(title, part.Value(p.source)...)
		}
		plain := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(string(title)), ""), " ", "-")
		anchor := plain
		for n := 1; slices.Contains(anchors, anchor); n++ {
			anchor = plain + "-" + strconv.Itoa(n)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// repositoryFiles returns the files that end in one of the extensions, but for installed and built ones.
func repositoryFiles(t *testing.T, extensions ...string) (files []string) {
	err := filepath.WalkDir(repository, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".paddock", "node_modules", "dist", "testdata"}, entry.Name()):
			return filepath.SkipDir
		case slices.Contains(extensions, filepath.Ext(path)):
			files = append(files, path)
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files: %v", len(files), err)
	}
	return files
}

func TestManualsLinksResolve(t *testing.T) {
	t.Parallel()
	anchors := map[string][]string{}
	check := func(from, dir, link string) {
		target, err := url.Parse(link)
		if err != nil {
			t.Errorf("%s: %v", from, err)
			return
		} else if target.IsAbs() {
			return
		}
		path := from
		if target.Path != "" {
			path = filepath.Join(dir, target.Path)
		}
		if _, err := os.Stat(path); err != nil {
			t.Errorf("%s names %s, which doesn't exist", from, link)
		} else if target.Fragment != "" && filepath.Ext(path) == ".md" {
			if anchors[path] == nil {
				anchors[path] = readPage(t, path).anchors()
			}
			if !slices.Contains(anchors[path], target.Fragment) {
				t.Errorf("%s names %s, which has no such heading", from, link)
			}
		}
	}
	for _, file := range repositoryFiles(t, ".md") {
		for _, link := range readPage(t, file).links() {
			check(file, filepath.Dir(file), link)
		}
	}
	named := regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.(md|yml)(#[\w-]+)?`)
	for _, file := range repositoryFiles(t, ".go", ".yml", ".service", ".py", ".ts") {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range named.FindAllString(string(source), -1) {
			check(file, repository, path)
		}
	}
}

func TestManualsContentsHaveEveryPage(t *testing.T) {
	t.Parallel()
	docs := filepath.Join(repository, "docs")
	listed := append(readPage(t, filepath.Join(docs, "README.md")).links(), "README.md")
	for _, file := range repositoryFiles(t, ".md") {
		if name, ok := strings.CutPrefix(file, docs+"/"); ok && !slices.Contains(listed, name) {
			t.Errorf("docs/README.md has no link to %s", name)
		}
	}
}

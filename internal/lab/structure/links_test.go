package structure

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlock  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan   = regexp.MustCompile("`[^`\n]*`")
	link       = regexp.MustCompile(`\]\(([^):\s]+)\)`) // one with a colon leaves the repository
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAName = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readPages gives the text of every Markdown file by its path, without the blocks of code.
func readPages(t *testing.T) map[string]string {
	pages := map[string]string{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == ".git" && entry.IsDir(), entry.Name() == "node_modules", entry.Name() == "vendor", entry.Name() == "holdout-demo":
			return fs.SkipDir
		case filepath.Ext(path) != ".md":
			return nil
		}
		text, err := os.ReadFile(path)
		pages[path] = codeBlock.ReplaceAllString(string(text), "")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

// anchorsOf names a page's headings as GitHub does.
func anchorsOf(page string) map[string]bool {
	anchors := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		name := strings.ReplaceAll(notInAName.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := name
		for n := 1; anchors[anchor]; n++ {
			anchor = fmt.Sprint(name, "-", n)
		}
		anchors[anchor] = true
	}
	return anchors
}

// linksOf calls visit with the file and the anchor, if any, of each link within the repository.
func linksOf(path, page string, visit func(target, anchor string)) {
	for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(page, ""), -1) {
		file, anchor, _ := strings.Cut(match[1], "#")
		if file == "" {
			file = filepath.Base(path)
		}
		visit(filepath.Join(filepath.Dir(path), file), anchor)
	}
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	pages := readPages(t)
	for path, page := range pages {
		linksOf(path, page, func(target, anchor string) {
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, target)
			} else if text, isPage := pages[target]; isPage && anchor != "" && !anchorsOf(text)[anchor] {
				t.Errorf("%s links to #%s, which is no heading of %s", path, anchor, target)
			}
		})
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	pages := readPages(t)
	pages[filepath.Join(root, "journal/index")] = outputOf(t, "journal/index")
	for folder, index := range map[string]string{"docs": "README.md", "journal": "journal/index"} {
		index = filepath.Join(root, index)
		listed := map[string]bool{index: true, filepath.Join(root, "journal/README.md"): true}
		linksOf(index, pages[index], func(target, _ string) { listed[target] = true })
		for path := range pages {
			if filepath.Dir(path) == filepath.Join(root, folder) && !listed[path] {
				t.Errorf("%s does not link to %s", index, path)
			}
		}
	}
}

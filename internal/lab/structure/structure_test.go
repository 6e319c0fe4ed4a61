package structure

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	root     = "../../.."
	internal = "holdout/internal/"
)

// layer is one package's place in the table.
type layer struct {
	rank int
	pure bool
}

func readTable(t *testing.T) map[string]layer {
	page, err := os.ReadFile(root + "/internal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	table := map[string]layer{}
	for _, cell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(section, -1) {
		for _, name := range regexp.MustCompile("`([a-z/]+)`( \\*)?").FindAllStringSubmatch(cell, -1) {
			table[name[1]] = layer{rank: len(table), pure: name[2] != ""}
		}
	}
	return table
}

// source is a file that goes into the binary, with its package's name in the table.
type source struct {
	*ast.File
	path, pkg string
}

// listedAs gives a package's name in the table, where the whole lab has one row.
func listedAs(pkg string) string {
	if strings.HasPrefix(pkg, "lab/") {
		return "lab"
	}
	return pkg
}

func readSources(t *testing.T) (sources []source) {
	dir := filepath.Join(root, "internal")
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.SkipObjectResolution)
		sources = append(sources, source{file, name, listedAs(path.Dir(name))})
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return sources
}

func (s source) imports() (paths []string) {
	for _, spec := range s.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}

func TestTheTableListsEveryPackage(t *testing.T) {
	table, exists := readTable(t), map[string]bool{}
	for _, s := range readSources(t) {
		if _, listed := table[s.pkg]; !listed && !exists[s.pkg] {
			t.Errorf("internal/README.md does not list %s", s.pkg)
		}
		exists[s.pkg] = true
	}
	for pkg := range table {
		if !exists[pkg] {
			t.Errorf("internal/README.md lists %s, which does not exist", pkg)
		}
	}
}

// The lab is at the top, so this also keeps it out of the servers.
func TestImportsRunDownward(t *testing.T) {
	table := readTable(t)
	for _, s := range readSources(t) {
		for _, imported := range s.imports() {
			if pkg, ours := strings.CutPrefix(imported, internal); ours && table[listedAs(pkg)].rank < table[s.pkg].rank {
				t.Errorf("%s imports %s, which is above it in internal/README.md", s.path, pkg)
			}
		}
	}
}

// The server's binary has of the lab only what `holdout demo`, `fault` and `bench` need.
func TestTheServersBinaryLinksNoDrill(t *testing.T) {
	readSources(t) // so that Go's cache of results knows of them
	list := exec.Command("go", "list", "-C", root, "-deps", "./cmd/holdout")
	list.Stderr = t.Output()
	linked, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	allowed := []string{"demo", "disks", "links", "load", "skew", "spawn", "topology"}
	for _, pkg := range strings.Fields(string(linked)) {
		if name, ofTheLab := strings.CutPrefix(pkg, internal+"lab/"); ofTheLab && !slices.Contains(allowed, name) {
			t.Errorf("cmd/holdout links lab/%s; what needs that belongs in cmd/holdout-lab", name)
		}
	}
}

// Every command imports cli, so whatever that imports is in all of them.
func TestWhatCommandsShareImportsNoneOfTheLab(t *testing.T) {
	for _, s := range readSources(t) {
		for _, imported := range s.imports() {
			if s.pkg == "cli" && strings.HasPrefix(imported, internal+"lab/") {
				t.Errorf("%s imports %s", s.path, imported)
			}
		}
	}
}

// The operator's commands reach a server only over the network, with the types in package api.
func TestTheOperatorsCommandsImportNoServer(t *testing.T) {
	server := regexp.MustCompile(`^` + internal + `(gateway|lognode|store|witness)(/|$)`)
	for _, s := range readSources(t) {
		for _, imported := range s.imports() {
			if strings.HasPrefix(s.pkg, "operator/") && server.MatchString(imported) {
				t.Errorf("%s imports %s; move what it needs to internal/api", s.path, imported)
			}
		}
	}
}

func TestPurePackagesDoNoIOAndReadNoClock(t *testing.T) {
	worldly := regexp.MustCompile(`^(os|net|syscall|log/slog|crypto/rand|golang.org/x/sys|github.com/cockroachdb/pebble)\b`)
	clocks := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	table := readTable(t)
	for _, s := range readSources(t) {
		if !table[s.pkg].pure {
			continue
		}
		for _, imported := range s.imports() {
			// Of cluster, they use the values and never the loading of its file.
			pkg, ours := strings.CutPrefix(imported, internal)
			if worldly.MatchString(imported) || ours && !table[pkg].pure && pkg != "cluster" {
				t.Errorf("%s imports %s", s.path, imported)
			}
		}
		ast.Inspect(s.File, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", s.path)
			case *ast.SelectorExpr:
				if pkg, ok := node.X.(*ast.Ident); ok && pkg.Name == "time" && slices.Contains(clocks, node.Sel.Name) {
					t.Errorf("%s uses time.%s", s.path, node.Sel.Name)
				}
			}
			return true
		})
	}
}

// Anywhere else the signal can come while the parent lives, for the reason that package spawn gives.
func TestOnlyThoseWhoHoldAThreadSetTheParentDeathSignal(t *testing.T) {
	allowed := regexp.MustCompile(`^lab/(spawn/|structure/|demo/child.go)`)
	sources := os.DirFS(filepath.Join(root, "internal"))
	err := fs.WalkDir(sources, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || allowed.MatchString(name) {
			return err
		}
		text, err := fs.ReadFile(sources, name)
		if strings.Contains(string(text), "Pdeathsig") {
			t.Errorf("%s sets Pdeathsig; use spawn.Start, or demotest.Spawn in a test", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

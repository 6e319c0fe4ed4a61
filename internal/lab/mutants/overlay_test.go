package mutants

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	coreDir = "../../voting"
	// mutantVariable names the rule that a run of the mutated binary goes without.
	mutantVariable = "HOLDOUT_MUTANT"
)

// This takes a second instead of minutes. It is off because it runs no mutant. Turn it on after an edit to
// code that has mutants, as the first steps of .ci/run do. See journal/lanes.md.
var matchOnly = flag.Bool("match-only", false, "only check that each mutant's edits still match the source")

// An edit replaces text that occurs once in a file, inside a function. The file is named from the core's folder.
type edit struct{ file, old, new string }

// buildMutants compiles a package's tests, on sources that hold all these mutants:
// each edited function begins with a copy of its body for each of them.
//
//	func f() { if mutant == "a rule" { edited body }; body }
//
// So edits may overlap, and there is one compilation instead of dozens.
func buildMutants(t *testing.T, pkg string, mutants []mutant) (binary string) {
	sources := map[string]*source{}
	for _, m := range mutants {
		for _, e := range m.edits {
			if sources[e.file] == nil {
				sources[e.file] = readSource(t, e.file)
			}
			if err := sources[e.file].edit(m.rule, e); err != nil {
				t.Errorf("%q no longer applies to %s: %v", m.rule, e.file, err)
			}
		}
	}
	if t.Failed() {
		t.FailNow()
	}
	if *matchOnly {
		t.Skip("every edit applies")
	}

	dir := t.TempDir()
	replace := map[string]string{}
	overlay := func(file, text string) {
		replace[filepath.Join(coreDir, file)] = writeFile(t, dir, strings.ReplaceAll(file, "/", "-"), []byte(text))
	}
	for file, s := range sources {
		overlay(file, s.String())
		overlay(filepath.Join(filepath.Dir(file), "mutant.go"), fmt.Sprintf("package %s\nimport \"os\"\nvar mutant = os.Getenv(%q)\n", s.pkg, mutantVariable))
	}
	listing, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	binary = filepath.Join(dir, "mutants.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", writeFile(t, dir, "overlay.json", listing), "-o", binary, pkg)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("a mutant does not compile: %v\n%s", err, out)
	}
	return binary
}

func writeFile(t *testing.T, dir, name string, data []byte) (path string) {
	path = filepath.Join(dir, name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// A source is one file that has edits.
type source struct {
	pkg       string
	text      string
	functions []*function
}

type function struct {
	from, to int // the offsets of its body, inside the braces
	returns  bool
	variants []variant
}

// A variant is a function's body without one rule.
type variant struct{ rule, body string }

func readSource(t *testing.T, name string) *source {
	text, err := os.ReadFile(filepath.Join(coreDir, name))
	if err != nil {
		t.Fatal(err)
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, text, 0)
	if err != nil {
		t.Fatal(err)
	}
	s := &source{pkg: file.Name.Name, text: string(text)}
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok {
			from, to := int(f.Body.Lbrace-file.FileStart)+1, int(f.Body.Rbrace-file.FileStart)
			s.functions = append(s.functions, &function{from: from, to: to, returns: f.Type.Results != nil})
		}
	}
	return s
}

func (s *source) edit(rule string, e edit) error {
	if n := strings.Count(s.text, e.old); n != 1 {
		return fmt.Errorf("%q occurs %d times", e.old, n)
	}
	at := strings.Index(s.text, e.old)
	i := slices.IndexFunc(s.functions, func(f *function) bool { return f.from <= at && at+len(e.old) <= f.to })
	if i < 0 {
		return fmt.Errorf("%q is not inside a function", e.old)
	}
	f := s.functions[i]
	if len(f.variants) == 0 || f.variants[len(f.variants)-1].rule != rule {
		f.variants = append(f.variants, variant{rule, s.text[f.from:f.to]})
	}
	v := &f.variants[len(f.variants)-1]
	if !strings.Contains(v.body, e.old) {
		return fmt.Errorf("%q overlaps another of its edits", e.old)
	}
	v.body = strings.Replace(v.body, e.old, e.new, 1)
	return nil
}

func (s *source) String() string {
	var b strings.Builder
	done := 0
	for _, f := range s.functions {
		b.WriteString(s.text[done:f.from])
		done = f.from
		for _, v := range f.variants {
			if !f.returns {
				v.body += "\nreturn"
			}
			fmt.Fprintf(&b, "\nif mutant == %q {%s\n}\n", v.rule, v.body)
		}
	}
	return b.String() + s.text[done:]
}

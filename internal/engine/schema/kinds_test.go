package schema

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// A namespace is a constant that has the word in its name, and a character for its value.
func TestEveryNamespaceIsAKind(t *testing.T) {
	declared := map[byte]string{}
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.ValueSpec); ok && len(spec.Values) == 1 && strings.Contains(spec.Names[0].Name, "Namespace") {
				if literal, ok := spec.Values[0].(*ast.BasicLit); ok && literal.Kind == token.CHAR {
					text, _ := strconv.Unquote(literal.Value)
					declared[text[0]] = spec.Names[0].Name + " in " + path
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range Kinds {
		if declared[kind.Namespace] == "" || kind.InDispute != Frozen && kind.InDispute != Flowing {
			t.Errorf("%s: %q is no namespace, is listed twice, or has no treatment", kind.Name, kind.Namespace)
		}
		delete(declared, kind.Namespace)
	}
	for _, name := range declared {
		t.Errorf("Kinds lacks %s", name)
	}
}

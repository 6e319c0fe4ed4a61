package structure

import (
	"go/ast"
	"go/token"
	"slices"
	"strings"
	"testing"
)

// olderFormats are the constants below format.Oldest, and oldestFormat is the one that it stands for.
var olderFormats = []string{"First", "Second", "Third"}

const oldestFormat = "Fourth"

// readers are the files and packages that may tell the formats before format.Oldest apart, and what they read or refuse.
var readers = map[string]string{
	"cluster/file.go":             "cluster files",
	"engine/logentry/entry.go":    "entries",
	"storage/":                    "folders, logs and backups",
	"net/transport/formats.go":    "the hello that raises nothing",
	"net/transport/handshake.go":  "an older peer",
	"operator/admin/software.go":  "an older process",
	"operator/maintenance/survey": "an older survivor",
	"lab/demo/create.go":          "an older binary",
	"lab/golden/":                 "the files of every format",
	"witness/disk.go":             "a witness's state",
}

// formatConstant gives the name in an expression such as format.Third, or else nothing.
func formatConstant(n ast.Node) string {
	if selector, ok := n.(*ast.SelectorExpr); ok {
		if pkg, ok := selector.X.(*ast.Ident); ok && pkg.Name == "format" {
			return selector.Sel.Name
		}
	}
	return ""
}

// asksAboutOlderFormat reports a name of such a format, or a comparison that only such a format can decide.
func asksAboutOlderFormat(n ast.Node) bool {
	isOldest := func(e ast.Expr) bool { return formatConstant(e) == "Oldest" || formatConstant(e) == oldestFormat }
	if b, ok := n.(*ast.BinaryExpr); ok {
		return isOldest(b.Y) && (b.Op == token.LSS || b.Op == token.GEQ) || isOldest(b.X) && (b.Op == token.GTR || b.Op == token.LEQ)
	}
	return slices.Contains(olderFormats, formatConstant(n))
}

func TestOnlyReadersKnowOfFormatsThatNoLongerRun(t *testing.T) {
	used := map[string]bool{}
	for _, s := range readSources(t) {
		ast.Inspect(s.File, func(n ast.Node) bool {
			if !asksAboutOlderFormat(n) {
				return true
			}
			for prefix := range readers {
				if strings.HasPrefix(s.path, prefix) {
					used[prefix] = true
					return false
				}
			}
			t.Errorf("%s asks about a format before format.Oldest, in which no process runs", s.path)
			return false
		})
	}
	for prefix, what := range readers {
		if !used[prefix] {
			t.Errorf("%s no longer tells %s apart by format, so take it off the list", prefix, what)
		}
	}
}

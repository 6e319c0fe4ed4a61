// Package page draws the results of drills as one HTML page that needs nothing
// else: no script, no font and no network.
package page

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"time"

	"holdout/internal/lab/drill"
)

//go:embed page.html
var source string

var layout = template.Must(template.New("page").Funcs(template.FuncMap{
	"plot":    plot,
	"seconds": func(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) },
	"next":    func(n int) int { return n + 1 },
}).Parse(source))

// Write draws the results, with a table of contents if there are several.
func Write(w io.Writer, results []*drill.Result) error { return layout.Execute(w, results) }

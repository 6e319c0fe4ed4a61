package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"holdout/internal/lab/demo"
)

// RunAll runs so many variants side by side, each in a new folder below parent and on ports of
// its own, and tells of each as it ends. It returns the results in the variants' order,
// without those that did not begin.
func RunAll(ctx context.Context, variants []Variant, o Options, parent string, parallel int, tell func(*Result)) ([]*Result, error) {
	if err := os.MkdirAll(cmp.Or(parent, os.TempDir()), 0o755); err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(parent, "holdout-drill-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(dir) // unless a drill failed, and left its folder
	freePorts := make(chan int, parallel)
	for n := range parallel {
		freePorts <- o.Demo.BasePort + n*demo.PortCount
	}
	results, errs := make([]*Result, len(variants)), make([]error, len(variants))
	var running sync.WaitGroup
	for n, v := range variants {
		options := o
		options.Demo.Dir = filepath.Join(dir, fmt.Sprintf("%d-%s", n+1, strings.ReplaceAll(v.Name, "/", "-")))
		if options.Demo.BasePort = <-freePorts; ctx.Err() != nil {
			errs[n] = errors.New("interrupted")
			break
		}
		running.Go(func() {
			if results[n], errs[n] = Run(ctx, v, options); results[n] != nil {
				tell(results[n])
			}
			freePorts <- options.Demo.BasePort
		})
	}
	running.Wait()
	return slices.DeleteFunc(results, func(r *Result) bool { return r == nil }), errors.Join(errs...)
}

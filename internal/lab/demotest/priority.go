package demotest

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"holdout/internal/sched"
)

// keepLinksFirst runs a demo's link simulator before its servers, until the demo ends. The demos of older releases
// do not ask for that themselves: see journal/bug-busy-cores-look-like-bad-links.md.
// A server that such a demo starts inherits the raised priority, so this is done again and again.
func keepLinksFirst(demo *Child) {
	for !demo.endsWithin(500 * time.Millisecond) {
		sched.RaisePriority(demo.Process.Pid)
		for _, server := range childrenOf(demo.Process.Pid) {
			sched.RestorePriority(server)
		}
	}
}

func childrenOf(process int) (children []int) {
	for _, list := range readOfEachThread(process, "children") {
		for word := range strings.FieldsSeq(list) {
			if child, err := strconv.Atoi(word); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

// readOfEachThread gives nothing on a system without /proc.
func readOfEachThread(process int, name string) (texts []string) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", process, name))
	for _, file := range files {
		if text, err := os.ReadFile(file); err == nil { // the thread may have just ended
			texts = append(texts, string(text))
		}
	}
	return texts
}

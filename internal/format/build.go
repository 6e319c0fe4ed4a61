package format

import (
	"runtime/debug"
	"sync"
)

// Release is this binary's version, as CHANGELOG.md has it. It ends in -dev between releases.
const Release = "1.5.0-dev"

// Build describes a binary.
type Build struct {
	Release string  `json:"release"`
	Commit  string  `json:"commit,omitempty"` // empty if it was built outside a git checkout
	Newest  Version `json:"newest_format"`
}

// ThisBuild describes the running binary.
var ThisBuild = sync.OnceValue(func() Build {
	b := Build{Release: Release, Newest: Newest}
	if rehearsal != "" {
		b.Release += "+rehearsal"
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings { // the revision comes first
			if setting.Key == "vcs.revision" {
				b.Commit = setting.Value[:min(7, len(setting.Value))]
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				b.Commit += ", modified"
			}
		}
	}
	return b
})

func (b Build) String() string {
	if b.Commit == "" {
		return b.Release
	}
	return b.Release + " (" + b.Commit + ")"
}

//go:build linux

package main

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"holdout/internal/clock"
)

const lookForFilesEvery = 250 * time.Millisecond

type fileKind struct{ name, prefix, suffix string }

// fileKinds sorts a store's files by their names. The first match counts.
var fileKinds = []fileKind{
	{"redo log", "redo-", ""}, {"ids", "ids-", ""}, {"statements", "statements-", ""}, {"postings", "postings-", ""},
	{"accounts", "", ".sorted"}, {"Pebble", "", ".sst"},
}

// growth adds up by how much the files in a folder grow. The kernel counts only a whole process's bytes.
// It keeps each file open until that is deleted, so that it sees the last size, and the inode names no other file meanwhile.
type growth struct {
	open  map[uint64]*growingFile // by inode, since checkpoints are hard links
	bytes map[string]float64      // by the name of the kind
}

type growingFile struct {
	*os.File
	kind string
	size int64
}

// watchGrowth counts from now until stop is called. It misses files that come and go between two looks.
func watchGrowth(folder string) (stop func() map[string]float64) {
	g := &growth{open: map[uint64]*growingFile{}, bytes: map[string]float64{}}
	g.look(folder)
	clear(g.bytes)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for clock.Sleep(ctx, lookForFilesEvery) {
			g.look(folder)
		}
	}()
	return func() map[string]float64 {
		cancel()
		<-ended
		g.look(folder)
		for _, file := range g.open {
			file.Close()
		}
		return g.bytes
	}
}

func (g *growth) look(folder string) {
	filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			g.add(path)
		}
		return nil // a merge may take any file
	})
	for inode, file := range g.open {
		info, err := file.Stat()
		if err == nil && info.Size() > file.size {
			g.bytes[file.kind] += float64(info.Size() - file.size)
			file.size = info.Size()
		}
		if err != nil || info.Sys().(*syscall.Stat_t).Nlink == 0 {
			file.Close()
			delete(g.open, inode)
		}
	}
}

func (g *growth) add(path string) {
	name := filepath.Base(path)
	n := slices.IndexFunc(fileKinds, func(k fileKind) bool { return strings.HasPrefix(name, k.prefix) && strings.HasSuffix(name, k.suffix) })
	if n < 0 {
		return
	}
	file, err := os.Open(path)
	if err != nil {
		return
	}
	info, err := file.Stat()
	if err != nil || g.open[info.Sys().(*syscall.Stat_t).Ino] != nil {
		file.Close()
		return
	}
	g.open[info.Sys().(*syscall.Stat_t).Ino] = &growingFile{File: file, kind: fileKinds[n].name}
}

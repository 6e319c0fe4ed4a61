package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// On a file system without hard links a checkpoint is a copy. Those are made seldom: only once the
// redo log is as large as the database, so that they at most double what is written.

// copyAtOpenBytes is the largest database whose start waits for a copy.
const copyAtOpenBytes = 64 << 20

// probeLinks finds out once whether the file system has hard links.
func (r *replica) probeLinks() error {
	p := &r.past
	if p.probed {
		return nil
	}
	if err := p.makeDir(); err != nil {
		return err
	}
	err := p.files.Link(p.files.PathJoin(r.shelf.current(), "LOCK"), p.path("probe"))
	p.remove("probe")
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EMLINK) {
		r.log.Warn("the file system has no hard links, so each checkpoint is a copy of the data", "why", err)
		p.linkless, err = true, nil
	}
	p.probed = err == nil
	return err
}

// copier stands in for hard links. Link only opens the file, which keeps its content just as a link
// would, and is as quick: no flush may come in between. The copies are made afterwards.
type copier struct {
	vfs.FS
	pending []pendingCopy
}

type pendingCopy struct {
	from vfs.File
	to   string
}

func (c *copier) Link(from, to string) error {
	file, err := c.Open(from)
	if err == nil {
		c.pending = append(c.pending, pendingCopy{file, to})
	}
	return err
}

// copyAll does not sync the directory.
func (c *copier) copyAll(ctx context.Context) error {
	for _, next := range c.pending {
		if err := c.copy(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

func (c *copier) copy(ctx context.Context, next pendingCopy) error {
	const step = 1 << 20
	info, err := next.from.Stat()
	if err != nil {
		return err
	}
	to, err := c.Create(next.to, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for at, size := int64(0), info.Size(); at < size && err == nil; at += step {
		_, err = io.Copy(to, io.NewSectionReader(next.from, at, min(step, size-at)))
		err = errors.Join(err, ctx.Err())
	}
	return errors.Join(err, to.Sync(), to.Close())
}

func (c *copier) close() {
	for _, next := range c.pending {
		_ = next.from.Close() // it was only read
	}
}

package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"holdout/internal/operator/workdir"
	"holdout/internal/storage/datadir"
)

// written is the part of a job's state that says which parts are complete.
type written struct {
	Parts int
	Rows  uint64
}

// output is a file that is being written.
type output[R row] struct {
	encoder[R]
	file   *os.File
	buffer *bufio.Writer
}

// create replaces what an interrupted run left. Only its owner may read the file, since it has everybody's money.
func create[R row](path string, format Format, joins written) (*output[R], error) {
	// It is not truncated, since it may be another name of a finished export.
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 1<<20)
	return &output[R]{newEncoder[R](format, buffer, joins), file, buffer}, nil
}

func (o *output[R]) finish() error {
	return errors.Join(o.Close(), o.buffer.Flush(), o.file.Sync(), o.file.Close(), datadir.SyncDir(filepath.Dir(o.file.Name())))
}

// parts takes a job's rows, and ends a part at each checkpoint.
type parts[R row] struct {
	*written
	work   *workdir.Dir
	format Format
	open   *output[R] // nil until the first row after a checkpoint
}

func newParts[R row](work *workdir.Dir, format Format, state *written) *parts[R] {
	p := &parts[R]{written: state, work: work, format: format}
	work.BeforeCheckpoint = p.endPart
	return p
}

func (p *parts[R]) path(number int) string {
	return filepath.Join(p.work.Path, fmt.Sprintf("part-%06d", number))
}

func (p *parts[R]) add(r R) (err error) {
	if p.open == nil {
		if p.open, err = create[R](p.path(p.Parts), p.format, written{}); err != nil {
			return err
		}
	}
	p.Rows++
	return p.open.add(r)
}

func (p *parts[R]) endPart() error {
	if p.open == nil {
		return nil
	}
	part := p.open
	p.open = nil
	p.Parts++
	return part.finish()
}

func (p *parts[R]) abandon() {
	if p.open != nil {
		p.open.file.Close()
		p.open = nil
	}
}

// reset forgets all rows, with the rest of the job's work.
func (p *parts[R]) reset(cause error) error {
	p.abandon()
	*p.written = written{}
	return p.work.Reset(cause)
}

// join makes the final file of all the parts.
func (p *parts[R]) join(ctx context.Context, file string) error {
	if err := p.work.Checkpoint(); err != nil {
		return err
	}
	whole, err := create[R](filepath.Join(p.work.Path, "whole"), p.format, *p.written)
	if err != nil {
		return err
	}
	bar := p.work.Bar("joining", 0, uint64(p.Parts))
	err = whole.header()
	for i := 0; i < p.Parts && err == nil; i++ {
		var part *os.File
		if part, err = os.Open(p.path(i)); err == nil {
			err = errors.Join(whole.addPart(part), part.Close(), ctx.Err(), bar.Add(1))
		}
	}
	if err := errors.Join(err, whole.finish()); err != nil {
		return err
	}
	bar.Finish()
	// Unlike a rename, a link fails if a file of that name has appeared meanwhile.
	if err := os.Link(whole.file.Name(), file); errors.Is(err, fs.ErrExist) {
		return existsError(file)
	} else if err != nil {
		return fmt.Errorf("the export is complete as %s, but cannot be given its name: %w", whole.file.Name(), err)
	}
	return datadir.SyncDir(filepath.Dir(file))
}

func existsError(file string) error {
	return fmt.Errorf("%s exists, and an export replaces no file", file)
}

package export

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// Format is a kind of file, named as its extension.
type Format string

// The formats.
const (
	Parquet   Format = "parquet"
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
)

// FormatOf tells the format from a file's name.
func FormatOf(file string) (Format, error) {
	switch f := Format(strings.ToLower(strings.TrimPrefix(filepath.Ext(file), "."))); f {
	case Parquet, CSV, JSONLines:
		return f, nil
	}
	return "", fmt.Errorf("the name %s must end in .parquet, .csv or .jsonl, which chooses the format", file)
}

// rowsPerGroup bounds the memory of the Parquet writer, which holds a whole row group.
const rowsPerGroup = 200_000

// rowGroups gives the most rows in a group of the joined Parquet file. If the parts may have
// more groups than one file can, their rows must be regrouped, which is slower than copying the groups.
func (w written) rowGroups() (groupRows int64, regroup bool) {
	return int64(max(rowsPerGroup, w.Rows/parquet.MaxRowGroups+1)), uint64(w.Parts)+w.Rows/rowsPerGroup > parquet.MaxRowGroups
}

// An encoder writes rows to a part, or parts to the final file.
type encoder[R row] interface {
	header() error
	add(R) error
	addPart(*os.File) error
	Close() error
}

// newEncoder makes an encoder that will join so many parts, which are none if it writes a part itself.
func newEncoder[R row](format Format, out io.Writer, joins written) encoder[R] {
	if format != Parquet {
		return newLineEncoder[R](format, out)
	}
	groupRows, regroup := joins.rowGroups()
	return &parquetEncoder[R]{GenericWriter: parquet.NewGenericWriter[R](out, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(groupRows)), regroup: regroup}
}

// batchRows are handed to the Parquet writer together, since it visits every column for each call.
const batchRows = 256

type parquetEncoder[R row] struct {
	*parquet.GenericWriter[R]
	regroup bool
	batch   []R
}

func (*parquetEncoder[R]) header() error { return nil }

func (e *parquetEncoder[R]) add(r R) error {
	if e.batch = append(e.batch, r); len(e.batch) < batchRows {
		return nil
	}
	return e.writeBatch()
}

func (e *parquetEncoder[R]) writeBatch() error {
	_, err := e.Write(e.batch)
	e.batch = e.batch[:0]
	return err
}

func (e *parquetEncoder[R]) Close() error {
	return errors.Join(e.writeBatch(), e.GenericWriter.Close())
}

func (e *parquetEncoder[R]) addPart(part *os.File) error {
	info, err := part.Stat()
	if err != nil {
		return err
	}
	file, err := parquet.OpenFile(part, info.Size())
	if err != nil {
		return err
	}
	for _, group := range file.RowGroups() {
		if err := e.addGroup(group); err != nil {
			return err
		}
	}
	return nil
}

func (e *parquetEncoder[R]) addGroup(group parquet.RowGroup) error {
	if !e.regroup {
		_, err := e.WriteRowGroup(group)
		return err
	}
	rows := group.Rows()
	_, err := e.ReadRowsFrom(rows)
	return errors.Join(err, rows.Close())
}

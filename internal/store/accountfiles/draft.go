package accountfiles

import "holdout/internal/cluster"

// A Draft is a Batch in memory, of records that are not the log's. Many can be made at once, beside any other use of the files.
type Draft struct {
	blockBytes int
	writer     runWriter
	encoded    memory
	runs       []placedRun // with their offsets in encoded. The last is the one that is being written
	err        error
}

type memory []byte

func (m *memory) Append(data []byte) { *m = append(*m, data...) }
func (m *memory) Offset() int64      { return int64(len(*m)) }

// NewDraft returns an empty draft.
func (f *Files) NewDraft() *Draft { return &Draft{blockBytes: f.policy.blockBytes} }

// Put is like Batch.Put.
func (d *Draft) Put(p cluster.Partition, key, value []byte) {
	if len(d.runs) == 0 || d.runs[len(d.runs)-1].partition != p {
		_ = d.Finish()
		d.writer.begin(&d.encoded, nil, d.blockBytes, true)
		d.runs = append(d.runs, placedRun{partition: p})
	}
	if d.err == nil {
		d.err = d.writer.add(key, value)
	}
}

// Finish follows the last Put.
func (d *Draft) Finish() error {
	if len(d.runs) > 0 {
		d.runs[len(d.runs)-1].run = d.writer.finish(Epoch{})
	}
	return d.err
}

// Add commits a draft that has been finished without an error, as Batch.Commit does. The draft cannot be used again.
func (f *Files) Add(d *Draft) (err error) {
	if len(d.runs) == 0 {
		return nil
	}
	if f.tail == nil {
		if f.tail, err = f.folder.Create(); err != nil {
			return err
		}
	}
	for _, r := range d.runs {
		r.file, r.offset = f.tail.Member, f.tail.Offset()+r.offset
	}
	f.tail.Append(d.encoded)
	return f.putOnTop(d.runs)
}

package wire

import (
	"holdout/internal/cluster"
	"holdout/internal/codec"
)

// Users answers a Batch or a Read that names an older file of users than the log knows of.
// The log has ignored that request. Since format.Fifth.
type Users struct {
	Of   cluster.Process // the log whose file it is, which may have shown it to the sender
	Text string
}

func (*Users) tag() tag { return tagUsers }

func (m *Users) append(b []byte) []byte { return codec.AppendBytes(codec.AppendBytes(b, m.Of), m.Text) }

func (m *Users) read(r *codec.Reader) { m.Of, m.Text = cluster.Process(r.Bytes()), string(r.Bytes()) }

func (m *Batch) fields(f *codec.Fields) { codec.IntField(f, 1, &m.Users) }

package transfer

import (
	"bytes"
	"net"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/store/db"
)

// tape is a connection that reads back what was written to it.
type tape struct {
	net.Conn
	bytes *bytes.Buffer
}

func (t tape) Read(b []byte) (int, error)       { return t.bytes.Read(b) }
func (t tape) Write(b []byte) (int, error)      { return t.bytes.Write(b) }
func (t tape) SetReadDeadline(time.Time) error  { return nil }
func (t tape) SetWriteDeadline(time.Time) error { return nil }

func streamOver(data []byte) (*stream, *bytes.Buffer) {
	buffer := bytes.NewBuffer(data)
	return &stream{conn: tape{bytes: buffer}}, buffer
}

func TestAStreamNoticesAnyChange(t *testing.T) {
	bodies := []string{"first", "", "second", "third"}
	out, written := streamOver(nil)
	for _, body := range bodies {
		out.send([]byte(body))
	}
	intact := written.Bytes()
	play := func(data []byte) error {
		in, _ := streamOver(data)
		for _, want := range bodies {
			frame, err := in.receive()
			if err != nil {
				return err
			}
			if got := frame.Rest(); string(got) != want {
				t.Fatalf("delivered %q for %q", got, want)
			}
		}
		return nil
	}

	if err := play(intact); err != nil {
		t.Fatal(err)
	}
	if err := play(intact[frameHeadBytes+len(bodies[0]):]); err != errChecksum {
		t.Errorf("without the first frame: %v", err)
	}
	for i := range intact {
		changed := bytes.Clone(intact)
		changed[i] ^= 4
		if play(changed) == nil || play(intact[:i]) == nil {
			t.Errorf("a change or an end at byte %d went unnoticed", i)
		}
	}
}

func FuzzCopyFrames(f *testing.F) {
	at := cursor{phase: firstDatasetPhase, path: []byte("\x01a"), archive: 5, block: 6}
	f.Add(request{since: 7, pull: true, partition: 3, cursor: at}.encode())
	f.Add(Offer{At: db.AppliedState{Writes: 1}, Partitions: cluster.AllPartitions()}.encode())
	f.Add(appendRecord(chunkHead{partition: cluster.PartitionOf(cluster.KnownSecret, []byte("k1")), at: 9, next: at}.append(nil), []byte("k1"), db.Record{Value: []byte("v"), Due: 5}))
	f.Fuzz(func(t *testing.T, data []byte) {
		in, _ := streamOver(bytes.Clone(data))
		in.receive()
		decodeRequest(codec.NewReader(data))
		framed := func() *stream {
			s, _ := streamOver(nil)
			s.send(data)
			return s
		}
		framed().receiveOffer()
		if head, piece, err := framed().receiveChunk(); err == nil {
			decodeChunk(new(db.Chunk), piece, cluster.KnownSecret, head.partition)
		}
	})
}

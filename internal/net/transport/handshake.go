package transport

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/format"
)

// magic opens a connection in both directions. A frame follows it: the
// dialler's hello, and in answer the reason for a refusal, empty for none.
// Every format must keep that, and keep the active format first in the hello.
const magic = "HOLDOUT\n"

const (
	maxGreetingBytes = 4 << 10
	// streamLane, in a hello, asks for a raw stream.
	streamLane Lane = 0xff
	// originMark, in a hello, parts the cluster's id from that of the backup it started from.
	// All restored stores start at one position, so only this keeps two backups from being mixed.
	originMark = "\n"
)

// ErrRefused reports a peer that was reached, and would not have the connection.
var ErrRefused = errors.New("refused")

var errForeign = errors.New("the other end does not speak Holdout's peer protocol")

// hello says who is calling, and whom it expects to have reached.
type hello struct {
	active, newest format.Version // the caller's
	clusterID      string
	from, to       cluster.Process
	lane           Lane
	era            uint64
	firstLayout    string // see cluster.Layout.FirstFingerprint; since format.Third
	usersSerial    int64  // of a log's file of users, to a gateway; since format.Fourth
}

func (h *hello) fields(f *codec.Fields) {
	codec.TextField(f, 1, &h.firstLayout)
	codec.IntField(f, 2, &h.usersSerial)
}

func (h hello) encode() []byte {
	b := codec.AppendUint(codec.AppendUint(nil, h.active), h.newest)
	b = codec.AppendBytes(b, h.clusterID)
	b = codec.AppendBytes(b, h.from)
	b = codec.AppendBytes(b, h.to)
	return codec.AppendFields(codec.AppendUint(append(b, byte(h.lane)), h.era), h.fields)
}

func decodeHello(b []byte) (hello, error) {
	r := codec.NewReader(b)
	h := hello{active: format.Version(r.Uint())}
	if err := format.Check(h.active); r.Err() == nil && err != nil {
		return h, fmt.Errorf("the caller has the %w", err)
	}
	h.newest = format.Version(r.Uint())
	h.clusterID, h.from, h.to, h.lane = r.Text(), cluster.Process(r.Text()), cluster.Process(r.Text()), Lane(r.Byte())
	h.era = r.Uint()
	r.Fields(h.fields)
	return h, r.Finish()
}

func writeGreeting(w io.Writer, body []byte) error {
	_, err := w.Write(append(appendHeaderOf([]byte(magic), body), body...))
	return err
}

// readGreeting passes over any pulses.
func readGreeting(r io.Reader) ([]byte, error) {
	var got [len(magic)]byte
	if _, err := io.ReadFull(r, got[:]); err != nil {
		return nil, err
	}
	if string(got[:]) != magic {
		return nil, errForeign
	}
	return (&frameReader{from: r, maxBytes: maxGreetingBytes}).next()
}

// introduce is the dialler's half of the handshake.
func introduce(conn io.ReadWriter, h hello) error {
	if err := writeGreeting(conn, h.encode()); err != nil {
		return err
	}
	refusal, err := readGreeting(conn)
	if err == nil && len(refusal) > 0 {
		return fmt.Errorf("%w: %s", ErrRefused, refusal)
	}
	return err
}

// admit decodes a hello, or gives the reason to refuse it.
func (n *Network) admit(greeting []byte) (hello, error) {
	h, err := decodeHello(greeting)
	c := n.layout.Current()
	clusterID, origin, _ := strings.Cut(h.clusterID, originMark)
	switch {
	case err != nil:
	case clusterID != c.FullID():
		err = fmt.Errorf("%s belongs to another cluster than %.64q: check the addresses, the id and hash_secret in the cluster file", n.self, clusterID)
	case origin != "" && c.RestoredFrom != "" && origin != c.RestoredFrom:
		err = fmt.Errorf("%s starts from backup %s, and %.64q from backup %.64q: restore every store from one backup, with the same restored_from on every machine", n.self, c.RestoredFrom, h.from, origin)
	case h.active < format.Oldest && !h.asksForFormat():
		err = format.CheckRunning(string(h.from), h.active)
	case h.to != n.self:
		err = fmt.Errorf("this is %s, not %.64q: use the same cluster file on every machine", n.self, h.to)
	case h.firstLayout != "" && c.FirstFingerprint() != "" && h.firstLayout != c.FirstFingerprint():
		err = fmt.Errorf("the cluster files of %s and %.64q have different places, regions or partitions: use the same file on every machine. "+
			"A process that has run with the wrong one needs an empty folder", n.self, h.from)
	case h.lane == layoutLane: // which is open even to those that have left, and so raises nothing
		err = n.agree(h, format.Oldest)
	case h.era != n.era || c.Era.Number != n.era:
		if h.era < n.era && c.Order != "" {
			n.compareAgain(n.peer(h.from))
		}
		err = fmt.Errorf("%s is in era %d, and %.64q in era %d: a recovery was forced, and a log will tell whichever is behind", n.self, n.era, h.from, h.era)
	case c.Gone(h.from):
		err = fmt.Errorf("%s has left the cluster, and can never rejoin it: stop it", h.from)
	case !c.Has(h.from):
		err = fmt.Errorf("%s knows no process %.64q: use the same cluster file on every machine", n.self, h.from)
	case h.lane == streamLane && n.streamHandler.Load() == nil:
		err = fmt.Errorf("%s takes no streams", n.self)
	case h.lane != streamLane && h.lane >= laneCount:
		err = fmt.Errorf("there is no lane %d", h.lane)
	case h.lane == streamLane && h.active < c.Format:
		err = fmt.Errorf("%w to %d, and %.64q has yet to hear of that", errFormatRaised, c.Format, h.from)
	default:
		err = n.agree(h, h.active)
	}
	if err == nil && c.Has(h.from) {
		n.met.Meet(h.from)
	}
	return h, err
}

package transport

import (
	"bytes"
	"testing"

	"holdout/internal/format"
	"holdout/internal/lab/golden"
)

// opening is how a connection begins: a hello, a pulse and a frame.
type opening struct {
	hello hello
	pulse format.Version
	frame []byte
}

func TestTheConnectionsOfEachFormatAreStillSpoken(t *testing.T) {
	var samples []opening
	for _, lane := range []Lane{Control, laneCount - 1, layoutLane, streamLane} {
		samples = append(samples, opening{hello{format.Newest, 77, "id", ash, chi, lane, 101, "", 0}, format.Newest, []byte("frame")})
	}
	golden.Encodings(t, "connections.txt", samples, func(o opening) []byte {
		var sent bytes.Buffer
		writeGreeting(&sent, o.hello.encode())
		sent.Write(pulse(o.pulse))
		writeFrame(&sent, o.frame)
		return sent.Bytes()
	}, func(sent []byte) (o opening, err error) {
		from := bytes.NewReader(sent)
		greeting, err := readGreeting(from)
		if err == nil {
			o.hello, err = decodeHello(greeting)
		}
		if err == nil {
			o.frame, err = (&frameReader{from: from, maxBytes: MaxFrameBytes, onPulse: func(v format.Version) error { o.pulse = v; return nil }}).next()
		}
		return o, err
	})
}

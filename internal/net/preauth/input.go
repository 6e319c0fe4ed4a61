package preauth

import (
	"errors"
	"io"
	"time"
)

// The bytes of a connection are counted beneath TLS until it proves itself, so no protocol above can be made to read
// for ever. A limit for each would not be enough, since one that is closed can come again at once.

const (
	// MostBytes closes a connection. That is freeBytes, and the 256 commands of 8 KiB that a gateway allows.
	MostBytes = freeBytes + 2<<20
	// freeBytes hold a handshake, and a login in a TLS record of full size. They never wait, so no flood delays a login here.
	freeBytes = 32 << 10
	// All connections of a limiter share this rate for their further bytes. One that would wait longer than longestPause is closed.
	sharedBytesPerSecond, longestPause = 2 << 20, time.Second
)

// ErrTooMuch ends the input of a connection that has been closed for what it sent.
var ErrTooMuch = errors.New("too much input before a login")

// Input limits what is read from the connection. Only one goroutine at a time may read through any of its results.
func (p *Pending) Input(from io.Reader) io.Reader { return input{from, p} }

// Prove ends the limits on its input, for a connection that has logged in but keeps its slot.
func (p *Pending) Prove() { p.proved.Store(true) }

type input struct {
	from    io.Reader
	pending *Pending
}

// Read pays for the earlier reads first. The last of them may have brought the login, and what follows that is free.
func (in input) Read(b []byte) (int, error) {
	p := in.pending
	if p.proved.Load() {
		return in.from.Read(b)
	}
	if p.read >= MostBytes || !p.payForInput() {
		p.conn.Close()
		return 0, ErrTooMuch
	}
	n, err := in.from.Read(b[:min(len(b), MostBytes-p.read)])
	p.read += n
	return n, err
}

// payForInput reports whether more may be read, once it may.
func (p *Pending) payForInput() bool {
	owed := p.read - freeBytes - p.paid
	if owed <= 0 {
		return true
	}
	p.paid += owed
	pause := p.limiter.book(owed)
	if pause <= longestPause {
		time.Sleep(pause)
	}
	return pause <= longestPause
}

// book gives the time until so many bytes have had their turn. They take none if that is over longestPause.
func (l *Limiter) book(bytes int) (pause time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	pause = max(time.Until(l.paidUntil), 0) + time.Duration(bytes)*time.Second/sharedBytesPerSecond
	if pause <= longestPause {
		l.paidUntil = time.Now().Add(pause)
	}
	return pause
}

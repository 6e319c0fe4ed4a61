// Package lobby bounds the connections that have not yet proved who they are.
//
// A fixed limit alone would let a stranger fill it with idle connections, and lock
// everyone out. So when the lobby is full, whoever has been there longest makes
// room, once they have had time enough to log in.
package lobby

import (
	"container/list"
	"net"
	"sync"
	"time"
)

const (
	// Seats is the most connections that wait at one address.
	Seats = 512
	// fairTime covers a TLS handshake and a login across the longest link.
	fairTime  = 2 * time.Second
	pollEvery = 5 * time.Millisecond
)

// Lobby is ready to use as it is.
type Lobby struct {
	mu      sync.Mutex
	waiting list.List // of guest, oldest first
}

type guest struct {
	conn  net.Conn
	since time.Time
}

// Enter seats a connection, and waits for a seat if it must. Call leave, any number
// of times, when the connection has proved itself or ended.
func (l *Lobby) Enter(conn net.Conn) (leave func()) {
	for {
		if seat := l.seat(conn); seat != nil {
			return func() {
				l.mu.Lock()
				defer l.mu.Unlock()
				l.waiting.Remove(seat)
			}
		}
		time.Sleep(pollEvery)
	}
}

func (l *Lobby) seat(conn net.Conn) *list.Element {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() == Seats {
		oldest := l.waiting.Front()
		if time.Since(oldest.Value.(guest).since) < fairTime {
			return nil
		}
		l.waiting.Remove(oldest).(guest).conn.Close()
	}
	return l.waiting.PushBack(guest{conn, time.Now()})
}

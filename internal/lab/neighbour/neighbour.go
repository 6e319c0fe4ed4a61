// Package neighbour is a client that sends the worst legal traffic we know of,
// for a drill to time everybody else beside it. Each Attack aims at one thing that
// clients share: a link, the log, the executor, a store, or a gateway's lock or memory.
package neighbour

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"holdout/internal/lab/load"
	"holdout/internal/lab/respclient"
)

// Attack is one kind of traffic.
type Attack struct {
	Name string
	// Before, if given, is sent a script at a time before the others are timed.
	Before func(yield func(Script) bool)
	// Timed is Before for things that are to come due, at Lead after it begins.
	Timed func(due time.Time, yield func(Script) bool)
	Lead  time.Duration
	// Lasts is how long it needs, if that is not up to the drill.
	Lasts time.Duration

	Connections int
	Depth       int  // scripts that a connection has unanswered; zero for as many as it can send
	Deaf        bool // it reads no replies
	Fickle      bool // it sends each script on a new connection
	Idle        bool // it sends one script on each connection, and then only keeps it open
	// Next gives a script for a number that no other call gets.
	Next func(number int) Script
}

// Script is some commands that are sent together.
type Script struct {
	text     []byte
	commands int
}

// Add appends a command.
func (s Script) Add(args ...string) Script {
	s.text = append(strconv.AppendInt(append(s.text, '*'), int64(len(args)), 10), "\r\n"...)
	for _, arg := range args {
		s.text = append(strconv.AppendInt(append(s.text, '$'), int64(len(arg)), 10), "\r\n"...)
		s.text = append(append(s.text, arg...), "\r\n"...)
	}
	s.commands++
	return s
}

// Tally counts replies: "ok", or the code of an error.
type Tally map[string]int

func (t Tally) String() string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(t)) {
		parts = append(parts, fmt.Sprint(t[kind], " ", kind))
	}
	return strings.Join(parts, ", ")
}

// Prepare sends what must be there before the attack, and says when that comes due, if it does.
// It fails if that is too soon for the others to be timed from before it.
func (a Attack) Prepare(ctx context.Context, g load.Gateway) (due time.Time, err error) {
	const notice = 3 * time.Second
	scripts := a.Before
	if a.Timed != nil {
		due = time.Now().Add(a.Lead)
		scripts = func(yield func(Script) bool) { a.Timed(due, yield) }
	}
	if scripts == nil {
		return due, nil
	}
	c, err := dial(ctx, g)
	if err != nil {
		return due, err
	}
	defer c.close()
	for script := range scripts {
		if _, err := c.do(script); err != nil {
			return due, fmt.Errorf("preparing %s: %w", a.Name, err)
		}
		if a.Timed != nil && time.Until(due) < notice {
			return due, fmt.Errorf("preparing %s takes this machine over %v", a.Name, a.Lead-notice)
		}
	}
	return due, nil
}

// Run attacks until ctx ends. A connection that is closed on it comes back.
func (a Attack) Run(ctx context.Context, g load.Gateway) Tally {
	var connections sync.WaitGroup
	tallies := make([]Tally, a.Connections)
	for i := range tallies {
		tallies[i] = Tally{}
		number := i - a.Connections
		next := func() Script { number += a.Connections; return a.Next(number) }
		connections.Go(func() {
			for ctx.Err() == nil {
				if c, err := dial(ctx, g); err == nil {
					a.runOn(c, next, tallies[i])
				}
			}
		})
	}
	connections.Wait()
	total := Tally{}
	for _, tally := range tallies {
		for kind, count := range tally {
			total[kind] += count
		}
	}
	return total
}

// sendBufferBytes keeps the gateway's side of a connection full. Left alone, Linux would give each several megabytes, which only make an
// attack outlast its close. Filling those is work for the attacker's own machine, and here it took every core from the cluster.
const sendBufferBytes = 128 << 10

func (a Attack) runOn(c *connection, next func() Script, tally Tally) {
	const unlimited = 1 << 12
	defer c.close()
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		tcp.SetWriteBuffer(sendBufferBytes)
	}
	if _, err := c.do(Script{}.Add("CLIENT", "SETNAME", "neighbour")); err != nil {
		return
	}
	depth := cmp.Or(a.Depth, unlimited)
	sent, room := make(chan int, depth), make(chan struct{}, depth)
	var reader sync.WaitGroup
	reader.Go(func() {
		for commands := range sent {
			for ; commands > 0 && !a.Deaf && !a.Idle; commands-- {
				if line, err := respclient.Skip(c.replies); err != nil {
					break
				} else {
					tally[kindOf(line)]++
				}
			}
			<-room
		}
	})
	defer reader.Wait()
	defer close(sent)
	for again := true; again; again = !a.Fickle {
		room <- struct{}{}
		script := next()
		sent <- script.commands
		if _, err := c.Write(script.text); err != nil {
			return
		}
		if a.Idle {
			io.Copy(io.Discard, c.Conn) // until either side closes
			return
		}
	}
}

func kindOf(line string) string {
	if code, _, _ := strings.Cut(line, " "); code[0] == '-' {
		return code[1:]
	}
	return "ok"
}

// connection closes when its context ends.
type connection struct {
	net.Conn
	replies *bufio.Reader
	forget  func() bool
}

func dial(ctx context.Context, g load.Gateway) (*connection, error) {
	socket, err := g.Dial(ctx)
	if err != nil {
		return nil, err
	}
	return &connection{socket, bufio.NewReaderSize(socket, 32<<10), context.AfterFunc(ctx, func() { socket.Close() })}, nil
}

func (c *connection) close() {
	c.forget()
	c.Close()
}

// do gives the last line of the last reply, unless any is an error.
func (c *connection) do(s Script) (line string, err error) {
	go c.Write(s.text) // if it fails, so does a read
	for range s.commands {
		if line, err = respclient.Skip(c.replies); err == nil && line[0] == '-' {
			err = fmt.Errorf("the reply is %s", line)
		}
		if err != nil {
			break
		}
	}
	return line, err
}

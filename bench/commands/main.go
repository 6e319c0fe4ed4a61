// Commands times every command of cases.txt at a server of the Redis protocol, on one connection: alone, and pipelined.
//
//	go build ./bench/commands && bench/onesite ./commands
//	SECURE=1 bench/onesite ./commands
//	./commands -at 127.0.0.1:6379
//
// The last form is for a server such as Valkey, and leaves out the commands that it does not know.
// Any other error fails the run. The server keeps the keys and accounts that the cases make.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/lab/load"
	"holdout/internal/lab/respclient"
)

var (
	address = flag.String("at", os.Getenv("GATEWAY"), "the server")
	folder  = flag.String("cluster", os.Getenv("CLUSTER"), "the folder of `holdout init`; if it has keys, use TLS and log in as admin")
	only    = flag.String("run", "", "a regular expression for the cases to time")
	length  = flag.Duration("for", 200*time.Millisecond, "how long each case is pipelined")
)

const (
	// A pipeline is written in pieces of about pieceBytes, counting replies, and has up to piecesUnderWay of them unanswered.
	pieceBytes, piecesUnderWay = 16 << 10, 8
	// A case that is alone is sent many times in a row. A large one is sent a few times, each after a
	// rest, or it would measure the rate that a gateway allows to large commands, as the pipeline does.
	samples, largeSamples, rest = 41, 3, 400 * time.Millisecond
	largeBytes                  = 64 << 10
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	c, chosen := dial(), regexp.MustCompile(*only)
	fmt.Printf("%-64s %10s %12s\n", "case", "alone, ms", "pipelined/s")
	for _, each := range readCases() {
		if !each.setup && !chosen.MatchString(each.text) || !c.knows(each) {
			continue
		}
		_, bytes, err := c.once(each)
		if check(err); !each.setup {
			fmt.Printf("%-64.64s %10.2f %12.0f\n", each.text, c.alone(each, bytes).Seconds()*1000, c.pipelined(each, bytes))
		}
	}
}

type client struct {
	socket   net.Conn
	in       *bufio.Reader
	received int // bytes
}

func dial() *client {
	server := load.Gateway{Address: *address}
	if _, err := os.Stat(filepath.Join(*folder, "keys")); *folder != "" && err == nil {
		secret, err := os.ReadFile(filepath.Join(*folder, "private", "admin.secret"))
		check(err)
		server.Access = &load.Access{Keys: certs.Folder(filepath.Join(*folder, "keys")), Login: users.Login{Name: "admin", Secret: strings.TrimSpace(string(secret))}}
	}
	socket, err := server.Dial(context.Background())
	check(err)
	c := &client{socket: socket}
	c.in = bufio.NewReaderSize(c, 256<<10)
	return c
}

func (c *client) Read(b []byte) (int, error) {
	n, err := c.socket.Read(b)
	c.received += n
	return n, err
}

// knows asks whether the server has all commands of a case. Trying them would not do, since Valkey hangs up on a POST.
func (c *client) knows(each *benchCase) bool {
	names := slices.Compact(slices.Sorted(slices.Values(each.commands)))
	_, err := c.socket.Write(respclient.AppendCommand(nil, append([]string{"COMMAND", "INFO"}, names...)...))
	check(err)
	reply, err := respclient.Read(c.in)
	check(err)
	return !slices.ContainsFunc(reply.Items, func(info respclient.Reply) bool { return info.Items == nil })
}

// skip reads so many replies, and returns the first that is an error.
func (c *client) skip(replies int) (first error) {
	for range replies {
		last, err := respclient.Skip(c.in)
		if check(err); last[0] == '-' && first == nil {
			first = errors.New(last)
		}
	}
	return first
}

// once sends a case, and counts the bytes in both directions.
func (c *client) once(each *benchCase) (took time.Duration, bytes int, err error) {
	request, before, began := each.appendNext(nil), c.received, time.Now()
	_, err = c.socket.Write(request)
	check(err)
	if err = c.skip(len(each.commands)); err != nil {
		err = fmt.Errorf("%s: %w", each.text, err)
	}
	return time.Since(began), len(request) + c.received - before, err
}

// alone is the median time of a case whose request and replies have about so many bytes.
func (c *client) alone(each *benchCase, bytes int) time.Duration {
	count, pause := samples, time.Duration(0)
	if bytes > largeBytes {
		count, pause = largeSamples, rest
	} else if bytes > pieceBytes {
		count, pause = largeSamples, rest/8
	}
	var times []time.Duration
	for range count {
		time.Sleep(pause)
		took, _, err := c.once(each)
		check(err)
		times = append(times, took)
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// pipelined is how often a second the case is answered.
func (c *client) pipelined(each *benchCase, bytes int) float64 {
	perPiece, began := max(pieceBytes/bytes, 1), time.Now()
	var answered atomic.Int64
	sent := make(chan int, max(piecesUnderWay*pieceBytes/max(bytes, pieceBytes), 1))
	go func() {
		defer close(sent)
		for piece := []byte(nil); time.Since(began) < *length; piece = piece[:0] {
			count := min(perPiece, int(answered.Load())+1) // or a slow command would pass its deadline in the pipeline
			for range count {
				piece = each.appendNext(piece)
			}
			sent <- count
			_, err := c.socket.Write(piece)
			check(err)
		}
	}()
	for count := range sent {
		check(c.skip(count * len(each.commands)))
		answered.Add(int64(count))
	}
	return float64(answered.Load()) / time.Since(began).Seconds()
}

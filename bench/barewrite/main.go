// Barewrite measures the least that a write can take on a set of machines, as a control
// for a trial (docs/trials.md). A small message goes from a gateway's machine to the
// leader's, which passes it on to the machines of all logs. Each of those syncs one
// block, and the reply leaves once a majority has done so.
//
//	barewrite -dir /var/lib/holdout LOG_HOST...      on the machine of each log
//	barewrite -leader LOG_HOST                       on the machine of each gateway
//
// The second form prints the time of day and the milliseconds taken, for each write.
// Run it beside the load, so that it meets the same links, disks and busy cores.
// It has no authentication, so use it only on a network that is set aside for trials.
package main

import (
	"flag"
	"fmt"
	"log"
	"net"
	"net/rpc"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"holdout/internal/sched"
)

var (
	dir    = flag.String("dir", ".", "a `folder` on the log's disk")
	leader = flag.String("leader", "", "send writes to this `host`, and print their latencies")
	every  = flag.Duration("every", 50*time.Millisecond, "the time between two writes")
	port   = flag.String("port", "7098", "the port at which the logs' machines listen")
)

func main() {
	flag.Parse()
	sched.TakeShortTurns() // as Holdout's servers do
	if *leader != "" {
		sendWrites(dial(*leader))
	} else {
		serve(flag.Args())
	}
}

// sendWrites does not wait for one write before it sends the next, so a stall counts for as long as it lasts.
// It pauses in a long outage, because the writes would otherwise all arrive together at its end.
func sendWrites(leader *rpc.Client) {
	const mostUnderWay = 200
	underWay := make(chan struct{}, mostUnderWay)
	for due := range time.Tick(*every) {
		underWay <- struct{}{}
		go func() {
			defer func() { <-underWay }()
			check(leader.Call("Site.Replicate", 0, nil))
			fmt.Printf("%s %.2f\n", due.Format(time.TimeOnly), time.Since(due).Seconds()*1000)
		}()
	}
}

func serve(hosts []string) {
	listener, err := net.Listen("tcp", ":"+*port)
	check(err)
	file, err := os.CreateTemp(*dir, "barewrite")
	check(err)
	check(os.Remove(file.Name()))
	site := &Site{file: file}
	for _, host := range hosts {
		site.logs = append(site.logs, dial(host))
	}
	check(rpc.Register(site))
	rpc.Accept(listener)
}

// Site stands in for one log.
type Site struct {
	file *os.File
	logs []*rpc.Client // of all sites, including this one
}

// Replicate returns once a majority of the logs have synced.
func (s *Site) Replicate(int, *int) error {
	done := make(chan *rpc.Call, len(s.logs))
	for _, peer := range s.logs {
		peer.Go("Site.Sync", 0, nil, done)
	}
	for range len(s.logs)/2 + 1 {
		if call := <-done; call.Error != nil {
			return call.Error
		}
	}
	return nil
}

// Sync overwrites one block, and waits for the disk.
func (s *Site) Sync(int, *int) error {
	if _, err := s.file.WriteAt(make([]byte, 4096), 0); err != nil {
		return err
	}
	return unix.Fdatasync(int(s.file.Fd()))
}

// dial waits for the host, so that the machines can be started in any order.
func dial(host string) *rpc.Client {
	for ; ; time.Sleep(time.Second) {
		client, err := rpc.Dial("tcp", net.JoinHostPort(host, *port))
		if err == nil {
			return client
		}
		log.Print(err)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Control shows what a machine and its links do to programs that do next to
// nothing. Run it on every machine during a trial (docs/trials.md), and a stall
// that it shares with Holdout is not of Holdout's making.
//
//	control -dir /var/lib/holdout PEER...
//
// Each peer must name this machine in turn. It prints a line for each mishap:
// when it began, in Unix seconds, how many milliseconds it lasted, and what it was.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"
)

func main() {
	dir := flag.String("dir", ".", "a `folder` on the disk to try")
	port := flag.Int("port", 7099, "the port, of both TCP and UDP, at which the controls meet")
	sockets := flag.Bool("connections", true, "watch every TCP connection too, which is too costly beside thousands of clients")
	flag.Parse()
	watchCores()
	go watchDisk(*dir)
	go watchCounters()
	if *sockets {
		go watchConnections()
	}
	watchLinks(*port, flag.Args())
}

// report prints a mishap that has just ended.
func report(lasted time.Duration, format string, args ...any) {
	began := time.Now().Add(-lasted)
	fmt.Printf("%.3f %d %s\n", float64(began.UnixMilli())/1000, lasted.Milliseconds(), fmt.Sprintf(format, args...))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

package clients

import (
	"bufio"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/respclient"
)

// BenchmarkSharedConnection sends 200 payments and 200 reads a second on one connection to an idle demo, as a library that shares
// its connection does. An iteration is one of each, so -benchtime 12000x runs each kind of read for a minute.
func BenchmarkSharedConnection(b *testing.B) {
	address := demotest.Start(b).Manifest().Gateways["nyc"]
	setUp := dialShared(b, address)
	for _, command := range []string{"OPEN a 1000000000", "OPEN b 0", "TRANSFER first a b 1", "SET k v"} {
		setUp.send(command)
	}
	setUp.finish()
	mix := []string{"BALANCE b", "GET k", "LOOKUP first", "STATEMENT b", "XREVRANGE postings + - COUNT 10", "XINFO STREAM postings", "SCAN 0", "DBSIZE", "ACCOUNTS 0"}
	kinds := map[string][]string{"mix": mix, "overwrites": {"DBSIZE", "SCAN 0", "SET k #"}, "with-new-keys": {"DBSIZE", "SCAN 0", "SET k# v"}}
	for _, read := range mix {
		kinds[strings.Fields(read)[0]] = []string{read}
	}
	payments := 0
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		reads := kinds[name]
		b.Run(name, func(b *testing.B) {
			c := dialShared(b, address)
			for due := time.Now(); b.Loop(); due = due.Add(5 * time.Millisecond) {
				time.Sleep(time.Until(due))
				payments++
				c.send(fmt.Sprint("TRANSFER t", payments, " a b 1"))
				c.send(strings.ReplaceAll(reads[rand.IntN(len(reads))], "#", fmt.Sprint(payments)))
			}
			waits, failed := c.finish()
			b.ReportMetric(float64(failed), "errors")
			b.ReportMetric(float64(c.failedPayments), "failed-payments")
			b.ReportMetric(waits[len(waits)-1].Seconds(), "last-s")
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds(), "median-s")
			b.ReportMetric(waits[len(waits)-1].Seconds(), "longest-s")
		})
	}
}

// sharedConnection sends commands without waiting for their replies, and times those.
type sharedConnection struct {
	net.Conn
	sent   chan time.Time
	ended  chan struct{}
	waits  []time.Duration
	failed int

	failedPayments int // which are every other command, from the first
}

func dialShared(b *testing.B, address string) *sharedConnection {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		b.Fatal(err)
	}
	c := &sharedConnection{Conn: conn, sent: make(chan time.Time, 1<<16), ended: make(chan struct{})}
	go func() {
		defer close(c.ended)
		in := bufio.NewReader(conn)
		for at := range c.sent {
			if reply, err := respclient.Read(in); err != nil || reply.Line[0] == '-' {
				c.failed++
				c.failedPayments += 1 - len(c.waits)%2
			}
			c.waits = append(c.waits, time.Since(at))
		}
	}()
	return c
}

func (c *sharedConnection) send(command string) {
	c.sent <- time.Now()
	c.Write(respclient.AppendCommand(nil, strings.Fields(command)...)) // if this fails, so does the reply
}

func (c *sharedConnection) finish() (waits []time.Duration, failed int) {
	close(c.sent)
	<-c.ended
	c.Close()
	return c.waits, c.failed
}

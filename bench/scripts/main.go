// Command scripts times the paying script of docs/scripts.md through one gateway, and checks every answer.
//
//	bench/onesite go run ./bench/scripts
package main

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/lab/respclient"
	"holdout/internal/script"
)

const pay = `local repeated = redis.call('LOOKUP', KEYS[1])
     local balance = redis.call('TRANSFER', KEYS[1], KEYS[2], KEYS[3], ARGV[1])
     if not repeated then redis.call('SET', KEYS[1], 'paid') end
     return balance`

const opening = 1_000_000_000

var (
	gateway     = flag.String("gateway", cmp.Or(os.Getenv("GATEWAY"), "127.0.0.1:7001"), "the gateway's address")
	connections = flag.Int("connections", 8, "how many connections send scripts")
	depth       = flag.Int("depth", 256, "how many scripts a connection sends before it reads their answers")
	seconds     = flag.Int("seconds", 10, "for how long")
)

func main() {
	flag.Parse()
	var paid atomic.Int64
	var stop atomic.Bool
	var clients sync.WaitGroup
	for range *connections {
		clients.Go(func() {
			if err := run(&paid, &stop); err != nil {
				log.Fatal(err)
			}
		})
	}
	fmt.Print("scripts in each second:")
	for range *seconds {
		time.Sleep(time.Second)
		fmt.Print(" ", paid.Swap(0))
	}
	stop.Store(true)
	clients.Wait()
	fmt.Println("\nevery answer was right")
}

// run pays one shop from payers of its own, so that it knows each balance.
func run(paid *atomic.Int64, stop *atomic.Bool) error {
	conn, err := net.Dial("tcp", *gateway)
	if err != nil {
		return err
	}
	defer conn.Close()
	in := bufio.NewReader(conn)
	exchange := func(commands []byte, count int, want string) error {
		_, err := conn.Write(commands)
		for ; count > 0 && err == nil; count-- {
			var reply respclient.Reply
			if reply, err = respclient.Read(in); err == nil && want != "" && reply.String() != want {
				return fmt.Errorf("the answer is %s, and not %s", reply, want)
			}
		}
		return err
	}
	payers := make([]string, *depth)
	commands := respclient.AppendCommand(respclient.AppendCommand(nil, "SCRIPT", "LOAD", pay), "OPEN", "shop", "0")
	for i := range payers {
		payers[i] = fmt.Sprintf("payer:%x", rand.Uint64())
		commands = respclient.AppendCommand(commands, "OPEN", payers[i], fmt.Sprint(opening))
	}
	err = exchange(commands, 2+len(payers), "")
	for balance, sha := opening-1, script.SHA1([]byte(pay)); err == nil && !stop.Load(); balance-- {
		commands = commands[:0]
		for _, payer := range payers {
			commands = respclient.AppendCommand(commands, "EVALSHA", sha, "3", fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), payer, "shop", "1")
		}
		err = exchange(commands, len(payers), fmt.Sprint(":", balance))
		paid.Add(int64(len(payers)))
	}
	return err
}

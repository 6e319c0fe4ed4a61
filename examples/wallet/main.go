// Wallet is a small card service on Holdout: it authorizes, captures with a tip, and refunds.
// Beside that it follows the feed, and writes one notification for each posting. See ../README.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// ledger talks to one gateway at a time, and moves on to the next when that fails.
type ledger struct {
	gateways []*redis.Client
	current  atomic.Uint64
}

// do sends a command until it has an outcome. That is safe, since each command here either only reads or has an id.
func (l *ledger) do(ctx context.Context, command func(*redis.Client) error) error {
	for {
		turn := l.current.Load()
		err := command(l.gateways[turn%uint64(len(l.gateways))])
		if err == nil || err == redis.Nil || final(err) {
			return err
		}
		l.current.CompareAndSwap(turn, turn+1)
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return err
		}
	}
}

func connect(addresses []string) *ledger {
	var secure *tls.Config
	if file := os.Getenv("HOLDOUT_AUTHORITY"); file != "" {
		authorities, err := os.ReadFile(file)
		if err != nil {
			log.Fatal(err)
		}
		secure = &tls.Config{RootCAs: x509.NewCertPool()}
		secure.RootCAs.AppendCertsFromPEM(authorities)
	}
	l := &ledger{}
	for _, address := range addresses {
		l.gateways = append(l.gateways, redis.NewClient(&redis.Options{
			Addr: address, Username: os.Getenv("HOLDOUT_USER"), Password: os.Getenv("HOLDOUT_SECRET"), TLSConfig: secure,
			Protocol: 2, MaxRetries: -1, DialerRetries: 1, ReadTimeout: 12 * time.Second, // a gateway answers within 10 s
		}))
	}
	return l
}

func main() {
	address := flag.String("listen", "127.0.0.1:8080", "the address of the service, which asks for no login")
	file := flag.String("notifications", "notifications.jsonl", "the file that gets a line for each posting")
	if flag.Parse(); flag.NArg() == 0 {
		log.Fatal("give each gateway's HOST:PORT, the nearest first")
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	log.Println("listening on", listener.Addr())
	l := connect(flag.Args())
	go func() { log.Fatal(l.notify(context.Background(), *file)) }()
	log.Fatal(http.Serve(listener, http.NewCrossOriginProtection().Handler(l.service())))
}

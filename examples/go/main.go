// This client makes each payment on its input exactly once, whatever fails meanwhile.
// See ../README.md.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// bank talks to one gateway at a time, and moves on to the next when that fails.
type bank struct{ gateways []*redis.Client }

// transfer gives the payer's new balance. An id is decided once, so sending the very
// same command again is always safe, and the only way to learn a lost outcome.
func (b *bank) transfer(ctx context.Context, id, from, to string, amount int64) (int64, error) {
	for {
		balance, err := b.gateways[0].Do(ctx, "TRANSFER", id, from, to, amount).Int64()
		if err == nil || refused(err) {
			return balance, err
		}
		b.gateways = append(b.gateways[1:], b.gateways[0])
		select {
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
			return 0, fmt.Errorf("the outcome of %s is unknown; send it again later: %w", id, err)
		}
	}
}

// refused reports an outcome that is final: no money moved, and none will. UNKNOWN,
// UNAVAILABLE, a broken connection and a failed login say nothing of earlier attempts.
func refused(err error) bool {
	code, _, _ := strings.Cut(err.Error(), " ")
	return code == "NOFUNDS" || code == "NOACCOUNT" || code == "IDCONFLICT"
}

func connect(address string) *redis.Client {
	options := &redis.Options{
		Addr:        address,
		Username:    os.Getenv("HOLDOUT_USER"),
		Password:    os.Getenv("HOLDOUT_SECRET"),
		ReadTimeout: 12 * time.Second, // a gateway answers within 10 s
		MaxRetries:  -1,               // the library's own would repeat an INCR too
	}
	if file := os.Getenv("HOLDOUT_AUTHORITY"); file != "" {
		authorities, err := os.ReadFile(file)
		if err != nil {
			log.Fatal(err)
		}
		options.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLSConfig.RootCAs.AppendCertsFromPEM(authorities)
	}
	return redis.NewClient(options)
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("give each gateway's HOST:PORT, the nearest first")
	}
	var b bank
	for _, address := range os.Args[1:] {
		b.gateways = append(b.gateways, connect(address))
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var id, from, to string
		var amount int64
		if _, err := fmt.Sscan(input.Text(), &id, &from, &to, &amount); err != nil || amount <= 0 {
			log.Fatalf("%q is not ID FROM TO AMOUNT", input.Text())
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		switch balance, err := b.transfer(ctx, id, from, to, amount); {
		case err == nil:
			fmt.Println(id, "posted", balance)
		case refused(err):
			fmt.Println(id, "refused", err)
		default:
			log.Fatal(err)
		}
		cancel()
	}
}

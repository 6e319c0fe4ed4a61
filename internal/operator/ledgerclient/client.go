// Package ledgerclient reads postings, accounts and ids through the gateways, with the
// commands that any application has. It writes only the rows of an import, so every request is safe to repeat.
package ledgerclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/net/hostnames"
)

const (
	// replyTimeout is a little more than a gateway's default deadline, by which it answers even in an outage.
	replyTimeout = 15 * time.Second
	// loginTimeout covers dialling, the handshake and AUTH.
	loginTimeout = 5 * time.Second
	// timeout is how long a request is tried again. Longer outages end the job, which can then be resumed.
	timeout    = time.Minute
	retryPause = 200 * time.Millisecond
	// searchPause leaves most of the time to the known gateways, where a search is slow because no log can be reached.
	searchPause = 5 * time.Second
)

// Client asks one gateway, and moves on to the next when that one cannot answer.
// One goroutine at a time may use it.
type Client struct {
	// FindGateways, if set, is called whenever the last known gateway has failed, but no sooner than searchPause after its last call.
	FindGateways func() []Gateway

	login    users.Login
	gateways []*redis.Client
	current  int
	searched time.Time
	pages    pageReader
}

// Gateway is a gateway's address for clients. TLS is nil in a cluster without keys.
type Gateway struct {
	Address string
	TLS     *tls.Config
}

// GatewaysOf lists those of a cluster. secure gives the TLS configuration for each.
func GatewaysOf(c *cluster.Cluster, secure func(cluster.Process) *tls.Config) (gateways []Gateway) {
	for _, entry := range c.Entries {
		for _, gateway := range entry.Gateways {
			gateways = append(gateways, Gateway{gateway.Client, secure(cluster.NthGatewayAt(entry.Name, gateway.Number))})
		}
	}
	return gateways
}

// The library would print each connection that fails, though another gateway then answers.
func init() { logging.Disable() }

// New makes a client that never sends the secret. In a cluster without keys, login is zero.
func New(gateways []Gateway, login users.Login) *Client {
	c := &Client{login: login}
	c.add(gateways)
	return c
}

func (c *Client) add(gateways []Gateway) {
	for _, gateway := range gateways {
		if slices.ContainsFunc(c.gateways, func(known *redis.Client) bool { return known.Options().Addr == gateway.Address }) {
			continue
		}
		options := &redis.Options{
			Addr: gateway.Address, TLSConfig: gateway.TLS, Dialer: hostnames.System.Dial,
			Protocol: 2, ReadTimeout: replyTimeout, MaxRetries: -1, DialerRetries: 1, ContextTimeoutEnabled: true,
		}
		if gateway.TLS != nil {
			options.Dialer = provingDialer(gateway.TLS, c.login)
		}
		c.gateways = append(c.gateways, redis.NewClient(options))
	}
}

// Close ends the connections.
func (c *Client) Close() {
	c.pages.close()
	for _, gateway := range c.gateways {
		gateway.Close()
	}
}

// passingRefusal matches the errors that another gateway, or a later attempt, may not give.
var passingRefusal = regexp.MustCompile(`^(UNAVAILABLE|UNKNOWN|ERR max number of clients)`)

// ask sends commands in one pipeline, and gives their replies, with nil for a nil reply.
func (c *Client) ask(ctx context.Context, commands ...[]any) (replies []any, err error) {
	if len(commands) == 0 {
		return nil, nil
	}
	err = c.persist(ctx, commands[0][0], func(gateway *redis.Client) error {
		replies, err = askOnce(ctx, gateway, commands)
		return err
	})
	return replies, err
}

// refusal is a gateway's error that the library has not read itself. It is a redis.Error, like any other.
type refusal string

func (r refusal) Error() string { return string(r) }

func (refusal) RedisError() {}

// persist tries a request at one gateway after another.
func (c *Client) persist(ctx context.Context, verb any, try func(gateway *redis.Client) error) error {
	for began := time.Now(); ; c.current = (c.current + 1) % len(c.gateways) {
		err := try(c.gateways[c.current])
		if err == nil {
			return nil
		}
		var refused redis.Error
		final := errors.As(err, &refused) && !passingRefusal.MatchString(refused.Error())
		if final || time.Since(began) > timeout {
			address := c.gateways[c.current].Options().Addr
			if !final {
				err = cmp.Or(hostnames.System.Problem(address), err)
			}
			return fmt.Errorf("%s at %s: %w", verb, address, err)
		}
		if c.current == len(c.gateways)-1 && c.FindGateways != nil && time.Since(c.searched) >= searchPause {
			c.add(c.FindGateways())
			c.searched = time.Now()
		}
		if clock.Sleep(ctx, retryPause); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

func askOnce(ctx context.Context, gateway *redis.Client, commands [][]any) ([]any, error) {
	pipeline, sent := gateway.Pipeline(), make([]*redis.Cmd, len(commands))
	for i, command := range commands {
		sent[i] = pipeline.Do(ctx, command...)
	}
	if _, err := pipeline.Exec(ctx); err != nil && !errors.Is(err, redis.Nil) {
		return nil, err
	}
	replies := make([]any, len(sent))
	for i, command := range sent {
		if replies[i] = command.Val(); command.Err() != nil && !errors.Is(command.Err(), redis.Nil) {
			return nil, command.Err()
		}
	}
	return replies, nil
}

// list is the items of an array reply, or nil for any other.
func list(reply any) []any {
	items, _ := reply.([]any)
	return items
}

// pairs yields the fields and values of a reply.
func pairs(reply any) func(yield func(field, value string) bool) {
	return func(yield func(field, value string) bool) {
		for items := list(reply); len(items) >= 2 && yield(text(items[0]), text(items[1])); items = items[2:] {
		}
	}
}

func text(reply any) string {
	if s, isText := reply.(string); isText {
		return s
	}
	return fmt.Sprint(reply)
}

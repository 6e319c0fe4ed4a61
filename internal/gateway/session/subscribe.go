package session

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/glob"
	"holdout/internal/resp"
)

// A Sentinel client may subscribe to hear when its gateway changes. That is how it leaves one whose
// machine has fallen silent, without waiting for its own timeouts. Nothing else is ever published.
//
// A client whose gateway has hung up is told only some seconds later. Most are asking for another at
// once, and ioredis gives up for good if it hears of a change while it does that. Others move only when told.

const (
	switchChannel    = "+switch-master"
	switchCheckEvery = 500 * time.Millisecond
	// reconnectChecks is how many of those checks a client is given to connect again, without hearing anything.
	reconnectChecks  = 10
	maxSubscriptions = 64
	maxChannelBytes  = 128
)

// subscription is a channel, or with the prefix "p" a pattern, as in the names of Redis's commands and messages.
type subscription struct{ prefix, name string }

// subscriber is a session's part in that.
type subscriber struct {
	subscriptions map[subscription]struct{}
	announcer     sync.WaitGroup
	stopAnnouncer context.CancelFunc
}

// onlyListens reports a RESP2 connection that has subscribed, and so could not tell replies from messages.
func (s *session) onlyListens() bool { return len(s.subscriptions) > 0 && s.version == resp.Version2 }

// handleWhileListening takes the few commands that Redis allows then.
func (s *session) handleWhileListening(args [][]byte) {
	switch local, _ := findLocal(args[0]); {
	case local == nil || local.name != "ping" && local.name != "quit" && !strings.HasSuffix(local.name, "subscribe"):
		s.reject(fmt.Sprintf("ERR Can't execute '%.128s': only (P)SUBSCRIBE / (P)UNSUBSCRIBE / PING / QUIT are allowed in this context", lower(args[0])))
	case local.name == "ping" && len(args) <= 2:
		s.reply(engine.Array(bulk("pong"), engine.Bulk(slices.Concat(args[1:]...))))
	default:
		s.handleLocal(local, args)
	}
}

// subscribe answers SUBSCRIBE, PSUBSCRIBE, UNSUBSCRIBE and PUNSUBSCRIBE.
func (s *session) subscribe(args [][]byte) {
	verb := lower(args[0])
	prefix, removing := strings.CutSuffix(strings.TrimSuffix(verb, "subscribe"), "un")
	adding := !removing
	var named []subscription
	for _, name := range args[1:] {
		isEvent := len(name) > 0 && (name[0] == '+' || name[0] == '-')
		if adding && (prefix == "" && !isEvent || len(name) > maxChannelBytes || len(s.subscriptions)+len(args)-1 > maxSubscriptions) {
			s.reject("ERR there is no Pub/Sub here, but for a few of Sentinel's events, such as " + switchChannel)
			return
		}
		named = append(named, subscription{prefix, string(name)})
	}
	if named == nil {
		named = slices.DeleteFunc(slices.Collect(maps.Keys(s.subscriptions)), func(sub subscription) bool { return sub.prefix != prefix })
	}
	s.endAnnouncements()
	if s.subscriptions == nil {
		s.subscriptions = map[subscription]struct{}{}
	}
	confirm := s.answer
	for _, sub := range named {
		if delete(s.subscriptions, sub); adding {
			s.subscriptions[sub] = struct{}{}
		}
		confirm(s.version.AppendPush(nil, bulk(verb), bulk(sub.name), engine.Integer(int64(len(s.subscriptions)))))
		confirm = s.push
	}
	if len(named) == 0 {
		s.answer(s.version.AppendPush(nil, bulk(verb), engine.Nil(), engine.Integer(int64(len(s.subscriptions)))))
	}
	s.beginAnnouncements()
}

// beginAnnouncements starts a goroutine that tells the client of each change of its gateway.
func (s *session) beginAnnouncements() {
	var headings [][]engine.Reply
	for sub := range s.subscriptions {
		if sub.prefix == "" && sub.name == switchChannel {
			headings = append(headings, []engine.Reply{bulk("message"), bulk(switchChannel)})
		} else if sub.prefix != "" && glob.Match([]byte(sub.name), []byte(switchChannel)) {
			headings = append(headings, []engine.Reply{bulk("pmessage"), bulk(sub.name), bulk(switchChannel)})
		}
	}
	if headings == nil {
		return
	}
	current, currentAt := s.service.masterOf(s.connection)
	version := s.version
	s.connection.await(s.connection.count - 1) // so that no message overtakes a reply
	var ctx context.Context
	ctx, s.stopAnnouncer = context.WithCancel(context.Background())
	announce := func(from, to string) {
		for _, heading := range headings {
			s.connection.pipeline.Push(version.AppendPush(nil, append(heading, bulk(masterName+" "+from+" "+to))...))
		}
	}
	s.announcer.Go(func() {
		var dead string // the address of a gateway that has hung up, until that is announced
		for wait := 0; ; wait = max(wait-1, 0) {
			select { // all subscribers wake together, and so share their probes
			case <-time.After(switchCheckEvery - s.service.Config.Clock.Monotonic()%switchCheckEvery):
			case <-ctx.Done():
				return
			}
			next, nextAt := s.service.masterOf(s.connection)
			switch {
			case next != current && s.service.Siblings.Of(current).HungUp:
				dead, wait = currentAt, reconnectChecks
			case next != current && dead == "" && wait > 0:
				continue // the client may still be acting on the news of a death
			case next != current:
				announce(currentAt, nextAt)
				dead, wait = "", 0
			case dead != "" && wait == 0:
				announce(dead, nextAt)
				dead, wait = "", reconnectChecks
			}
			current, currentAt = next, nextAt
		}
	})
}

func (s *session) endAnnouncements() {
	if s.stopAnnouncer != nil {
		s.stopAnnouncer()
		s.announcer.Wait()
	}
}

// masterOf is a client's gateway, and its address as Sentinel's events spell it.
func (s *Service) masterOf(c *connection) (gateway cluster.Process, address string) {
	layout := s.Config.Layout.Current()
	gateway = s.gatewayFor(layout, c.socket.RemoteAddr())
	host, port := clientAddress(layout, gateway)
	return gateway, host + " " + port
}

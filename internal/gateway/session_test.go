package gateway

import (
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// converse pipelines a dialogue, in which each line is "command => reply".
func converse(c *client, dialogue string) {
	c.t.Helper()
	var commands, replies []string
	for line := range strings.Lines(strings.TrimSpace(dialogue)) {
		command, reply, _ := strings.Cut(strings.TrimSpace(line), " => ")
		commands, replies = append(commands, command), append(replies, reply)
	}
	c.send(commands...).expect(replies...)
}

func TestConnectionCommands(t *testing.T) {
	c := newWorld(t).connect()
	converse(c, `
		ping => PONG
		PING hello => hello
		PING a b => -ERR wrong number of arguments for 'ping' command
		ECHO hello => hello
		SELECT 0 => OK
		SELECT 1 => -ERR DB index is out of range
		AUTH secret => -ERR AUTH <password> called without...
		AUTH default secret => OK
		CLIENT GETNAME => nil
		CLIENT SETINFO LIB-NAME test => OK
		CLIENT NONSENSE => -ERR unknown subcommand 'NONSENSE'...
		COMMAND INFO get nonsense => [[get 2 [readonly] 1 1 1 [] [] [] []] nil]
		CONFIG GET appendonly => [appendonly yes]
		INFO holdout => # Holdout...
		NONSENSE a => -ERR unknown command 'NONSENSE'...
		HELLO 4 => -NOPROTO...
		HELLO 3 AUTH stranger secret => -WRONGPASS...
		GET k => nil
		HELLO 3 SETNAME till => {server holdout version 7.0.0 proto 3...
		GET k => null
		CLIENT GETNAME => till
		HELLO 2 => [server holdout...
		SET k v => OK
		QUIT => OK`)
	c.expectClosed()
}

func TestMulti(t *testing.T) {
	converse(newWorld(t).connect(), `
		EXEC => -ERR EXEC without MULTI
		DISCARD => -ERR DISCARD without MULTI
		MULTI => OK
		EXEC => []
		MULTI => OK
		PING => QUEUED
		EXEC => [PONG]
		MULTI => OK
		MULTI => -ERR MULTI calls can not be nested
		WATCH k => -ERR WATCH inside MULTI is not allowed
		INCR k => QUEUED
		SET k v NONSENSE => QUEUED
		ECHO between => QUEUED
		GET k => QUEUED
		EXEC => [1 -ERR syntax error between 1]
		MULTI => OK
		INCR k => QUEUED
		GET => -ERR wrong number of arguments for 'get' command
		INCR k => QUEUED
		EXEC => -EXECABORT...
		MULTI => OK
		INCR k => QUEUED
		DISCARD => OK
		GET k => 1`)
}

func TestWatchKeepsItsPlaceInAPipeline(t *testing.T) {
	converse(newWorld(t).connect(), `
		SET k 1 => OK
		WATCH k => OK
		MULTI => OK
		INCR k => QUEUED
		EXEC => [2]
		WATCH k => OK
		INCR k => 3
		WATCH k => OK
		MULTI => OK
		INCR k => QUEUED
		EXEC => nil
		WATCH k => OK
		INCR k => 4
		UNWATCH => OK
		MULTI => OK
		INCR k => QUEUED
		EXEC => [5]`)
}

func TestWatchNoticesAKeyThatCameAndWentAcrossAFailover(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, body := range []string{"SET other v", "GET other"} {
		watcher := w.connect()
		watcher.send("WATCH k").expect("OK")
		w.connect().send("SET k v", "DEL k").expect("OK", "1")
		w.do(func() { w.leader, w.term = "chi/log", w.term+1 })
		watcher.send("MULTI", body, "EXEC").expect("OK", "QUEUED", "nil")
	}
}

func TestExecFailsIfItsWatchDid(t *testing.T) {
	w := newWorld(t)
	w.direct(every[*wire.Read](hold))
	c := w.connect().send("WATCH k", "MULTI", "SET k v", "EXEC")
	w.awaitHeld(1)
	w.passDeadline()
	c.expect("-UNAVAILABLE...", "OK", "QUEUED", "nil")
}

func TestBadInputHarmsNothing(t *testing.T) {
	w := newWorld(t)
	c := w.connect()
	c.send("SET k "+strings.Repeat("v", engine.MaxValueBytes+1), "GET "+strings.Repeat("k", engine.MaxNameBytes+1), "MGET"+strings.Repeat(" k", 4*engine.MaxWeight))
	c.expect("-ERR...", "-ERR...", "-ERR...")
	c.write("INCR n\r\n*1\r\n$x\r\n" + frames("INCR n"))
	c.expect("1", "-ERR Protocol error...")
	c.expectClosed()

	for c = w.connect(); !c.sendAndClose(frames("INCR n") + "*2\r\n$4\r\nINCR\r\n$1\r\nn"); c = w.connect() {
		w = newWorld(t)
		w.connect().send("INCR n").expect("1")
	}
	c.expect("2")
	c.expectClosed()
	w.connect().send("GET n").expect("2")
}

func TestGoRedis(t *testing.T) {
	w := newWorld(t)
	for _, protocol := range []int{2, 3} {
		ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: w.address, Protocol: protocol, ClientName: "till", ReadTimeout: testTimeout})
		defer db.Close()
		must(t, db.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, "k", protocol, 0).Err() })
			return err
		}, "k"))
		if got, err := db.Get(ctx, "k").Int(); err != nil || got != protocol {
			t.Errorf("GET gave %v, %v", got, err)
		}
		if commands, err := db.Command(ctx).Result(); err != nil || commands["transfer"].Arity != -5 {
			t.Errorf("COMMAND gave %v, %v", commands, err)
		}
		if keys, _, err := db.Scan(ctx, 0, "*", 10).Result(); err != nil || len(keys) != 1 {
			t.Errorf("SCAN gave %v, %v", keys, err)
		}
	}
}

package differential

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"
)

// The cases that once got wrong replies, as far as Redis can be asked the same. What needs a fault is tested in package gateway.
// The cases argv-cut-short and lua-silent-differences are with the scripts. Redis has no holds, so expired-hold-comes-back is not here.

// compareCases counts all keys, so it must come before any part that leaves the servers with different ones.
func compareCases(t *testing.T, s servers) {
	for _, c := range []struct {
		name string
		play func(*client) []reply
	}{
		{"info-shifts-replies", infoInAPipeline},
		{"long-line-eats-command", longLines},
		{"inline words", inlineWords},
		{"closed-client-misjudged", closeRightBehind},
		{"large-read-sees-expired-key", readsAfterADeadline},
		{"getex-kills-leaders", getExInAMulti},
		{"scripts-with-many-arguments-stall", manyArgumentsInAMulti},
		{"multi-of-constants-kills-gateway", constantsInAMulti},
		{"script-cache-eats-memory", scriptsOfEmptyFunctions},
		{"unread-replies-pin-memory", repliesThatAreReadLate},
		{"answered-past-deadline", writesBehindCommandsThatWait},
		{"scan-misses-renewed-key", scansOfARenewedKey},
		{"dbsize-after-deletes", countAfterDeletes},
	} {
		got, want := c.play(dial(t, s.gateways["nyc"], 2)), c.play(dial(t, s.redis, 2))
		for i := range want {
			if !same(got[i], want[i]) {
				t.Errorf("%s, reply %d:\n got %.200s\nwant %.200s", c.name, i, got[i], want[i])
			}
		}
	}
}

func countAfterDeletes(c *client) (replies []reply) {
	const keys, each, kept = 12_000, 2_000, 7
	var sets, dels [][]string
	for first := 0; first < keys; first += each {
		set, del := []string{"MSET"}, []string{"DEL"}
		for n := first; n < first+each; n++ {
			if set = append(set, fmt.Sprint("count:", n), "1"); n >= kept {
				del = append(del, fmt.Sprint("count:", n))
			}
		}
		sets, dels = append(sets, set), append(dels, del)
	}
	return c.pipeline(slices.Concat(sets, dels, [][]string{{"DBSIZE"}}))
}

// infoInAPipeline leaves out the words of INFO, which are each server's own.
func infoInAPipeline(c *client) []reply {
	replies := c.pipeline([][]string{{"MSET", "info:a", "1", "info:b", "2"}, {"GET", "info:a"}, {"INFO"}, {"GET", "info:b"}, {"DBSIZE"}, {"GET", "info:a"}})
	replies[2] = reply{line: replies[2].line[:1] + "0"}
	return replies
}

// sendInPieces pauses after each, so that the server has most likely read it, and then reads so many replies.
func (c *client) sendInPieces(count int, pieces ...string) (replies []reply) {
	c.check(c.conn.SetDeadline(time.Now().Add(time.Minute)))
	for _, piece := range pieces {
		_, err := io.WriteString(c.conn, piece)
		c.check(err)
		time.Sleep(20 * time.Millisecond)
	}
	for range count {
		replies = append(replies, c.read())
	}
	return replies
}

func longLines(c *client) []reply {
	replies := []reply{c.do("ECHO", strings.Repeat("x", 600))} // for which the reader takes its larger buffer
	for _, length := range []int{16_383, 16_384, 16_385, 32_768} {
		line := "ECHO " + strings.Repeat("y", length-7) + "\r\n"
		replies = append(replies, c.sendInPieces(2, line[:length-300], line[length-300:]+"*3\r\n$3\r\nSET\r\n$6\r\nline:a\r\n$14\r\n", "SET line:b 1\r\n\r\n")...)
		replies = append(replies, c.do("MGET", "line:a", "line:b"))
	}
	return replies
}

func inlineWords(c *client) []reply {
	lines := []string{"ECHO a\vb", "ECHO a\fb", "\v\fECHO \va", "ECHO\ta", "ECHO \"a\\x41\\n\"\v", `ECHO 'a\'b'`, `ECHO a"b c"`}
	return c.sendInPieces(len(lines), strings.Join(lines, "\r\n")+"\r\n")
}

// closeRightBehind waits for each reply, since the gateway may refuse what a busy machine has held up until it looks abandoned.
func closeRightBehind(c *client) []reply {
	replies := c.sendInPieces(2, "INCR close:n\r\nINCR close:n\r\n")
	_, err := io.WriteString(c.conn, "PING\r\nECHO last\r\n")
	c.check(err)
	c.check(c.conn.(interface{ CloseWrite() error }).CloseWrite())
	rest, err := io.ReadAll(c.in)
	c.check(err)
	return append(replies, reply{line: "+", bulk: string(rest)})
}

func readsAfterADeadline(c *client) []reply {
	large := []string{"MGET", "lease:ended", "lease:renewed"} // too large for the log
	for n := range 4_500 {
		large = append(large, fmt.Sprintf("%01000d", n))
	}
	c.pipeline([][]string{{"MULTI"}, {"SET", "lease:ended", "v", "PX", "50"}, {"SET", "lease:renewed", "v", "PX", "50"}, {"PERSIST", "lease:renewed"}, {"EXEC"}})
	for c.do("EXISTS", "lease:ended").line != ":0" {
		time.Sleep(10 * time.Millisecond)
	}
	const source = "return redis.call('MGET', unpack(KEYS))"
	replies := c.pipeline([][]string{large, {"DBSIZE"}, {"EVAL", source, "2", "lease:ended", "lease:renewed"}})
	return append(replies, reply{line: "+", bulk: fmt.Sprint(scanAll(c, "lease:*", "10000"))})
}

func getExInAMulti(c *client) []reply {
	commands := [][]string{{"MULTI"}, {"SET", "getex:k", strings.Repeat("x", 10_000)}}
	return c.pipeline(append(append(commands, slices.Repeat([][]string{{"GETEX", "getex:k", "EX", "100000"}}, 30)...), []string{"EXEC"}))
}

func manyArgumentsInAMulti(c *client) []reply {
	eval := append([]string{"EVAL", "return #ARGV", "0"}, make([]string, 10_000)...)
	return c.pipeline([][]string{{"MULTI"}, eval, eval, {"EXEC"}})
}

// constantsInAMulti leaves out COMMAND, whose table is each server's own.
func constantsInAMulti(c *client) []reply {
	constants := slices.Repeat([][]string{{"PING"}, {"ECHO", strings.Repeat("e", 100)}, {"SELECT", "0"}}, 1000)
	return c.pipeline(slices.Concat([][]string{{"MULTI"}}, constants, [][]string{{"INCR", "constants:n"}, {"EXEC"}}))
}

func scriptsOfEmptyFunctions(c *client) (replies []reply) {
	for n := range 4 {
		source := "local t = {" + strings.Repeat("{"+strings.Repeat("function()end,", 230)+"},", 5) + fmt.Sprintf("} return {%d, #t, #t[5], t[5][230]()}", n)
		replies = append(replies, c.do("EVAL", source, "0"))
	}
	return append(replies, c.do("EVAL", "local function f(...) return 1 end local n = 0 for i = 1, 100 do n = n + f(i, i) end return n", "0"))
}

// repliesThatAreReadLate must each be as it was when its command ran.
func repliesThatAreReadLate(c *client) []reply {
	const values = 20
	var commands strings.Builder
	for n := range values {
		fmt.Fprintf(&commands, "SET late:k %s\r\nGET late:k\r\n", strings.Repeat(fmt.Sprint(n%10), 9_000))
	}
	return c.sendInPieces(2*values, commands.String(), "", "", "")
}

// writesBehindCommandsThatWait arrive while the gateway's reader waits for DBSIZE, or for the EXEC of a WATCH.
func writesBehindCommandsThatWait(c *client) []reply {
	return c.sendInPieces(8, "DBSIZE\r\n", "INCR behind:n\r\nWATCH behind:n\r\nMULTI\r\nINCR behind:n\r\nEXEC\r\n", "INCR behind:n\r\nDBSIZE\r\n")
}

// scansOfARenewedKey go on past its first deadline. A renewal that comes too late for that is made again.
func scansOfARenewedKey(c *client) []reply {
	for life := 200; ; life *= 2 {
		c.do("SET", "renewed:k", "v", "PX", fmt.Sprint(life))
		ends := time.Now().Add(time.Duration(life) * time.Millisecond)
		if c.do("PEXPIRE", "renewed:k", "100000000").line != ":1" {
			continue
		}
		for last := false; !last; {
			last = time.Now().After(ends)
			if found := scanAll(c, "renewed:*", "10000"); len(found) != 1 {
				return []reply{{line: "+", bulk: fmt.Sprint(found)}}
			}
		}
		return []reply{{line: "+", bulk: "found by every scan"}}
	}
}

package gateway

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/ports"
	"holdout/internal/script"
)

func TestTheGatewaysOwnCommandsTakeEffectOnlyIfEXECRunsThem(t *testing.T) {
	run := "EVALSHA " + script.SHA1([]byte(counting)) + " 1 n"
	for name, test := range map[string]struct {
		before, ending, replies []string
		runs                    bool
	}{
		"DISCARD":          {[]string{"UNWATCH", "UNWATCH"}, []string{"DISCARD"}, []string{"OK"}, false},
		"a mistake":        {[]string{"UNWATCH", "UNWATCH"}, []string{"GET", "EXEC"}, []string{"-ERR...", "-EXECABORT..."}, false},
		"a failed WATCH":   {[]string{"WATCH k", "SET k v"}, []string{"EXEC"}, []string{"nil"}, false},
		"EXEC":             {[]string{"UNWATCH", "UNWATCH"}, []string{"EXEC"}, []string{"[OK new OK]"}, true},
		"EXEC and a WATCH": {[]string{"WATCH k", "SET other v"}, []string{"EXEC"}, []string{"[OK new OK]"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWorld(t).connect()
			c.send("CLIENT SETNAME old", "EVAL "+counting+" 1 n").expect("OK", "1")
			c.send(test.before...).expect("OK", "OK")
			c.send("MULTI", "CLIENT SETNAME new", "CLIENT GETNAME", "SCRIPT FLUSH").expect("OK", "QUEUED", "QUEUED", "QUEUED")
			c.send(append(test.ending, "CLIENT GETNAME", run)...).expect(test.replies...)
			if test.runs {
				c.expect("new", "-NOSCRIPT...")
			} else {
				c.expect("old", "2")
			}
		})
	}
}

func startInFormat(t *testing.T, v format.Version) *world {
	layout := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, testStores, ports.Reserve(t))
	layout.Format, layout.Settings.CommandDeadline = v, 2*testTimeout
	w := startWorldOf(t, layout, "ash/log", 1, func(*Server) {})
	w.await("a writable gateway", func() bool { return w.server.Status().Writable })
	return w
}

// A leader of release 1.3.0 would take such a command for a bad frame, and the stream would stand still.
func TestBeforeTheUpgradeIsFinishedANewCommandStaysAtTheGatewayAndDoomsItsMULTI(t *testing.T) {
	w := startInFormat(t, format.Oldest)
	converse(w.connect(), `
		MULTI => OK
		RESEND => -ERR RESEND needs format 9...
		INCR n => QUEUED
		EXEC => -EXECABORT...`)
	if sent := commandsSent(w); sent > 0 {
		t.Errorf("%d commands were sent", sent)
	}
}

// A payroll is often as large as a command may be, and cannot be split under its id.
func TestRESENDTakesNoneOfTheLegsThatAMULTIMayHave(t *testing.T) {
	w := startInFormat(t, format.Fifth)
	w.do(func() { w.executor.Activate(format.Fifth) })
	c := w.connect()
	payroll := "TRANSFER payroll" + strings.Repeat(" firm staff 1", engine.MaxWeight)
	c.send("OPEN firm 0", "OPEN staff 0").expect("1", "1")
	c.send("MULTI", "RESEND", payroll, "PING", "EXEC").expect("OK", "QUEUED", "QUEUED", "-ERR...", "-EXECABORT...")
	c.send("MULTI", "RESEND", payroll, "EXEC").expect("OK", "QUEUED", "QUEUED", "[OK -10000]")
}

func TestASubcommandThatRedisWouldNotQueueDoomsTheMULTI(t *testing.T) {
	c := newWorld(t).connect()
	for _, bad := range []string{
		"CLIENT NOSUCH", "CLIENT SETNAME", "CONFIG GET", "CONFIG NOSUCH", "SCRIPT NOSUCH", "SCRIPT LOAD", "SCRIPT KILL x",
		"COMMAND NOSUCH", "COMMAND COUNT x", "CLUSTER NOSUCH", "SENTINEL NOSUCH", "SENTINEL MASTER",
	} {
		c.send("MULTI", "INCR n", bad, "EXEC", "GET n").expect("OK", "QUEUED", "-ERR...", "-EXECABORT...", "nil")
	}
	c.send("MULTI", "INCR n", "CLIENT TRACKING MAYBE", "EXEC").expect("OK", "QUEUED", "QUEUED", "[1 -ERR syntax error]") // Redis finds this only at EXEC
}

// The upgrade may have been finished meanwhile, and the payment made through another gateway.
func TestAGatewayWithoutALeaderDoesNotSayThatAFormatIsInactive(t *testing.T) {
	w := startInFormat(t, format.Oldest)
	w.do(func() { w.leader = "" })
	w.await("the loss of the leader", func() bool { return !w.server.Glance().Writable })
	converse(w.connect(), `
		CONFIG GET id_window => []
		MULTI => OK
		RESEND => -UNAVAILABLE RESEND needs format 9...`)
}

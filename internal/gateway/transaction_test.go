package gateway

import (
	"testing"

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

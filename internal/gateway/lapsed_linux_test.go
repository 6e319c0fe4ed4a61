package gateway

import "testing"

func TestACommandThatWaitedForALeaderDoesNotOutliveItsUser(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, d listenerKind) {
		ring := d.server.cfg.Keys
		leaver := d.call()
		leaver.say("INCR n").expect("1")
		resume := d.withoutService()
		leaver.say("INCR n")
		d.awaitWaiting(1)
		if ring == nil { // nobody can be removed
			resume()
			leaver.expect("2")
			return
		}
		filed := ring.Users()
		d.server.shards.each(func(sh *shard) { sh.keys, sh.users = ring, filed })
		d.await("a tick in the outage", func() (seen bool) {
			d.server.shards.each(func(sh *shard) { seen = sh.unwritableAt >= sh.pipelines.all()[0].requests.First().Came })
			return seen
		})

		ring.HeedUsers("ash/log", filed.Without("app"))
		resume()
		d.awaitWaiting(0)

		ring.HeedUsers("ash/log", filed)
		d.await("the user to count again", func() (counts bool) {
			d.server.shards.each(func(sh *shard) { counts = sh.users == ring.Users() })
			return counts
		})
		d.call().say("GET n").expect("1")
	})
}

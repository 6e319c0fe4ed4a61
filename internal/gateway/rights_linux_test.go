package gateway

import (
	"strings"
	"testing"

	"holdout/internal/auth/users"
	"holdout/internal/engine/rights"
	"holdout/internal/format"
	"holdout/internal/wire"
)

const noPerm = "-NOPERM..."

// withShop gives a gateway with a user who may debit shop, and read that and tax.
func withShop(t *testing.T, active format.Version) (d listenerKind, bank caller) {
	r, err := rights.New(nil, []string{"shop"}, []string{"tax"})
	must(t, err)
	d = withTLS(t, active, users.User{Name: "shop", Role: users.Payments, Rights: r})
	d.do(func() { d.executor.Activate(active) })
	bank = d.call()
	bank.say("OPEN ann 100", "OPEN shop 10", "OPEN tax 0").expect("1", "1", "1")
	return d, bank
}

func (d listenerKind) callAsShop() caller {
	c := d.call()
	c.say("AUTH shop " + testSecret).expect("OK")
	return c
}

func TestAUserWithRightsCannotLogInBeforeFormat10(t *testing.T) {
	for active := format.Oldest; active < format.Sixth; active++ {
		_, bank := withShop(t, active)
		for _, login := range []string{"AUTH shop ", "HELLO 3 AUTH shop "} {
			if reply := bank.say(login + testSecret).read(); !strings.HasPrefix(reply, "-") || !strings.Contains(reply, "needs format 10") {
				t.Errorf("%s gives %s", login, reply)
			}
		}
		bank.say("TRANSFER t ann tax 1").expect("99")
	}
}

func TestReadsThatWouldBeMergedAreJudgedOneByOne(t *testing.T) {
	d, _ := withShop(t, format.Sixth)
	d.callAsShop().say("BALANCE shop", "BALANCE ann", "BALANCE tax shop", "BALANCE tax ann", "BALANCE nobody", "BALANCE tax", "GET ann", "GET ann").
		expect("[[10 0]]", noPerm, "[[0 0] [10 0]]", noPerm, noPerm, "[[0 0]]", "nil", "nil")
}

func TestWATCHTellsNothingOfAnAccountThatTheUserMayNotRead(t *testing.T) {
	d, bank := withShop(t, format.Sixth)
	shop := d.callAsShop()
	for _, c := range [][3]string{{"ann", "TRANSFER 1 ann tax 1", "[]"}, {"tax", "TRANSFER 2 ann tax 1", "nil"}, {"ann", "SET ann key", "nil"}} {
		shop.say("WATCH " + c[0]).expect("OK")
		bank.say(c[1]).read()
		shop.say("MULTI", "EXEC").expect("OK", c[2])
	}
}

func TestARetryTakesNoReplyThatItsUsersPatternsForbid(t *testing.T) {
	d, bank := withShop(t, format.Sixth)
	shop, again := d.callAsShop(), d.callAsShop()
	bank.say("HOLD foreign ann shop 7", "HOLD own shop ann 3").expect("93", "7")
	d.direct(every[*wire.Replies](hold))
	bank.say("CAPTURE foreign")
	d.await("the original to be listed", func() bool { return d.server.shards.upstream.Originals.Len() == 1 })
	shop.say("CAPTURE foreign")
	d.awaitWaiting(2)
	d.release()
	bank.expect("7")
	shop.expect(noPerm)
	d.await("an empty list", func() bool { return d.server.shards.upstream.Originals.Len() == 0 })

	d.direct(every[*wire.Replies](hold))
	shop.say("CAPTURE own")
	d.await("the original to be listed", func() bool { return d.server.shards.upstream.Originals.Len() == 1 })
	again.say("CAPTURE own")
	d.awaitWaiting(2)
	d.release()
	shop.expect("3")
	again.expect("3")
	if joined := d.server.Status().Counts.Joined; joined != 1 {
		t.Errorf("%d retries have joined, and only that of the same user should", joined)
	}
}

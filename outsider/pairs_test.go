package main

import (
	"fmt"
	"testing"
)

func TestAWrongAnswerOfTheFloodIsCaught(t *testing.T) {
	const transfers, holds = 2, 1 // which pay 3 and 2 at a time
	payer := func(spent, held int) string { return fmt.Sprintf("*2 :%d :%d", pairOpening-spent, held) }
	for _, c := range []struct {
		what   string
		number int
		write  bool
		reply  string
		right  bool
	}{
		{"the third transfer", transfers, true, fmt.Sprint(":", pairOpening-9), true},
		{"an earlier one was lost", transfers, true, fmt.Sprint(":", pairOpening-6), false},
		{"an earlier one moved twice", transfers, true, fmt.Sprint(":", pairOpening-12), false},
		{"a refusal", transfers, true, "-NOFUNDS", false},
		{"a read of what is acknowledged", transfers, false, "*1 " + payer(6, 0), true},
		{"a read of what is in flight", transfers, false, "*2 " + payer(9, 0) + " *2 :9 :0", true},
		{"a stale read", transfers, false, "*1 " + payer(3, 0), false},
		{"a read of what was never sent", transfers, false, "*1 " + payer(12, 0), false},
		{"a part of a transfer", transfers, false, "*1 " + payer(7, 0), false},
		{"a torn read", transfers, false, "*2 " + payer(9, 0) + " *2 :6 :0", false},
		{"a lost account", transfers, false, "*1 _", false},
		{"the second hold", holds, false, "*2 " + payer(4, 2) + " *2 :2 :0", true},
		{"a lost capture", holds, false, "*1 " + payer(2, 2), false},
		{"a hold that captured itself", holds, false, "*1 " + payer(4, 0), false},
	} {
		p := &pair{number: c.number}
		p.sent.Store(3)
		if got := (question{p, c.write, 2}).judge(parse(c.reply)); got != c.right {
			t.Errorf("%s: judged right is %v", c.what, got)
		}
	}
}

func TestWhatOneReaderSawBindsTheNext(t *testing.T) {
	p := &pair{number: 2}
	p.sent.Store(1)
	for _, read := range []struct {
		spent int
		right bool
	}{{0, true}, {3, true}, {0, false}} {
		if got := (question{p, false, p.known.Load()}).judge(parse(fmt.Sprintf("*1 *2 :%d :0", pairOpening-read.spent))); got != read.right {
			t.Errorf("%+v: judged right is %v", read, got)
		}
	}
}

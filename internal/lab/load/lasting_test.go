package load

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

func lastingOptions(t *testing.T, b *bank) Options {
	o := optionsFor(t, b)
	o.Holds, o.LongHolds, o.Refunds, o.LongestWait, o.Duration = 0.3, 0.5, 0.2, time.Second, 2*time.Second
	o.StockedKeys, o.RollCall, o.Pipeline = 2500, true, true
	return o
}

func TestLongHoldsStayOpenAndRefundsAreMadeOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newVirtualBank(t)
		granted, longest, refunds := map[string]time.Time{}, time.Duration(0), 0
		b.twist = func(b *bank, args []string) string {
			switch args[0] {
			case "HOLD":
				granted[args[1]] = time.Now()
			case "CAPTURE":
				longest = max(longest, time.Since(granted[args[1]]))
			case "POST":
				refunds++
			}
			return b.execute(args)
		}
		o := lastingOptions(t, b)
		mustPass(t, o)
		if refunds < 50 || longest < o.LongestWait/2 || len(b.values) != o.StockedKeys {
			t.Errorf("%d refunds, a hold of at most %v, and %d keys", refunds, longest, len(b.values))
		}
	})
}

func TestEveryPaymentCanHaveAReference(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b, seen := newVirtualBank(t), map[string]int{}
		b.twist = func(b *bank, args []string) string {
			if at := slices.Index(args, "REF"); at > 0 && args[at+1] == args[1] {
				if seen[args[0]]++; args[0] == "HOLD" {
					args = args[:at]
				}
			} else if args[0] == "TRANSFER" || args[0] == "HOLD" {
				t.Errorf("%q has none", args)
			}
			return b.execute(args)
		}
		o := lastingOptions(t, b)
		o.Refs = true
		if mustPass(t, o); seen["POST"] == 0 || seen["HOLD"] == 0 {
			t.Errorf("these had one: %v", seen)
		}
	})
}

func TestALostRefundOrStockedKeyIsWrong(t *testing.T) {
	for name, twist := range map[string]func(*bank, []string) string{
		"refund": func(b *bank, args []string) string {
			reply := b.execute(args)
			if args[0] == "POST" {
				b.add(args[6], -number(args[7]), 0)
			}
			return reply
		},
		"key": func(b *bank, args []string) string {
			if args[0] == "SET" && strings.HasSuffix(args[1], "key:2499") {
				return "+OK\r\n"
			}
			return b.execute(args)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				b := newVirtualBank(t)
				b.twist = twist
				if _, err := Run(t.Context(), lastingOptions(t, b)); !errors.Is(err, ErrWrong) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

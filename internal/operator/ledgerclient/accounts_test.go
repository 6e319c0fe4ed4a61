package ledgerclient

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"holdout/internal/auth/users"
)

func array(items ...string) string {
	reply := fmt.Sprintf("*%d\r\n", len(items))
	for _, item := range items {
		reply += fmt.Sprintf("$%d\r\n%s\r\n", len(item), item)
	}
	return reply
}

func TestAPageIsReadAgainIfAnAccountWasGivenUp(t *testing.T) {
	for timesListed, want := range map[int64]error{1: nil, 100: errAccountGone} {
		var listings atomic.Int64
		c := New([]Gateway{scriptedGateway(t, map[string]func() string{
			"ACCOUNTS": func() string {
				if listings.Add(1) <= timesListed {
					return "*2\r\n$1\r\n0\r\n" + array("new")
				}
				return "*2\r\n$1\r\n0\r\n" + array()
			},
			"ACCOUNT": func() string { return "$-1\r\n" },
			"XINFO":   func() string { return array("newest", "0-0", "closed_until", "0-0", "gap_end", "0-0") },
		})}, users.Login{})
		defer c.Close()
		if accounts, _, err := c.Accounts(t.Context(), 0); !errors.Is(err, want) || len(accounts) > 0 {
			t.Errorf("an account that is listed %d times gives %v, %v", timesListed, accounts, err)
		}
	}
}

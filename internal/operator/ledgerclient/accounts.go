package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"holdout/internal/posting"
	"holdout/internal/wire"
)

const (
	accountsPerPage = 5000
	// pageAttempts allows for forced recoveries that give up an account between its listing and its reading. A listing that stays wrong is an error.
	pageAttempts = 3
)

var errAccountGone = errors.New("ACCOUNT does not know it")

// ScanEnd is above every cursor of Accounts. The cursors rise evenly towards it.
const ScanEnd = 1 << (64 - wire.ScanSlackBits)

// Account is an account's money at some moment.
type Account struct {
	Name, Asset, Floor, State string
	Limits                    Limits
	posting.Balances
	// Newest is the last posting just after the account was read, in the same history. It is zero if none was kept.
	Newest posting.Cursor
}

// Accounts gives the page of accounts at a cursor, and the next cursor. The first cursor is zero, and so is the one after the last page.
// Each account is as it was at some moment of its own during the call.
func (c *Client) Accounts(ctx context.Context, cursor uint64) (accounts []Account, next uint64, err error) {
	for range pageAttempts {
		if accounts, next, err = c.readPage(ctx, cursor); !errors.Is(err, errAccountGone) {
			break
		}
	}
	return accounts, next, err
}

func (c *Client) readPage(ctx context.Context, cursor uint64) (accounts []Account, next uint64, err error) {
	replies, err := c.ask(ctx, []any{"ACCOUNTS", cursor, "COUNT", accountsPerPage})
	if err != nil {
		return nil, 0, err
	}
	page := list(replies[0])
	if len(page) != 2 {
		return nil, 0, fmt.Errorf("ACCOUNTS gave %.100v", replies[0])
	}
	if next, err = strconv.ParseUint(text(page[0]), 10, 64); err != nil {
		return nil, 0, err
	}
	var commands [][]any
	for _, name := range list(page[1]) {
		accounts, commands = append(accounts, Account{Name: text(name)}), append(commands, []any{"ACCOUNT", name})
	}
	// A forced recovery closes every connection, so the replies to one pipeline are of one history.
	if replies, err = c.ask(ctx, append(commands, askBounds)...); err != nil {
		return nil, 0, err
	}
	bounds, err := parseBounds(replies[len(accounts)])
	if err != nil {
		return nil, 0, err
	}
	for i, reply := range replies[:len(accounts)] {
		if reply == nil {
			return nil, 0, fmt.Errorf("ACCOUNTS lists %q, but %w", accounts[i].Name, errAccountGone)
		}
		a, fields := &accounts[i], map[string]string{}
		for field, value := range pairs(reply) {
			fields[field] = value
			a.Limits.set(field, value)
		}
		a.Floor, a.State, a.Newest = fields["floor"], fields["state"], bounds.Newest
		var badAvailable, badHeld error
		a.Available, badAvailable = strconv.ParseInt(fields["available"], 10, 64)
		a.Held, badHeld = strconv.ParseInt(fields["held"], 10, 64)
		if a.Asset = fields["asset"]; errors.Join(badAvailable, badHeld) != nil {
			return nil, 0, fmt.Errorf("ACCOUNTS lists %q, but ACCOUNT gave %.100v", a.Name, reply)
		}
	}
	return accounts, next, nil
}

// Decision is what LOOKUP knows of an id. State is empty if the id is unknown.
type Decision struct {
	State  string
	Cursor posting.Cursor // of its first posting, if it made one

	Captured int64 // what was paid from a hold, whatever its state
}

// Lookup gives the decision of each id.
func (c *Client) Lookup(ctx context.Context, ids []string) ([]Decision, error) {
	commands := make([][]any, len(ids))
	for i, id := range ids {
		commands[i] = []any{"LOOKUP", id}
	}
	replies, err := c.ask(ctx, commands...)
	decisions := make([]Decision, len(replies))
	for i, reply := range replies {
		for field, value := range pairs(reply) {
			switch field {
			case "state":
				decisions[i].State = value
			case "captured":
				decisions[i].Captured, _ = strconv.ParseInt(value, 10, 64)
			case "cursor":
				decisions[i].Cursor, _ = posting.ParseCursor([]byte(value), 0)
			}
		}
	}
	return decisions, err
}

// FieldsOfAccount is empty if there is no such account.
func (c *Client) FieldsOfAccount(ctx context.Context, name string) ([]Field, error) {
	return c.fields(ctx, "ACCOUNT", name)
}

// FieldsOfID is empty if no such id is remembered.
func (c *Client) FieldsOfID(ctx context.Context, id string) ([]Field, error) {
	return c.fields(ctx, "LOOKUP", id)
}

func (c *Client) fields(ctx context.Context, command ...any) (all []Field, err error) {
	replies, err := c.ask(ctx, command)
	if err != nil {
		return nil, err
	}
	for field, value := range pairs(replies[0]) {
		all = append(all, Field{field, value})
	}
	return all, nil
}

// Field is one pair of a reply.
type Field struct{ Name, Value string }

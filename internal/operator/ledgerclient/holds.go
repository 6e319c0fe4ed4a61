package ledgerclient

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"time"
)

// Hold is one item of the reply to HOLDS.
type Hold struct {
	ID     string
	Fields map[string]string
}

// Deadline is for a hold that has that field.
func (h Hold) Deadline() time.Time {
	ms, _ := strconv.ParseInt(h.Fields["deadline"], 10, 64)
	return time.UnixMilli(ms).UTC()
}

// Holds gives the open holds that an account pays. They are those after an id, unless that is empty.
func (c *Client) Holds(ctx context.Context, account, after string, count int) ([]Hold, error) {
	command := []any{"HOLDS", account, "COUNT", count}
	if after != "" {
		command = append(command, "AFTER", after)
	}
	replies, err := c.ask(ctx, command)
	if err != nil {
		return nil, err
	}
	var holds []Hold
	for _, item := range list(replies[0]) {
		parts := list(item)
		if len(parts) != 2 {
			return nil, fmt.Errorf("HOLDS gave %.100v", item)
		}
		holds = append(holds, Hold{text(parts[0]), maps.Collect(pairs(parts[1]))})
	}
	return holds, nil
}

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

// A notification is one line of the file. The cursor is saved in the same write as the work that was done for it, which is what
// makes each posting count exactly once. A service with a database would save both in one transaction.
type notification struct {
	Cursor  string         `json:"cursor"`
	Posting map[string]any `json:"posting"`
}

// notify follows the feed from the last line of the file. It stops at TRIMMED or FORKED, since a person must then decide what to do.
func (l *ledger) notify(ctx context.Context, path string) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	cursor, err := resume(file)
	for out := json.NewEncoder(file); err == nil; {
		var streams []redis.XStream
		err = l.do(ctx, func(gateway *redis.Client) (err error) {
			streams, err = gateway.XRead(ctx, &redis.XReadArgs{Streams: []string{"postings", cursor}, Count: 1000, Block: 5 * time.Second}).Result()
			return err
		})
		if err == redis.Nil {
			err = nil
			continue
		} else if err != nil {
			break
		}
		for _, posting := range streams[0].Messages {
			if err := out.Encode(notification{posting.ID, posting.Values}); err != nil {
				return err
			}
			cursor = posting.ID
		}
		err = file.Sync()
	}
	return fmt.Errorf("following the feed after %s: %w", cursor, err)
}

// resume gives the cursor of the last whole line, and cuts off a line that a crash left unfinished.
func resume(file *os.File) (cursor string, err error) {
	last, size := notification{Cursor: "0"}, int64(0)
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return last.Cursor, file.Truncate(size)
		} else if err == nil {
			err = json.Unmarshal(line, &last)
		}
		if err != nil {
			return "", err
		}
		size += int64(len(line))
	}
}
